//! Changes a stream's eligible nodes in the background as the membership changes.

use crate::placement::{ELIGIBLE_COUNT, choose_destinations, collect_nodes};
use crate::retry::retry_operation;
use crate::sender::Sender;
use anyhow::Result;
use splitpath_control::state::streams::{COPY_COUNT, StreamsCommand};
use splitpath_control::{Command, ControlClient};
use splitpath_record::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Limits the requests to the leader while a failing node has no replacement.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// How long a replaced node is avoided. The cluster may consider it healthy while only this tap cannot reach it.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(20);

/// Keeps the eligible set healthy. Saving never waits for it.
///
/// The set in the control state always includes the nodes that the window uses: a node is committed before its
/// first use, and leaves the window before its removal is proposed.
pub(crate) async fn maintain_eligible_set(
    client: &ControlClient,
    sender: &Sender,
    home_node: Option<&str>,
    mut eligible: BTreeSet<NodeId>,
) -> Result<Infallible> {
    let mut eligible_version = 0;
    let mut avoided_until = BTreeMap::new();
    let mut refreshed_at = Instant::now();
    loop {
        sleep(CHECK_INTERVAL).await;
        let now = Instant::now();
        let failing_nodes = sender.window.lock().list_failing_nodes(now);
        avoided_until.extend(failing_nodes.iter().map(|&node| (node, now + AVOIDANCE_DURATION)));
        let is_healthy = failing_nodes.is_empty() && eligible.len() == ELIGIBLE_COUNT;
        if now < refreshed_at + if is_healthy { REFRESH_INTERVAL } else { MIN_REFRESH_INTERVAL } {
            continue;
        }
        refreshed_at = now;
        avoided_until.retain(|_, deadline| *deadline > now);
        let state = retry_operation("read the membership", None, || client.fetch_state()).await?;
        let avoided_nodes = avoided_until.keys().copied().collect();
        let destinations = choose_destinations(&state.membership, sender.stream.tap, home_node, &avoided_nodes);
        let chosen_nodes = collect_nodes(&destinations);
        if chosen_nodes.len() < COPY_COUNT {
            continue;
        }
        for next_eligible in [&eligible | &chosen_nodes, chosen_nodes] {
            if next_eligible != eligible {
                eligible = next_eligible;
                eligible_version += 1;
                let (stream, saved_prefix) = (sender.stream, sender.window.lock().saved_prefix().clone());
                let command =
                    StreamsCommand::SetEligible { stream, eligible_version, eligible: eligible.clone(), saved_prefix };
                retry_operation("change the eligible nodes", None, || {
                    client.propose(Command::Streams(command.clone()))
                })
                .await?;
            }
            sender.window.lock().set_destinations(&destinations, Instant::now());
            sender.destinations_changed.notify_one();
        }
    }
}
