//! Finds the longest `retention_ms` of the members' `[engine]`, so that a leader with a shorter one deletes no log.

use crate::services::Services;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_runtime::{Request, Router, define_rpc};
use splitpath_state::processing::ProcessingCommand;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::watch;

const ACTIVITY: &str = "comparing the nodes' configurations";
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const QUERY_INTERVAL: Duration = Duration::from_secs(20);
/// Applies while the values differ, as during a rolling change.
const SHORT_QUERY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct GetLogRetention;

define_rpc!(GetLogRetention => u64, method = 2604, lane = Control, access = Node);

pub(in crate::coordinator) fn register_handler(services: &Services, router: &Router) {
    let retention_ms = services.config.retention_ms;
    router.register_handler(move |_: Request<GetLogRetention>| std::future::ready(Ok(retention_ms)));
}

struct AlarmGuard<'a>(&'a Services);

impl Drop for AlarmGuard<'_> {
    fn drop(&mut self) {
        self.0.alarms.lock().remove(ACTIVITY);
    }
}

/// Keeps `longest_ms` and the committed value current, and raises an alarm while the members' values differ. The result
/// gets shorter only if all members have answered.
pub(super) async fn track_log_retention(services: &Services, longest_ms: &watch::Sender<Option<u64>>) {
    let _alarm = AlarmGuard(services);
    loop {
        let members = services.control.get_state().membership.members.clone();
        let data_members = members.values().filter(|member| !member.profile.is_vote_only);
        let calls = data_members.map(async |member| {
            let address = member.is_up().then_some(&member.address)?;
            let response = (services.environment).call(address, &GetLogRetention, QUERY_TIMEOUT);
            Some((&member.name, response.await.ok()?))
        });
        let responses = join_all(Vec::from_iter(calls)).await;
        let values_ms = BTreeMap::from_iter(responses.iter().flatten().copied());
        let max_ms = values_ms.values().copied().fold(services.config.retention_ms, u64::max);
        let (previous_ms, is_committable) = {
            let state = services.control.get_state();
            (state.processing.log_retention_ms, state.cluster_version >= 6)
        };
        let retention_ms = match responses.contains(&None) {
            true => max_ms.max(previous_ms).max(longest_ms.borrow().unwrap_or(0)),
            false => max_ms,
        };
        longest_ms.send_replace(Some(retention_ms));
        let mut is_settled = retention_ms == max_ms;
        if is_committable && retention_ms != previous_ms {
            let command = ProcessingCommand::SetLogRetention {
                previous_ms,
                retention_ms,
            };
            is_settled &= services.propose_command(command).await.is_ok();
        }
        if let Some((name, value_ms)) = values_ms.iter().find(|&(_, &value_ms)| value_ms < max_ms) {
            let alarm = format!(
                "`retention_ms` of [engine] is {value_ms} on node {name:?}, and {max_ms} on another. The longest \
                 applies; give all nodes the same value"
            );
            services.alarms.lock().insert(ACTIVITY.to_owned(), alarm);
            is_settled = false;
        } else {
            services.alarms.lock().remove(ACTIVITY);
        }
        tokio::time::sleep(if is_settled {
            QUERY_INTERVAL
        } else {
            SHORT_QUERY_INTERVAL
        })
        .await;
    }
}
