//! Divides the connections into populations of like duration and routing.
//!
//! Interim records are found by generating earlier connections again. Only the small populations of long connections
//! need that, which is what makes generation both stateless and cheap.

use crate::TraceSettings;
use crate::profiles::Mix;
use crate::random::Random;
use crate::settings::MAX_REPLY_DELAY_MS;
use std::ops::{Range, RangeInclusive};

/// The number of bits in a key number, which determines the client's address and port.
pub(crate) const KEY_BITS: u32 = 37;
const CONNECTIONS_PER_REUSED_KEY: u64 = 4;
const REUSE_GAP_MS: u64 = 100;

struct DurationClass {
    duration_ms: RangeInclusive<u64>,
    two_way_percent: f64,
    one_way_percent: f64,
    mean_bytes: f64,
    mix: Mix,
}

const fn define_class(
    duration_ms: RangeInclusive<u64>,
    percents: [f64; 2],
    mean_bytes: f64,
    mix: Mix,
) -> DurationClass {
    DurationClass {
        duration_ms,
        two_way_percent: percents[0],
        one_way_percent: percents[1],
        mean_bytes,
        mix,
    }
}

/// Shaped after the AGH 2015 campus trace and scaled to a mean of about 267 kB per connection.
const DURATION_CLASSES: [DurationClass; 10] = [
    define_class(0..=0, [30.0, 88.0], 300.0, Mix::Request),
    define_class(1..=1000, [11.3, 3.0], 8e3, Mix::Short),
    define_class(1001..=10_000, [33.5, 7.5], 52e3, Mix::Short),
    define_class(10_001..=30_000, [16.6, 1.1], 168e3, Mix::Short),
    define_class(30_001..=59_999, [4.1, 0.2], 534e3, Mix::Long),
    define_class(60_000..=119_999, [2.37, 0.1], 1.8e6, Mix::Long),
    define_class(120_000..=299_999, [1.26, 0.05], 4.8e6, Mix::Long),
    define_class(300_000..=899_999, [0.66, 0.05], 20e6, Mix::Long),
    define_class(900_000..=1_799_999, [0.18, 0.0], 60e6, Mix::Long),
    define_class(1_800_000..=3_599_999, [0.03, 0.0], 170e6, Mix::Long),
];
/// The class of connections on reused keys, and of the bursts in hot keys.
const SUBSECOND_CLASS: &DurationClass = &DURATION_CLASSES[1];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Routing {
    OneWay,
    SameLink,
    Split,
}

#[derive(Clone)]
pub(crate) struct Population {
    pub routing: Routing,
    pub mix: Mix,
    pub duration_ms: RangeInclusive<u64>,
    pub mean_bytes: f64,
    /// The population's size relative to all connections.
    pub share: f64,
    /// Determines arrival times, links and flow keys. Populations that reuse each other's keys share it.
    pub key_seed: u64,
    /// Determines everything else.
    pub content_seed: u64,
    pub key_numbers: Range<u64>,
    /// The time from a key's arrival to the start of this population's connection on it.
    pub delay_ms: u64,
}

impl Population {
    /// Returns the population's records per connection of the whole trace, in the steady state.
    pub fn estimate_record_share(&self, settings: &TraceSettings) -> f64 {
        let mean_duration_ms = self
            .duration_ms
            .start()
            .midpoint(*self.duration_ms.end())
            .min(settings.duration_ms / 2);
        let half_count = if self.routing == Routing::OneWay { 1.0 } else { 2.0 };
        self.share * half_count * (mean_duration_ms / settings.export_timeout_ms + 1) as f64
    }
}

pub(crate) fn create_populations(settings: &TraceSettings) -> Vec<Population> {
    let split_share = if settings.tap_count > 1 {
        settings.split_share
    } else {
        0.0
    };
    let two_way_routings = [(Routing::SameLink, 1.0 - split_share), (Routing::Split, split_share)];
    let mut builder = PopulationBuilder {
        settings,
        populations: Vec::new(),
        random: Random::new(settings.seed, 0),
        key_count: 0,
    };
    for class in &DURATION_CLASSES {
        let mix = if class.mix == Mix::Long {
            Mix::Long
        } else {
            Mix::Unanswered
        };
        builder.add_population(
            Routing::OneWay,
            class,
            mix,
            settings.one_way_share * class.one_way_percent / 100.0,
        );
    }
    for (routing, routing_share) in two_way_routings {
        let share = (1.0 - settings.one_way_share) * routing_share;
        for class in &DURATION_CLASSES {
            let class_share = (1.0 - settings.port_reuse_share) * class.two_way_percent / 100.0;
            builder.add_population(routing, class, class.mix, share * class_share);
        }
        builder.add_population(
            routing,
            SUBSECOND_CLASS,
            Mix::ReusedKey,
            share * settings.port_reuse_share,
        );
    }
    let record_share: f64 = builder
        .populations
        .iter()
        .map(|population| population.estimate_record_share(settings))
        .sum();
    let burst_share = record_share * settings.hot_key_share / (1.0 - settings.hot_key_share) / 2.0;
    for (routing, routing_share) in two_way_routings {
        builder.add_population(routing, SUBSECOND_CLASS, Mix::HotKey, burst_share * routing_share);
    }
    builder.populations
}

struct PopulationBuilder<'a> {
    settings: &'a TraceSettings,
    populations: Vec<Population>,
    random: Random,
    key_count: u64,
}

impl PopulationBuilder<'_> {
    fn add_population(&mut self, routing: Routing, class: &DurationClass, mix: Mix, share: f64) {
        if share <= 0.0 {
            return;
        }
        // At the highest rate, a key number recurs after 6,800 s: longer than a connection and the idle timeout.
        let first_key = self.key_count;
        self.key_count += 1 + if mix == Mix::HotKey {
            0
        } else {
            (share * 0.99 * (1u64 << KEY_BITS) as f64) as u64
        };
        let key_seed = self.random.draw_bits();
        let use_count = if mix == Mix::ReusedKey {
            CONNECTIONS_PER_REUSED_KEY
        } else {
            1
        };
        let reuse_period_ms = class.duration_ms.end() + MAX_REPLY_DELAY_MS + self.settings.clock_skew_ms + REUSE_GAP_MS;
        self.populations.extend((0..use_count).map(|use_index| Population {
            routing,
            mix,
            duration_ms: class.duration_ms.clone(),
            mean_bytes: if mix == Mix::Unanswered { 60.0 } else { class.mean_bytes },
            share: share / use_count as f64,
            key_seed,
            content_seed: self.random.draw_bits(),
            key_numbers: first_key..self.key_count,
            delay_ms: use_index * reuse_period_ms,
        }));
    }
}
