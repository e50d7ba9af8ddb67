//! Lets a voter that was stopped cleanly prove that its disk is not an old copy. See journal/bugs/recovery/k32-clean-restart.md.
//!
//! The voter leaves the end of its store in the memory of the other voters. They report it only to the first process
//! of that voter that asks, because that process may promise more.

use super::voter_states::{RecoveringVoter, VoterState, VoterStates};
use crate::raft::LogId;
use crate::raft::store::StoreEnd;
use crate::service::ControlService;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::{Request, Router, define_rpc};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ShutdownRecord {
    voter: NodeId,
    /// Random for each shutdown.
    id: u64,
    end: StoreEnd,
    /// The number of voters to which the record was sent.
    holder_count: usize,
    /// The holder with the first name. Half of the holders are a quorum if they include it.
    tie_breaker: NodeId,
}

/// Makes a voter accept the record `id`, until `voter` next recovers. So a delayed record has no effect.
#[derive(Serialize, Deserialize)]
struct PrepareShutdown {
    voter: NodeId,
    id: u64,
}

define_rpc!(PrepareShutdown => (), method = 124, lane = Consensus, access = Node);
define_rpc!(ShutdownRecord => (), method = 125, lane = Consensus, access = Node);

enum HeldRecord {
    Prepared {
        id: u64,
    },
    Stored {
        record: ShutdownRecord,
        reader_incarnation: Option<u64>,
    },
}

/// The records of other voters, by voter, each with the log id of this node's configuration at the shutdown.
#[derive(Default)]
pub struct ShutdownRecords(Mutex<BTreeMap<NodeId, (HeldRecord, Option<LogId>)>>);

impl ShutdownRecords {
    fn prepare_record(&self, voter: NodeId, id: u64, configuration_id: Option<LogId>) {
        self.0
            .lock()
            .insert(voter, (HeldRecord::Prepared { id }, configuration_id));
    }

    fn store_record(&self, record: ShutdownRecord) {
        if let Some((held, _)) = self.0.lock().get_mut(&record.voter)
            && matches!(*held, HeldRecord::Prepared { id } if id == record.id)
        {
            *held = HeldRecord::Stored {
                record,
                reader_incarnation: None,
            };
        }
    }

    /// Returns the record of `voter`, unless another of its processes has asked since the shutdown, or the
    /// configuration has changed. Under another one, it may have recovered without this node.
    pub fn claim_record(&self, voter: RecoveringVoter, configuration_id: Option<LogId>) -> Option<ShutdownRecord> {
        let mut records = self.0.lock();
        if let (
            HeldRecord::Stored {
                record,
                reader_incarnation,
            },
            prepared_id,
        ) = records.get_mut(&voter.id)?
            && *prepared_id == configuration_id
            && *reader_incarnation.get_or_insert(voter.incarnation) == voter.incarnation
        {
            return Some(record.clone());
        }
        records.remove(&voter.id);
        None
    }
}

pub(super) async fn read_configuration_id(service: &ControlService) -> anyhow::Result<Option<LogId>> {
    Ok(service
        .raft
        .with_raft_state(|state| *state.membership_state.effective().log_id())
        .await?)
}

pub(super) fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    service.register_handler(router, async |service, request: Request<PrepareShutdown>| {
        let configuration_id = read_configuration_id(&service).await?;
        (service.shutdown_records).prepare_record(request.header.voter, request.header.id, configuration_id);
        Ok(())
    });
    service.register_handler(router, async |service, request: Request<ShutdownRecord>| {
        service.shutdown_records.store_record(request.header);
        Ok(())
    });
}

/// Raft must have stopped at `end`. After a failure, the next process recovers as after a crash.
pub async fn report_shutdown(service: &ControlService, end: StoreEnd) {
    let state = service.get_applied_state();
    let voter = service.node.id;
    let mut voters = BTreeSet::from_iter(service.raft.voter_ids());
    if !voters.remove(&voter) || !service.gate.allows_candidate(end.last_log_id) {
        return;
    }
    let id = service.environment.host.generate_random();
    let request = &PrepareShutdown { voter, id };
    let members = &state.membership.members;
    let preparations = voters.into_iter().map(|node| async move {
        let address = &members.get(&node)?.address;
        let response = service.environment.call(address, request, CALL_TIMEOUT).await;
        response.ok().map(|()| (node, address.clone()))
    });
    let (holders, addresses): (Vec<_>, Vec<_>) = join_all(preparations).await.into_iter().flatten().unzip();
    let Some(tie_breaker) = holders.into_iter().min_by_key(|node| &members[node].name) else {
        return;
    };
    let record = ShutdownRecord {
        voter,
        id,
        end,
        holder_count: addresses.len(),
        tie_breaker,
    };
    service.broadcast_request(&addresses, &record, CALL_TIMEOUT).await;
}

/// Whether `states` prove that `local` has every vote and entry that the node has acknowledged.
///
/// The confirming voters must be a quorum of the record's holders, and with this node a majority of the voters. Then
/// they include a voter that any earlier recovery has asked, with or without that record.
pub(super) fn is_disk_current(local: &VoterState, states: &VoterStates) -> bool {
    let mut records = states.0.values().filter_map(|state| state.shutdown_record.as_ref());
    records.any(|record| {
        let is_confirming = |id: &NodeId| {
            (states.0.get(id))
                .is_some_and(|state| state.shutdown_record.as_ref() == Some(record) && state.group == local.group)
        };
        let has_majority = |voters: &BTreeSet<NodeId>| {
            let known = voters.iter().filter(|&id| *id == local.node.id || is_confirming(id));
            2 * known.count() > voters.len()
        };
        !local.is_restored
            && local.last_log_id >= record.end.last_log_id
            && Some(local.vote.leader_id) >= record.end.vote.map(|vote| vote.leader_id)
            && 2 * states.0.keys().filter(|id| is_confirming(id)).count()
                + usize::from(is_confirming(&record.tie_breaker))
                > record.holder_count
            && local.group.get_joint_config().iter().all(has_majority)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORD: ShutdownRecord = ShutdownRecord {
        voter: 1,
        id: 7,
        end: StoreEnd {
            vote: None,
            last_log_id: None,
        },
        holder_count: 1,
        tie_breaker: 2,
    };

    fn has_record(records: &ShutdownRecords, incarnation: u64) -> bool {
        records
            .claim_record(RecoveringVoter { id: 1, incarnation }, None)
            .is_some()
    }

    #[test]
    fn only_the_first_process_after_the_shutdown_gets_the_record() {
        let records = ShutdownRecords::default();
        records.prepare_record(1, 7, None);
        records.store_record(RECORD);
        assert_eq!(
            [5, 5, 6, 5].map(|incarnation| has_record(&records, incarnation)),
            [true, true, false, false]
        );
    }

    #[test]
    fn record_that_arrives_after_a_recovery_is_ignored() {
        let records = ShutdownRecords::default();
        records.prepare_record(1, 7, None);
        assert!(!has_record(&records, 5));
        records.store_record(RECORD);
        assert!(!has_record(&records, 6));
    }
}
