//! Starts a thread for each input, and one that drives the spool's writer.

use super::receiver::ReceiverSet;
use super::spool_writer::SpoolWriter;
use super::{POLL_TIMEOUT, spawn_thread, stream_receiver, udp_receiver};
use ipnet::IpNet;
use std::fs::File;
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(20);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const WATERMARK_INTERVAL: Duration = Duration::from_secs(1);

/// What a [`SpoolSource`](super::SpoolSource) receives from.
#[derive(Default)]
pub struct LiveInputs {
    /// IPFIX, NetFlow v9 or NetFlow v5.
    pub udp_sockets: Vec<UdpSocket>,
    /// Like `udp_sockets`, but an earlier process may have used them, and has then counted their drops.
    pub inherited_udp_sockets: Vec<UdpSocket>,
    /// IPFIX.
    pub tcp_listeners: Vec<TcpListener>,
    /// Standard input or a pipe, in any uncompressed file format.
    pub stream: Option<File>,
    /// The senders that the sockets accept. If it is empty, they accept loopback addresses only.
    pub allowed_exporters: Vec<IpNet>,
    /// The other senders whose refusal is no loss.
    pub ignored_exporters: Vec<IpNet>,
    /// A power loss loses the input of this time plus one sync. It is kept between 20 ms and 1 s.
    pub sync_interval: Duration,
}

pub(super) fn start_threads(writer: SpoolWriter, inputs: LiveInputs) {
    let LiveInputs {
        udp_sockets,
        inherited_udp_sockets,
        tcp_listeners,
        stream,
        allowed_exporters,
        ignored_exporters,
        sync_interval,
    } = inputs;
    let intake = writer.intake.clone();
    let has_sockets = udp_sockets.len() + inherited_udp_sockets.len() + tcp_listeners.len() > 0;
    let follows_clock = has_sockets || intake.options.until_ms.is_none();
    intake.synced.lock().has_writer_thread = true;
    let receivers = Arc::new(ReceiverSet {
        intake,
        allowed_exporters,
        ignored_exporters,
        drained_times_ms: Default::default(),
    });
    for (sockets, is_inherited) in [(udp_sockets, false), (inherited_udp_sockets, true)] {
        for socket in sockets {
            receivers.spawn_receiver((socket, is_inherited), udp_receiver::receive_datagrams);
        }
    }
    for listener in tcp_listeners {
        receivers.spawn_receiver(listener, stream_receiver::accept_connections);
    }
    if let Some(stream) = stream {
        receivers.spawn_receiver(stream, stream_receiver::receive_local_stream);
    }
    let sync_interval = sync_interval.clamp(MIN_SYNC_INTERVAL, WATERMARK_INTERVAL);
    spawn_thread("spool-writer", move || {
        write_groups(writer, &receivers, follows_clock, sync_interval)
    });
}

fn write_groups(mut writer: SpoolWriter, receivers: &ReceiverSet, follows_clock: bool, sync_interval: Duration) {
    let intake = &receivers.intake;
    let mut watermark_at = Instant::now();
    let mut synced_at = Instant::now();
    loop {
        let is_filling = |buffer: &mut _| !intake.is_group_full(buffer) && receivers.get_drained_ms().is_some();
        intake
            .buffer_changed
            .wait_while_until(&mut intake.buffer.lock(), is_filling, synced_at + sync_interval);
        synced_at = Instant::now();
        let Some(drained_ms) = receivers.get_drained_ms() else {
            break;
        };
        if follows_clock && synced_at >= watermark_at + WATERMARK_INTERVAL {
            watermark_at = synced_at;
            writer.append_drained_time(drained_ms);
        }
        loop {
            match writer.sync_group() {
                Ok(true) => break,
                Ok(false) => std::thread::sleep(POLL_TIMEOUT),
                Err(_) if intake.is_stopping() => break,
                Err(error) => {
                    tracing::warn!("{error:#}");
                    std::thread::sleep(WRITE_RETRY_INTERVAL);
                }
            }
        }
    }
    // The intake keeps any failure for `stop_intake`.
    let _ = writer.finish_input();
}
