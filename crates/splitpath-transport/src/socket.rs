//! Listening sockets, and the options shared by both ends of a connection.

use crate::BufferedSocket;
use anyhow::{Context, Result};
use socket2::{SockRef, TcpKeepalive};
use splitpath_runtime::{Lane, RetryPolicy};
use std::convert::Infallible;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// A connection with unacknowledged data for this long is closed. Otherwise TCP's retransmission backoff would keep
/// it silent long after a partition has healed.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(8);
/// Linux closes a connection that has an unanswered probe and has received nothing for [`ACKNOWLEDGEMENT_TIMEOUT`], so
/// several probes must fit within that time.
const KEEPALIVE_TIME: Duration = Duration::from_secs(4);
/// Every owner has a bulk connection to every holder, which is idle between steps. While a read is pending, the owner's
/// probes of the holder keep data in flight.
const BULK_KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const READ_BUFFER_BYTES: usize = 64 << 10;
/// A sender on the same host is fast enough to fill this between two reads.
const LOCAL_READ_BUFFER_BYTES: usize = 256 << 10;
/// Every kernel allows it, and unlike BBR it sets no pacing timers (journal/design/transport.md).
const UNPACED_CONGESTION_CONTROL: &[u8] = b"reno";
/// Bounds the bytes of a bulk connection that can wait in the network's queues ahead of a save. The kernel doubles it.
const BULK_SEND_BUFFER_BYTES: usize = 128 << 10;
/// With a longer round trip, that buffer would carry less than 85 MB/s, so the kernel's own sizing stays.
const MAX_LIMITED_ROUND_TRIP: Duration = Duration::from_millis(3);
/// A peer with at least this round trip is at another site.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(10);
/// All owners connect to a holder at the same moment.
const LISTEN_BACKLOG: i32 = 4096;

/// Decides which bulk connections get [`BULK_SEND_BUFFER_BYTES`].
///
/// Once saves or bulk transfers go to another site, their queues are unbounded anyway. The buffer would then only slow
/// the transfers within the site from a busy host, whose round trips are far above their minimum
/// (journal/design/site-loss.md).
struct SendBufferPolicy {
    has_distant_peer: AtomicBool,
}

static SEND_BUFFER_POLICY: SendBufferPolicy = SendBufferPolicy::new();

impl SendBufferPolicy {
    const fn new() -> Self {
        Self {
            has_distant_peer: AtomicBool::new(false),
        }
    }

    /// Records a new connection to another host, and returns whether to limit its buffer.
    fn record_connection(&self, lane: Lane, round_trip: Duration) -> bool {
        let is_distant = matches!(lane, Lane::Bulk | Lane::Save) && round_trip >= MIN_DISTANT_ROUND_TRIP;
        let had_distant_peer = self.has_distant_peer.fetch_or(is_distant, Ordering::Relaxed);
        lane == Lane::Bulk && round_trip <= MAX_LIMITED_ROUND_TRIP && !had_distant_peer
    }
}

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
    serve_connection: impl Fn(BufferedSocket) -> F,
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
            Err(error) if is_resource_exhaustion(&error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(RetryPolicy::URGENT.get_delay(Duration::ZERO)).await;
            }
            Err(error) => tracing::debug!(%error, "a connection failed before it was served"),
        }
    }
}

/// Whether `error` would repeat for the next connection. Any other error of `accept` concerns only one.
fn is_resource_exhaustion(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EMFILE | libc::ENFILE | libc::ENOBUFS | libc::ENOMEM)
    )
}

/// Closes `socket` once sent data stays unacknowledged, or the peer's receive window stays zero, for `timeout`.
pub fn set_send_timeout(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    SockRef::from(socket).set_tcp_user_timeout(Some(timeout))
}

fn is_local(socket: &TcpStream) -> io::Result<bool> {
    Ok(socket.local_addr()?.ip() == socket.peer_addr()?.ip())
}

fn get_min_round_trip(socket: &TcpStream) -> io::Result<Duration> {
    // SAFETY: the structure consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let buffer = (&raw mut info).cast();
    // SAFETY: `buffer` is valid for writes of `length` bytes.
    match unsafe { libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, buffer, &mut length) } {
        0 => Ok(Duration::from_micros(info.tcpi_min_rtt.into())),
        _ => Err(io::Error::last_os_error()),
    }
}

