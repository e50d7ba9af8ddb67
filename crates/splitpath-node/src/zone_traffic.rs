//! Counts the bytes of a node's calls to other zones, for which carriers pay.

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use splitpath_control::Control;
use splitpath_runtime::{Lane, Message, Network, RequestEncoder, RpcError};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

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
