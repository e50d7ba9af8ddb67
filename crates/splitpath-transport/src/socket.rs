//! Socket options shared by both ends of a connection.

use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::time::Duration;
use tokio::io::BufReader;
use tokio::net::TcpStream;

/// A connection with unacknowledged data for this long is closed. Otherwise TCP's retransmission backoff would keep
/// it silent long after a partition has healed.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(8);
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const READ_BUFFER_BYTES: usize = 64 << 10;

pub fn configure_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(ACKNOWLEDGEMENT_TIMEOUT))?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}
