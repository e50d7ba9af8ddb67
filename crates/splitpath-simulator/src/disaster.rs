//! The loss of several machines at once. It comes before all other faults, once the cluster is fully redundant.

use crate::cluster::block_links;
use crate::cluster::{DATA_DIRECTORY, Outage, SimulatedCluster};
use crate::events::DisasterKind;
use crate::machine::MachineIndex;
use crate::random::choose_value;
use crate::scenario::MIN_NODE_COUNT;
use crate::world::Backup;
use fastrand::Rng;
use splitpath_history::Event;
use splitpath_node::backup::BackupUnpacker;
use std::collections::BTreeSet;
use std::path::Path;

pub(crate) struct Disaster {
    kind: DisasterKind,
    due_ms: u64,
    /// The zone is cut off for a while before it is destroyed, so that its taps try to save within it.
    isolated_machines: BTreeSet<MachineIndex>,
}

impl Disaster {
    pub fn new(kind: DisasterKind, due_ms: u64) -> Self {
        Self {
            kind,
            due_ms,
            isolated_machines: BTreeSet::new(),
        }
    }

    /// Returns whether the disaster has happened.
    pub fn apply_if_due(&mut self, random: &mut Rng, cluster: &mut SimulatedCluster) -> bool {
        let world = cluster.world.lock();
        let lacks_backup = self.kind == DisasterKind::Restore && world.backup.is_none();
        if world.now_ms < self.due_ms || world.redundant_at_ms == 0 || lacks_backup {
            return false;
        }
        drop(world);
        if self.kind == DisasterKind::Restore && !load_stored_backup(cluster) {
            self.due_ms = cluster.now_ms() + random.u64(100..1000);
            return false;
        }
        match self.kind {
            DisasterKind::ZoneLoss if self.isolated_machines.is_empty() => {
                let zone = cluster.scenario.list_zone_machines(random.usize(..cluster.nodes.len()));
                self.due_ms = cluster.now_ms() + choose_value(random, &[0, 1500, 5000]);
                block_links(cluster, self.due_ms, |source, destination| {
                    zone.contains(&source) != zone.contains(&destination)
                });
                self.isolated_machines = zone;
                return false;
            }
            DisasterKind::ZoneLoss => {
                cluster.destroy_nodes(&self.isolated_machines);
                // A real standby never finishes, and one must remain to seal the stream of a destroyed tap.
                cluster.rerun_taps();
                cluster.destroy_tap_hosts(&self.isolated_machines);
            }
            DisasterKind::TapSiteLoss => {
                cluster.destroy_nodes(&choose_tap_site(random, cluster));
                cluster.destroy_tap_hosts(&[0].into());
            }
            DisasterKind::Restore => restore_cluster(random, cluster),
        }
        let mut world = cluster.world.lock();
        tracing::info!("{:?}, with the destroyed nodes {:?}", self.kind, world.destroyed_nodes);
        world.count_event(&format!("{:?}", self.kind));
        true
    }
}

/// Returns the holders of the first tap, and perhaps its other eligible nodes, as far as a majority of voters remains.
fn choose_tap_site(random: &mut Rng, cluster: &SimulatedCluster) -> BTreeSet<MachineIndex> {
    let world = cluster.world.lock();
    let includes_eligible = random.bool();
    let streams = &world.processing.state.streams;
    let tap = streams
        .find_tap(&cluster.scenario.taps[0].name)
        .expect("the cluster was created with its taps");
    let holders = world.history.iter().rev().filter_map(|entry| match entry.event {
        Event::Acknowledged { stream, node, .. } if stream.tap == tap => Some(node),
        _ => None,
    });
    let eligible = streams
        .list_streams(tap)
        .flat_map(|(_, stream)| &stream.eligible)
        .filter(|_| includes_eligible);
    let mut nodes = BTreeSet::new();
    for node in holders.chain(eligible.copied()) {
        if nodes.insert(node) && 2 * nodes.intersection(&world.voters).count() >= world.voters.len() {
            nodes.remove(&node);
        }
    }
    let running_nodes = cluster
        .list_running_nodes()
        .filter(|(_, node)| nodes.contains(&node.control.node_id()));
    running_nodes.map(|(machine, _)| machine).collect()
}

/// Gives the operator's backup the files of the newest one in the object store, if there is a store. Returns false if
/// that is still older.
fn load_stored_backup(cluster: &SimulatedCluster) -> bool {
    let Some(store) = &cluster.scenario.object_store else {
        return true;
    };
    let Ok((state_version, files)) = store.read_backup(&cluster.world) else {
        return false;
    };
    let mut world = cluster.world.lock();
    let backup = world.backup.as_mut().expect("a restore waits for the backup");
    backup.files = files;
    state_version >= backup.state_version
}

fn restore_cluster(random: &mut Rng, cluster: &mut SimulatedCluster) {
    let is_power_loss = random.bool();
    for machine in 0..cluster.nodes.len() {
        cluster.stop_machine(
            machine,
            Outage {
                is_power_loss,
                duration_ms: random.u64(100..3000),
            },
        );
        cluster.erase_disk(machine);
    }
    cluster.rerun_taps();
    let mut world = cluster.world.lock();
    let Backup {
        started_at_ms, files, ..
    } = world.backup.take().expect("a restore waits for the backup");
    let current_time_ms = world.correct_node_clocks(cluster.nodes.len());
    // These machines are founders that store data.
    let disk = &cluster.nodes[random.usize(..MIN_NODE_COUNT)].disk;
    let mut unpacker = BackupUnpacker::new(disk, Path::new(DATA_DIRECTORY)).expect("the disk is empty");
    (files.iter())
        .try_for_each(|(path, content)| unpacker.write_file(path, content))
        .and_then(|()| unpacker.finish_restore(current_time_ms))
        .expect("the backup is complete");
    // Only the versions that were published before the backup must remain.
    world
        .history
        .retain(|entry| entry.time_ms < started_at_ms || !matches!(entry.event, Event::ReportsRead { .. }));
    world.packets.clear();
    world.responses.clear();
    world.state_hashes.clear();
    world.processing.forget_states();
}
