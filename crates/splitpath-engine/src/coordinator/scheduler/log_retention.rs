//! Finds the longest `retention_ms` of the members' `[engine]`, so that a leader with a shorter one deletes no log.

use crate::services::Services;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_runtime::{Request, Router, define_rpc};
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

/// Keeps `longest_ms` current, and raises an alarm while the values differ. A silent member keeps its last value.
pub(super) async fn track_log_retention(services: &Services, longest_ms: &watch::Sender<Option<u64>>) {
    let _alarm = AlarmGuard(services);
    let mut values_ms = BTreeMap::new();
    loop {
        let members = services.control.get_state().membership.members.clone();
        let calls = members
            .values()
            .filter(|member| member.serves_data())
            .map(|member| async {
                let response = (services.environment).call(&member.address, &GetLogRetention, QUERY_TIMEOUT);
                Some((member.name.clone(), response.await.ok()?))
            });
        values_ms.extend(join_all(Vec::from_iter(calls)).await.into_iter().flatten());
        values_ms.retain(|name, _| members.values().any(|member| member.name == *name));
        let max_ms = values_ms.values().copied().fold(services.config.retention_ms, u64::max);
        longest_ms.send_replace(Some(max_ms));
        let shorter = values_ms.iter().find(|&(_, &value_ms)| value_ms < max_ms);
        let interval = if let Some((name, value_ms)) = shorter {
            let alarm = format!(
                "`retention_ms` of [engine] is {value_ms} on node {name:?}, and {max_ms} on another. The longest \
                 applies while its node runs; give all nodes the same value"
            );
            services.alarms.lock().insert(ACTIVITY.to_owned(), alarm);
            SHORT_QUERY_INTERVAL
        } else {
            services.alarms.lock().remove(ACTIVITY);
            QUERY_INTERVAL
        };
        tokio::time::sleep(interval).await;
    }
}
