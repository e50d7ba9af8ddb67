//! Draws faults from the seed and applies them.
//!
//! Faults overlap freely, with one limit: one machine at a time loses synced data, since two copies survive no more.

use crate::cluster::{Outage, SimulatedCluster, block_links};
use crate::disaster::Disaster;
use crate::events::DisasterKind;
use crate::machine::{MachineIndex, Temporary};
use crate::operator::has_announced_prefix;
use crate::random::choose_value;
use crate::scenario::{MAX_SEND_PERCENT, Scenario};
use crate::world::World;
use bytes::Bytes;
use fastrand::Rng;
use splitpath_history::Event;
use splitpath_runtime::memory::{DiskFaults, MemoryDisk};
use splitpath_runtime::{Disk, OpenMode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum FaultKind {
    KillNode,
    /// A graceful shutdown.
    StopNode,
    PowerLoss,
    /// A kill or power loss between two disk operations.
    CrashDuringWrite,
    ClusterPowerLoss,
    PauseNode,
    KillTap,
    PauseTap,
    DuplicateTap,
    Isolation,
    Partition,
    OneWayPartition,
    SlowNetwork,
    PacketLoss,
    SlowDisk,
    SlowProcessor,
    ClockStep,
    FullDisk,
    FailingDisk,
    Corruption,
    /// Corrupts every copy of some totals and checkpoints, which must then be recomputed from the log.
    BlobLoss,
    /// Corrupts every copy of some batches that are known to be saved. Only seeds with `has_total_loss` have it.
    LogLoss,
    EmptyDisk,
    DestroyNode,
    OldDisk,
    /// A voter returns with an old disk, and can reach only voters that have missed the entries it has forgotten.
    OldDiskInMinority,
    /// A whole zone loses its power or is cut off.
    ZoneOutage,
    /// The active one of two standbys is killed, paused or cut off until the other takes over.
    ActiveTapOutage,
    /// The end of `FullDisk` and `FailingDisk`.
    RepairDisk,
    /// The end of `OldDisk`.
    RestoreOldDisk,
}

use FaultKind::*;

const INITIAL_KINDS: [FaultKind; 25] = [
    KillNode,
    StopNode,
    PowerLoss,
    CrashDuringWrite,
    ClusterPowerLoss,
    PauseNode,
    KillTap,
    PauseTap,
    DuplicateTap,
    Isolation,
    Partition,
    OneWayPartition,
    SlowNetwork,
    PacketLoss,
    SlowDisk,
    SlowProcessor,
    ClockStep,
    FullDisk,
    FailingDisk,
    Corruption,
    BlobLoss,
    EmptyDisk,
    DestroyNode,
    OldDisk,
    OldDiskInMinority,
];

/// The faults after a disaster. No node restarts: with lost voters, that can need the operator.
const TRANSIENT_KINDS: [FaultKind; 9] = [
    PauseNode,
    KillTap,
    PauseTap,
    Isolation,
    Partition,
    SlowNetwork,
    PacketLoss,
    SlowDisk,
    SlowProcessor,
];

#[derive(Clone, Copy, Debug)]
struct SimulatedFault {
    kind: FaultKind,
    machine: MachineIndex,
    duration_ms: u64,
}

pub(crate) struct FaultInjector {
    random: Rng,
    /// A random subset of the kinds, so that some seeds repeat a few kinds often.
    enabled_kinds: Vec<FaultKind>,
    max_gap_ms: u64,
    next_fault_ms: u64,
    /// The machine whose disk loses synced data. It changes only while the cluster has full redundancy.
    unreliable_machine: MachineIndex,
    /// The later steps of faults that have started, with their times.
    scheduled_steps: Vec<(u64, SimulatedFault)>,
    pending_disaster: Option<Disaster>,
}

impl FaultInjector {
    pub fn new(mut random: Rng, scenario: &Scenario) -> Self {
        let is_single_failure = scenario.features.is_single_failure;
        let kind_count = choose_value(&mut random, &[2, 4, 8, INITIAL_KINDS.len()]);
        let mut enabled_kinds = random.choose_multiple(INITIAL_KINDS, kind_count);
        if scenario.features.has_total_loss {
            enabled_kinds.extend([BlobLoss, LogLoss]);
        } else if scenario.features.has_short_retention || enabled_kinds.contains(&FullDisk) {
            enabled_kinds.retain(|kind| *kind != BlobLoss);
        }
        if scenario.features.disaster.is_some() {
            enabled_kinds = random.choose_multiple(TRANSIENT_KINDS, kind_count);
        } else if scenario.features.has_zones {
            enabled_kinds.push(ZoneOutage);
        }
        if scenario.features.disaster == Some(DisasterKind::Restore) {
            enabled_kinds.extend([KillNode, PowerLoss, CrashDuringWrite]);
        }
        if scenario.features.has_standbys {
            enabled_kinds.extend(std::iter::repeat_n(ActiveTapOutage, enabled_kinds.len().div_ceil(3)));
        }
        let create_disaster = |kind| Disaster::new(kind, random.u64(..scenario.fault_duration_ms));
        Self {
            pending_disaster: scenario.features.disaster.map(create_disaster),
            enabled_kinds,
            max_gap_ms: choose_value(&mut random, &[1500, 4000, 8000]),
            next_fault_ms: if is_single_failure {
                u64::MAX
            } else {
                random.u64(..4000)
            },
            unreliable_machine: random.usize(..scenario.founder_count),
            scheduled_steps: if is_single_failure {
                draw_single_failure(&mut random, scenario)
            } else {
                Vec::new()
            },
            random,
        }
    }

    pub fn has_scheduled_steps(&self) -> bool {
        !self.scheduled_steps.is_empty()
    }

    /// Applies the faults that are due.
    pub fn inject_faults(&mut self, cluster: &mut SimulatedCluster) {
        self.pending_disaster
            .take_if(|disaster| disaster.apply_if_due(&mut self.random, cluster));
        let now_ms = cluster.now_ms();
        if self.pending_disaster.is_none()
            && now_ms >= self.next_fault_ms
            && now_ms < cluster.scenario.fault_duration_ms
        {
            // Some faults follow at once, to hit the recovery from the previous one.
            let max_gap_ms = choose_value(&mut self.random, &[100, self.max_gap_ms, self.max_gap_ms]);
            self.next_fault_ms = now_ms + self.random.u64(..max_gap_ms);
            let fault = self.draw_fault(cluster);
            self.scheduled_steps.push((now_ms, fault));
        }
        while let Some(index) = self.scheduled_steps.iter().position(|(time_ms, _)| *time_ms <= now_ms) {
            let (_, fault) = self.scheduled_steps.remove(index);
            tracing::info!("{fault:?}");
            count_fault(cluster, fault.kind);
            self.apply_fault(cluster, fault);
        }
    }

    fn draw_fault(&mut self, cluster: &SimulatedCluster) -> SimulatedFault {
        let kind = choose_value(&mut self.random, &self.enabled_kinds);
        let leader = cluster.list_running_nodes().find(|(_, node)| node.control.is_leader());
        let mut machine = match leader {
            Some((leader, _)) if self.random.u8(..4) == 0 => leader,
            _ => self.random.usize(..cluster.nodes.len()),
        };
        if matches!(kind, Corruption | EmptyDisk | DestroyNode | OldDisk | OldDiskInMinority) {
            if self.is_data_loss_repaired(cluster) {
                self.unreliable_machine = machine;
            }
            machine = self.unreliable_machine;
        }
        let max_duration_ms = choose_value(&mut self.random, &[300, 3000, 10_000]);
        SimulatedFault {
            kind,
            machine,
            duration_ms: self.random.u64(10..max_duration_ms),
        }
    }

    /// Returns whether the last loss of data is repaired. A corrupt disk never is, as damage can remain undetected.
    fn is_data_loss_repaired(&self, cluster: &SimulatedCluster) -> bool {
        let world = cluster.world.lock();
        world.redundant_at_ms > world.data_lost_at_ms
            && !cluster.nodes[self.unreliable_machine].is_disk_corrupt
            && self.scheduled_steps.iter().all(|(_, step)| step.kind != RestoreOldDisk)
    }

    fn apply_fault(&mut self, cluster: &mut SimulatedCluster, fault: SimulatedFault) {
        let SimulatedFault {
            kind,
            machine,
            duration_ms,
        } = fault;
        let now_ms = cluster.now_ms();
        let node_count = cluster.nodes.len();
        let world = cluster.world.clone();
        let until_ms = now_ms + duration_ms;
        let random = &mut self.random;
        let delay = Temporary {
            value: choose_value(random, &[30, 300, 2000]),
            until_ms,
        };
        let outage = Outage {
            is_power_loss: random.bool(),
            duration_ms,
        };
        match kind {
            KillNode | PowerLoss => cluster.stop_machine(
                machine,
                Outage {
                    is_power_loss: kind == PowerLoss,
                    duration_ms,
                },
            ),
            StopNode => {
                cluster.start_shutdown(machine);
                self.scheduled_steps.push((
                    now_ms + random.u64(..300),
                    SimulatedFault {
                        kind: KillNode,
                        ..fault
                    },
                ));
            }
            CrashDuringWrite => {
                let remaining_operation_count = Some(random.u64(1..12));
                cluster.nodes[machine].pending_outage = outage;
                cluster.nodes[machine].disk.set_faults(DiskFaults {
                    remaining_operation_count,
                    ..<_>::default()
                });
            }
            ClusterPowerLoss => (0..node_count).for_each(|machine| {
                cluster.stop_machine(
                    machine,
                    Outage {
                        is_power_loss: true,
                        duration_ms: random.u64(..=duration_ms),
                    },
                );
            }),
            PauseNode => cluster.pause_node(machine, until_ms),
            KillTap => cluster.kill_taps(machine % cluster.scenario.taps.len(), outage),
            PauseTap => cluster.pause_taps(machine % cluster.scenario.taps.len(), until_ms),
            DuplicateTap => {
                let tap_index = random.usize(..cluster.scenario.taps.len());
                if !cluster.scenario.taps[tap_index].is_live {
                    cluster.add_duplicate_tap(tap_index, machine);
                }
            }
            ActiveTapOutage => {
                const TAKEOVER_DELAY_MS: u64 = 6000;
                let machine = random.choice(world.lock().writers.values().copied()).unwrap_or(machine);
                let duration_ms = TAKEOVER_DELAY_MS + duration_ms;
                match random.u8(..3) {
                    0 => cluster.kill_taps(machine, Outage { duration_ms, ..outage }),
                    1 => cluster.pause_taps(machine, now_ms + duration_ms),
                    _ => self.scheduled_steps.push((
                        now_ms,
                        SimulatedFault {
                            kind: Isolation,
                            machine,
                            duration_ms,
                        },
                    )),
                }
            }
            ZoneOutage => {
                let zone = cluster.scenario.list_zone_machines(machine);
                if outage.is_power_loss {
                    zone.into_iter()
                        .for_each(|machine| cluster.stop_machine(machine, outage));
                } else {
                    block_links(cluster, until_ms, |source, destination| {
                        zone.contains(&source) != zone.contains(&destination)
                    });
                }
            }
            Isolation => block_links(cluster, until_ms, |source, destination| {
                source == machine || destination == machine
            }),
            Partition | OneWayPartition => {
                let sides: Vec<bool> = (0..=node_count)
                    .map(|index| index == machine || random.bool())
                    .collect();
                block_links(cluster, until_ms, |source, destination| {
                    sides[source] != sides[destination] && (kind == Partition || sides[source])
                });
            }
            SlowNetwork => world.lock().machines[machine].max_network_delay_ms = delay,
            PacketLoss => {
                world.lock().machines[machine].packet_fault_probability = Temporary {
                    value: random.f64() * 0.3,
                    until_ms,
                };
            }
            SlowDisk => world.lock().machines[machine].max_disk_delay_ms = delay,
            SlowProcessor => world.lock().machines[machine].max_compute_delay_ms = delay,
            // A live tap would hold its watermark until it restarts.
            ClockStep if cluster.has_live_tap(machine) => {}
            ClockStep => {
                let max_step_ms = choose_value(random, &[1000, 3_600_000, 400 * 86_400_000]);
                world.lock().machines[machine].clock_offset_ms = random.i64(-max_step_ms..max_step_ms);
            }
            FullDisk | FailingDisk => {
                let slot = &mut cluster.nodes[machine];
                let used_bytes: u64 = slot.disk.list_files().iter().map(|(_, length)| length).sum();
                slot.disk.set_faults(draw_disk_faults(random, kind, used_bytes));
                slot.may_fail = true;
                cluster.world.lock().retention.has_small_disk |= kind == FullDisk;
                self.scheduled_steps.push((
                    until_ms,
                    SimulatedFault {
                        kind: RepairDisk,
                        ..fault
                    },
                ));
            }
            RepairDisk => cluster.nodes[machine].disk.set_faults(DiskFaults::default()),
            Corruption => {
                let slot = &mut cluster.nodes[machine];
                let files = slot.disk.list_files().into_iter().filter(|(_, length)| *length > 0);
                let file_count = random.usize(1..=4);
                for (path, length) in random.choose_multiple(files, file_count) {
                    let offset = random.u64(..length);
                    tracing::info!("corrupting byte {offset} of {length} in {}", path.display());
                    slot.disk.corrupt_byte(&path, offset);
                }
                slot.is_disk_corrupt = true;
            }
            BlobLoss => {
                // File names are digests, so this selects the same blobs on every node.
                let first_name = format!("{:x}", random.u8(..16));
                for slot in &cluster.nodes {
                    for (path, length) in slot.disk.list_files() {
                        let name = path.strip_prefix("/data/storage/blobs");
                        if length > 0 && name.is_ok_and(|name| name.as_os_str() >= first_name.as_str()) {
                            slot.disk.corrupt_byte(&path, random.u64(..length));
                        }
                    }
                }
            }
            LogLoss => {
                let payloads = random.choose_multiple(list_announced_payloads(&world.lock()), 3);
                for (slot, payload) in cluster
                    .nodes
                    .iter()
                    .flat_map(|slot| payloads.iter().map(move |payload| (slot, payload)))
                {
                    corrupt_content(&slot.disk, payload);
                }
            }
            EmptyDisk => {
                cluster.stop_machine(machine, outage);
                cluster.erase_disk(machine);
            }
            DestroyNode => {
                let mut world = world.lock();
                if cluster.scenario.has_spare_node() && world.destroyed_nodes.is_empty() && world.have_all_nodes_joined
                {
                    (world.destroyed_nodes, world.data_lost_at_ms) = ([machine].into(), now_ms);
                    world.count_event("destroyed machine");
                }
            }
            OldDisk => {
                let slot = &mut cluster.nodes[machine];
                slot.backup = (!slot.is_disk_corrupt).then(|| slot.disk.take_power_loss_snapshot());
                self.scheduled_steps.push((
                    until_ms,
                    SimulatedFault {
                        kind: RestoreOldDisk,
                        machine,
                        duration_ms: 100,
                    },
                ));
            }
            RestoreOldDisk => {
                cluster.record_data_loss();
                cluster.stop_machine(machine, outage);
                let slot = &mut cluster.nodes[machine];
                slot.disk = slot.backup.take().unwrap_or_else(|| slot.disk.clone());
            }
            OldDiskInMinority => {
                const STEP_MS: u64 = 5000;
                self.scheduled_steps.push((
                    now_ms,
                    SimulatedFault {
                        kind: OldDisk,
                        machine,
                        duration_ms: STEP_MS,
                    },
                ));
                for offset in 1..node_count {
                    let start_ms = if offset <= (node_count - 1) / 2 {
                        now_ms
                    } else {
                        now_ms + STEP_MS
                    };
                    let machine = (machine + offset) % node_count;
                    self.scheduled_steps.push((
                        start_ms,
                        SimulatedFault {
                            kind: Isolation,
                            machine,
                            duration_ms: STEP_MS,
                        },
                    ));
                }
            }
        }
    }
}

/// Returns the payloads of the batches that a later saved batch has declared as saved.
fn list_announced_payloads(world: &World) -> Vec<Bytes> {
    let is_announced = |stream, sequence| {
        let saved_event = Event::BatchSaved { stream, sequence };
        let index = world.history.iter().position(|entry| entry.event == saved_event);
        index.is_some_and(|index| has_announced_prefix(&world.history[index..], stream))
    };
    let (announced, others): (Vec<_>, Vec<_>) = (world.batches.iter())
        .partition(|((stream, sequence), batch)| !batch.payload.is_empty() && is_announced(*stream, *sequence));
    // A file that is sent again can repeat a payload, and corrupting it would then hit the new batch too.
    let is_unique = |payload: &Bytes| others.iter().all(|(_, other)| other.payload != *payload);
    announced
        .iter()
        .map(|(_, batch)| batch.payload.clone())
        .filter(is_unique)
        .collect()
}

/// Corrupts the first occurrence of `content` in each file.
fn corrupt_content(disk: &MemoryDisk, content: &[u8]) {
    let snapshot = disk.take_snapshot();
    for (path, length) in disk.list_files() {
        let file = snapshot
            .open_file(&path, OpenMode::Existing)
            .and_then(|file| file.read_at(0, length as usize));
        if let Some(offset) = memchr::memmem::find(&file.expect("a snapshot has no faults"), content) {
            disk.corrupt_byte(&path, offset as u64);
        }
    }
}

fn count_fault(cluster: &SimulatedCluster, kind: FaultKind) {
    let mut world = cluster.world.lock();
    world.count_event(&format!("{kind:?}"));
    if kind != RepairDisk {
        world.count_race("fault");
        let mut files = cluster.nodes.iter().flat_map(|slot| slot.disk.list_files());
        if files.any(|(path, _)| path.parent().is_some_and(|directory| directory.ends_with("spill"))) {
            world.count_event("fault during a spill");
        }
    }
}

/// Returns a long failure of one node, while taps send or as the last hour closes. Another may be slow then.
fn draw_single_failure(random: &mut Rng, scenario: &Scenario) -> Vec<(u64, SimulatedFault)> {
    let machine = random.usize(..scenario.founder_count);
    let has_tap = machine < scenario.taps.len();
    let kind = choose_value(
        random,
        if has_tap {
            &[KillNode, PauseNode]
        } else {
            &[PowerLoss, Isolation]
        },
    );
    let last_send_ms = scenario.fault_duration_ms * MAX_SEND_PERCENT / 100;
    let earliest_ms = choose_value(random, &[2000, last_send_ms]);
    let start_ms = random.u64(earliest_ms..last_send_ms + 1000);
    let mut steps = vec![(
        start_ms,
        SimulatedFault {
            kind,
            machine,
            duration_ms: 30_000,
        },
    )];
    if scenario.founder_count >= 4 {
        steps.push((
            start_ms,
            SimulatedFault {
                kind: PauseNode,
                machine: random.usize(..scenario.founder_count),
                duration_ms: 900,
            },
        ));
    }
    steps
}

fn draw_disk_faults(random: &mut Rng, kind: FaultKind, used_bytes: u64) -> DiskFaults {
    let mut faults = DiskFaults::default();
    let probability = choose_value(random, &[0.05, 0.3, 1.0]);
    match (kind, random.u8(..4)) {
        (FullDisk, _) => faults.capacity_bytes = Some(used_bytes + random.u64(..4096)),
        (_, 0) => faults.read_error_probability = probability,
        (_, 1) => faults.write_error_probability = probability,
        _ => faults.sync_error_probability = probability,
    }
    faults
}
