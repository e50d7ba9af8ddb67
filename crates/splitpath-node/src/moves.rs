//! The client's side of a move of records, for the command line and the HTTP API.

use crate::withdrawal::{COMMIT_TIMEOUT, WithdrawnHour, fetch_saved_hours};
use anyhow::Result;
use serde::Serialize;
use splitpath_control::{ControlClient, RequestKey};
use splitpath_engine::MoveRecords;
use splitpath_planning::billing::{BillReference, fetch_covering_bills};
use splitpath_record::Attribution;
use splitpath_record::time::format_time;
use splitpath_state::RequestTopic;
use splitpath_state::processing::{MoveRequest, WithdrawalRequest};
use std::ops::Range;

const SCOPE_NOTE: &str = "A move takes all of a link's saved records in the range. It cannot separate the link's \
                          interfaces, or recover filtered_bytes, which were never saved.";

pub struct MoveOptions {
    /// The source and the destination.
    pub tap_names: [String; 2],
    pub time_ms: Range<u64>,
    pub is_swap: bool,
    pub is_reversed: bool,
    pub reason: String,
    pub is_confirmed: bool,
    pub key: Option<RequestKey>,
}

#[derive(Debug, Serialize)]
pub struct MoveSummary {
    /// False for a preview.
    pub is_moved: bool,
    pub is_direction_reversed: bool,
    pub total_bytes: u128,
    /// One, or two for a swap.
    pub moves: Vec<MovedRecords>,
    /// The issued bills of either link that cover a part of the range.
    pub bills: Vec<BillReference>,
    pub notes: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct MovedRecords {
    pub tap: String,
    pub to_tap: String,
    pub bytes: u128,
    pub hours: Vec<WithdrawnHour>,
}

/// Describes what a move changes, and carries it out if it `is_confirmed`.
///
/// A request that the cluster refuses fails with a [`Rejection`](splitpath_state::Rejection).
pub async fn move_records(client: &ControlClient, options: MoveOptions) -> Result<MoveSummary> {
    let MoveOptions {
        tap_names,
        time_ms,
        is_swap,
        is_reversed,
        reason,
        is_confirmed,
        key,
    } = options;
    let state = client.fetch_state().await?;
    let taps = [
        state.streams.require_tap(&tap_names[0])?,
        state.streams.require_tap(&tap_names[1])?,
    ];
    let id = client.environment().host.generate_random();
    let request = MoveRequest {
        source: WithdrawalRequest {
            id,
            tap: taps[0],
            time_ms: time_ms.clone(),
            reason,
        },
        destination: Attribution {
            tap: taps[1],
            is_reversed,
        },
        is_swap,
    };
    // The repetition of a move succeeds, even if the move would no longer be possible.
    let is_applied = key.is_some_and(|key| key.is_applied(&state, RequestTopic::Withdrawals));
    if !is_applied {
        request.check_preconditions(&state)?;
    }
    let needs_commit = is_confirmed && !is_applied;
    let mut bills = Vec::new();
    let mut ledger_versions = [0; 2];
    let mut moves = Vec::new();
    for (index, tap) in taps.into_iter().enumerate() {
        bills.append(&mut fetch_covering_bills(client, &tap_names[index], time_ms.clone()).await?);
        if needs_commit {
            ledger_versions[index] = splitpath_tap::wait_for_ledger(client, tap).await?;
        }
        let hours = fetch_saved_hours(
            client,
            &state,
            &WithdrawalRequest {
                tap,
                ..request.source.clone()
            },
        )
        .await?;
        moves.push(MovedRecords {
            tap: tap_names[index].clone(),
            to_tap: tap_names[1 - index].clone(),
            bytes: hours.iter().map(|hour| hour.bytes).sum(),
            hours,
        });
    }
    bills.sort_by_key(|bill| bill.number);
    bills.dedup_by_key(|bill| bill.number);
    let mut notes = vec![SCOPE_NOTE.to_owned()];
    if let Some(MovedRecords {
        tap,
        bytes: bytes @ 1..,
        ..
    }) = moves.pop_if(|_| !is_swap)
        && taps[0] != taps[1]
    {
        notes.push(format!(
            "Tap {tap} already has {bytes} bytes in the range, which stay. Records that both taps have then count twice on {tap}."
        ));
    }
    let ready_until_ms = state.processing.live.ready_until_ms;
    if time_ms.end > ready_until_ms {
        notes.push(format!(
            "Records from {} on can still arrive. Those that are saved after the move stay with their tap.",
            format_time(ready_until_ms.max(time_ms.start))
        ));
    }
    if needs_commit {
        let send_request = |request_id| {
            let message = MoveRecords {
                request: request.clone(),
                tap_names: tap_names.clone(),
                ledger_versions,
                request_id,
            };
            async move { Ok(client.call_any(&message, COMMIT_TIMEOUT).await??) }
        };
        client
            .run_keyed_request(RequestTopic::Withdrawals, key, send_request)
            .await?;
    }
    Ok(MoveSummary {
        is_moved: is_confirmed,
        is_direction_reversed: is_reversed,
        total_bytes: moves.iter().map(|moved| moved.bytes).sum(),
        moves,
        bills,
        notes,
    })
}
