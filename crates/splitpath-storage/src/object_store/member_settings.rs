//! Asks all members about their `[object_store]`, so that no single configuration shortens retention or replaces the store.

use crate::Storage;
use anyhow::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_objects::{MARKER_NAME, Prefixes, is_missing};
use splitpath_runtime::{Environment, Request, Router, define_rpc};
use splitpath_state::ClusterState;
use std::time::Duration;

const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct DescribeStore {
    checks_marker: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct StoreDescription {
    /// `None` if the node's configuration lacks `[object_store]`.
    retention_ms: Option<u64>,
    /// The node's control state has a store.
    is_store_used: bool,
    /// The marker was checked, and the node's location has it.
    has_marker: bool,
}

define_rpc!(DescribeStore => StoreDescription, method = 2603, lane = Control, access = Read);

pub(super) fn register_handler(storage: &Storage, router: &Router) {
    let storage = storage.clone();
    router.register_handler(move |request: Request<DescribeStore>| storage.clone().describe_store(request.header));
}

impl Storage {
    async fn describe_store(self, request: DescribeStore) -> Result<StoreDescription> {
        let mut has_marker = false;
        if let Some(store) = self.object_store.as_ref().filter(|_| request.checks_marker) {
            let prefixes = Prefixes::from_state(&*self.control.fetch_state().await?)?;
            // A read cannot tell a missing bucket from a missing object.
            store.list_directories("").await?;
            has_marker = match store.read_object(&prefixes.format_name(MARKER_NAME)).await {
                Err(error) if is_missing(&error) => false,
                result => result.map(|_| true)?,
            };
        }
        Ok(StoreDescription {
            retention_ms: self.object_store.as_ref().map(|store| store.config.retention_ms),
            is_store_used: self.control.get_state().object_store.retention_ms.is_some(),
            has_marker,
        })
    }
}

/// The response of each member, or `None` if it has given none.
pub struct MemberStores(Vec<Option<StoreDescription>>);

impl MemberStores {
    /// Makes no request to the store.
    pub async fn fetch_settings(environment: &Environment, state: &ClusterState) -> Self {
        Self::fetch_responses(environment, state, &DescribeStore { checks_marker: false }).await
    }

    async fn fetch_responses(environment: &Environment, state: &ClusterState, request: &DescribeStore) -> Self {
        let members = state.membership.members.values();
        let calls = members.map(async |member| match member.is_up() {
            true => environment.call(&member.address, request, QUERY_TIMEOUT).await.ok(),
            false => None,
        });
        Self(join_all(calls).await)
    }

    /// Whether every member has looked for the marker of the newest generation, and none has found it. The store was
    /// then emptied or given up. Otherwise, a missing marker means a wrong `url`.
    pub async fn is_marker_lost(environment: &Environment, state: &ClusterState) -> bool {
        let stores = Self::fetch_responses(environment, state, &DescribeStore { checks_marker: true }).await;
        stores.is_true_for_all(|store| !store.has_marker)
    }

    fn is_true_for_all(&self, predicate: impl Fn(&StoreDescription) -> bool) -> bool {
        !self.0.is_empty() && self.0.iter().all(|store| store.as_ref().is_some_and(&predicate))
    }

    /// Whether the control state still refers to a store, although no member has one.
    pub fn is_store_abandoned(&self) -> bool {
        self.is_true_for_all(|store| store.retention_ms.is_none())
            && self.0.iter().flatten().any(|store| store.is_store_used)
    }

    /// Returns the retention that replaces `committed_ms`: the longest configured one. It gets shorter, or ends, only if
    /// all members agree. A leader with `own_ms` of `None` starts no store.
    pub fn choose_retention_ms(&self, committed_ms: Option<u64>, own_ms: Option<u64>) -> Option<u64> {
        let longest_ms = (self.0.iter().flatten()).fold(own_ms, |longest_ms, store| longest_ms.max(store.retention_ms));
        match committed_ms {
            None => own_ms.and(longest_ms),
            Some(_) if self.is_true_for_all(|store| store.retention_ms.is_some() == own_ms.is_some()) => longest_ms,
            Some(_) => committed_ms.max(longest_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_shortens_or_ends_only_if_all_members_agree() {
        const SILENT: Option<Option<u64>> = None;
        for (committed_ms, own_ms, other, expected_ms) in [
            (Some(45), Some(1), Some(Some(45)), Some(45)),
            (Some(45), Some(1), Some(Some(30)), Some(30)),
            (Some(45), Some(1), Some(None), Some(45)),
            (Some(45), Some(1), SILENT, Some(45)),
            (Some(45), Some(45), Some(Some(60)), Some(60)),
            (Some(45), Some(60), SILENT, Some(60)),
            (Some(45), None, Some(Some(1)), Some(45)),
            (Some(45), None, SILENT, Some(45)),
            (Some(45), None, Some(None), None),
            (None, Some(1), Some(Some(45)), Some(45)),
            (None, None, Some(Some(45)), None),
        ] {
            let describe_store = |retention_ms| StoreDescription {
                retention_ms,
                ..StoreDescription::default()
            };
            let stores = MemberStores(vec![Some(describe_store(own_ms)), other.map(describe_store)]);
            let actual_ms = stores.choose_retention_ms(committed_ms, own_ms);
            assert_eq!(actual_ms, expected_ms, "{committed_ms:?}, {own_ms:?}, {other:?}");
        }
    }
}
