//! The conventions and the faults of one observation domain of a simulated router.

use crate::random::choose_value;
use fastrand::Rng;
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS};
use std::net::IpAddr;
use std::ops::Range;

pub(super) const MINUTE_MS: u64 = 60_000;
/// The time in which routers export. It begins at 2027-01-08T10:15:00Z.
pub(super) const EXPORT_MS: Range<u64> = 1_799_403_300_000..1_799_403_300_000 + 90 * MINUTE_MS;
/// The time in which the link has traffic. The export goes on, so that `--until` closes no end within it.
pub(super) const TRAFFIC_MS: Range<u64> = EXPORT_MS.start + INTERVAL_MS..EXPORT_MS.start + 65 * MINUTE_MS;
/// A router exports its expired records this often.
pub(super) const EXPORT_PERIOD_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CounterStyle {
    Deltas,
    /// Deltas whose start is that of their flow.
    RepeatedStarts,
    /// Running totals in the elements 85 and 86.
    Totals,
    /// Running totals in the elements 1 and 2.
    TotalsInDeltaElements,
}

/// What an IPFIX sequence number counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NumberingStyle {
    EarlierRecords,
    OwnRecords,
    Messages,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MeterStyle {
    Ingress,
    /// Each packet is exported twice, with element 61.
    IngressAndEgress,
    /// The same without element 61. No declaration can tell those copies apart.
    UnlabelledCopies,
}

#[derive(Clone, Debug)]
pub(super) struct RateChange {
    /// An interval boundary. The router flushes its cache just before it.
    pub time_ms: u64,
    pub sampling_interval: u32,
    /// The time for which the options still have the old rate.
    pub announcement_delay_ms: u64,
}

/// The export stops and loses its cache, and then begins again at sequence number 0.
#[derive(Clone, Debug)]
pub(super) struct Restart {
    pub downtime_ms: Range<u64>,
    /// How far the clock is behind after the restart, until `clock_set_ms`.
    pub clock_lag_ms: u64,
    pub clock_set_ms: u64,
}

#[derive(Clone, Debug)]
pub(super) struct StreamSettings {
    pub address: IpAddr,
    pub domain: u32,
    /// 9 or 10.
    pub version: u16,
    pub first_sequence: u32,
    pub first_uptime_ms: u32,
    pub numbering: NumberingStyle,
    pub counters: CounterStyle,
    pub meters: MeterStyle,
    pub active_timeout_ms: u64,
    pub announces_active_timeout: bool,
    pub has_end_reasons: bool,
    /// The period of templates and options. It divides an interval.
    pub refresh_period_ms: u64,
    /// The offset of each export from a multiple of `EXPORT_PERIOD_MS`, in whole seconds.
    pub phase_ms: u64,
    pub max_message_records: usize,
    pub sampling_interval: u32,
    pub announces_sampling: bool,
    pub rate_change: Option<RateChange>,
    pub flow_count: usize,
    /// No flow begins in this time.
    pub idle_ms: Range<u64>,
    pub restart: Option<Restart>,
    /// The export ends for good, and the traffic goes on.
    pub failure_ms: Option<u64>,
    /// The time and the size of a step by under a minute. Records then belong to the time that they state.
    pub clock_step: Option<(u64, i64)>,
    /// The egress meter exports nothing in this time.
    pub meter_pause_ms: Range<u64>,
}

pub(super) fn choose_period(random: &mut Rng, durations_ms: &[u64]) -> Range<u64> {
    let start_ms = random.u64(TRAFFIC_MS);
    start_ms..start_ms + choose_value(random, durations_ms)
}

pub(super) fn choose_boundary(random: &mut Rng, time_ms: Range<u64>) -> u64 {
    random.u64(time_ms.start.div_ceil(INTERVAL_MS)..time_ms.end.div_ceil(INTERVAL_MS)) * INTERVAL_MS
}

impl StreamSettings {
    /// Returns a healthy stream that needs no declaration.
    pub fn generate_plain(random: &mut Rng, address: IpAddr, domain: u32, version: u16) -> Self {
        let any_sequence = random.u32(..);
        let wrapping_sequence = u32::MAX - random.u32(..300);
        let wrapping_uptime_ms = u32::MAX - random.u32(..HOUR_MS as u32);
        Self {
            address,
            domain,
            version,
            first_sequence: choose_value(random, &[0, 0, 40, any_sequence, wrapping_sequence]),
            first_uptime_ms: choose_value(random, &[60_000, DAY_MS as u32, wrapping_uptime_ms]),
            numbering: NumberingStyle::EarlierRecords,
            counters: CounterStyle::Deltas,
            meters: MeterStyle::Ingress,
            active_timeout_ms: choose_value(random, &[60_000, 60_000, 300_000, 600_000]),
            announces_active_timeout: random.bool(),
            has_end_reasons: random.bool(),
            refresh_period_ms: choose_value(random, &[MINUTE_MS, INTERVAL_MS]),
            phase_ms: random.u64(2..=8) * 1000,
            max_message_records: choose_value(random, &[1, 3, 30]),
            sampling_interval: choose_value(random, &[1, 1, 1, 100]),
            announces_sampling: true,
            rate_change: None,
            flow_count: choose_value(random, &[15, 150]),
            idle_ms: choose_period(random, &[0, 0, 30 * MINUTE_MS]),
            restart: None,
            failure_ms: None,
            clock_step: None,
            meter_pause_ms: 0..0,
        }
    }

