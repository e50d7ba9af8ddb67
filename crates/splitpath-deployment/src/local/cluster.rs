//! Configures, starts and stops the node processes of a local cluster.

use super::directory_lock::find_lock_holder;
use super::layout::{Layout, format_node_name};
use super::ports::{PORTS_PER_NODE, PortReservation};
use super::process::{Lifetime, build_command};
use crate::client::connect_client;
use crate::config::{self, BootstrapSection, ClientFile, NodeFile, RULES_FILE_NAME};
use crate::object_store::SiteStore;
use crate::security::authority::AuthorityDirectory;
use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use splitpath_control::{CREATION_MARKER_NAME, ControlClient};
use splitpath_node::WaitUntilReady;
use splitpath_state::membership::REMOVED_NODE_CAUSE;
use std::fs::File;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;
use tokio::process::Child;
use tokio::time::{Instant, sleep};

const MAX_NODE_COUNT: u16 = 1000;
const RPC_PORT_OFFSET: u16 = 0;
const HTTP_PORT_OFFSET: u16 = 1;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const READY_CALL_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The tunable tables of a node's configuration.
#[derive(Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    storage: splitpath_storage::StorageConfig,
    engine: splitpath_engine::EngineConfig,
}

#[derive(Default)]
pub struct ClusterPlan {
    pub node_count: u16,
    pub taps: Vec<String>,
    /// `None`: the rules of the existing cluster, or the default rules.
    pub rules_text: Option<String>,
    /// `None`: the ports of the existing cluster, or any free ones.
    pub base_port: Option<u16>,
    /// Applies to the nodes that have no configuration file yet.
    pub settings: NodeSettings,
    /// The nodes get these zones in turn.
    pub zones: Vec<String>,
    pub vote_only_nodes: Vec<u16>,
    /// A file with the `[object_store]` table of all nodes. `None`: that of the existing cluster, if any.
    pub object_store_path: Option<std::path::PathBuf>,
}

/// Starts the nodes that are not running, adds them to `children`, and waits until all nodes are ready.
pub async fn start_nodes(
    layout: &Layout,
    plan: &ClusterPlan,
    lifetime: Lifetime,
    children: &mut Vec<(u16, Child)>,
) -> Result<ControlClient> {
    let _ports = write_configuration(layout, plan)?;
    for number in (1..=plan.node_count).filter(|&number| find_lock_holder(&layout.get_node_path(number, "")).is_none())
    {
        let log = File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(layout.get_node_path(number, "log"))?;
        let mut command = build_command(lifetime)?;
        command
            .args(["node", "--config"])
            .arg(layout.get_node_path(number, "toml"))
            .stderr(log);
        children.push((number, command.spawn().context("cannot start a node process")?));
    }

    let client = connect_client(&layout.get_client_path())?;
    let deadline = Instant::now() + START_TIMEOUT;
    let mut removed_numbers = Vec::new();
    for number in 1..=plan.node_count {
        let node: NodeFile = config::read_config(&layout.get_node_path(number, "toml"))?;
        while let Err(error) = client
            .environment()
            .call(&node.address, &WaitUntilReady, READY_CALL_TIMEOUT)
            .await
        {
            removed_numbers.extend(take_removed_children(layout, children)?);
            if removed_numbers.contains(&number) {
                eprintln!("{} is not started: {REMOVED_NODE_CAUSE}.", node.name);
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "{} is not ready after {START_TIMEOUT:?}: {error}",
                node.name
            );
            sleep(POLL_INTERVAL).await;
        }
    }
    take_removed_children(layout, children)?;
    let state = client.fetch_state().await?;
    if let Some(tap) = plan.taps.iter().find(|tap| state.streams.find_tap(tap).is_none()) {
        let directory = layout.directory.display();
        bail!("tap {tap:?} is not registered in the existing cluster in {directory}; use `splitpath taps add`");
    }
    Ok(client)
}

/// Like [`check_children`], but takes out and returns the nodes that have exited because they were removed.
fn take_removed_children(layout: &Layout, children: &mut Vec<(u16, Child)>) -> Result<Vec<u16>> {
    let mut numbers = Vec::new();
    for child in children.iter_mut() {
        match check_children(layout, std::slice::from_mut(child)) {
            Err(error) if error.to_string().contains(REMOVED_NODE_CAUSE) => numbers.push(child.0),
            result => result?,
        }
    }
    children.retain(|(number, _)| !numbers.contains(number));
    Ok(numbers)
}

/// Fails with the node's own error if one of `children` has exited.
pub fn check_children(layout: &Layout, children: &mut [(u16, Child)]) -> Result<()> {
    for (number, child) in children {
        if let Some(status) = child.try_wait()? {
            let log = config::read_text(&layout.get_node_path(*number, "log"))?;
            let cause = log
                .rsplit_once("error: ")
                .map_or(log.lines().last().unwrap_or_default(), |(_, cause)| cause);
            bail!("{} stopped ({status}): {}", format_node_name(*number), cause.trim_end());
        }
    }
    Ok(())
}

