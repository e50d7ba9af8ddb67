//! Runs the real tap against three real nodes, and reads the link's statement from them.

use super::backend::{Backend, LINK_NAME, Sample, Statement, Statements, TapKind, TapProcess};
use super::host::ModelHost;
use super::link::SimulatedLink;
use super::stream::EXPORT_MS;
use anyhow::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use splitpath_archive::{fetch_links, fetch_result};
use splitpath_control::{CREATION_MARKER_NAME, ControlClient};
use splitpath_engine::fetch_status;
use splitpath_node::withdrawal::withdraw_records;
use splitpath_node::{Node, NodeConfig};
use splitpath_planning::billing::AnnotatedStatementQuery;
use splitpath_record::time::format_time;
use splitpath_record::{LinkExporters, LinkSettings};
use splitpath_report::range::{RangeParameters, SampleCoverage, StatementOptions, StatementQuery, parse_utc_time};
use splitpath_runtime::memory::MemoryDisk;
use splitpath_runtime::{
    Environment, Lane, Message, NEWEST_CLUSTER_VERSION, Network, Peer, RequestEncoder, Router, RpcError,
};
use splitpath_state::BootstrapConfig;
use splitpath_tap::{TapConfig, WatermarkOptions, run_resuming_tap, run_standby_tap, run_tap};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const NODE_COUNT: usize = 3;
const NETWORK_LATENCY: Duration = Duration::from_millis(1);
/// A spool without threads never waits for input, so this paces its reads.
const LIVE_READ_DURATION: Duration = Duration::from_millis(200);
const STATUS_PERIOD: Duration = Duration::from_millis(500);

/// A network without faults. The other seeds of the simulator have those.
struct DirectNetwork {
    routers: Arc<BTreeMap<String, Router>>,
    peer: Peer,
}

impl Network for DirectNetwork {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        _lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        Box::pin(async move {
            let request = encode_request(NEWEST_CLUSTER_VERSION)?;
            sleep(NETWORK_LATENCY).await;
            let router = &self.routers[address];
            let handler = router.dispatch_request(self.peer.clone(), NEWEST_CLUSTER_VERSION, method, request);
            tokio::spawn(handler).await.expect("a handler does not panic")
        })
    }
}

pub(super) struct ClusterBackend {
    host: Arc<ModelHost>,
    routers: Arc<BTreeMap<String, Router>>,
    nodes: Vec<Node>,
}

/// A handler refers to its node, which refers to the routers.
impl Drop for ClusterBackend {
    fn drop(&mut self) {
        self.routers.values().for_each(Router::remove_handlers);
    }
}

impl ClusterBackend {
    pub async fn start(host: Arc<ModelHost>, link: &SimulatedLink) -> Result<Self> {
        let routers = BTreeMap::from_iter((0..NODE_COUNT).map(|index| (format!("node-{index}"), Router::default())));
        let mut backend = Self {
            host,
            routers: routers.into(),
            nodes: Vec::new(),
        };
        let start_node = |(name, router): (&String, _)| {
            let config = NodeConfig {
                name: name.clone(),
                address: name.clone(),
                directory: "/data".into(),
                seeds: backend.routers.keys().cloned().collect(),
                bootstrap: Some(BootstrapConfig {
                    taps: vec![LINK_NAME.to_owned()],
                    ..BootstrapConfig::default()
                }),
                ..NodeConfig::default()
            };
            let environment = backend.create_environment(Peer::Node(name.clone()), backend.host.clone());
            (environment.disk.create_directory(&config.directory))
                .and_then(|()| (environment.disk).replace_file(&config.directory.join(CREATION_MARKER_NAME), &[]))
                .expect("a memory disk without faults accepts a file");
            Node::start(environment, config, router)
        };
        backend.nodes = try_join_all(backend.routers.iter().map(start_node)).await?;
        backend.wait_until_caught_up().await;
        if link.kind.is_declared {
            backend.declare_exporters(&link.exporters).await?;
        }
        Ok(backend)
    }

