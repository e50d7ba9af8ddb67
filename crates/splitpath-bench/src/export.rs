//! Sends one tap's share of a workload as an exporter would, in real time.

use crate::workload::{BenchInput, BenchWorkload};
use anyhow::{Result, bail};
use splitpath_generator::{EXPORT_TICK_MS, GroundTruth, TraceExporter};
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, UdpSocket};
use std::time::{Duration, SystemTime};

/// The highest rate, as a multiple of the mean. All open connections end with the trace, and that burst, or the one of
/// a sender that fell behind, would overflow the receiver's socket.
const MAX_RATE_FACTOR: f64 = 2.5;
const TYPICAL_RECORDS_PER_MESSAGE: f64 = 18.0;

/// Sends every message to all `destinations`, from the wall time `start_ms` on. Returns what the records hold.
pub fn export_workload(
    workload: &BenchWorkload,
    tap_name: &str,
    destinations: &[SocketAddr],
    start_ms: u64,
) -> Result<GroundTruth> {
    let (version, udp_destinations, tcp_destinations) = match workload.input {
        BenchInput::Ipfix => (10, destinations, &[][..]),
        BenchInput::IpfixTcp => (10, &[][..], destinations),
        BenchInput::Netflow9 => (9, destinations, &[][..]),
        BenchInput::Generator => bail!("the workload has no export protocol; prepare it with --input ipfix"),
    };
    let (trace, tap_index) = workload.find_tap(tap_name)?;
    let tick = Duration::from_millis(EXPORT_TICK_MS);
    let message_seconds = TYPICAL_RECORDS_PER_MESSAGE / (trace.estimate_record_rate(tap_index) * MAX_RATE_FACTOR);
    let message_interval = Duration::from_secs_f64(message_seconds).min(tick);
    let mut lateness = workload.get_lateness(tap_index);
    // A live tap's watermark is this far behind when the trace ends.
    lateness.until_ms -= TraceExporter::get_max_delay_ms(&trace);
    let start_ms = start_ms + lateness.tap_delay_ms;
    let mut exporter = TraceExporter::new(trace, tap_index, version, lateness);
    let local_address: IpAddr = if destinations.iter().any(SocketAddr::is_ipv6) {
        Ipv6Addr::UNSPECIFIED.into()
    } else {
        Ipv4Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((local_address, 0))?;
    let mut streams = tcp_destinations
        .iter()
        .map(TcpStream::connect)
        .collect::<Result<Vec<_>, _>>()?;
    let mut due_time = SystemTime::UNIX_EPOCH + Duration::from_millis(start_ms);
    let mut permitted_time = SystemTime::now();
    while let Some(messages) = exporter.export_tick() {
        due_time += tick;
        let send_time = due_time.max(permitted_time);
        std::thread::sleep(send_time.duration_since(SystemTime::now()).unwrap_or_default());
        permitted_time = permitted_time.max(SystemTime::now() - tick);
        for message in &messages {
            permitted_time += message_interval;
            std::thread::sleep(
                permitted_time
                    .duration_since(SystemTime::now() + tick)
                    .unwrap_or_default(),
            );
            udp_destinations
                .iter()
                .try_for_each(|destination| socket.send_to(message, destination).map(drop))?;
        }
        streams
            .iter_mut()
            .try_for_each(|stream| stream.write_all(&messages.concat()))?;
    }
    Ok(exporter.get_truth_handle().compute_truth())
}
