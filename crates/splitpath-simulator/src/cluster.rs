//! The simulated machines and their processes, with a supervisor that restarts what has stopped.
//!
//! Machine `i` runs node `i` and tap `i`. The last machine runs the report reader and the operator.

use crate::host::SimulatedHost;
use crate::live_tap::LiveTap;
use crate::logging::set_log_context;
use crate::machine::{MachineIndex, Temporary};
use crate::network::{Listener, SimulatedNetwork, deliver_packet, format_address};
use crate::operator::Operator;
use crate::process::SimulatedProcess;
use crate::programs::{create_tap_observer, run_node_process, run_reader_process, run_tap_process};
use crate::scenario::{Scenario, format_node_name};
use crate::world::{SharedWorld, World};
use anyhow::Result;
use splitpath_control::{CREATION_MARKER_NAME, ControlClient};
use splitpath_node::{Node, NodeConfig};
use splitpath_runtime::memory::MemoryDisk;
use splitpath_runtime::{Disk, Environment, Peer, Router};
use splitpath_state::BootstrapConfig;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

/// The time for which each process runs before packets are delivered again.
const TICK_MS: u64 = 5;
const RESTART_DELAY_MS: u64 = 500;
pub(crate) const DATA_DIRECTORY: &str = "/data";

struct RunningNode {
    process: SimulatedProcess,
    router: Router,
    node: Arc<OnceLock<Node>>,
}

impl Drop for RunningNode {
    fn drop(&mut self) {
        let _context = self.process.runtime.enter();
        self.router.remove_handlers();
    }
}

/// How a machine's processes stop.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outage {
    /// Also stops the machine's tap, and loses unsynced writes. Otherwise only the node is killed.
    pub is_power_loss: bool,
    pub duration_ms: u64,
}

pub(crate) struct NodeSlot {
    pub disk: MemoryDisk,
    /// What happens once `disk` has stopped.
    pub pending_outage: Outage,
    pub backup: Option<MemoryDisk>,
    /// A fault has changed the disk, so the operator replaces it if the node fails.
    pub is_disk_corrupt: bool,
    /// The running process has had I/O errors or is shutting down, so it may exit.
    pub may_fail: bool,
    pub start_at_ms: u64,
    running: Option<RunningNode>,
}

struct TapSlot {
    tap_index: usize,
    machine: MachineIndex,
    start_at_ms: u64,
    /// An extra process under the tap's name. It is not restarted.
    is_duplicate: bool,
    is_finished: bool,
    /// The tap starts again after its next successful exit.
    is_rerun_due: bool,
    /// Holds the spool.
    disk: MemoryDisk,
    /// See [`LiveTap::received_count`].
    received_count: Arc<AtomicUsize>,
    process: Option<SimulatedProcess>,
}

impl TapSlot {
    fn new(tap_index: usize, machine: MachineIndex, disk_seed: u64) -> Self {
        let disk = MemoryDisk::new(disk_seed);
        let received_count = Arc::default();
        Self {
            tap_index,
            machine,
            start_at_ms: 0,
            is_duplicate: false,
            is_finished: false,
            is_rerun_due: false,
            disk,
            received_count,
            process: None,
        }
    }
}

impl Outage {
    /// Must be called before the process is dropped, because its destructors could still write.
    fn copy_surviving_data(self, disk: &MemoryDisk) -> MemoryDisk {
        if self.is_power_loss {
            disk.take_power_loss_snapshot()
        } else {
            disk.take_snapshot()
        }
    }
}

pub(crate) struct SimulatedCluster {
    pub world: SharedWorld,
    pub scenario: Arc<Scenario>,
    pub nodes: Vec<NodeSlot>,
    taps: Vec<TapSlot>,
    clients: Vec<SimulatedProcess>,
    /// The operations that have not finished.
    pub operations: Vec<SimulatedProcess>,
}

