//! A network that counts the bytes that a node receives from each peer.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use splitpath_runtime::{Lane, Message, Network, RequestEncoder, RpcError};

pub struct CountingNetwork {
    inner: Arc<dyn Network>,
    /// The sizes of the responses' bodies, by the address of their sender.
    pub received_bytes: Mutex<BTreeMap<String, u64>>,
}

impl CountingNetwork {
    pub fn new(inner: Arc<dyn Network>) -> Self {
        let received_bytes = Mutex::default();
        Self { inner, received_bytes }
    }
}

impl Network for CountingNetwork {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        Box::pin(async move {
            let response = self.inner.send_request(address, lane, method, encode_request).await?;
            *self.received_bytes.lock().entry(address.to_owned()).or_default() += response.get_body_length() as u64;
            Ok(response)
        })
    }
}
