//! One outgoing connection, on which calls are multiplexed.

use crate::Credential;
use crate::frame::{RpcFrame, SUCCESS, read_frame, write_frame};
use anyhow::{Result, bail};
use parking_lot::Mutex;
use splitpath_runtime::{Message, RpcError};
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use tokio::sync::{mpsc, oneshot};

const MAX_QUEUED_CALLS: usize = 8;

struct Call {
    method: u16,
    request: Message,
    responder: oneshot::Sender<RpcFrame>,
}

#[derive(Clone)]
pub struct Connection {
    calls: mpsc::Sender<Call>,
    /// Set before any call is dropped.
    failure: Arc<OnceLock<RpcError>>,
}

impl Connection {
    /// Starts connecting in the background. Calls can be queued at once.
    pub fn open(address: String, credential: Credential) -> Self {
        let (calls, mut receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        let failure = Arc::new(OnceLock::new());
        let connection = Self {
            calls,
            failure: failure.clone(),
        };
        tokio::spawn(async move {
            let responders = Mutex::default();
            let Err(error) = exchange_frames(&address, &credential, &mut receiver, &responders).await;
            failure.get_or_init(|| RpcError::Unreachable(format!("connection to {address} failed: {error}")));
        });
        connection
    }

    pub fn is_closed(&self) -> bool {
        self.failure.get().is_some() || self.calls.is_closed()
    }

    pub async fn send_request(&self, method: u16, request: Message) -> Result<Message, RpcError> {
        let get_failure = || {
            self.failure
                .get()
                .cloned()
                .unwrap_or_else(|| RpcError::Unreachable("shutting down".to_owned()))
        };
        let (responder, response) = oneshot::channel();
        self.calls
            .send(Call {
                method,
                request,
                responder,
            })
            .await
            .map_err(|_| get_failure())?;
        let frame = response.await.map_err(|_| get_failure())?;
        if frame.method == SUCCESS {
            Ok(frame.message)
        } else {
            Err(frame.message.decode_value()?.0)
        }
    }
}

async fn exchange_frames(
    address: &str,
    credential: &Credential,
    calls: &mut mpsc::Receiver<Call>,
    responders: &Mutex<HashMap<u32, oneshot::Sender<RpcFrame>>>,
) -> Result<Infallible> {
    let (certificate, stream) = credential.connect_to(address).await?;
    let (mut reader, mut writer) = tokio::io::split(stream);
    let write_requests = async {
        let mut call_id = 0u32;
        while let Some(call) = calls.recv().await {
            if call.responder.is_closed() {
                continue;
            }
            credential.check_revocation(&certificate)?;
            call_id = call_id.wrapping_add(1);
            responders.lock().insert(call_id, call.responder);
            write_frame(
                &mut writer,
                &RpcFrame {
                    method: call.method,
                    call_id,
                    message: call.request,
                },
            )
            .await?;
        }
        bail!("the client was dropped")
    };
    let read_responses = async {
        loop {
            let frame = read_frame(&mut reader).await?;
            if let Some(responder) = responders.lock().remove(&frame.call_id) {
                drop(responder.send(frame));
            }
        }
    };
    tokio::select! {
        result = read_responses => result,
        result = write_requests => result,
    }
}
