//! The records that were counted at a rate which their own domain had not announced.

use crate::sampling::{Sampling, SamplingQuery, limit_unscaled_period};
use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use std::ops::Range;

/// Further queries extend the period of the last one.
const MAX_PERIOD_COUNT: usize = 32;
const MAX_RANGE_COUNT: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
struct PresumedPeriod {
    query: SamplingQuery,
    rate: Sampling,
    /// Another domain has announced `rate`, so only the domain's own announcement can disprove it.
    is_borrowed: bool,
    export_ms: Range<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PresumedRates {
    periods: Vec<PresumedPeriod>,
    /// The export times from the last announcement of a rate to its expiry.
    unconfirmed_ms: SequenceSet,
    /// Those that are not yet reported, with their rates.
    #[serde(skip)]
    pub expired_rates: Vec<(Range<u64>, Sampling)>,
}

impl PresumedRates {
    pub fn add_export(&mut self, query: SamplingQuery, rate: Sampling, is_borrowed: bool, time_ms: u64) {
        let index = (self.periods.iter())
            .position(|period| (period.query, period.rate, period.is_borrowed) == (query, rate, is_borrowed));
        match self.periods.get_mut(index.unwrap_or(MAX_PERIOD_COUNT - 1)) {
            Some(PresumedPeriod { export_ms, .. }) => {
                *export_ms = export_ms.start.min(time_ms)..export_ms.end.max(time_ms)
            }
            None => self.periods.push(PresumedPeriod {
                query,
                rate,
                is_borrowed,
                export_ms: time_ms..time_ms,
            }),
        }
    }

    /// Removes the periods for which `find_rate` now has a rate. Returns the export times of those that had another one.
    pub fn take_wrong_periods(
        &mut self,
        find_rate: impl Fn(SamplingQuery) -> Option<Sampling>,
        has_own_rates: bool,
    ) -> Vec<Range<u64>> {
        let announced = Vec::from_iter(self.periods.extract_if(.., |period| {
            (has_own_rates || !period.is_borrowed) && find_rate(period.query).is_some()
        }));
        let all_ms = SequenceSet::from_iter(
            announced
                .iter()
                .map(|period| period.export_ms.start..period.export_ms.end + 1),
        );
        let since_ms = limit_unscaled_period(all_ms.get_bounds()).start;
        let is_wrong = |period: &PresumedPeriod| {
            find_rate(period.query).is_some_and(|rate| !rate.check_plausibility().0.has_same_ratio(period.rate))
        };
        (announced.into_iter())
            .filter(|period| is_wrong(period) && period.export_ms.end >= since_ms)
            .map(|period| period.export_ms.start.max(since_ms)..period.export_ms.end)
            .collect()
    }

    #[cold]
    pub fn add_expired_rate(&mut self, export_ms: Range<u64>, rate: Sampling) {
        let added_ms = SequenceSet::from(export_ms.clone());
        if !added_ms.is_subset(&self.unconfirmed_ms) {
            self.expired_rates.push((export_ms, rate));
            self.unconfirmed_ms = self.unconfirmed_ms.union(&added_ms).limit_range_count(MAX_RANGE_COUNT);
        }
    }
}
