//! Schedules the processes of a live tap, and the arrival of each message at their hosts.

use super::link::SimulatedLink;
use super::plan::{QUIET_OFFSET_MS, Step, StopKind};
use super::stream::MINUTE_MS;
use super::stream::{choose_boundary, choose_period};
use crate::random::choose_value;
use fastrand::Rng;
use splitpath_netflow::Exporter;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use std::ops::Range;

/// Longer than an active timeout, so that a standby that has restarted has seen a record of each open flow.
const HEALTHY_OUTAGE_DISTANCE_MS: u64 = 20 * MINUTE_MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Transport {
    Udp,
    UdpWithStandby,
    Tcp,
    /// Standard input, with the messages of one exporter.
    Pipe,
}

/// A time in which one host has no tap process.
struct Outage {
    host: usize,
    time_ms: Range<u64>,
    kind: StopKind,
    /// The next process gets the messages of this time: from systemd's socket, or from a sender that has waited.
    is_queued: bool,
}

pub(super) struct LivePlanner<'a> {
    random: Rng,
    link: &'a SimulatedLink,
    transport: Transport,
    /// The export times of the live input, from one interval boundary to another.
    export_ms: Range<u64>,
    /// In the order of their times. Those of one host do not overlap.
    outages: Vec<Outage>,
    steps: Vec<(u64, Step)>,
}

impl<'a> LivePlanner<'a> {
    pub fn new(random: Rng, link: &'a SimulatedLink, transport: Transport, export_ms: Range<u64>) -> Self {
        let mut planner = Self {
            random,
            link,
            transport,
            export_ms,
            outages: Vec::new(),
            steps: Vec::new(),
        };
        let mut free_from_ms = [planner.export_ms.start + 1; 2];
        for _ in 0..planner.random.usize(..=3) {
            let host = planner.random.usize(..planner.count_hosts());
            let outage = planner.generate_outage(host, free_from_ms[host]);
            if outage.time_ms.end + MINUTE_MS < planner.export_ms.end {
                match link.kind.is_healthy {
                    true => free_from_ms = [outage.time_ms.end + HEALTHY_OUTAGE_DISTANCE_MS; 2],
                    false => free_from_ms[host] = outage.time_ms.end + QUIET_OFFSET_MS + 1,
                }
                planner.outages.push(outage);
            }
        }
        planner
    }

    fn count_hosts(&self) -> usize {
        1 + usize::from(self.transport == Transport::UdpWithStandby)
    }

    fn generate_outage(&mut self, host: usize, from_ms: u64) -> Outage {
        use StopKind::*;
        let random = &mut self.random;
        let is_healthy = self.link.kind.is_healthy || random.u8(..4) == 0;
        let time_ms = from_ms..from_ms + 30 * MINUTE_MS;
        let has_standby = self.transport == Transport::UdpWithStandby;
        let (start_ms, duration_ms) = match self.transport {
            // The next connection or run then begins with the templates.
            Transport::Tcp | Transport::Pipe if is_healthy => {
                (choose_boundary(random, time_ms) - QUIET_OFFSET_MS, 10_000)
            }
            _ => (
                random.u64(time_ms),
                choose_value(random, &[3000, 40_000, 200_000, 900_000]),
            ),
        };
        // A process that returns before the takeover has missed messages, and not all of those can be forwarded.
        let duration_ms = duration_ms.max(40_000 * u64::from(is_healthy && has_standby));
        Outage {
            host,
            time_ms: start_ms..start_ms + duration_ms,
            kind: match is_healthy && !has_standby {
                true => Graceful,
                false => choose_value(random, &[Graceful, Crash, PowerLoss, DiskLoss]),
            },
            is_queued: !has_standby && (is_healthy || random.bool()),
        }
    }

    /// Returns a time at which no tap runs, between two runs.
    pub fn find_downtime_ms(&self) -> Option<u64> {
        let outage = self.outages.first().filter(|_| self.count_hosts() == 1)?;
        Some(outage.time_ms.start + 1)
    }