    /// Adds conventions that are healthy, but that the messages alone do not settle.
    pub fn add_ambiguities(&mut self, random: &mut Rng, is_declared: bool, has_interfaces: bool) {
        use CounterStyle::*;
        self.counters = choose_value(
            random,
            &[Deltas, Deltas, RepeatedStarts, Totals, Totals, TotalsInDeltaElements],
        );
        if self.version == 10 && random.u8(..5) == 0 {
            self.numbering = choose_value(random, &[NumberingStyle::OwnRecords, NumberingStyle::Messages]);
        }
        if has_interfaces && random.u8(..3) == 0 {
            self.meters = match !is_declared && self.counters == Deltas && random.bool() {
                true => MeterStyle::UnlabelledCopies,
                false => MeterStyle::IngressAndEgress,
            };
        }
        self.announces_sampling = random.u8(..4) > 0;
        self.rate_change = (random.u8(..4) == 0).then(|| RateChange {
            time_ms: choose_boundary(random, TRAFFIC_MS.start + 1..TRAFFIC_MS.end),
            sampling_interval: choose_value(random, &[10, 1000]),
            announcement_delay_ms: 0,
        });
    }

    pub fn add_faults(&mut self, random: &mut Rng) {
        self.restart = (random.u8(..10) < 3).then(|| {
            let downtime_ms = choose_period(random, &[20_000, 40_000, 400_000]);
            let clock_lag_ms = choose_value(random, &[0, 0, 0, 0, 20 * MINUTE_MS, 3 * HOUR_MS, 400 * DAY_MS]);
            Restart {
                clock_set_ms: downtime_ms.end + choose_value(random, &[MINUTE_MS, 10 * MINUTE_MS]),
                downtime_ms,
                clock_lag_ms,
            }
        });
        self.failure_ms = (random.u8(..10) == 0).then(|| random.u64(TRAFFIC_MS));
        self.clock_step = (self.counters == CounterStyle::Deltas && random.u8(..10) == 0).then(|| {
            (
                random.u64(TRAFFIC_MS),
                choose_value(random, &[-50_000, -3000, 3000, 50_000]),
            )
        });
        // The operator declares a rate change by the true time.
        self.clock_step.take_if(|_| self.rate_change.is_some());
        if self.meters == MeterStyle::IngressAndEgress {
            self.meter_pause_ms = choose_period(random, &[0, 30_000, 4 * MINUTE_MS, HOUR_MS]);
        }
        if let Some(change) = &mut self.rate_change {
            change.announcement_delay_ms = choose_value(random, &[0, 2 * MINUTE_MS]);
        }
    }

    /// Whether the bytes or times of a record depend on its flow's previous one.
    pub fn is_stateful(&self) -> bool {
        self.counters != CounterStyle::Deltas
    }

    /// Returns the longest time from the first packet that a record adds to its export.
    pub fn get_max_age_ms(&self) -> u64 {
        self.active_timeout_ms + EXPORT_PERIOD_MS
    }

    /// Returns the first export after `time_ms`.
    pub fn find_next_export_ms(&self, time_ms: u64) -> u64 {
        (time_ms + 1 - self.phase_ms).next_multiple_of(EXPORT_PERIOD_MS) + self.phase_ms
    }

    pub fn get_sampling_interval(&self, time_ms: u64) -> u32 {
        let change = self.rate_change.as_ref().filter(|change| change.time_ms <= time_ms);
        change.map_or(self.sampling_interval, |change| change.sampling_interval)
    }

    pub fn get_announced_interval(&self, time_ms: u64) -> Option<u32> {
        let delay_ms = (self.rate_change.as_ref()).map_or(0, |change| change.announcement_delay_ms);
        (self.announces_sampling && self.is_sampled()).then(|| self.get_sampling_interval(time_ms - delay_ms))
    }

    pub fn is_sampled(&self) -> bool {
        self.sampling_interval > 1 || self.rate_change.is_some()
    }

    /// Returns the part of the clock's offset at `time_ms` that moves the ground truth too.
    pub fn get_step_ms(&self, time_ms: u64) -> i64 {
        (self.clock_step.filter(|&(step_time_ms, _)| step_time_ms <= time_ms)).map_or(0, |(_, step_ms)| step_ms)
    }

    /// Returns what the router's clock has to be added to the true time at `time_ms`.
    pub fn get_clock_offset_ms(&self, time_ms: u64) -> i64 {
        let restart = (self.restart.as_ref())
            .filter(|restart| (restart.downtime_ms.end..restart.clock_set_ms).contains(&time_ms));
        self.get_step_ms(time_ms) - restart.map_or(0, |restart| restart.clock_lag_ms.cast_signed())
    }

    /// Returns the restart that has ended by `time_ms`.
    pub fn find_past_restart(&self, time_ms: u64) -> Option<&Restart> {
        (self.restart.as_ref()).filter(|restart| restart.downtime_ms.end <= time_ms)
    }
}