impl SimulatedCluster {
    pub fn new(scenario: Arc<Scenario>, mut random: fastrand::Rng) -> Self {
        let create_node = |machine| NodeSlot {
            disk: MemoryDisk::new(random.u64(..)),
            pending_outage: Outage::default(),
            backup: None,
            is_disk_corrupt: false,
            may_fail: false,
            start_at_ms: random.u64(
                ..if machine < scenario.founder_count {
                    200
                } else {
                    scenario.fault_duration_ms
                },
            ),
            running: None,
        };
        let nodes: Vec<_> = (0..scenario.node_count).map(create_node).collect();
        let mut taps = Vec::new();
        for (tap_index, input) in scenario.live_inputs.iter().enumerate() {
            let machines = std::iter::once(tap_index).chain(input.as_ref().and_then(|input| input.standby_machine));
            taps.extend(machines.map(|machine| TapSlot::new(tap_index, machine, random.u64(..))));
        }
        let mut world = World::new(random, nodes.len() + 1, scenario.trace.get_final_watermark_ms());
        world.retention.retention_ms = scenario.object_store.as_ref().map(|store| store.config.retention_ms);
        world.retention.has_small_disk = scenario.storage.disk_budget_bytes.is_some();
        let mut cluster = Self {
            world: Arc::new(world.into()),
            scenario,
            nodes,
            taps,
            clients: Vec::new(),
            operations: Vec::new(),
        };
        let environment =
            cluster.create_environment(cluster.nodes.len(), Peer::Reader("reader".into()), MemoryDisk::new(0));
        let reader = run_reader_process(
            cluster.world.clone(),
            cluster.scenario.clone(),
            environment,
            cluster.list_addresses(),
        );
        cluster.clients.push(cluster.start_process("reader", reader));
        cluster
            .clients
            .push(cluster.start_process("monitor", cluster.create_operator().monitor_cluster()));
        for (start_ms, operation) in cluster.scenario.operations.clone() {
            let main = cluster.create_operator().run_operation(start_ms, operation);
            cluster.operations.push(cluster.start_process("operator", main));
        }
        cluster
    }

