//! The steps by which a link's messages reach the cluster, and the operator's withdrawals.

use super::file_plan::{FileCommand, FilePlanner};
use super::link::SimulatedLink;
use super::live_plan::{LivePlanner, Transport};
use super::stream::{EXPORT_MS, TRAFFIC_MS, choose_boundary};
use crate::random::choose_value;
use fastrand::Rng;
use splitpath_netflow::Exporter;
use splitpath_record::time::INTERVAL_MS;
use std::ops::Range;

/// Routers export from 2 to 8 s after a multiple of 30 s, so no message is near this offset from an interval boundary.
pub(super) const QUIET_OFFSET_MS: u64 = 15_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StopKind {
    Graceful,
    Crash,
    PowerLoss,
    /// The next process has an empty spool.
    DiskLoss,
}

#[derive(Clone, Debug)]
pub(super) enum Step {
    StartTap {
        host: usize,
    },
    StopTap {
        host: usize,
        kind: StopKind,
    },
    /// Has no effect unless the host's tap runs.
    ReceiveMessage {
        host: usize,
        sender: Exporter,
        message_index: usize,
    },
    CloseStream {
        sender: Exporter,
    },
    SendFiles(FileCommand),
    Withdraw(Range<u64>),
    /// Sends the ground truth of these intervals as CSV.
    SendText(Range<u64>),
    /// Destroys all copies of one saved batch, selected by this number.
    LoseBatch(usize),
}

pub(super) struct DeliveryPlan {
    /// `None` if all input comes in files.
    pub transport: Option<Transport>,
    /// In the order of their times.
    pub steps: Vec<(u64, Step)>,
    /// The steps are file commands whose order must change no mark.
    pub is_order_free: bool,
    pub max_batch_records: usize,
}

impl DeliveryPlan {
    pub fn generate(random: &mut Rng, link: &SimulatedLink) -> Self {
        let mut transports = vec![Some(Transport::Udp), Some(Transport::UdpWithStandby)];
        if link.has_only_ipfix() {
            transports.extend([None, None, None, Some(Transport::Tcp)]);
            transports.extend(vec![
                Some(Transport::Pipe);
                2 * usize::from(link.iter_exporters().count() == 1)
            ]);
        }
        let transport = choose_value(random, &transports);
        // Running totals that a live tap has counted cannot be sent again, so healthy ones keep to one route.
        let may_have_files = transport.is_none() || !link.kind.is_healthy || !link.is_stateful();
        let is_order_free = transport.is_none() && !link.is_stateful() && random.bool();
        let mut plan = Self {
            transport,
            steps: Vec::new(),
            is_order_free,
            max_batch_records: choose_value(random, &[7, 50, 10_000]),
        };
        let mut files = FilePlanner::new(random.fork(), link, is_order_free);
        match transport {
            None => plan.add_commands(EXPORT_MS.end, files.plan_commands(EXPORT_MS)),
            Some(transport) => plan.add_live_input(random, link, transport, may_have_files.then_some(&mut files)),
        }
        if !link.kind.is_healthy && !is_order_free && random.u8(..10) == 0 {
            plan.steps.push((EXPORT_MS.end, Step::LoseBatch(random.usize(..))));
        }
        if may_have_files && !is_order_free {
            plan.add_withdrawals(random, link, &mut files);
        }
        plan.steps.sort_by_key(|&(time_ms, _)| time_ms);
        plan
    }

    fn add_commands(&mut self, time_ms: u64, commands: Vec<FileCommand>) {
        (self.steps).extend(commands.into_iter().map(|command| (time_ms, Step::SendFiles(command))));
    }

    /// With `files`, a part of the time can come in files, and files can repeat the live input.
    fn add_live_input(
        &mut self,
        random: &mut Rng,
        link: &SimulatedLink,
        transport: Transport,
        files: Option<&mut FilePlanner>,
    ) {
        let mut live_ms = EXPORT_MS;
        let files = files.filter(|_| random.bool());
        if files.is_some() && link.has_only_ipfix() {
            let middle_ms = TRAFFIC_MS.start.midpoint(TRAFFIC_MS.end);
            if random.bool() {
                live_ms.start = choose_boundary(random, TRAFFIC_MS.start..middle_ms);
            }
            if random.bool() {
                live_ms.end = choose_boundary(random, middle_ms + INTERVAL_MS..TRAFFIC_MS.end);
            }
        }
        let mut live = LivePlanner::new(random.fork(), link, transport, live_ms.clone());
        if let Some(files) = files {
            let mut late_commands = files.plan_commands(live_ms.end..EXPORT_MS.end);
            let earlier_commands = files.plan_commands(EXPORT_MS.start..live_ms.start);
            match random.bool() {
                true => self.add_commands(live_ms.start - QUIET_OFFSET_MS, earlier_commands),
                false => late_commands.extend(earlier_commands),
            }
            if let Some(pause_ms) = live.find_downtime_ms().filter(|_| random.bool()) {
                let repeated_ms = live_ms.start..pause_ms / INTERVAL_MS * INTERVAL_MS;
                self.add_commands(pause_ms, files.plan_commands(repeated_ms));
            }
            if random.bool() {
                late_commands.extend(files.plan_commands(live_ms));
            }
            if !link.is_stateful() {
                random.shuffle(&mut late_commands);
            }
            self.add_commands(EXPORT_MS.end, late_commands);
        }
        self.steps.extend(live.plan_steps());
    }

    fn add_withdrawals(&mut self, random: &mut Rng, link: &SimulatedLink, files: &mut FilePlanner) {
        let is_healthy = link.kind.is_healthy;
        let withdrawal_count = choose_value(random, &[0, 0, 0, 1, 1, 2, 3]);
        for index in 0..withdrawal_count {
            let start_ms = choose_boundary(random, TRAFFIC_MS);
            let time_ms = start_ms..start_ms + random.u64(1..=6) * INTERVAL_MS;
            let is_text = index + 1 == withdrawal_count && random.u8(..4) == 0;
            if is_healthy && !is_text && !link.has_only_ipfix() {
                continue;
            }
            // Text has all bytes of its intervals, so no other record of them may follow its withdrawal.
            let is_beside_live_tap = index == 0 && !is_text && self.transport.is_some() && random.bool();
            let step_ms = match is_beside_live_tap {
                true => choose_boundary(random, start_ms + 1..EXPORT_MS.end) + QUIET_OFFSET_MS,
                false => EXPORT_MS.end,
            };
            self.steps.push((step_ms, Step::Withdraw(time_ms.clone())));
            if is_text {
                self.steps.push((EXPORT_MS.end, Step::SendText(time_ms)));
            } else if is_healthy || random.u8(..5) > 0 {
                let is_from_start = link.is_stateful() && (is_healthy || random.bool()) || random.u8(..4) == 0;
                let start_ms = if is_from_start {
                    EXPORT_MS.start
                } else {
                    time_ms.start - INTERVAL_MS
                };
                let end_ms = (time_ms.end + link.get_max_age_ms()).next_multiple_of(INTERVAL_MS) + INTERVAL_MS;
                self.add_commands(EXPORT_MS.end, files.plan_commands(start_ms..end_ms.min(EXPORT_MS.end)));
            }
        }
    }
}
