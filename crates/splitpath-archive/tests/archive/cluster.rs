//! An in-process cluster of nodes that run only control and the archive.

use crate::counting_network::CountingNetwork;
use crate::pausable_disk::PausableDisk;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use splitpath_archive::{Archive, HourQuery};
use splitpath_control::{Control, ControlClient, ControlConfig};
use splitpath_record::LinkSettings;
use splitpath_record::time::HOUR_MS;
use splitpath_report::{HourContent, HourReport};
use splitpath_runtime::{Environment, Router};
use splitpath_state::membership::NodeProfile;
use splitpath_state::{ArchiveCommand, BootstrapConfig, Command, PublicationId, Rejection};
use splitpath_transport::testing::start_endpoint;
use tempfile::TempDir;

pub struct ArchiveNode {
    pub archive: Archive,
    pub control: Control,
    pub router: Router,
    /// Connects to this node.
    pub client: ControlClient,
    pub address: String,
    /// Holds the archive, but not the Raft log.
    pub disk: Arc<PausableDisk>,
    pub network: Arc<CountingNetwork>,
    directory: TempDir,
}

/// Starts a cluster with the taps `link0` to `link23`.
pub async fn start_cluster(node_count: usize) -> Vec<ArchiveNode> {
    start_zoned_cluster(&vec![""; node_count]).await
}

/// Like `start_cluster`, with one node for each element of `zones`.
pub async fn start_zoned_cluster(zones: &[&str]) -> Vec<ArchiveNode> {
    let endpoints = futures::future::join_all(zones.iter().map(|_| start_endpoint())).await;
    let seeds: Vec<_> = endpoints.iter().map(|(.., address)| address.clone()).collect();
    let bootstrap = BootstrapConfig {
        taps: splitpath_report::testing::list_tap_names().collect(),
        ..Default::default()
    };
    let start_node = |(endpoint, zone): (_, &&str)| {
        ArchiveNode::start(endpoint, zone.to_string(), seeds.clone(), Some(bootstrap.clone()))
    };
    futures::future::join_all(endpoints.into_iter().zip(zones).map(start_node)).await
}

impl ArchiveNode {
    async fn start(
        endpoint: (Environment, Router, String),
        zone: String,
        seeds: Vec<String>,
        bootstrap: Option<BootstrapConfig>,
    ) -> Self {
        let (environment, router, address) = endpoint;
        let directory = TempDir::new().unwrap();
        let name = address.replace([':', '.'], "-");
        let config = ControlConfig {
            storage_directory: None,
            creation_marker: None,
            name,
            address: address.clone(),
            directory: directory.path().join("control"),
            seeds,
            bootstrap,
            profile: NodeProfile {
                zone,
                ..Default::default()
            },
        };
        let control = Control::start(environment.clone(), config, &router).await.unwrap();
        let client = ControlClient::new(environment.clone(), vec![address.clone()]);
        let disk = Arc::new(PausableDisk::default());
        let network = Arc::new(CountingNetwork::new(environment.network.clone()));
        let environment = Environment {
            network: network.clone(),
            disk: disk.clone(),
            ..environment
        };
        let archive = Archive::start(
            environment,
            directory.path().join("archive"),
            control.clone(),
            None,
            splitpath_runtime::MemoryBudget { total_bytes: 24 << 30 },
            &router,
        )
        .await
        .unwrap();
        control.wait_until_ready().await;
        Self {
            archive,
            control,
            router,
            client,
            address,
            disk,
            network,
            directory,
        }
    }

    /// Adds a node with an empty disk to this node's cluster.
    pub async fn add_peer(&self) -> Self {
        Self::start(start_endpoint().await, String::new(), vec![self.address.clone()], None).await
    }

    /// Prepares `hours`, and closes every hour up to the last of them.
    pub async fn prepare_hours(&self, hours: Vec<HourContent>) -> anyhow::Result<ArchiveCommand> {
        self.control.fetch_state().await.unwrap();
        let published_until_ms = hours.last().unwrap().hour_start_ms + HOUR_MS;
        let mut draft = self
            .archive
            .begin_publication(&self.control.get_state(), "test", published_until_ms)
            .await?;
        draft.add_hours(hours).await?;
        draft.finish().await
    }

    pub async fn publish_hours(&self, hours: Vec<HourContent>) -> ArchiveCommand {
        let command = self.prepare_hours(hours).await.unwrap();
        self.control.propose(Command::Archive(command.clone())).await.unwrap();
        command
    }

    /// Returns the command that makes `group` with `link` the only link setting.
    pub async fn create_group_command(&self, version: u32, group: &str, link: &str) -> Result<Command, Rejection> {
        let state = self.archive.synchronize_catalog().await.unwrap();
        let settings = LinkSettings::from_undated(version, [].into(), [(group.into(), [link.into()].into())].into());
        state.create_links_command(&self.archive.get_links(&state), settings)
    }

    pub async fn query_reports(&self, query: HourQuery) -> Vec<HourReport> {
        self.archive.run_query(query).await.unwrap().reports
    }

    /// Like `list_files`, without those of documents, which the leader writes at any time.
    pub fn list_report_files(&self) -> Vec<PathBuf> {
        let mut paths = self.list_files();
        paths.retain(|path| !is_document_file(path.file_name().unwrap().to_str().unwrap()));
        paths
    }

    /// The complete publication files, in sequence order.
    pub fn list_files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.directory.path().join("archive")).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| path.extension().unwrap() == "publication");
        paths.sort();
        paths
    }
}

pub fn is_document_file(name: &str) -> bool {
    let sequence = name.split_once('-').unwrap().0.parse().unwrap();
    (PublicationId::FIRST_DOCUMENT_SEQUENCE..PublicationId::FIRST_PACK_SEQUENCE).contains(&sequence)
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_condition)
        .await
        .expect("the condition did not become true");
}
