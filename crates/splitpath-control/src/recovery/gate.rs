//! Keeps a voter that may have an old disk out of Raft's decisions.

use crate::raft::LogId;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use tokio::sync::Notify;

#[derive(Debug, thiserror::Error)]
#[error("the voter is recovering after a restart")]
pub struct RecoveringError;

#[derive(Clone, Copy, PartialEq, Eq)]
enum GatePhase {
    Recovering,
    /// The voter supports no candidate, itself included, whose log ends before `floor`.
    Recovered {
        floor: Option<LogId>,
    },
}

pub struct RecoveryGate {
    phase: Mutex<GatePhase>,
    /// Notified whenever a message is refused.
    pub(super) refusal: Notify,
    /// The last leader or candidate that was refused. It can be a voter that the local log does not name yet.
    pub(super) refused_address: Mutex<Option<String>>,
    /// The senders of vote requests and voter queries since the last search for moved voters.
    pub(crate) candidate_addresses: Mutex<BTreeSet<String>>,
}

impl RecoveryGate {
    /// A new identity has promised nothing, so it needs no recovery.
    pub fn new(is_new_identity: bool) -> Self {
        let phase = if is_new_identity {
            GatePhase::Recovered { floor: None }
        } else {
            GatePhase::Recovering
        };
        Self {
            phase: phase.into(),
            refusal: Notify::new(),
            refused_address: Mutex::default(),
            candidate_addresses: Mutex::default(),
        }
    }

    pub fn is_recovering(&self) -> bool {
        *self.phase.lock() == GatePhase::Recovering
    }

    /// Fails unless this node may accept a message from the leader or candidate at `source_address`.
    pub fn check_replication(&self, source_address: String) -> Result<(), RecoveringError> {
        self.refuse_unless(!self.is_recovering())
            .inspect_err(|_| *self.refused_address.lock() = Some(source_address))
    }

    /// Fails unless this node may vote for, or be, a candidate whose log ends at `last_log_id`.
    pub fn check_candidate(&self, last_log_id: Option<LogId>) -> Result<(), RecoveringError> {
        self.refuse_unless(self.allows_candidate(last_log_id))
    }

    pub(super) fn allows_candidate(&self, last_log_id: Option<LogId>) -> bool {
        matches!(*self.phase.lock(), GatePhase::Recovered { floor } if last_log_id >= floor)
    }

    /// Ends the recovery. Every query of the voters gives a sufficient floor, so the lowest one is kept.
    pub(super) fn lower_floor(&self, floor: Option<LogId>) {
        let mut phase = self.phase.lock();
        *phase = match *phase {
            GatePhase::Recovering => GatePhase::Recovered { floor },
            GatePhase::Recovered { floor: previous } => GatePhase::Recovered {
                floor: floor.min(previous),
            },
        };
    }

    fn refuse_unless(&self, is_allowed: bool) -> Result<(), RecoveringError> {
        if is_allowed {
            return Ok(());
        }
        self.refusal.notify_one();
        Err(RecoveringError)
    }
}
