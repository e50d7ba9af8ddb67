//! A cluster of control services that are connected in memory.

use futures::future::BoxFuture;
use parking_lot::Mutex;
use splitpath_control::{Control, ControlClient, ControlConfig};
use splitpath_runtime::memory::MemoryDisk;
use splitpath_runtime::os::OsDisk;
use splitpath_runtime::{
    Environment, Host, Lane, Message, NEWEST_CLUSTER_VERSION, Network, Peer, RequestEncoder, Router, RpcError,
    WorkClass,
};
use splitpath_state::{BootstrapConfig, ClusterState, Command, MembershipCommand};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

const LATENCY: Duration = Duration::from_millis(1);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

struct SeededHost {
    counter: Arc<AtomicU64>,
    wall_time_ms: u64,
}

impl Host for SeededHost {
    fn get_wall_time_ms(&self) -> u64 {
        self.wall_time_ms
    }
    fn get_thread_cpu_time(&self) -> Duration {
        Duration::ZERO
    }
    fn generate_random(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self.counter.fetch_add(1, Ordering::Relaxed))
    }
    fn spawn_blocking(&self, _: WorkClass, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

#[derive(Default)]
struct TestTopology {
    routers: BTreeMap<String, Router>,
    /// Pairs of source and destination address whose messages are dropped.
    blocked_links: BTreeSet<(String, String)>,
    /// Pairs of caller and callee whose connections are refused.
    refused_links: BTreeSet<(String, String)>,
    /// The requests that each address has received from others.
    request_counts: BTreeMap<String, usize>,
    /// A node that runs, and can connect to others, but refuses their connections.
    refusing_address: Option<String>,
}

struct MemoryNetwork {
    topology: Arc<Mutex<TestTopology>>,
    address: String,
    peer: Peer,
}

impl MemoryNetwork {
    async fn transmit_message(&self, source: &str, destination: &str) {
        let is_blocked = self
            .topology
            .lock()
            .blocked_links
            .contains(&(source.into(), destination.into()));
        if is_blocked {
            std::future::pending().await
        } else {
            sleep(LATENCY).await
        }
    }
}

impl Network for MemoryNetwork {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        _: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        Box::pin(async move {
            let request = encode_request(NEWEST_CLUSTER_VERSION)?;
            let is_killed =
                matches!(self.peer, Peer::Node(_)) && !self.topology.lock().routers.contains_key(&self.address);
            self.transmit_message(&self.address, address).await;
            let is_refused =
                address != self.address && self.topology.lock().refusing_address.as_deref() == Some(address);
            let link = (self.address.clone(), address.to_owned());
            let is_refused = is_refused || self.topology.lock().refused_links.contains(&link);
            let router = self
                .topology
                .lock()
                .routers
                .get(address)
                .filter(|_| !is_killed && !is_refused)
                .cloned();
            let router = router.ok_or_else(|| RpcError::Unreachable(format!("{address} refused the connection")))?;
            *self.topology.lock().request_counts.entry(address.into()).or_default() +=
                usize::from(address != self.address);
            let response =
                tokio::spawn(router.dispatch_request(self.peer.clone(), NEWEST_CLUSTER_VERSION, method, request))
                    .await
                    .unwrap();
            self.transmit_message(address, &self.address).await;
            response
        })
    }
}

pub type DiskImage = Vec<(PathBuf, Vec<u8>)>;

pub struct ControlCluster {
    directory: TempDir,
    random_counter: Arc<AtomicU64>,
    /// By node index; 0 for the others.
    pub wall_times_ms: Vec<u64>,
    topology: Arc<Mutex<TestTopology>>,
    pub seeds: Vec<String>,
    pub nodes: BTreeMap<usize, Control>,
    /// The nodes that start on these disks instead of the real one.
    pub memory_disks: BTreeMap<usize, MemoryDisk>,
}

/// Returns the name of node `index`, which is also its address.
pub fn get_name(index: usize) -> String {
    format!("node-{index}")
}

/// Returns a command that only raises the state's version.
pub fn create_empty_command() -> Command {
    Command::Membership(MembershipCommand::MarkDown(Vec::new()))
}

impl ControlCluster {
    /// Returns a cluster with `seed_count` founding nodes, none of them started.
    pub fn new(seed_count: usize, random_seed: u64) -> Self {
        Self {
            directory: TempDir::new().unwrap(),
            random_counter: Arc::new((random_seed << 32).into()),
            wall_times_ms: Vec::new(),
            topology: Arc::default(),
            seeds: (0..seed_count).map(get_name).collect(),
            nodes: BTreeMap::new(),
            memory_disks: BTreeMap::new(),
        }
    }

    pub async fn start(node_count: usize) -> Self {
        let mut cluster = Self::new(node_count, 0);
        cluster.start_nodes(0..node_count).await;
        cluster.wait_until_healthy().await;
        cluster
    }

    fn create_environment(&self, address: String, peer: Peer) -> Environment {
        let mut wall_times_ms = self.seeds.iter().zip(&self.wall_times_ms);
        let wall_time_ms = wall_times_ms
            .find(|(seed, _)| **seed == address)
            .map_or(0, |(_, time_ms)| *time_ms);
        let host = Arc::new(SeededHost {
            counter: self.random_counter.clone(),
            wall_time_ms,
        });
        let network = Arc::new(MemoryNetwork {
            topology: self.topology.clone(),
            address,
            peer,
        });
        Environment {
            disk: Arc::new(OsDisk),
            network,
            host,
            object_store: None,
        }
    }

