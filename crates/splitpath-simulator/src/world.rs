//! The state that all simulated processes share: time, randomness, machine conditions, packets and the history.

use crate::machine::{MachineConditions, MachineIndex};
use crate::packet::Packet;
use crate::processing_log::ProcessingLog;
use crate::retention::RetentionCheck;
use parking_lot::Mutex;
use splitpath_history::{Event, TimedEvent};
use splitpath_record::{Batch, NodeId, StreamId, TapId};
use splitpath_state::ClusterState;
use splitpath_storage::BlockingLoss;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

pub(crate) type SharedWorld = Arc<Mutex<World>>;

#[derive(Default)]
pub(crate) struct World {
    /// The time since the start of the simulation.
    pub now_ms: u64,
    pub wall_start_ms: u64,
    pub random: fastrand::Rng,
    pub machines: Vec<MachineConditions>,
    /// The time until which each (source, destination) pair delivers nothing.
    pub blocked_until_ms: BTreeMap<(MachineIndex, MachineIndex), u64>,
    /// By delivery time and order of sending.
    pub packets: BTreeMap<(u64, u64), Packet>,
    /// The responses of the current tick, by the number of their request, and whether each is sent. A killed runtime
    /// drops its tasks in an order that depends on other threads, and even dropping a response wakes its caller.
    pub responses: BTreeMap<u64, (Packet, bool)>,
    pub packet_count: u64,
    /// Covers every packet, so that two runs that differ anywhere differ here.
    pub packet_hasher: Xxh3,
    pub history: Vec<TimedEvent>,
    /// Every batch that a tap has sent, by stream and sequence.
    pub batches: BTreeMap<(StreamId, u64), Batch>,
    /// The blocks whose bytes a release may have removed, by stream, sequence and index in their batch.
    pub released_blocks: BTreeMap<(StreamId, u64, usize), ReleasedBlock>,
    /// The machine that has last sent records of each tap.
    pub writers: BTreeMap<TapId, MachineIndex>,
    /// The names of the taps whose spool has been full.
    pub full_spool_taps: BTreeSet<String>,
    /// After the recovery, the taps that have files send all of them again.
    pub is_resending_files: bool,
    /// The number of files that were refused in the last run of each tap, by tap index.
    pub refusal_counts: BTreeMap<usize, u64>,
    pub processing: ProcessingLog,
    pub retention: RetentionCheck,
    /// The hash of each version of the control state that any node has had.
    pub state_hashes: BTreeMap<u64, u64>,
    /// What `status` last said that the next report waits for, with its alarms.
    pub last_status: String,
    /// The start of the last read of the reports that `status` had declared final.
    pub caught_up_at_ms: u64,
    /// Every tap and operation has finished, and `caught_up_at_ms` is later than that.
    pub are_reports_final: bool,
    /// When every tap and operation had finished. Reads from then on include `samples`.
    pub finished_at_ms: Option<u64>,
    /// The samples of each tap in the read at `caught_up_at_ms`.
    pub samples: Vec<Vec<splitpath_report::range::SampleRow>>,
    /// Those of the same read.
    pub derived_marks: crate::derived_marks::DerivedMarks,
    pub lifted_marks: crate::derived_marks::LiftedMarks,
    /// The machines whose nodes never run again. Only a disaster destroys more than one.
    pub destroyed_nodes: BTreeSet<MachineIndex>,
    /// As the operator has last seen them.
    pub voters: BTreeSet<NodeId>,
    pub backup: Option<Backup>,
    pub have_all_nodes_joined: bool,
    /// When a disk last lost synced data.
    pub data_lost_at_ms: u64,
    /// The start of the operator's last check that found all copies and voters present.
    pub redundant_at_ms: u64,
    /// Why the last such check failed, if it did.
    pub redundancy_blocker: String,
    /// How often each fault and operation has occurred.
    pub statistics: BTreeMap<String, u64>,
    /// Failures that are not visible in the history.
    pub failures: Vec<String>,
}

