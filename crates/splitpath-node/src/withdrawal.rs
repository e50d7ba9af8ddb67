//! The client's side of a withdrawal, for the command line and the HTTP API.

use anyhow::Result;
use serde::Serialize;
use splitpath_control::{ControlClient, RequestKey};
use splitpath_engine::{PreviewWithdrawal, WithdrawRecords};
use splitpath_planning::billing::{BillReference, fetch_covering_bills};
use splitpath_record::time::format_time;
use splitpath_state::processing::WithdrawalRequest;
use splitpath_state::{ClusterState, Rejection, RequestTopic};
use std::ops::Range;
use std::time::Duration;

/// Covers reading the tap counters of a month of hours.
pub(crate) const PREVIEW_TIMEOUT: Duration = Duration::from_secs(30);
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(10);
pub(crate) const COMMIT_TIMEOUT: Duration = Duration::from_secs(15);

/// What a withdrawal removes. A running tap can save further records of the range before it takes effect.
#[derive(Debug, Serialize)]
pub struct WithdrawalSummary {
    /// False for a preview.
    pub is_withdrawn: bool,
    pub total_bytes: u128,
    pub hours: Vec<WithdrawnHour>,
    /// Set if the range starts before this time, up to which other links keep their labels.
    pub retained_from: Option<String>,
    /// The issued bills that cover a part of the range. Each gets a pending adjustment if its total changes.
    pub bills: Vec<BillReference>,
}

#[derive(Debug, Serialize)]
pub struct WithdrawnHour {
    pub hour: String,
    pub bytes: u128,
    pub packets: u128,
    /// A published hour gets a higher version.
    pub is_published: bool,
}

/// Returns why a preview cannot finish, once the cluster waits for the release of lost data.
async fn wait_for_blocking_loss(client: &ControlClient) -> Rejection {
    loop {
        tokio::time::sleep(LOSS_CHECK_INTERVAL).await;
        if let Ok((_, Some(_))) = splitpath_storage::fetch_storage_status(client).await {
            return Rejection::Invalid(
                "the records cannot be counted while data is lost; restore a disk that has a copy, or run \
                 `splitpath release-lost-data`, and then repeat this command"
                    .into(),
            );
        }
    }
}

/// Returns what counts on the tap of `request` in its range.
pub(crate) async fn fetch_saved_hours(
    client: &ControlClient,
    state: &ClusterState,
    request: &WithdrawalRequest,
) -> Result<Vec<WithdrawnHour>> {
    let preview = PreviewWithdrawal(request.clone());
    let hours = tokio::select! {
        biased;
        response = client.call_any(&preview, PREVIEW_TIMEOUT) => response??,
        rejection = wait_for_blocking_loss(client) => return Err(rejection.into()),
    };
    let hours = hours.into_iter().map(|(start_ms, counters)| WithdrawnHour {
        hour: format_time(start_ms),
        bytes: counters.bytes,
        packets: counters.packets,
        is_published: start_ms < state.archive.published_until_ms,
    });
    Ok(hours.collect())
}

/// Describes what `tap_name` has saved for `time_ms`, and withdraws it if `is_confirmed`.
///
/// A request that the cluster refuses fails with a [`Rejection`].
pub async fn withdraw_records(
    client: &ControlClient,
    tap_name: String,
    time_ms: Range<u64>,
    reason: String,
    is_confirmed: bool,
    key: Option<RequestKey>,
) -> Result<WithdrawalSummary> {
    let state = client.fetch_state().await?;
    let tap = state.streams.require_tap(&tap_name)?;
    let retained_from_ms = state.processing.get_joinable_from_ms_at(time_ms.start);
    let retained_from = (time_ms.start < retained_from_ms).then(|| format_time(retained_from_ms));
    let request = WithdrawalRequest {
        id: client.environment().host.generate_random(),
        tap,
        time_ms,
        reason,
    };
    request.check_fields()?;
    // The repetition of a withdrawal succeeds, even if the withdrawal would no longer be possible.
    let is_applied = key.is_some_and(|key| key.is_applied(&state, RequestTopic::Withdrawals));
    if !is_applied {
        request.check_gaps(&state)?;
    }
    let bills = fetch_covering_bills(client, &tap_name, request.time_ms.clone()).await?;
    let ledger_version = if is_confirmed && !is_applied {
        Some(splitpath_tap::wait_for_ledger(client, tap).await?)
    } else {
        None
    };
    let hours = fetch_saved_hours(client, &state, &request).await?;
    if let Some(ledger_version) = ledger_version {
        let send_request = |request_id| {
            let request = WithdrawRecords {
                request: request.clone(),
                tap_name: tap_name.clone(),
                ledger_version,
                request_id,
            };
            async move { Ok(client.call_any(&request, COMMIT_TIMEOUT).await??) }
        };
        client
            .run_keyed_request(RequestTopic::Withdrawals, key, send_request)
            .await?;
    }
    let total_bytes = hours.iter().map(|hour| hour.bytes).sum();
    Ok(WithdrawalSummary {
        is_withdrawn: is_confirmed,
        total_bytes,
        hours,
        retained_from,
        bills,
    })
}
