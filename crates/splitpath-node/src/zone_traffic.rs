//! Counts the bytes of a node's calls to other zones, for which carriers pay.

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use splitpath_control::{Control, ControlClient};
use splitpath_runtime::{Lane, Message, Network, Request, RequestEncoder, Router, RpcError, define_rpc};
use splitpath_state::ClusterState;
use splitpath_storage::Storage;
use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(30);
/// The rates cover about five minutes, which includes a share of the checkpoints.
const SAMPLE_COUNT: usize = 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// The mean rates between zones in the last minutes, without framing and encryption.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ZoneTraffic {
    /// The copies that taps save in other zones.
    pub save_bytes_per_second: u64,
    /// The calls between nodes: reads, checkpoints, repair and reports.
    pub call_bytes_per_second: u64,
}

impl fmt::Display for ZoneTraffic {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [save_mbit, call_mbit] =
            [self.save_bytes_per_second, self.call_bytes_per_second].map(|rate| rate as f64 * 8e-6);
        write!(
            formatter,
            "{:.1} Mbit/s in total, of which {save_mbit:.1} save second copies",
            save_mbit + call_mbit
        )
    }
}

#[derive(Serialize, Deserialize)]
struct GetZoneTraffic;

define_rpc!(GetZoneTraffic => ZoneTraffic, method = 4400, lane = Control, access = Read);

/// Returns the sum over the nodes that are up and answer.
pub async fn fetch_zone_traffic(client: &ControlClient, state: &ClusterState) -> ZoneTraffic {
    let mut calls = Vec::new();
    for (_, member) in state.membership.list_up_members() {
        calls.push(
            client
                .environment()
                .call(&member.address, &GetZoneTraffic, REQUEST_TIMEOUT),
        );
    }
    let mut sum = ZoneTraffic::default();
    for traffic in join_all(calls).await.into_iter().flatten() {
        sum.save_bytes_per_second += traffic.save_bytes_per_second;
        sum.call_bytes_per_second += traffic.call_bytes_per_second;
    }
    sum
}

pub struct ZoneTrafficMeter {
    network: Arc<dyn Network>,
    remote_addresses: RwLock<BTreeSet<String>>,
    transferred_bytes: AtomicU64,
}

impl ZoneTrafficMeter {
    pub(crate) fn new(network: Arc<dyn Network>) -> Self {
        Self {
            network,
            remote_addresses: RwLock::default(),
            transferred_bytes: AtomicU64::default(),
        }
    }

    /// Returns the size of all requests to other zones and of their responses, without framing and encryption.
    pub fn get_transferred_bytes(&self) -> u64 {
        self.transferred_bytes.load(Ordering::Relaxed)
    }

    /// Registers the handler of [`GetZoneTraffic`], and returns the task that samples its counters.
    pub(crate) fn serve_rates(self: Arc<Self>, storage: Storage, router: &Router) -> impl Future<Output = ()> + use<> {
        let take_sample = move || {
            (
                Instant::now(),
                [
                    storage.get_counters().cross_zone_append_bytes,
                    self.get_transferred_bytes(),
                ],
            )
        };
        let samples = Arc::new(Mutex::new(VecDeque::from([take_sample()])));
        let (known_samples, take_last_sample) = (samples.clone(), take_sample.clone());
        router.register_handler(move |_: Request<GetZoneTraffic>| {
            let (first, last) = (known_samples.lock()[0], take_last_sample());
            let duration = (last.0 - first.0).max(Duration::from_secs(1));
            let get_rate = |index: usize| ((last.1[index] - first.1[index]) as f64 / duration.as_secs_f64()) as u64;
            std::future::ready(anyhow::Ok(ZoneTraffic {
                save_bytes_per_second: get_rate(0),
                call_bytes_per_second: get_rate(1),
            }))
        });
        async move {
            loop {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
                let mut samples = samples.lock();
                samples.push_back(take_sample());
                if samples.len() > SAMPLE_COUNT {
                    samples.pop_front();
                }
            }
        }
    }

    pub(crate) async fn follow_membership(self: Arc<Self>, control: Control) {
        control.wait_until_ready().await;
        let mut states = control.subscribe();
        states.mark_changed();
        while states.changed().await.is_ok() {
            *self.remote_addresses.write() = (control.get_state().membership.members.values())
                .filter(|member| member.profile.zone != control.profile().zone)
                .map(|member| member.address.clone())
                .collect();
        }
    }

    fn count_message(&self, message: &Message) {
        self.transferred_bytes.fetch_add(
            (message.header.len() + message.get_body_length()) as u64,
            Ordering::Relaxed,
        );
    }
}

impl Network for ZoneTrafficMeter {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        if !self.remote_addresses.read().contains(address) {
            return self.network.send_request(address, lane, method, encode_request);
        }
        let encode_request = Box::new(|version| encode_request(version).inspect(|request| self.count_message(request)));
        let response = self.network.send_request(address, lane, method, encode_request);
        response
            .map(|result| result.inspect(|response| self.count_message(response)))
            .boxed()
    }
}
