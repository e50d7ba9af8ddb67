//! Spools the datagrams of one socket, and counts those that were dropped.

use super::receiver::{Readiness, Receiver};
use super::spool_entry::SpoolEntry;
use anyhow::{Context, Result};
use rustix::net::sockopt::{set_socket_recv_buffer_size, socket_recv_buffer_size};
use splitpath_netflow::Exporter;
use splitpath_record::SourceQuality;
use std::io::ErrorKind;
use std::net::UdpSocket;

/// About two seconds of one link's peak.
const RECEIVE_BUFFER_BYTES: usize = 16 << 20;
const MAX_DATAGRAMS_PER_POLL: usize = 512;
const DROP_CHECK_INTERVAL_MS: u64 = 1000;

pub(super) fn configure_socket(socket: &UdpSocket) -> Result<()> {
    socket.set_nonblocking(true)?;
    // A service manager may have set a larger buffer than this process may request.
    if socket_recv_buffer_size(socket)? < RECEIVE_BUFFER_BYTES {
        set_socket_recv_buffer_size(socket, RECEIVE_BUFFER_BYTES)?;
    }
    if let buffer_bytes @ ..RECEIVE_BUFFER_BYTES = socket_recv_buffer_size(socket)? {
        tracing::warn!(
            "the UDP receive buffer has {buffer_bytes} bytes; for bursts, set net.core.rmem_max to {RECEIVE_BUFFER_BYTES}"
        );
    }
    Ok(())
}

pub(super) fn receive_datagrams(receiver: &Receiver, (socket, is_inherited): (UdpSocket, bool)) -> Result<()> {
    let intake = &receiver.intake;
    let (mut datagram, buffer_bytes) = (vec![0; 1 << 16], socket_recv_buffer_size(&socket)?);
    // Sequence numbers show what an inherited socket dropped between two processes.
    let mut reported_drop_count = if is_inherited { read_drop_count(&socket)? } else { 0 };
    let (mut checked_ms, mut refused_count) = (0, 0);
    loop {
        let readiness = receiver.wait_for_input(&socket)?;
        let (received_ms, mut is_drained) = (intake.clock.get_time_ms(), false);
        for _ in 0..MAX_DATAGRAMS_PER_POLL {
            match socket.recv_from(&mut datagram) {
                Ok((length, sender)) if receiver.set.is_allowed(sender) => {
                    intake.append_entry(
                        &SpoolEntry::Message {
                            exporter: Exporter::Udp(sender),
                            received_ms,
                        },
                        &datagram[..length],
                    );
                }
                Ok(_) => refused_count += 1,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    is_drained = true;
                    break;
                }
                Err(error) => return Err(error).context("cannot receive a datagram"),
            }
        }
        if received_ms >= checked_ms + DROP_CHECK_INTERVAL_MS || readiness == Readiness::Stopped {
            let drop_count = read_drop_count(&socket).context("cannot read the UDP socket's drop counter")?;
            let socket_drops = u64::from(drop_count.wrapping_sub(reported_drop_count)) + refused_count;
            intake.append_defects(SourceQuality {
                socket_drops,
                ..SourceQuality::default()
            });
            (checked_ms, reported_drop_count, refused_count) = (received_ms, drop_count, 0);
        }
        match readiness {
            Readiness::Stopped => return Ok(()),
            Readiness::Readable if is_drained => receiver.pause_after_drain(received_ms, buffer_bytes),
            _ => {}
        }
    }
}

/// Returns the number of datagrams that the kernel has dropped from `socket`.
fn read_drop_count(socket: &UdpSocket) -> Result<u32> {
    const INODE_COLUMN: usize = 9;
    /// A read can miss a row while other sockets are closed.
    const MAX_ATTEMPT_COUNT: usize = 10;
    let path = if socket.local_addr()?.is_ipv4() {
        "/proc/self/net/udp"
    } else {
        "/proc/self/net/udp6"
    };
    let inode = rustix::fs::fstat(socket)?.st_ino.to_string();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let table = std::fs::read_to_string(path).context(path)?;
        let row = table
            .lines()
            .find(|row| row.split_whitespace().nth(INODE_COLUMN) == Some(&inode));
        if let Some(drop_count) = row.and_then(|row| row.split_whitespace().last()) {
            return Ok(drop_count.parse()?);
        }
    }
    anyhow::bail!("{path} has no socket with inode {inode}")
}