fn disable_pacing(socket: &TcpStream) {
    if let Err(error) = SockRef::from(socket).set_tcp_congestion(UNPACED_CONGESTION_CONTROL) {
        tracing::debug!(%error, "cannot set the congestion control");
    }
}

/// Sets the options that depend on `lane`. The handshake must be complete, because it measures the round trip.
pub(crate) fn configure_lane(socket: &TcpStream, lane: Lane) -> io::Result<()> {
    if lane == Lane::Bulk {
        SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(BULK_KEEPALIVE_TIME))?;
    }
    // BBR takes the rate of the previous batches for the path's, and so spreads a batch over a further round trip.
    if lane == Lane::Save && (SockRef::from(socket).tcp_congestion()).is_ok_and(|name| name.starts_with(b"bbr")) {
        disable_pacing(socket);
    }
    if !is_local(socket)?
        && get_min_round_trip(socket).is_ok_and(|round_trip| SEND_BUFFER_POLICY.record_connection(lane, round_trip))
    {
        SockRef::from(socket).set_send_buffer_size(BULK_SEND_BUFFER_BYTES)?;
    }
    Ok(())
}

pub(crate) fn configure_socket(socket: TcpStream) -> io::Result<BufferedSocket> {
    socket.set_nodelay(true)?;
    set_send_timeout(&socket, ACKNOWLEDGEMENT_TIMEOUT)?;
    let options = SockRef::from(&socket);
    options.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(KEEPALIVE_TIME)
            .with_interval(KEEPALIVE_INTERVAL),
    )?;
    if !is_local(&socket)? {
        return Ok(BufferedSocket::new(socket, READ_BUFFER_BYTES));
    }
    disable_pacing(&socket);
    Ok(BufferedSocket::new(socket, LOCAL_READ_BUFFER_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn idle_connection_survives_one_lost_keepalive_probe() {
        let listener = bind_listener("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = configure_socket(socket).unwrap();
        let (peer, _) = listener.accept().await.unwrap();
        let interval = SockRef::from(&socket.socket).tcp_keepalive_interval().unwrap();
        let drop_packet = socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
        SockRef::from(&peer).attach_filter(&[drop_packet]).unwrap();
        tokio::time::sleep(KEEPALIVE_TIME + interval / 2).await;
        SockRef::from(&peer).detach_filter().unwrap();
        tokio::time::sleep(ACKNOWLEDGEMENT_TIMEOUT).await;
        assert!(socket.socket.take_error().unwrap().is_none());
    }

    #[tokio::test]
    async fn only_bulk_connections_between_hosts_get_a_small_send_buffer() {
        // The source address is 127.0.0.1 in each case.
        for (address, lane, is_limited) in [
            ("127.0.0.2:0", Lane::Bulk, true),
            ("127.0.0.2:0", Lane::Save, false),
            ("127.0.0.1:0", Lane::Bulk, false),
        ] {
            let listener = bind_listener(address).await.unwrap();
            let mut sockets = Vec::new();
            for _ in 0..10 {
                sockets.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            }
            let socket = sockets
                .iter()
                .min_by_key(|socket| get_min_round_trip(socket).unwrap())
                .unwrap();
            configure_lane(socket, lane).unwrap();
            let size_bytes = SockRef::from(socket).send_buffer_size().unwrap();
            assert_eq!(
                size_bytes == 2 * BULK_SEND_BUFFER_BYTES,
                is_limited,
                "{address} {lane:?}"
            );
        }
    }

    #[test]
    fn no_send_buffer_is_limited_once_saves_or_transfers_go_to_another_site() {
        for (lane, round_trip_ms, expected) in [
            (Lane::Save, 40, false),
            (Lane::Bulk, 40, false),
            (Lane::Control, 40, true),
            (Lane::Bulk, 5, true),
        ] {
            let policy = SendBufferPolicy::new();
            assert!(!policy.record_connection(lane, Duration::from_millis(round_trip_ms)));
            assert_eq!(policy.record_connection(Lane::Bulk, Duration::from_millis(1)), expected);
        }
    }
}
