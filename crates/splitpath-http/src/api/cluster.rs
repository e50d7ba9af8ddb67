//! The cluster's status and link settings.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use splitpath_control::ControlError;
use splitpath_node::status::{ClusterStatus, fetch_cluster_status};
use splitpath_planning::billing::{BillingOutcome, Confirmation, LinkChangeQuery};
use splitpath_record::{EffectiveDates, LinkChange, LinkSettings};
use splitpath_report::{DateParameters, EffectivePeriod, LinkOverview};
use splitpath_state::{Command, RequestTopic};

use super::conditions::{LinkCondition, RequestKey};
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
    let plan = plan_settings(&state, &dates, Some(target.version), |settings, dates| {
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
    });
    commit_settings(&state, plan.await?.1, None).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Change a capacity, a group or an outage
///
/// This needs an admin credential.
#[utoipa::path(post, path = "/api/v1/links/changes", params(DateParameters, LinkCondition, Confirmation, RequestKey),
    request_body = LinkChange,
    responses((status = NO_CONTENT, description = "The change is committed."),
        (status = OK, description = "The effect of a dry run on bills.", body = BillingOutcome), ApiError))]
pub async fn post_link_change(
    State(state): State<HttpState>,
    Query(dates): Query<DateParameters>,
    Query(condition): Query<LinkCondition>,
    Query(confirmation): Query<Confirmation>,
    Query(key): Query<RequestKey>,
    JsonBody(change): JsonBody<LinkChange>,
) -> Result<Response, ApiError> {
    let nonce = (key.compute_nonce(&(&dates, &change))).filter(|_| !confirmation.dry_run);
    let version = condition.expected_version.map(|version| version.saturating_add(1));
    let run_change = async {
        let (settings, command) = plan_settings(&state, &dates, version, |_, _| Ok(vec![change.clone()])).await?;
        if confirmation.dry_run || confirmation.expected_digest.is_some() {
            let mut outcome = state.node.archive.run_query(LinkChangeQuery(settings)).await?;
            outcome.bind_digest(&state.node.control.get_state(), &change, &dates);
            confirmation.check_digest(&outcome)?;
            if confirmation.dry_run {
                return Ok(Json(outcome).into_response());
            }
        }
        commit_settings(&state, command, nonce).await?;
        Ok(StatusCode::NO_CONTENT.into_response())
    };
    let result = run_change.await;
    // The first copy of this request has raised the version, for which a repetition is refused.
    if let (Err(_), Some(nonce)) = (&result, nonce) {
        let cluster_state = state.client.fetch_state().await?;
        if (cluster_state
            .requests
            .find_applied_request(RequestTopic::Proposals, nonce))
        .is_some()
        {
            return Ok(StatusCode::NO_CONTENT.into_response());
        }
    }
    result
}

/// Returns the next settings, and the command that stores them. `version`, if given, must be the next one.
/// `plan_changes` returns the changes of the current settings.
async fn plan_settings(
    state: &HttpState,
    dates: &DateParameters,
    version: Option<u32>,
    plan_changes: impl FnOnce(&LinkSettings, EffectiveDates) -> anyhow::Result<Vec<LinkChange>>,
) -> Result<(LinkSettings, Command), ApiError> {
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
    let command = cluster_state.create_links_command(&current, settings.clone());
    Ok((settings, command.map_err(ControlError::from)?))
}

async fn commit_settings(state: &HttpState, command: Command, nonce: Option<u64>) -> Result<(), ApiError> {
    let result = state.client.propose_with_nonce(command, nonce).await;
    result.map_err(|error| {
        error
            .downcast::<ControlError>()
            .map_or_else(ApiError::from, ApiError::from)
    })
}