/// Stops the nodes `numbers`: with SIGTERM, then with SIGKILL after a timeout.
pub async fn stop_nodes(layout: &Layout, numbers: &[u16]) -> Result<()> {
    // A node releases its lock before its ports, so this waits for each process. Its descriptor is readable after the exit.
    let mut processes = Vec::new();
    for pid in (numbers.iter()).filter_map(|&number| find_lock_holder(&layout.get_node_path(number, ""))) {
        match pidfd_open(pid, PidfdFlags::empty()) {
            Err(rustix::io::Errno::SRCH) => {}
            descriptor => processes.push((pid, descriptor?)),
        }
    }
    for signal in [Signal::TERM, Signal::KILL] {
        for (_, process) in &processes {
            // SIGCONT lets a paused node handle the signal. The process may have exited meanwhile.
            let _ = pidfd_send_signal(process, signal).and_then(|()| pidfd_send_signal(process, Signal::CONT));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while Instant::now() < deadline {
            processes.retain(|(_, process)| {
                poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec::default())) != Ok(1)
            });
            if processes.is_empty() {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    bail!(
        "cannot stop the node processes {:?}",
        Vec::from_iter(processes.iter().map(|(pid, _)| pid.as_raw_nonzero()))
    )
}

/// Writes the configuration files that do not exist yet. Existing ones keep the operator's changes.
///
/// Returns the ports, if it has chosen them.
fn write_configuration(layout: &Layout, plan: &ClusterPlan) -> Result<Option<PortReservation>> {
    let node_count = plan.node_count;
    ensure!(
        node_count >= 2,
        "--nodes is {node_count}, but every batch is saved on two nodes: at least 2 are needed"
    );
    ensure!(
        node_count <= MAX_NODE_COUNT,
        "--nodes is {node_count}, above the limit of {MAX_NODE_COUNT}"
    );
    let storage_node_count = (1..=node_count)
        .filter(|number| !plan.vote_only_nodes.contains(number))
        .count();
    ensure!(
        storage_node_count >= 2,
        "every batch is saved on two nodes, but --vote-only leaves {storage_node_count}"
    );
    let bootstrap = BootstrapSection::from_taps(plan.taps.clone())?;
    let site_store = SiteStore::read_files(&layout.directory, plan.object_store_path.as_deref())?;

    let client_path = layout.get_client_path();
    let rules_path = layout.directory.join(RULES_FILE_NAME);
    // Until a node has written to its data directory, the files describe no cluster and can be replaced.
    let has_data = |number| {
        let mut entries = layout
            .get_node_path(number, "")
            .read_dir()
            .into_iter()
            .flatten()
            .flatten();
        entries.any(|entry| entry.file_name() != CREATION_MARKER_NAME)
    };
    let is_configured = |number: &u16| *number <= node_count || layout.get_node_path(*number, "toml").exists();
    let is_new = !(1..).take_while(is_configured).any(has_data);
    let mut ports = None;
    let base_port = if is_new {
        match plan.base_port {
            Some(port) => port,
            None => ports.insert(PortReservation::for_nodes(node_count)?).base_port,
        }
    } else {
        let client: ClientFile = config::read_config(&client_path)?;
        client
            .nodes
            .first()
            .context("client.toml lists no node")?
            .parse::<SocketAddr>()?
            .port()
    };
    let directory = layout.directory.display();
    ensure!(
        plan.base_port.is_none_or(|port| port == base_port),
        "the cluster in {directory} uses --base-port {base_port}"
    );
    ensure!(
        base_port > 0 && base_port.checked_add(node_count * PORTS_PER_NODE - 1).is_some(),
        "--base-port {base_port} leaves too few ports for {node_count} nodes in 1 to 65535"
    );
    let format_address = |number: u16, port_offset: u16| {
        format!("127.0.0.1:{}", base_port + (number - 1) * PORTS_PER_NODE + port_offset)
    };
    let addresses: Vec<String> = (1..=node_count)
        .map(|number| format_address(number, RPC_PORT_OFFSET))
        .collect();

    if is_new {
        for address in &addresses {
            std::net::TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        }
        config::create_directory(&layout.directory)?;
        config::write_text(
            &rules_path,
            &plan.rules_text.clone().map_or_else(|| config::read_rules(None), Ok)?,
        )?;
    } else if let Some(rules_text) = &plan.rules_text {
        ensure!(
            *rules_text == config::read_text(&rules_path)?,
            "the cluster in {directory} was created with other rules; change them with `splitpath rules activate`"
        );
    }
    let authority = AuthorityDirectory::open_or_create(&client_path)?;
    let core_count = std::thread::available_parallelism()?.get();
    let is_new_node = |&number: &u16| is_new || !layout.get_node_path(number, "toml").exists();
    let new_numbers = Vec::from_iter((1..=node_count).filter(is_new_node));
    for &number in &new_numbers {
        let name = format_node_name(number);
        let node = NodeFile {
            address: format_address(number, RPC_PORT_OFFSET),
            http_address: Some(format_address(number, HTTP_PORT_OFFSET)),
            data_directory: name.clone().into(),
            pid_file: Some(format!("{name}.pid").into()),
            name,
            seeds: addresses.clone(),
            zone: plan.zones.iter().cycle().nth(usize::from(number) - 1).cloned(),
            vote_only: plan.vote_only_nodes.contains(&number),
            compute_threads: NonZeroUsize::new(core_count.div_ceil(node_count.into())),
            bootstrap: is_new.then(|| bootstrap.clone()),
            storage: plan.settings.storage.clone(),
            engine: plan.settings.engine.clone(),
            ..NodeFile::default()
        };
        authority.write_node_files(&layout.get_node_path(number, "toml"), node, "127.0.0.1")?;
    }
    if let Some(site_store) = site_store {
        let numbers =
            (1..=node_count).filter(|number| plan.object_store_path.is_some() || new_numbers.contains(number));
        let node_paths = numbers.map(|number| layout.get_node_path(number, "toml"));
        site_store.write_files(&layout.directory, node_paths.collect())?;
    }
    authority.write_admin_files(&client_path, addresses)?;
    if is_new {
        let data_directory = layout.get_node_path(1, "");
        config::create_directory(&data_directory)?;
        config::write_text(&data_directory.join(CREATION_MARKER_NAME), "")?;
    }
    Ok(ports)
}
