//! `splitpath node`: one node process.

use anyhow::{Context, Result, ensure};
use splitpath_control::ControlClient;
use splitpath_deployment::config::{NodeFile, read_config, read_rules, read_text, write_text};
use splitpath_deployment::local::directory_lock::lock_directory;
use splitpath_deployment::security::audit::create_audit_sink;
use splitpath_deployment::security::audit_copies::start_audit_replication;
use splitpath_deployment::security::client_revocation::register_revocation_handlers;
use splitpath_deployment::security::node_revocation::NodeRevocations;
use splitpath_deployment::security::read_credential;
use splitpath_deployment::security::renewal::{
    follow_certificate_file, follow_credential_file, register_expiry_handler,
};
use splitpath_deployment::signals::wait_for_termination;
use splitpath_deployment::usage::{GetResourceUsage, measure_usage};
use splitpath_http::{AccessPolicy, HttpState, build_router, serve_http};
use splitpath_node::{Node, NodeConfig};
use splitpath_runtime::Host;
use splitpath_runtime::os::{OsHost, create_environment, start_event_loop, start_lane_threads};
use splitpath_runtime::{Peer, Request, Router};
use splitpath_state::BootstrapConfig;
use splitpath_state::membership::NodeProfile;
use splitpath_transport::{
    Credential, TcpNetwork, TlsAcceptor, bind_listener, check_expiry, create_https_acceptor, serve_requests,
};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use tokio::net::TcpListener;
use tokio::sync::watch;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let path = &arguments.config;
    let file: NodeFile = read_config(path)?;
    let mut config =
        build_config(path, &file).with_context(|| format!("invalid configuration in {}", path.display()))?;
    if let Some(section) = &file.object_store {
        (section.check_retention(file.engine.retention_ms))
            .with_context(|| format!("invalid configuration in {}", path.display()))?;
    }
    let object_store;
    let opened_store = file.object_store.as_ref().map(|section| section.open_store(path));
    (object_store, config.object_store) = opened_store.transpose()?.unzip();
    let credential = read_credential(&path.with_file_name(&file.credential))?;
    let holder = &credential.certificate.peer;
    ensure!(
        matches!(holder, Peer::Node(_)),
        "{} is the credential of {holder}, not of a node",
        file.credential.display()
    );
    let termination = wait_for_termination()?;
    // Handshakes have their own thread, so that they neither delay Raft and saving nor wait for other work.
    let accept_runtime = start_event_loop("accept")?;
    let listen_address = file.listen_address.as_ref().unwrap_or(&file.address).clone();
    let listener = accept_runtime
        .spawn(async move { bind_listener(&listen_address).await })
        .await??;
    let http_listener = match &file.http_address {
        Some(address) => Some(bind_http_listener(address, path, &file, credential.clone()).await?),
        None => None,
    };
    // Blocking threads can write until the process ends, so only the process's exit may release the lock.
    std::mem::forget(lock_directory(&config.directory)?);
    if let Some(pid_file) = &file.pid_file {
        write_pid_file(&path.with_file_name(pid_file))?;
    }

    let revocations = NodeRevocations::load_files(path, &config.directory, credential.revocations.clone())?;
    let directory = config.directory.clone();
    let max_thread_count = config
        .engine
        .get_memory_budget(&OsHost::default())
        .get_max_thread_count();
    let thread_count = usize::from(config.profile.core_count).min(max_thread_count);
    let host = Arc::new(OsHost::with_core_count(thread_count));
    let lane_runtimes = start_lane_threads(host.get_compute_thread_count())?;
    let has_new_audit_entries = Arc::new(AtomicBool::new(false));
    let audit_sink = create_audit_sink(&directory, has_new_audit_entries.clone())?;
    let router = Router::with_audit_sink(audit_sink).with_lane_runtimes(lane_runtimes);
    router.register_handler(async |_: Request<GetResourceUsage>| measure_usage());
    register_expiry_handler(credential.clone(), &router);
    register_revocation_handlers(credential.revocations.clone(), &router);
    tokio::spawn(follow_credential_file(
        path.with_file_name(&file.credential),
        credential.clone(),
    ));
    let network = TcpNetwork::new(credential.clone()).with_local_router(file.address.clone(), router.clone());
    let mut environment = create_environment(Arc::new(network));
    environment.host = host;
    environment.object_store = object_store;
    accept_runtime.spawn(serve_requests(listener, credential.clone(), router.clone()));
    let client = ControlClient::new(environment.clone(), vec![file.address.clone()]);
    let node = Arc::new(Node::start(environment.clone(), config, &router).await?);
    let budget_bytes = node.engine.memory_budget.total_bytes;
    std::thread::Builder::new()
        .name("allocator".to_owned())
        .spawn(move || crate::allocator::release_memory_near_budget(budget_bytes))?;
    start_audit_replication(
        environment,
        node.control.clone(),
        &file.name,
        directory,
        has_new_audit_entries,
        &router,
    );
    revocations.follow_cluster(node.control.clone());
    if let Some((listener, acceptor)) = http_listener {
        tokio::spawn(client.clone().follow_members(node.control.clone()));
        let state = HttpState {
            node: node.clone(),
            client,
        };
        let policy = AccessPolicy {
            state: state.clone(),
            revocations: credential.revocations.clone(),
            audit_sink: router.get_audit_sink(),
            allows_local_reads: acceptor.is_none(),
        };
        tokio::spawn(serve_http(
            listener,
            acceptor,
            policy.protect_routes(build_router(state)),
        ));
    }
    tracing::info!(name = file.name, address = file.address, "node started");
    tokio::select! {
        error = node.control.wait_for_failure() => return Err(error),
        () = termination => node.control.shut_down().await,
    }
    tracing::info!("node stopped");
    Ok(())
}