    pub fn plan_steps(&mut self) -> Vec<(u64, Step)> {
        for host in 0..self.count_hosts() {
            let mut start_ms = self.export_ms.start - 10_000 + 5000 * host as u64;
            let outages = self.outages.iter().filter(|outage| outage.host == host);
            let mut stops = Vec::from_iter(outages.map(|outage| (outage.time_ms.clone(), outage.kind)));
            stops.push((self.export_ms.end - 1..self.export_ms.end, StopKind::Graceful));
            for (run_index, (outage_ms, kind)) in stops.into_iter().enumerate() {
                self.steps.push((start_ms, Step::StartTap { host }));
                if run_index > 0 {
                    self.repeat_piped_messages(start_ms);
                }
                if kind == StopKind::Graceful {
                    self.close_streams(outage_ms.start, run_index);
                }
                self.steps.push((outage_ms.start, Step::StopTap { host, kind }));
                start_ms = outage_ms.end;
            }
            self.plan_arrivals(host);
        }
        std::mem::take(&mut self.steps)
    }

    fn get_sender(&self, stream_index: usize, run_index: usize) -> Exporter {
        let address = self.link.streams[stream_index].address;
        match self.transport {
            Transport::Udp | Transport::UdpWithStandby => Exporter::Udp((address, 4739).into()),
            Transport::Tcp => Exporter::Tcp((address, 50_000 + run_index as u16).into()),
            Transport::Pipe => Exporter::Local,
        }
    }

    fn close_streams(&mut self, time_ms: u64, run_index: usize) {
        if matches!(self.transport, Transport::Tcp | Transport::Pipe) && self.random.bool() {
            let mut senders =
                Vec::from_iter((0..self.link.streams.len()).map(|index| self.get_sender(index, run_index)));
            senders.dedup();
            (self.steps).extend(
                senders
                    .into_iter()
                    .map(|sender| (time_ms, Step::CloseStream { sender })),
            );
        }
    }

    /// The writer of a pipe can begin again at an earlier interval.
    fn repeat_piped_messages(&mut self, start_ms: u64) {
        if self.transport == Transport::Pipe && self.random.bool() {
            let repeated_ms = self.export_ms.start.max(start_ms / INTERVAL_MS * INTERVAL_MS)..start_ms;
            for (message_index, message) in self.link.messages.iter().enumerate() {
                let step = Step::ReceiveMessage {
                    host: 0,
                    sender: Exporter::Local,
                    message_index,
                };
                (self.steps).extend(repeated_ms.contains(&message.time_ms).then_some((start_ms, step)));
            }
        }
    }

    fn plan_arrivals(&mut self, host: usize) {
        let link = self.link;
        let is_udp = matches!(self.transport, Transport::Udp | Transport::UdpWithStandby);
        let has_faults = !link.kind.is_healthy && self.random.bool();
        let fault_probability = choose_value(&mut self.random, &[0.0, 0.005, 0.05]) * f64::from(has_faults && is_udp);
        let blocked_address = link.streams[self.random.usize(..link.streams.len())].address;
        let mut blocked_ms = choose_period(&mut self.random, &[0, MINUTE_MS, 20 * MINUTE_MS, 2 * HOUR_MS]);
        if self.random.u8(..4) == 0 {
            blocked_ms.start = 0;
        }
        let is_reordered = is_udp && self.random.bool();
        for (message_index, message) in link.messages.iter().enumerate() {
            let stream = link.get_stream(message_index);
            let is_blocked = has_faults && stream.address == blocked_address && blocked_ms.contains(&message.time_ms);
            if !self.export_ms.contains(&message.time_ms) || is_blocked || self.random.f64() < fault_probability {
                continue;
            }
            let mut arrival_ms = message.time_ms;
            if is_reordered && !message.is_refresh && !stream.is_stateful() {
                arrival_ms += self.random.u64(..500);
            }
            if self.random.f64() < fault_probability {
                arrival_ms += choose_value(&mut self.random, &[3000, 50_000, 200_000]);
            }
            let outages = || self.outages.iter().filter(|outage| outage.host == host);
            let queue = outages().find(|outage| outage.is_queued && outage.time_ms.contains(&arrival_ms));
            arrival_ms = queue.map_or(arrival_ms, |outage| outage.time_ms.end);
            let run_index = outages().filter(|outage| outage.time_ms.end <= arrival_ms).count();
            let step = Step::ReceiveMessage {
                host,
                sender: self.get_sender(message.stream_index, run_index),
                message_index,
            };
            let copy_count = 1 + usize::from(is_reordered && self.random.u8(..50) == 0);
            self.steps.extend(vec![(arrival_ms, step); copy_count]);
        }
    }
}
