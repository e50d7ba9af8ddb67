//! Wires the services of one node together.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod alarms;
pub mod backup;
pub mod cancellation;
pub mod certificates;
pub mod drain;
pub mod moves;
pub mod object_store;
pub mod status;
pub mod withdrawal;
mod zone_traffic;
pub mod zones;

use anyhow::{Context, Result};
use backup::{CONTROL_DIRECTORY, REPORTS_DIRECTORY, STORAGE_DIRECTORY, detect_unpacked_backup};
use object_store::{StoreServices, maintain_retention};
use serde::{Deserialize, Serialize};
use splitpath_archive::Archive;
use splitpath_control::{Control, ControlConfig};
use splitpath_engine::{Engine, EngineConfig};
use splitpath_objects::{EncryptedStore, ObjectStoreConfig};
use splitpath_runtime::{Environment, Request, Router, WorkClass, define_rpc};
use splitpath_state::BootstrapConfig;
use splitpath_state::membership::NodeProfile;
use splitpath_storage::{Storage, StorageConfig};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use zone_traffic::ZoneTrafficMeter;

const COMPACTIONS_PER_RETENTION_PERIOD: u64 = 20;
const SEAL_CHECK_INTERVAL: Duration = Duration::from_secs(3);
const READY_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Clone, Default)]
pub struct NodeConfig {
    pub name: String,
    pub address: String,
    pub directory: PathBuf,
    pub seeds: Vec<String>,
    pub bootstrap: Option<BootstrapConfig>,
    pub profile: NodeProfile,
    pub storage: StorageConfig,
    pub engine: EngineConfig,
    /// The settings for [`Environment::object_store`].
    pub object_store: Option<ObjectStoreConfig>,
}

/// Succeeds once all services of the node run and it is a member that has caught up.
#[derive(Serialize, Deserialize)]
pub struct WaitUntilReady;

define_rpc!(WaitUntilReady => (), method = 500, lane = Control, access = Read);

/// The running services of one node.
pub struct Node {
    pub control: Control,
    pub storage: Storage,
    pub archive: Archive,
    pub engine: Engine,
    pub zone_traffic: Arc<ZoneTrafficMeter>,
}

impl Node {
    /// Opens the data directory and registers all handlers on `router`. Does not wait for other nodes.
    pub async fn start(mut environment: Environment, config: NodeConfig, router: &Router) -> Result<Self> {
        let NodeConfig {
            name,
            address,
            directory,
            seeds,
            bootstrap,
            profile,
            storage,
            engine,
            object_store,
        } = config;
        let zone_traffic = Arc::new(ZoneTrafficMeter::new(environment.network));
        environment.network = zone_traffic.clone();
        let disk = environment.disk.clone();
        let data_directory = directory.clone();
        environment
            .run_blocking(WorkClass::Io, move || detect_unpacked_backup(&*disk, &data_directory))
            .await
            .with_context(|| format!("cannot open {}", directory.display()))?;
        let client = splitpath_control::ControlClient::new(environment.clone(), vec![address.clone()]);
        let control_config = ControlConfig {
            name,
            address,
            directory: directory.join(CONTROL_DIRECTORY),
            storage_directory: Some(directory.join(STORAGE_DIRECTORY)),
            seeds,
            bootstrap,
            creation_marker: Some(directory.join(splitpath_control::CREATION_MARKER_NAME)),
            profile,
        };
        let object_store = (environment.object_store.clone().zip(object_store))
            .map(|(backend, config)| EncryptedStore::new(backend, environment.host.clone(), config));
        let control = Control::start(environment.clone(), control_config, router).await?;
        let storage = Storage::start(
            environment.clone(),
            directory.join(STORAGE_DIRECTORY),
            StorageConfig {
                compaction_interval: Some(Duration::from_millis(
                    engine.retention_ms / COMPACTIONS_PER_RETENTION_PERIOD,
                )),
                ..storage
            },
            control.clone(),
            object_store.clone(),
            router,
        )
        .await?;
        let archive = Archive::start(
            environment.clone(),
            directory.join(REPORTS_DIRECTORY),
            control.clone(),
            object_store.clone(),
            engine.get_memory_budget(&*environment.host),
            router,
        )
        .await?;
        splitpath_planning::register_handlers(&archive, router);
        let engine = Engine::start(
            environment,
            engine,
            control.clone(),
            storage.clone(),
            archive.clone(),
            router,
        )?;
        tokio::spawn(zone_traffic.clone().serve_rates(storage.clone(), router));
        tokio::spawn(zone_traffic.clone().follow_membership(control.clone()));
        let retention_ms = object_store.as_ref().map(|store| store.config.retention_ms);
        tokio::spawn(maintain_retention(
            client.environment().clone(),
            control.clone(),
            retention_ms,
        ));
        if let Some(store) = object_store {
            let services = StoreServices {
                store,
                control: control.clone(),
                client: client.clone(),
                storage: storage.clone(),
                archive: archive.clone(),
            };
            tokio::spawn(services.run_tasks());
        }
        tokio::spawn(seal_streams_while_leader(control.clone(), client));
        let node = Self {
            control: control.clone(),
            storage,
            archive,
            engine,
            zone_traffic,
        };
        router.register_handler(move |_: Request<WaitUntilReady>| {
            let control = control.clone();
            async move {
                tokio::time::timeout(READY_TIMEOUT, control.wait_until_ready())
                    .await
                    .context("the node has no quorum")
            }
        });
        Ok(node)
    }
}

async fn seal_streams_while_leader(control: Control, client: splitpath_control::ControlClient) {
    let seal_streams = || async {
        loop {
            tokio::time::sleep(client.environment().host.align_delay(SEAL_CHECK_INTERVAL)).await;
            splitpath_tap::seal_degraded_streams(&client, control.get_state()).await;
        }
    };
    control.run_while_leader(seal_streams).await;
}
