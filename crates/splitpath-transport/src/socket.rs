//! Listening sockets, and the options shared by both ends of a connection.

use anyhow::{Context, Result};
use socket2::{SockRef, TcpKeepalive};
use splitpath_runtime::RetryPolicy;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// A connection with unacknowledged data for this long is closed. Otherwise TCP's retransmission backoff would keep
/// it silent long after a partition has healed.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(8);
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const READ_BUFFER_BYTES: usize = 64 << 10;
/// A sender on the same host is fast enough to fill this between two reads.
const LOCAL_READ_BUFFER_BYTES: usize = 256 << 10;
/// Every kernel allows it, and unlike BBR it sets no pacing timers (journal/transport.md).
const LOCAL_CONGESTION_CONTROL: &[u8] = b"reno";
/// All owners connect to a holder at the same moment.
const LISTEN_BACKLOG: i32 = 4096;

pub async fn bind_listener(address: &str) -> Result<TcpListener> {
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address}"))?;
    SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
    Ok(listener)
}

/// Runs `serve_connection` in a task for each accepted socket, for at most `max_connection_count` at a time.
pub async fn accept_connections<F: Future<Output = Result<()>> + Send + 'static>(
    listener: TcpListener,
    max_connection_count: usize,
    serve_connection: impl Fn(BufReader<TcpStream>) -> F,
) -> Infallible {
    let permits = Arc::new(Semaphore::new(max_connection_count));
    loop {
        let permit = permits.clone().acquire_owned().await;
        match listener.accept().await.and_then(|(socket, _)| configure_socket(socket)) {
            Ok(socket) => {
                let connection = serve_connection(socket);
                tokio::spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%error, "connection closed");
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(RetryPolicy::URGENT.get_delay(Duration::ZERO)).await;
            }
        }
    }
}

pub(crate) fn configure_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    options.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(KEEPALIVE_TIME)
            .with_interval(ACKNOWLEDGEMENT_TIMEOUT),
    )?;
    if socket.local_addr()?.ip() != socket.peer_addr()?.ip() {
        return Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket));
    }
    if let Err(error) = options.set_tcp_congestion(LOCAL_CONGESTION_CONTROL) {
        tracing::debug!(%error, "cannot set the congestion control");
    }
    Ok(BufReader::with_capacity(LOCAL_READ_BUFFER_BYTES, socket))
}