    pub fn create_client(&self, peer: Peer) -> ControlClient {
        self.create_client_with_addresses(peer, self.seeds.clone())
    }

    pub fn create_client_with_addresses(&self, peer: Peer, addresses: Vec<String>) -> ControlClient {
        ControlClient::new(self.create_environment("client".into(), peer), addresses)
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(get_name(index))
    }

    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.start_named_node(index, get_name(index)).await;
        }
    }

    pub async fn start_named_node(&mut self, index: usize, name: String) {
        let address = get_name(index);
        let router = Router::default();
        let mut environment = self.create_environment(address.clone(), Peer::Node(name.clone()));
        if let Some(disk) = self.memory_disks.get(&index) {
            environment.disk = Arc::new(disk.clone());
        }
        self.topology.lock().routers.insert(address.clone(), router.clone());
        let bootstrap = Some(BootstrapConfig {
            taps: vec!["east".into(), "west".into()],
            ..Default::default()
        });
        let config = ControlConfig {
            storage_directory: None,
            creation_marker: None,
            name,
            address,
            directory: self.get_directory(index),
            seeds: self.seeds.clone(),
            bootstrap,
            profile: Default::default(),
        };
        self.nodes
            .insert(index, Control::start(environment, config, &router).await.unwrap());
    }

    /// Disconnects the nodes before it stops them, so that they cannot hand over the leadership.
    pub async fn kill_nodes(&mut self, indexes: impl IntoIterator<Item = usize> + Clone) {
        for index in indexes.clone() {
            self.topology.lock().routers.remove(&get_name(index));
        }
        for index in indexes {
            self.nodes.remove(&index).unwrap().shut_down().await;
        }
    }

    pub fn erase_disk(&self, index: usize) {
        std::fs::remove_dir_all(self.get_directory(index)).unwrap();
    }

    /// Returns the files of a node, for `restore_disk`.
    pub fn copy_disk(&self, index: usize) -> DiskImage {
        let paths = self
            .get_directory(index)
            .read_dir()
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
    }

    /// Restarts a node with the files of `image`.
    pub async fn restore_disk(&mut self, index: usize, image: &DiskImage) {
        self.kill_nodes([index]).await;
        self.erase_disk(index);
        std::fs::create_dir(self.get_directory(index)).unwrap();
        image
            .iter()
            .for_each(|(path, content)| std::fs::write(path, content).unwrap());
        self.start_nodes([index]).await;
    }

    pub fn create_admin_client(&self) -> ControlClient {
        self.create_client(Peer::Admin("operator".into()))
    }

    /// Drops the messages for which `is_blocked(source, destination)` holds, and no others.
    pub fn block_links(&self, is_blocked: impl Fn(usize, usize) -> bool) {
        let links = (0..self.seeds.len()).flat_map(|source| (0..self.seeds.len()).map(move |target| (source, target)));
        let links = links.filter(|&(source, target)| source != target && is_blocked(source, target));
        self.topology.lock().blocked_links = links
            .map(|(source, target)| (get_name(source), get_name(target)))
            .collect();
    }

    pub fn refuse_link(&self, caller: usize, callee: usize) {
        self.topology
            .lock()
            .refused_links
            .insert((get_name(caller), get_name(callee)));
    }

    pub fn refuse_connections(&self, index: usize) {
        self.topology.lock().refusing_address = Some(get_name(index));
    }

    pub fn drop_client_packets(&self, address: &str) {
        self.topology
            .lock()
            .blocked_links
            .insert(("client".into(), address.into()));
    }

    /// Returns the number of requests that each node receives from others during the next `duration`.
    pub async fn count_requests(&self, duration: Duration) -> BTreeMap<String, usize> {
        self.topology.lock().request_counts.clear();
        sleep(duration).await;
        self.topology.lock().request_counts.clone()
    }

    pub fn find_leader(&self) -> Option<usize> {
        self.nodes
            .iter()
            .find(|(_, node)| node.is_leader())
            .map(|(&index, _)| index)
    }

    pub fn get_state(&self) -> Arc<ClusterState> {
        self.nodes
            .values()
            .map(Control::get_state)
            .max_by_key(|state| state.version)
            .unwrap()
    }

    pub async fn wait_until(&self, description: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !condition() {
            assert!(Instant::now() < deadline, "timed out waiting until {description}");
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Waits until all running nodes have a leader, and see exactly the running nodes as up.
    pub async fn wait_until_healthy(&self) {
        let running: BTreeSet<_> = self.nodes.values().map(Control::node_id).collect();
        let is_healthy = |node: &Control| {
            node.subscribe_leader()
                .borrow()
                .is_some_and(|leader| running.contains(&leader))
                && node
                    .get_state()
                    .membership
                    .list_up_members()
                    .map(|(id, _)| id)
                    .eq(running.iter().copied())
        };
        self.wait_until("the cluster is healthy", || self.nodes.values().all(is_healthy))
            .await;
    }

    /// Commits `count` commands through node `index`, and returns the resulting version.
    pub async fn commit_commands(&self, index: usize, count: usize) -> u64 {
        let node = &self.nodes[&index];
        futures::future::try_join_all((0..count).map(|_| node.propose(create_empty_command())))
            .await
            .unwrap();
        node.get_state().version
    }
}
