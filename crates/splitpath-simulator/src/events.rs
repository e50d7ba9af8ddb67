//! The disasters and operations that a scenario can schedule.

use crate::machine::MachineIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DisasterKind {
    /// Destroys the nodes and taps of one zone. The reports must become exact without the operator.
    ZoneLoss,
    /// Destroys the host of the first tap, and the nodes to which it has written.
    TapSiteLoss,
    /// Erases the disks of all nodes, and restores a backup on one.
    Restore,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Operation {
    /// Drains and removes a node, and then destroys its machine.
    RemoveNode(MachineIndex),
    /// Retires a running tap, and later restores it.
    RetireTap {
        tap_index: usize,
        duration_ms: u64,
    },
    /// Makes random rule changes and dry runs.
    ChangeRules {
        change_count: u64,
    },
    /// Starts dry runs beside corrections of late records, whose publications then interrupt them.
    OverlapCorrections,
    MoveRecords,
    WithdrawRecords {
        tap_index: usize,
    },
    /// Commits so many commands without effect that the voters take snapshots and compact their logs.
    FillRaftLog,
    /// Replaces voters, and drains nodes for a moment.
    ReassignRoles,
    TakeBackup,
}
