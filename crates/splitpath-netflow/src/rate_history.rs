//! When each sampling rate was announced, which shows for how long it is known to have held.

use crate::sampling::{MAX_OPTIONS_INTERVAL_MS, MAX_SCOPE_COUNT, SamplingScope};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

/// Export times are truncated to seconds.
const TIMER_JITTER_MS: u64 = 2000;
const EXPIRY_CHECK_INTERVAL_MS: u64 = 60_000;

/// For each scope that is no longer announced, the export times from its last confirmation to its expiry.
pub(crate) type ExpiredScopes = BTreeMap<SamplingScope, Range<u64>>;

/// An amount of export without sequence gaps. Exporters repeat their options by time or together with their templates.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ExportClock {
    elapsed_ms: u64,
    template_message_count: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct LatestAnnouncement {
    export_ms: u64,
    clock: ExportClock,
    /// The time between the last two announcements of one rate, or 0.
    period_ms: u64,
    /// The most between any two such announcements.
    max_period: ExportClock,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RateHistory {
    clock: ExportClock,
    announcements: BTreeMap<(SamplingScope, Option<IpAddr>), LatestAnnouncement>,
    pub expired_scopes: ExpiredScopes,
}

impl RateHistory {
    /// `is_repeated` states that the rate of `key` is unchanged. Returns the time of its previous announcement.
    pub fn add_announcement(
        &mut self,
        key: (SamplingScope, Option<IpAddr>),
        is_repeated: bool,
        export_ms: u64,
    ) -> Option<u64> {
        self.expired_scopes.remove(&key.0);
        if self.announcements.len() >= MAX_SCOPE_COUNT && !self.announcements.contains_key(&key) {
            return None;
        }
        let previous_ms = self.announcements.get(&key).map(|latest| latest.export_ms);
        let latest = self.announcements.entry(key).or_insert(LatestAnnouncement {
            export_ms,
            clock: self.clock,
            period_ms: 0,
            max_period: ExportClock::default(),
        });
        let period_ms = export_ms.saturating_sub(latest.export_ms);
        if period_ms == 0 {
            return previous_ms;
        }
        if is_repeated {
            let message_count = self.clock.template_message_count - latest.clock.template_message_count;
            latest.period_ms = period_ms;
            latest.max_period = ExportClock {
                elapsed_ms: latest
                    .max_period
                    .elapsed_ms
                    .max(self.clock.elapsed_ms - latest.clock.elapsed_ms),
                template_message_count: latest.max_period.template_message_count.max(message_count),
            };
        }
        (latest.export_ms, latest.clock) = (export_ms, self.clock);
        previous_ms
    }

    /// Takes a message that directly follows one of `elapsed_ms` earlier. Returns the scopes that have expired with it.
    pub fn add_message(&mut self, export_ms: u64, elapsed_ms: u64, has_templates: bool) -> ExpiredScopes {
        let previous_number = self.clock.elapsed_ms / EXPIRY_CHECK_INTERVAL_MS;
        // The options may follow the first messages after a silence, so those are judged by the clock before them.
        let clock = self.clock;
        self.clock.elapsed_ms += elapsed_ms.min(MAX_OPTIONS_INTERVAL_MS / 2);
        self.clock.template_message_count += u64::from(has_templates);
        if previous_number == self.clock.elapsed_ms / EXPIRY_CHECK_INTERVAL_MS {
            return ExpiredScopes::new();
        }
        self.expire_scopes(|latest| {
            let is_overdue = latest.period_ms > 0
                && clock.elapsed_ms > latest.clock.elapsed_ms + latest.max_period.elapsed_ms + MAX_OPTIONS_INTERVAL_MS
                // One announcement can be lost.
                && clock.template_message_count
                    > latest.clock.template_message_count + 2 * latest.max_period.template_message_count;
            is_overdue.then_some(latest.export_ms..export_ms)
        })
    }

    /// Ends the rates of an exporter that has withdrawn their template. Doing so at once only frees the template's id.
    pub fn add_withdrawal(&mut self, export_ms: u64) -> ExpiredScopes {
        let is_immediate = self
            .announcements
            .values()
            .any(|latest| export_ms <= latest.export_ms + TIMER_JITTER_MS);
        self.expire_scopes(|_| (!is_immediate).then_some(export_ms..export_ms))
    }

    /// A record that names its sampler shows that the sampler is still in use.
    fn expire_scopes(&mut self, find_expiry: impl Fn(&LatestAnnouncement) -> Option<Range<u64>>) -> ExpiredScopes {
        let mut expiries = BTreeMap::new();
        for ((scope, _), latest) in &self.announcements {
            if !matches!(scope, SamplingScope::Sampler(_)) && !self.expired_scopes.contains_key(scope) {
                // The routers behind a mediator share a scope, which ends only with the last of them.
                let expiry = expiries.entry(*scope).or_insert(Some(0..0));
                *expiry = expiry.take().and(find_expiry(latest));
            }
        }
        let expired = ExpiredScopes::from_iter(
            expiries
                .into_iter()
                .filter_map(|(scope, expiry)| Some((scope, expiry?))),
        );
        self.expired_scopes.extend(expired.clone());
        expired
    }
}
