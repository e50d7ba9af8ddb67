//! The cluster's status and link settings.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::Deserialize;
use splitpath_control::ControlError;
use splitpath_node::status::{ClusterStatus, fetch_cluster_status};
use splitpath_record::{EffectiveDates, LinkChange, LinkSettings};
use splitpath_report::{DateParameters, EffectivePeriod, LinkOverview};
use utoipa::IntoParams;

use super::parameters::{JsonBody, Query};
use super::response::OutputParameters;
use crate::HttpState;
use crate::error::ApiError;

/// The nodes, the taps, and what the next report waits for, as `splitpath status --format json` prints them
#[utoipa::path(get, path = "/api/v1/status", responses((status = OK, body = Object), ApiError))]
pub async fn get_status(State(state): State<HttpState>) -> Result<Json<ClusterStatus>, ApiError> {
    Ok(Json(fetch_cluster_status(&state.client).await?))
}

/// The current link capacities and groups, and all capacities, groups and outages with their dates
#[utoipa::path(get, path = "/api/v1/links", params(OutputParameters),
    responses((status = OK, body = LinkOverview), ApiError))]
pub async fn get_links(
    State(state): State<HttpState>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    let archive = &state.node.archive;
    let settings = archive.get_links(&*archive.synchronize_catalog().await?);
    output
        .build_response(
            &state,
            "links",
            LinkOverview::new(&settings, state.client.fetch_clock().await?.get_time_ms()),
        )
        .await
}

/// Replace the current link capacities and groups
///
/// `version` must be the current version plus 1. Values that differ from the current ones apply from now on, but a
/// link's first capacity and a new group cover the past. With `from` or `to`, the request is refused if a value equals
/// the current one but not all of its history in that period. This needs an admin credential.
#[utoipa::path(put, path = "/api/v1/links", params(DateParameters), request_body = LinkOverview,
    responses((status = NO_CONTENT, description = "The settings are committed."), ApiError))]
pub async fn put_links(
    State(state): State<HttpState>,
    Query(dates): Query<DateParameters>,
    JsonBody(target): JsonBody<LinkOverview>,
) -> Result<StatusCode, ApiError> {
    commit_changes(&state, &dates, Some(target.version), |settings, dates| {
        let current = LinkOverview::new(settings, dates.now_ms);
        if dates.from_ms.or(dates.to_ms).is_some()
            && let Ok(time_ms) = dates.resolve_period(true)
        {
            let names = current.list_ambiguous_names(&target, settings, &time_ms);
            anyhow::ensure!(
                names.is_empty(),
                "the body has the current values of {names:?}, which have other values {}, so it is ambiguous whether \
                 to replace those. Nothing was stored: send each change to POST /api/v1/links/changes",
                EffectivePeriod::from(time_ms)
            );
        }
        Ok(current.list_changes_to(&target))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VersionCondition {
    /// Change nothing unless this is the current `version` of the link settings
    expected_version: Option<u32>,
}

/// Change a capacity, a group or an outage
///
/// This needs an admin credential.
#[utoipa::path(post, path = "/api/v1/links/changes", params(DateParameters, VersionCondition), request_body = LinkChange,
    responses((status = NO_CONTENT, description = "The change is committed."), ApiError))]
pub async fn post_link_change(
    State(state): State<HttpState>,
    Query(dates): Query<DateParameters>,
    Query(condition): Query<VersionCondition>,
    JsonBody(change): JsonBody<LinkChange>,
) -> Result<StatusCode, ApiError> {
    let version = condition.expected_version.map(|version| version.saturating_add(1));
    commit_changes(&state, &dates, version, |_, _| Ok(vec![change])).await
}

/// `version`, if given, must be the next one. `plan_changes` returns the changes of the current settings.
async fn commit_changes(
    state: &HttpState,
    dates: &DateParameters,
    version: Option<u32>,
    plan_changes: impl FnOnce(&LinkSettings, EffectiveDates) -> anyhow::Result<Vec<LinkChange>>,
) -> Result<StatusCode, ApiError> {
    let now_ms = state
        .client
        .fetch_clock()
        .await?
        .get_checked_time_ms(dates.from.is_none());
    let dates = dates.resolve_dates(now_ms.map_err(|rejection| ApiError::new(StatusCode::CONFLICT, rejection))?)?;
    let cluster_state = state.node.archive.synchronize_catalog().await?;
    let current = state.node.archive.get_links(&cluster_state);
    let version = version.unwrap_or(current.version + 1);
    if version != current.version + 1 {
        let cause = format!(
            "the link settings have changed since you saw them (version {}, so the next is {}, not {version}), and nothing was stored: check them again",
            current.version,
            current.version + 1
        );
        return Err(ApiError::new(StatusCode::CONFLICT, cause));
    }
    let mut settings = LinkSettings {
        version,
        ..LinkSettings::clone(&current)
    };
    let changes = plan_changes(&current, dates).map_err(|error| ApiError::new(StatusCode::CONFLICT, error))?;
    for change in changes {
        settings
            .apply_change(&change, dates)
            .map_err(|error| ApiError::new(StatusCode::CONFLICT, error))?;
    }
    let command = cluster_state
        .create_links_command(&current, settings)
        .map_err(ControlError::from)?;
    let result = state.client.propose_once(command).await;
    result.map_err(|error| {
        error
            .downcast::<ControlError>()
            .map_or_else(ApiError::from, ApiError::from)
    })?;
    Ok(StatusCode::NO_CONTENT)
}