impl World {
    pub fn new(random: fastrand::Rng, machine_count: usize, wall_start_ms: u64) -> Self {
        Self {
            wall_start_ms,
            random,
            machines: vec![MachineConditions::default(); machine_count],
            ..Self::default()
        }
    }

    /// Sets the clocks of the first `node_count` machines, as a refused recovery asks. Returns the true time.
    pub fn correct_node_clocks(&mut self, node_count: usize) -> u64 {
        (self.machines[..node_count].iter_mut()).for_each(|machine| machine.clock_offset_ms = 0);
        self.wall_start_ms + self.now_ms
    }

    pub fn count_event(&mut self, name: &str) {
        *self.statistics.entry(name.to_owned()).or_default() += 1;
    }

    /// Counts the overlap of the event `name` with each unfinished activity.
    pub fn count_race(&mut self, name: &str) {
        for activity in self.processing.list_activities() {
            self.count_event(&format!("{name} during {activity}"));
        }
    }

    pub fn record_event(&mut self, event: Event) {
        tracing::trace!("{event:?}");
        self.history.push(TimedEvent {
            time_ms: self.now_ms,
            event,
        });
    }

    /// Records the blocks of the batches in `loss`, and those that its lost totals may have contained.
    pub fn record_release(&mut self, loss: &BlockingLoss) {
        let released_until_ms = loss.start_ms.max(self.processing.state.archive.published_until_ms);
        self.retention.released_until_ms = self.retention.released_until_ms.max(released_until_ms);
        let totals = (loss.notes.iter()).find(|note| note.text.starts_with("unpublished totals"));
        for (&(stream, sequence), batch) in &self.batches {
            let is_lost = (loss.lost.batches.get(&stream)).is_some_and(|sequences| sequences.contains(sequence));
            for (index, block) in batch.header.blocks.iter().enumerate() {
                if is_lost || totals.is_some_and(|note| note.time_ms.contains(&block.slice_start_ms)) {
                    self.released_blocks
                        .entry((stream, sequence, index))
                        .or_insert(ReleasedBlock {
                            start_ms: block.slice_start_ms,
                            byte_count: block.counters.bytes.cast_signed(),
                            withdrawal_count: self.processing.withdrawals.entries.len(),
                        });
                }
            }
        }
    }

    /// Checks the safety of the replicated state machine: a version has the same content on every node, forever.
    pub fn record_state(&mut self, state: Arc<ClusterState>) {
        let encoded = postcard::to_vec(&*state).expect("the control state is serializable");
        let version = state.version;
        let hash = xxh3_64(&encoded);
        let size_bytes = encoded.len()
            - state
                .documents
                .pending
                .values()
                .map(|content| content.len())
                .sum::<usize>();
        let max_bytes = splitpath_limits::get_limits().max_state_bytes;
        if size_bytes > max_bytes {
            self.failures.push(format!(
                "the control state has {size_bytes} bytes without its documents, and exceeds its budget of {max_bytes}"
            ));
        }
        for transition in self.processing.list_transitions(&state) {
            self.count_race(transition);
            self.count_event(transition);
        }
        if version > self.processing.state.version {
            (self.failures).extend(self.retention.find_violation(&self.processing.state, &state));
        }
        self.lifted_marks.record_state(&state);
        self.processing.record_state(state);
        if self
            .state_hashes
            .insert(version, hash)
            .is_some_and(|previous| previous != hash)
        {
            self.failures
                .push(format!("version {version} of the control state has two contents"));
        }
    }
}

pub(crate) struct ReleasedBlock {
    pub start_ms: u64,
    pub byte_count: i128,
    /// The number of withdrawals before the release.
    pub withdrawal_count: usize,
}

/// The relative path and content of each file.
pub(crate) type BackupFiles = Vec<(PathBuf, Vec<u8>)>;

/// The result of `splitpath backup`.
pub(crate) struct Backup {
    pub started_at_ms: u64,
    /// With an object store, there are no `files`, and the restore waits for a backup of this version.
    pub state_version: u64,
    pub files: BackupFiles,
}
