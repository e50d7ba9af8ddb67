//! Accepts connections and passes their requests to a [`Router`].

use crate::frame::{FAILURE, Frame, SUCCESS, read_frame, write_frame};
use crate::socket::configure_socket;
use anyhow::{Context, Result};
use splitpath_runtime::{Message, Peer, Router};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};

const MAX_CONNECTIONS: usize = 16_384;
/// A connection is not read while its unanswered requests exceed this size.
const MAX_PENDING_BYTES: usize = 128 << 20;
const MAX_PENDING_REQUESTS: usize = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub async fn bind_listener(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

pub async fn serve_requests(listener: TcpListener, router: Router) -> Infallible {
    let connection_permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let permit = connection_permits.clone().acquire_owned().await;
        match listener.accept().await {
            Ok((socket, remote_address)) => {
                let router = router.clone();
                tokio::spawn(async move {
                    let Err(error) = serve_connection(socket, router).await;
                    tracing::debug!(%remote_address, %error, "connection closed");
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(socket: TcpStream, router: Router) -> Result<Infallible> {
    let peer = Peer::Node(socket.peer_addr()?.to_string());
    let (mut reader, mut writer) = tokio::io::split(configure_socket(socket)?);
    let (response_sender, mut responses) = mpsc::channel(MAX_PENDING_REQUESTS);
    let pending_bytes = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
    let read_requests = async {
        loop {
            let Frame { method, call_id, message } = read_frame(&mut reader).await?;
            let size = (message.header.len() + message.get_body_length()).max(MAX_PENDING_BYTES / MAX_PENDING_REQUESTS);
            let permit = pending_bytes.clone().acquire_many_owned(size as u32).await?;
            let response = router.dispatch_request(peer.clone(), method, message);
            let response_sender = response_sender.clone();
            tokio::spawn(async move { response_sender.send((call_id, response.await, permit)).await });
        }
    };
    let write_responses = async {
        loop {
            let (call_id, result, _permit) = responses.recv().await.context("the response queue is closed")?;
            let (method, message) = match result {
                Ok(message) => (SUCCESS, message),
                Err(error) => (FAILURE, Message::encode_value(&error, Vec::new())?),
            };
            write_frame(&mut writer, &Frame { method, call_id, message }).await?;
        }
    };
    tokio::select! {
        result = read_requests => result,
        result = write_responses => result,
    }
}
