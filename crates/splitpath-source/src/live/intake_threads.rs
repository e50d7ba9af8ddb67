//! Starts a thread for each input, and one that drives the spool's writer.

use super::receiver::ReceiverSet;
use super::spool_writer::SpoolWriter;
use super::unsaved_deliveries::MAX_DEFERRAL_MS;
use super::{POLL_TIMEOUT, spawn_thread, stream_receiver, udp_receiver};
use ipnet::IpNet;
use std::ffi::OsString;
use std::fs::File;
use std::net::{TcpListener, UdpSocket};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(20);
/// A long pause of a receiver is a small part of these, and leaves the time to save or write a delivery within 1 s.
const LONG_PAUSE_SYNC_INTERVALS: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_millis(800);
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
    /// The time between two deliveries of input to the readers. It is kept between 20 ms and 1 s.
    pub sync_interval: Duration,
    /// The arguments with which this program calls [`run_socket_guard`](super::run_socket_guard). Empty if it cannot.
    pub guard_arguments: Vec<OsString>,
}

impl LiveInputs {
    /// Returns whether input can be saved before its write is due. A pipe's spool is the witness of its stream's end.
    pub(super) fn allows_deferred_writes(&self) -> bool {
        self.stream.is_none() && self.sync_interval < Duration::from_millis(MAX_DEFERRAL_MS)
    }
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
        guard_arguments,
    } = inputs;
    let intake = writer.intake.clone();
    let has_sockets = udp_sockets.len() + inherited_udp_sockets.len() + tcp_listeners.len() > 0;
    let follows_clock = has_sockets || intake.options.until_ms.is_none();
    intake.synced.lock().has_writer_thread = true;
    let receivers = Arc::new(ReceiverSet {
        intake,
        allowed_exporters,
        ignored_exporters,
        guard_arguments,
        allows_long_pauses: LONG_PAUSE_SYNC_INTERVALS.contains(&sync_interval),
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
    let mut delivery_at = Instant::now() + sync_interval;
    loop {
        let write_delay_ms = (writer.get_write_deadline_ms()).saturating_sub(intake.clock.get_monotonic_ms());
        let write_at = Instant::now() + Duration::from_millis(write_delay_ms).min(2 * WATERMARK_INTERVAL);
        let is_filling = |buffer: &mut _| !intake.is_group_full(buffer) && receivers.get_drained_ms().is_some();
        let mut buffer = intake.buffer.lock();
        let wait = (intake.buffer_changed).wait_while_until(&mut buffer, is_filling, delivery_at.min(write_at));
        let is_idle = buffer.groups.is_empty();
        drop(buffer);
        let now = Instant::now();
        if wait.timed_out() && now < delivery_at {
            match writer.write_overdue_input() {
                Ok(()) => continue,
                // The delivery repeats the write.
                Err(error) => tracing::warn!("{error:#}"),
            }
        }
        let Some(drained_ms) = receivers.get_drained_ms() else {
            break;
        };
        let sync_interval = (intake.max_sync_interval.get())
            .map_or(sync_interval, |&limit| limit.clamp(MIN_SYNC_INTERVAL, sync_interval));
        delivery_at = now + sync_interval;
        // A watermark joins the delivery that is nearest to its time, but does not cause an earlier one.
        let tolerance = if is_idle { Duration::ZERO } else { sync_interval / 2 };
        if follows_clock && now + tolerance >= watermark_at + WATERMARK_INTERVAL {
            watermark_at = now;
            writer.append_drained_time(drained_ms);
        } else if follows_clock && is_idle {
            delivery_at = delivery_at.min(watermark_at + WATERMARK_INTERVAL);
        }
        loop {
            match writer.write_overdue_input().and_then(|()| writer.sync_group()) {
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