/// On a full disk the node runs without the file, since it must still serve its data.
fn write_pid_file(path: &Path) -> Result<()> {
    match write_text(path, &format!("{}\n", std::process::id())) {
        Err(error) if error.downcast_ref().is_some_and(splitpath_runtime::is_disk_full) => {
            tracing::warn!("{error:#}");
            _ = std::fs::remove_file(path);
            Ok(())
        }
        result => result,
    }
}

/// Also returns the TLS acceptor, which only a loopback address can do without.
async fn bind_http_listener(
    address: &str,
    path: &Path,
    file: &NodeFile,
    credential: Credential,
) -> Result<(TcpListener, Option<watch::Receiver<TlsAcceptor>>)> {
    let listener = bind_listener(address).await?;
    if listener.local_addr()?.ip().is_loopback() && file.https_certificate.is_none() {
        return Ok((listener, None));
    }
    let credential_path = path.with_file_name(&file.credential);
    let path = path.with_file_name(file.https_certificate.as_ref().unwrap_or(&file.credential));
    let is_credential = path == credential_path;
    let acceptor = create_https_acceptor(&read_text(&path)?);
    let (sender, acceptors) =
        watch::channel(acceptor.with_context(|| format!("invalid HTTPS certificate in {}", path.display()))?);
    tokio::spawn(follow_certificate_file(path, move |pem| {
        let now_ms = OsHost::default().get_wall_time_ms();
        match is_credential {
            true => credential.renew_certificate(pem, now_ms)?,
            false => check_expiry(pem, now_ms)?,
        }
        create_https_acceptor(pem).map(|acceptor| drop(sender.send(acceptor)))
    }));
    Ok((listener, Some(acceptors)))
}

fn build_config(path: &Path, file: &NodeFile) -> Result<NodeConfig> {
    let bootstrap = file.bootstrap.clone().map(|section| {
        section.join.check_limits()?;
        let rules_text = read_rules(
            section
                .rules_file
                .map(|rules_file| path.with_file_name(rules_file))
                .as_deref(),
        )?;
        anyhow::Ok(BootstrapConfig {
            taps: section.taps,
            rules_text,
            join: section.join,
        })
    });
    let core_count = file
        .compute_threads
        .map_or_else(std::thread::available_parallelism, Ok)?
        .get();
    Ok(NodeConfig {
        name: file.name.clone(),
        address: file.address.clone(),
        directory: path.with_file_name(&file.data_directory),
        seeds: file.seeds.clone(),
        bootstrap: bootstrap.transpose()?,
        profile: NodeProfile {
            zone: file.zone.clone().unwrap_or_default(),
            core_count: core_count.try_into().unwrap_or(u16::MAX),
            is_vote_only: file.vote_only,
        },
        storage: file.storage.clone(),
        engine: file.engine.clone(),
        object_store: None,
    })
}