    fn create_operator(&self) -> Operator {
        let environment = self.create_environment(self.nodes.len(), Peer::Admin("operator".into()), MemoryDisk::new(0));
        let client = ControlClient::new(environment, self.list_addresses());
        Operator {
            world: self.world.clone(),
            scenario: self.scenario.clone(),
            client,
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.world.lock().now_ms
    }

    pub fn list_unfinished_taps(&self) -> Vec<&str> {
        let slots = self.taps.iter().filter(|slot| !slot.is_finished);
        slots
            .map(|slot| self.scenario.taps[slot.tap_index].name.as_str())
            .collect()
    }

    /// Returns the nodes that have started their services.
    pub fn list_running_nodes(&self) -> impl Iterator<Item = (MachineIndex, &Node)> {
        self.nodes
            .iter()
            .enumerate()
            .filter_map(|(machine, slot)| Some((machine, slot.running.as_ref()?.node.get()?)))
    }

    /// Delivers the packets that are due, and runs every process for one tick.
    pub fn run_tick(&mut self) {
        let now_ms = self.now_ms();
        if let Some(store) = &self.scenario.object_store {
            store.advance_time(now_ms, self.world.lock().wall_start_ms + now_ms);
        }
        while let Some((number, packet)) = { self.world.lock().receive_packet() } {
            let listener = self.nodes.get(packet.destination).and_then(|slot| {
                let running = slot.running.as_ref()?;
                Some(Listener {
                    runtime: &running.process.runtime,
                    router: &running.router,
                    disk: &slot.disk,
                })
            });
            deliver_packet(&self.world, number, packet, listener);
        }
        (0..self.nodes.len()).for_each(|machine| self.supervise_node(machine, now_ms));
        let mut taps = std::mem::take(&mut self.taps);
        for slot in taps.iter_mut().filter(|slot| !slot.is_finished) {
            if !self.supervise_tap(slot, now_ms) {
                (slot.is_finished, slot.process) = (true, None);
            }
        }
        self.taps = taps;
        let run_client = |process: &mut SimulatedProcess| {
            let result = process.run_tick(now_ms, now_ms + TICK_MS);
            if let Some(Err(error)) = &result {
                self.world
                    .lock()
                    .failures
                    .push(format!("{} failed: {error:#}", process.name));
            }
            result.is_none()
        };
        self.clients.retain_mut(run_client);
        self.operations.retain_mut(run_client);
        self.world.lock().now_ms += TICK_MS;
        set_log_context(now_ms + TICK_MS, None);
    }

    fn supervise_node(&mut self, machine: MachineIndex, now_ms: u64) {
        if self.world.lock().destroyed_nodes.contains(&machine) {
            self.nodes[machine].running = None;
            return;
        }
        if self.nodes[machine].running.is_none() && now_ms >= self.nodes[machine].start_at_ms {
            self.nodes[machine].running = Some(self.start_node(machine));
        }
        let slot = &mut self.nodes[machine];
        let result = slot
            .running
            .as_mut()
            .and_then(|running| running.process.run_tick(now_ms, now_ms + TICK_MS));
        if slot.disk.has_stopped() {
            let outage = slot.pending_outage;
            self.stop_machine(machine, outage);
        } else if let Some(Err(error)) = result {
            tracing::info!("exited: {error:#}");
            if slot.is_disk_corrupt && !slot.may_fail {
                self.erase_disk(machine);
            } else if !slot.may_fail {
                self.world
                    .lock()
                    .failures
                    .push(format!("node {machine} exited on a healthy disk: {error:#}"));
            }
            self.stop_machine(
                machine,
                Outage {
                    is_power_loss: false,
                    duration_ms: RESTART_DELAY_MS,
                },
            );
        }
    }

    /// Returns whether the tap still has to run.
    fn supervise_tap(&self, slot: &mut TapSlot, now_ms: u64) -> bool {
        if now_ms < slot.start_at_ms {
            return true;
        }
        let process = slot.process.take().unwrap_or_else(|| self.start_tap(slot));
        let process = slot.process.insert(process);
        match process.run_tick(now_ms, now_ms + TICK_MS) {
            None => true,
            Some(Ok(())) => {
                slot.process = None;
                std::mem::take(&mut slot.is_rerun_due)
            }
            Some(Err(error)) => {
                tracing::info!("exited: {error:#}");
                let mut world = self.world.lock();
                let may_be_fenced = ["DuplicateTap", "Restore"]
                    .iter()
                    .any(|name| world.statistics.contains_key(*name));
                // A withdrawal seals the stream of a silent tap that holds the ledger's lock.
                let may_be_sealed = self.scenario.files[slot.tap_index].is_some()
                    && self.scenario.resent_ms[slot.tap_index].is_some()
                    && !self.scenario.taps[slot.tap_index].is_live;
                if !self.scenario.features.has_retirement && !may_be_fenced && !may_be_sealed {
                    world.failures.push(format!(
                        "{} failed without a competing process: {error:#}",
                        process.name
                    ));
                }
                drop(world);
                (slot.process, slot.start_at_ms) = (None, now_ms + RESTART_DELAY_MS);
                !slot.is_duplicate
            }
        }
    }

    pub fn stop_machine(&mut self, machine: MachineIndex, outage: Outage) {
        let until_ms = self.now_ms() + outage.duration_ms;
        if outage.is_power_loss {
            self.world.lock().machines[machine].is_powered_off = Temporary { value: true, until_ms };
            self.kill_taps(machine, outage);
        }
        let slot = &mut self.nodes[machine];
        slot.disk = outage.copy_surviving_data(&slot.disk);
        slot.running = None;
        slot.may_fail = false;
        slot.start_at_ms = slot.start_at_ms.max(until_ms);
    }

    /// Gives the next process of the node an empty disk.
    pub fn erase_disk(&mut self, machine: MachineIndex) {
        self.nodes[machine].disk = MemoryDisk::new(self.world.lock().random.u64(..));
        self.nodes[machine].is_disk_corrupt = false;
        self.nodes[machine].backup = None;
        self.record_data_loss();
    }

    pub fn record_data_loss(&self) {
        let mut world = self.world.lock();
        world.data_lost_at_ms = world.now_ms;
    }

    pub fn kill_taps(&mut self, machine: MachineIndex, outage: Outage) {
        let until_ms = self.now_ms() + outage.duration_ms;
        for slot in self.taps.iter_mut().filter(|slot| slot.machine == machine) {
            slot.disk = outage.copy_surviving_data(&slot.disk);
            (slot.process, slot.start_at_ms) = (None, slot.start_at_ms.max(until_ms));
        }
    }

    pub fn destroy_nodes(&self, machines: &BTreeSet<MachineIndex>) {
        self.record_data_loss();
        self.world.lock().destroyed_nodes.extend(machines);
    }

    /// Destroys the taps and spools on `machines`. A tap without a standby starts again on another machine.
    pub fn destroy_tap_hosts(&mut self, machines: &BTreeSet<MachineIndex>) {
        let replacement = (0..self.nodes.len())
            .rfind(|machine| !machines.contains(machine))
            .expect("a machine remains");
        let start_at_ms = self.now_ms() + RESTART_DELAY_MS;
        for &machine in machines {
            let mut world = self.world.lock();
            let value = world.destroyed_nodes.contains(&machine);
            world.machines[machine].is_powered_off = Temporary {
                value,
                until_ms: u64::MAX,
            };
        }
        for slot in self.taps.iter_mut().filter(|slot| machines.contains(&slot.machine)) {
            let has_standby = self.scenario.features.has_standbys && self.scenario.taps[slot.tap_index].is_live;
            *slot = TapSlot {
                start_at_ms,
                is_finished: slot.is_finished || has_standby,
                received_count: slot.received_count.clone(),
                ..TapSlot::new(slot.tap_index, replacement, start_at_ms)
            };
        }
    }

    /// Gives each tap one more run. A process that is still running may already have sealed its stream.
    pub fn rerun_taps(&mut self) {
        for slot in &mut self.taps {
            (slot.is_finished, slot.is_rerun_due) = (false, slot.process.is_some());
        }
    }

    /// Returns false if no tap has files.
    pub fn resend_files(&mut self) -> bool {
        let mut tap_indexes = BTreeSet::new();
        for slot in &mut self.taps {
            slot.is_finished = self.scenario.files[slot.tap_index].is_none() || !tap_indexes.insert(slot.tap_index);
        }
        let mut world = self.world.lock();
        world.is_resending_files = true;
        world.are_reports_final = false;
        !tap_indexes.is_empty()
    }

    pub fn has_live_tap(&self, machine: MachineIndex) -> bool {
        self.taps
            .iter()
            .any(|slot| slot.machine == machine && self.scenario.taps[slot.tap_index].is_live)
    }

    pub fn start_shutdown(&mut self, machine: MachineIndex) {
        let slot = &mut self.nodes[machine];
        if let Some(running) = &slot.running
            && let Some(control) = running.node.get().map(|node| node.control.clone())
        {
            slot.may_fail = true;
            running.process.runtime.spawn(async move { control.shut_down().await });
        }
    }

    pub fn pause_node(&mut self, machine: MachineIndex, until_ms: u64) {
        if let Some(running) = &mut self.nodes[machine].running {
            running.process.paused_until_ms = until_ms;
        }
    }

    pub fn pause_taps(&mut self, machine: MachineIndex, until_ms: u64) {
        let slots = self.taps.iter_mut().filter(|slot| slot.machine == machine);
        slots
            .filter_map(|slot| slot.process.as_mut())
            .for_each(|process| process.paused_until_ms = until_ms);
    }

    pub fn add_duplicate_tap(&mut self, tap_index: usize, machine: MachineIndex) {
        let start_at_ms = self.world.lock().machines[machine].is_powered_off.until_ms;
        self.taps.push(TapSlot {
            start_at_ms,
            is_duplicate: true,
            ..TapSlot::new(tap_index, machine, 0)
        });
    }

    fn list_addresses(&self) -> Vec<String> {
        (0..self.nodes.len()).map(format_address).collect()
    }

    fn create_environment(&self, machine: MachineIndex, peer: Peer, disk: MemoryDisk) -> Environment {
        Environment {
            disk: Arc::new(disk.clone()),
            network: Arc::new(SimulatedNetwork {
                world: self.world.clone(),
                machine,
                peer,
                disk,
            }),
            host: Arc::new(SimulatedHost {
                world: self.world.clone(),
                machine,
            }),
            object_store: (self.scenario.object_store.as_ref()).map(|store| Arc::new(store.content.clone()) as _),
        }
    }

    fn start_process(&self, name: &str, main: impl Future<Output = Result<()>> + Send + 'static) -> SimulatedProcess {
        let seed = self.world.lock().random.u64(..);
        SimulatedProcess::start(name, self.now_ms(), seed, main)
    }

    fn start_node(&self, machine: MachineIndex) -> RunningNode {
        let Scenario {
            trace,
            storage,
            engine,
            founder_count,
            ..
        } = &*self.scenario;
        let name = format_node_name(machine);
        let bootstrap = BootstrapConfig {
            taps: trace.tap_names().to_vec(),
            rules_text: self.scenario.format_initial_rules() + &self.scenario.format_rules_padding(),
            ..<_>::default()
        };
        self.world.lock().processing.record_rules(&bootstrap.rules_text);
        let config = NodeConfig {
            name: name.clone(),
            address: format_address(machine),
            directory: DATA_DIRECTORY.into(),
            seeds: (0..*founder_count).map(format_address).collect(),
            bootstrap: (machine < *founder_count).then_some(bootstrap),
            profile: self.scenario.get_profile(machine),
            storage: storage.clone(),
            engine: engine.clone(),
            object_store: (self.scenario.object_store.as_ref()).map(|store| store.create_config(machine, &self.world)),
        };
        if machine == 0 && self.world.lock().voters.is_empty() {
            // The operator has seen no cluster yet.
            let (disk, directory) = (&self.nodes[machine].disk, Path::new(DATA_DIRECTORY));
            _ = (disk.create_directory(directory))
                .and_then(|()| disk.replace_file(&directory.join(CREATION_MARKER_NAME), &[]));
        }
        let environment = self.create_environment(machine, Peer::Node(name.clone()), self.nodes[machine].disk.clone());
        let router = Router::default();
        let node = Arc::new(OnceLock::new());
        let main = run_node_process(self.world.clone(), environment, config, router.clone(), node.clone());
        RunningNode {
            process: self.start_process(&name, main),
            router,
            node,
        }
    }

    fn start_tap(&self, slot: &TapSlot) -> SimulatedProcess {
        let world = &self.world;
        let scenario = &self.scenario;
        let tap_index = slot.tap_index;
        let name = &scenario.taps[tap_index].name;
        let environment = self.create_environment(slot.machine, Peer::Tap(name.clone()), slot.disk.clone());
        let client = ControlClient::new(environment, self.list_addresses()).with_tap_proxy();
        let create_live_tap = |input| LiveTap {
            world: world.clone(),
            input,
            received_count: slot.received_count.clone(),
        };
        let live_tap = scenario.live_inputs[tap_index].clone().map(create_live_tap);
        let observer = create_tap_observer(world.clone(), name.clone(), slot.machine);
        self.start_process(
            name,
            run_tap_process(world.clone(), client, scenario.clone(), tap_index, live_tap, observer),
        )
    }
}

pub(crate) fn block_links(
    cluster: &SimulatedCluster,
    until_ms: u64,
    is_blocked: impl Fn(MachineIndex, MachineIndex) -> bool,
) {
    let mut world = cluster.world.lock();
    let machine_count = world.machines.len();
    for source in 0..machine_count {
        for destination in
            (0..machine_count).filter(|&destination| destination != source && is_blocked(source, destination))
        {
            let blocked_until_ms = world.blocked_until_ms.entry((source, destination)).or_default();
            *blocked_until_ms = until_ms.max(*blocked_until_ms);
        }
    }
}
