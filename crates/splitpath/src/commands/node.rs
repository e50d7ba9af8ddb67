//! `splitpath node`: one node process.

use crate::config::{NodeFile, read_config, read_rules, write_text};
use crate::local::directory_lock::lock_directory;
use crate::signals::wait_for_termination;
use anyhow::{Context, Result};
use splitpath_control::{BootstrapConfig, ControlClient};
use splitpath_http::{HttpState, build_router, serve_http};
use splitpath_node::{Node, NodeConfig};
use splitpath_runtime::Router;
use splitpath_runtime::os::{OsHost, create_environment};
use splitpath_transport::{TcpNetwork, bind_listener, serve_requests};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let path = &arguments.config;
    let file: NodeFile = read_config(path)?;
    let config = build_config(path, &file).with_context(|| format!("invalid configuration in {}", path.display()))?;
    let termination = wait_for_termination()?;
    let listener = bind_listener(file.listen_address.as_ref().unwrap_or(&file.address)).await?;
    let http_listener = match &file.http_address {
        Some(address) => Some(bind_listener(address).await?),
        None => None,
    };
    // Blocking threads can write until the process ends, so only the process's exit may release the lock.
    std::mem::forget(lock_directory(&config.directory)?);
    if let Some(pid_file) = &file.pid_file {
        write_text(&path.with_file_name(pid_file), &format!("{}\n", std::process::id()))?;
    }

    let router = Router::default();
    let network = TcpNetwork::default().with_local_router(file.address.clone(), router.clone());
    let mut environment = create_environment(Arc::new(network));
    if let Some(thread_count) = file.compute_threads {
        environment.host = Arc::new(OsHost::with_core_count(thread_count.get()));
    }
    tokio::spawn(serve_requests(listener, router.clone()));
    let client = ControlClient::new(environment.clone(), vec![file.address.clone()]);
    let node = Arc::new(Node::start(environment, config, &router).await?);
    if let Some(listener) = http_listener {
        tokio::spawn(serve_http(listener, build_router(HttpState { node: node.clone(), client })));
    }
    tracing::info!(name = file.name, address = file.address, "node started");
    tokio::select! {
        error = node.control.wait_for_failure() => return Err(error),
        () = termination => node.control.shut_down().await,
    }
    tracing::info!("node stopped");
    Ok(())
}

fn build_config(path: &Path, file: &NodeFile) -> Result<NodeConfig> {
    let bootstrap = file.bootstrap.clone().map(|section| {
        section.join.check_limits()?;
        let rules_text = read_rules(section.rules_file.map(|rules_file| path.with_file_name(rules_file)).as_deref())?;
        anyhow::Ok(BootstrapConfig { taps: section.taps, rules_text, join: section.join })
    });
    Ok(NodeConfig {
        name: file.name.clone(),
        address: file.address.clone(),
        directory: path.with_file_name(&file.data_directory),
        seeds: file.seeds.clone(),
        bootstrap: bootstrap.transpose()?,
        storage: file.storage.clone(),
        engine: file.engine.clone(),
    })
}