    async fn declare_exporters(&self, exporters: &LinkExporters) -> Result<()> {
        let client = self.create_operator_client();
        let current = fetch_links(&client).await?;
        let settings = LinkSettings {
            version: current.version + 1,
            exporters: [(LINK_NAME.to_owned(), exporters.clone())].into(),
            ..LinkSettings::clone(&current)
        };
        let command = client.fetch_state().await?.create_links_command(&current, settings)?;
        client.propose_once(command).await
    }

    fn create_environment(&self, peer: Peer, host: Arc<ModelHost>) -> Environment {
        Environment {
            disk: Arc::new(MemoryDisk::new(0)),
            network: Arc::new(DirectNetwork {
                routers: self.routers.clone(),
                peer,
            }),
            host,
            object_store: None,
        }
    }

    fn create_client(&self, peer: Peer, host: Arc<ModelHost>) -> ControlClient {
        ControlClient::new(
            self.create_environment(peer, host),
            self.routers.keys().cloned().collect(),
        )
    }

    fn create_operator_client(&self) -> ControlClient {
        self.create_client(Peer::Admin("operator".into()), self.host.clone())
    }

    async fn wait_until_caught_up(&self) {
        let client = self.create_operator_client();
        while !fetch_status(&client).await.is_ok_and(|status| status.is_caught_up) {
            sleep(STATUS_PERIOD).await;
        }
    }
}

impl Backend for ClusterBackend {
    fn run_tap(&self, process: TapProcess) -> BoxFuture<'static, Result<()>> {
        let TapProcess {
            kind,
            create_source,
            max_batch_records,
            until_ms,
            stop_waiting,
        } = process;
        let host = match kind {
            TapKind::Files => self.host.clone(),
            _ => self.host.with_work_duration(LIVE_READ_DURATION).into(),
        };
        let client = self.create_client(Peer::Tap(LINK_NAME.into()), host).with_tap_proxy();
        let environment = client.environment().clone();
        let config = TapConfig {
            is_live: kind != TapKind::Files,
            max_batch_records,
            startup_timeout: None,
            watermark: WatermarkOptions {
                until_ms,
                ..WatermarkOptions::default()
            },
            ..TapConfig::new(LINK_NAME)
        };
        let observer: splitpath_tap::TapObserver = Arc::new(|_| {});
        let run = match kind {
            TapKind::Files => run_tap(environment, client, config, create_source(), observer).boxed(),
            TapKind::Live => run_resuming_tap(environment, client, config, create_source, observer).boxed(),
            TapKind::Standby => {
                run_standby_tap(environment, client, config, create_source, observer, stop_waiting).boxed()
            }
        };
        run.map(|result| result.map(drop)).boxed()
    }

    async fn withdraw_records(&self, time_ms: Range<u64>) -> Result<()> {
        let client = self.create_operator_client();
        (withdraw_records(&client, LINK_NAME.into(), time_ms, "test".into(), true, None).await).map(drop)
    }

    /// The other seeds of the simulator destroy nodes, and release what they have lost.
    fn lose_batch(&self, _selector: usize) {}

    async fn read_statements(&self) -> Result<Statements> {
        self.wait_until_caught_up().await;
        let query = StatementQuery {
            range: RangeParameters {
                from: Some(format_time(EXPORT_MS.start)),
                to: Some(format_time(EXPORT_MS.end)),
                ..RangeParameters::default()
            },
            options: StatementOptions {
                link: Some(LINK_NAME.into()),
                samples: true,
                ..StatementOptions::default()
            },
        };
        let result = fetch_result(&self.create_operator_client(), AnnotatedStatementQuery(query)).await?;
        let mut statement = Statement::new();
        for row in result.samples.expect("the query asks for samples") {
            if matches!(row.coverage, SampleCoverage::Measured | SampleCoverage::Partial) {
                let sample = Sample {
                    bytes: [row.unknown_direction_bytes, row.in_bytes, row.out_bytes].map(|count| count as u64),
                    is_partial: row.coverage == SampleCoverage::Partial,
                    has_only_tap_marks: false,
                };
                statement.insert(parse_utc_time(&row.time)?, sample);
            }
        }
        Ok(Statements {
            actual: statement,
            without_rule: Vec::new(),
        })
    }
}
