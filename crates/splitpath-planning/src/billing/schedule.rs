//! Assigns each time of a contract to one billing period, and each period to the bill of one month.

use std::ops::Range;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use splitpath_record::ALL_TIME_MS;
use splitpath_report::range::find_time_zone;

use super::contract::{Contract, ContractTerms};

/// One billing period of one [`Schedule`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ScheduledPeriod {
    /// The time for which the monthly prices apply once.
    pub period_ms: Range<u64>,
    /// From the schedule's first to its last terms in `period_ms`.
    pub billed_ms: Range<u64>,
    pub time_zone: String,
}

/// A part of a contract whose billing periods are adjacent, and depend on no other part. The next schedule starts where
/// the contract restarts after a gap with another billing day or zone.
struct Schedule<'a> {
    contract: &'a Contract,
    time_ms: Range<u64>,
    /// The bill of this month also has the schedule's periods that start in earlier months.
    first_bill_month: Option<Date>,
}

impl Schedule<'_> {
    /// Returns the start of the period of `month`, and the terms that determine it. If the zone changes by over a day,
    /// the next month's billing day can come first. This period is then empty.
    fn find_period_start(&self, month: Date) -> Option<(u64, &ContractTerms)> {
        let (start_ms, terms) = self.find_billing_day(month)?;
        let next = (month.checked_add(1.month()).ok()).and_then(|month| self.find_billing_day(month));
        Some((next.map_or(start_ms, |(next_ms, _)| start_ms.min(next_ms)), terms))
    }

    /// Returns the start of the billing day of `month` by the terms nearest to the month's first day, and those terms.
    fn find_billing_day(&self, month: Date) -> Option<(u64, &ContractTerms)> {
        let first_ms = convert_to_ms(month.tomorrow().ok()?, &TimeZone::fixed(jiff::tz::offset(12)))?;
        let Range { start, end } = self.time_ms;
        let earlier_ms = start..(first_ms + 1).clamp(start + 1, end);
        let terms = self.contract.iter_periods(earlier_ms).last()?.1.as_ref()?;
        let day = terms.billing_day.cast_signed().min(month.days_in_month());
        let start_ms = convert_to_ms(month.with().day(day).build().ok()?, &find_billing_zone(terms)?)?;
        Some((start_ms, terms))
    }

    /// Returns the period that starts in `month`, if the schedule has terms in it.
    fn find_period(&self, month: Date) -> Option<ScheduledPeriod> {
        let (start_ms, terms) = self.find_period_start(month)?;
        let (end_ms, _) = self.find_period_start(month + 1.month())?;
        Some(ScheduledPeriod {
            period_ms: start_ms..end_ms,
            billed_ms: find_billed_time(self.contract, &(start_ms..end_ms), &self.time_ms)?,
            time_zone: terms.billing_zone.clone(),
        })
    }

    /// Returns the month in which the period that contains `time_ms` starts.
    fn find_period_month(&self, time_ms: u64) -> Option<Date> {
        let mut month = convert_to_month(time_ms, &TimeZone::UTC)? + 1.month();
        while self.find_period_start(month)?.0 > time_ms {
            month -= 1.month();
        }
        Some(month)
    }

    fn find_bill_month(&self, time_ms: u64) -> Option<Date> {
        self.find_period_month(time_ms).max(self.first_bill_month)
    }

    /// A schedule adds nothing to a bill of `previous`, except to that of the calendar month in which it starts.
    fn find_first_bill_month(&self, previous: &Self) -> Option<Date> {
        let start_ms = self.time_ms.start;
        let last_month = previous.find_bill_month(previous.time_ms.end - 1)?;
        let zone = find_billing_zone(self.contract.get_value(start_ms)?.as_ref()?)?;
        let calendar_month = convert_to_month(start_ms, &zone)?;
        (self.find_period_month(start_ms)? <= last_month).then_some(calendar_month.max(last_month))
    }

    fn iter_bill_periods(&self, bill_month: Date) -> impl Iterator<Item = ScheduledPeriod> {
        let first_month = match self.first_bill_month {
            Some(month) if month > bill_month => None,
            Some(month) if month == bill_month => self.find_period_month(self.time_ms.start),
            _ => Some(bill_month),
        };
        let months = first_month.into_iter().flat_map(|month| month.series(1.month()));
        months
            .take_while(move |month| *month <= bill_month)
            .filter_map(|month| self.find_period(month))
    }
}

fn list_schedules(contract: &Contract) -> Vec<Schedule<'_>> {
    let mut schedules = Vec::<Schedule>::new();
    let mut previous_day = None;
    for (time_ms, terms) in contract.iter_periods(ALL_TIME_MS) {
        let day = terms.as_ref().map(|terms| (terms.billing_day, &terms.billing_zone));
        match schedules.last_mut() {
            Some(last) if last.time_ms.end == time_ms.start || day == previous_day => last.time_ms.end = time_ms.end,
            _ => schedules.push(Schedule {
                contract,
                time_ms,
                first_bill_month: None,
            }),
        }
        previous_day = day;
    }
    for index in 1..schedules.len() {
        schedules[index].first_bill_month = schedules[index].find_first_bill_month(&schedules[index - 1]);
    }
    schedules
}

fn find_scheduled_month(schedules: &[Schedule], time_ms: u64) -> Option<Date> {
    let started = schedules.iter().rfind(|schedule| schedule.time_ms.start <= time_ms);
    started.or(schedules.first())?.find_bill_month(time_ms)
}

/// A part of a contract with one currency. It shares no bill with another part.
struct CurrencyRange {
    time_ms: Range<u64>,
    /// The month after the previous part's last bill. Its bill also has this part's time of earlier months.
    min_bill_month: Option<Date>,
}

fn list_currency_ranges(contract: &Contract, schedules: &[Schedule]) -> Vec<CurrencyRange> {
    let mut ranges = Vec::<CurrencyRange>::new();
    let mut previous_currency = None;
    for (time_ms, terms) in contract.iter_periods(ALL_TIME_MS) {
        let currency = terms.as_ref().map(|terms| &terms.currency);
        match ranges.last_mut() {
            Some(last) if currency == previous_currency => last.time_ms.end = time_ms.end,
            last => {
                let last_month = last
                    .and_then(|last| find_scheduled_month(schedules, last.time_ms.end - 1).max(last.min_bill_month));
                let min_bill_month = last_month.map(|month| month + 1.month());
                ranges.push(CurrencyRange {
                    time_ms,
                    min_bill_month,
                });
            }
        }
        previous_currency = currency;
    }
    ranges
}

/// Returns the periods in the bill of `month`, in order. There are several only after a new schedule or currency.
pub(super) fn list_bill_periods(contract: &Contract, month: Date) -> Vec<ScheduledPeriod> {
    let schedules = list_schedules(contract);
    let ranges = list_currency_ranges(contract, &schedules);
    let Some(range) = ranges.iter().rfind(|range| range.min_bill_month <= Some(month)) else {
        return Vec::new();
    };
    let first_month = match range.min_bill_month == Some(month) {
        true => find_scheduled_month(&schedules, range.time_ms.start).unwrap_or(month),
        false => month,
    };
    let clip_period = |period: ScheduledPeriod| {
        Some(ScheduledPeriod {
            billed_ms: find_billed_time(contract, &period.billed_ms, &range.time_ms)?,
            ..period
        })
    };
    let months = first_month.series(1.month()).take_while(|other| *other <= month);
    months
        .flat_map(|month| {
            schedules
                .iter()
                .flat_map(move |schedule| schedule.iter_bill_periods(month))
        })
        .filter_map(clip_period)
        .collect()
}

/// Returns the month whose bill has `time_ms`, or would have it if the nearest terms applied then.
pub(super) fn find_bill_month(contract: &Contract, time_ms: u64) -> Option<Date> {
    let schedules = list_schedules(contract);
    let ranges = list_currency_ranges(contract, &schedules);
    let started = ranges.iter().rfind(|range| range.time_ms.start <= time_ms);
    find_scheduled_month(&schedules, time_ms).max(started.and_then(|range| range.min_bill_month))
}

/// Returns the time from the first to the last terms of `contract` that are in both `period_ms` and `limit_ms`.
fn find_billed_time(contract: &Contract, period_ms: &Range<u64>, limit_ms: &Range<u64>) -> Option<Range<u64>> {
    let overlap_ms = period_ms.start.max(limit_ms.start)..period_ms.end.min(limit_ms.end);
    if overlap_ms.is_empty() {
        return None;
    }
    let terms_ms = contract.iter_periods(overlap_ms).map(|(time_ms, _)| time_ms);
    terms_ms.reduce(|first_ms, last_ms| first_ms.start..last_ms.end)
}

fn find_billing_zone(terms: &ContractTerms) -> Option<TimeZone> {
    find_time_zone(Some(&terms.billing_zone)).ok()
}

fn convert_to_ms(day: Date, zone: &TimeZone) -> Option<u64> {
    u64::try_from(zone.to_timestamp(day.into()).ok()?.as_millisecond()).ok()
}

fn convert_to_month(time_ms: u64, zone: &TimeZone) -> Option<Date> {
    let time = Timestamp::from_millisecond(time_ms.try_into().ok()?).ok()?;
    Some(zone.to_datetime(time).date().first_of_month())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use splitpath_record::time::HOUR_MS;

    use super::*;

    const ZONES: [&str; 3] = ["UTC", "Pacific/Kiritimati", "Pacific/Pago_Pago"];

    #[test]
    fn zone_change_of_over_one_day_bills_no_time_twice() {
        let start_ms = convert_to_ms(jiff::civil::date(2026, 2, 4), &TimeZone::UTC).unwrap();
        let end_ms = start_ms + 1000 * HOUR_MS;
        let mut contract = Contract::default();
        for (from_ms, billing_day, zone) in [(start_ms, 28, ZONES[2]), (start_ms + HOUR_MS, 1, ZONES[1])] {
            let terms = ContractTerms {
                billing_day,
                billing_zone: zone.to_owned(),
                ..ContractTerms::default()
            };
            contract.set_value(from_ms..end_ms, Some(terms));
        }
        let months = jiff::civil::date(2026, 1, 1).series(1.month()).take(4);
        let periods = months.flat_map(|month| list_bill_periods(&contract, month));
        let billed_ms: u64 = periods
            .map(|period| period.billed_ms.end - period.billed_ms.start)
            .sum();
        assert_eq!(billed_ms, end_ms - start_ms);
    }

    proptest! {
        #[test]
        fn each_time_with_terms_is_in_exactly_one_bill(
            changes in proptest::collection::vec(
                (prop_oneof![Just(0), 1..30u64, 1..1500u64], prop_oneof![1..30u64, 1..1500u64], 1..=31u8, 0..ZONES.len(), "USD|USD|EUR"),
                1..6,
            ),
        ) {
            let mut contract = Contract::default();
            let mut end_ms = convert_to_ms(jiff::civil::date(2026, 1, 31), &TimeZone::UTC).unwrap();
            let mut expected_ms = 0;
            for (gap_hours, duration_hours, billing_day, zone_index, currency) in changes {
                let start_ms = end_ms + gap_hours * HOUR_MS;
                end_ms = start_ms + duration_hours * HOUR_MS;
                expected_ms += end_ms - start_ms;
                let billing_zone = ZONES[zone_index].to_owned();
                contract.set_value(start_ms..end_ms, Some(ContractTerms { billing_day, billing_zone, currency, ..ContractTerms::default() }));
            }
            let [mut total_ms, mut previous_end_ms] = [0; 2];
            for month in jiff::civil::date(2025, 11, 1).series(1.month()).take(32) {
                let mut bill_currency = None;
                for ScheduledPeriod { billed_ms, .. } in list_bill_periods(&contract, month) {
                    prop_assert!(previous_end_ms <= billed_ms.start);
                    previous_end_ms = billed_ms.end;
                    for (time_ms, terms) in contract.iter_periods(billed_ms) {
                        let currency = &terms.as_ref().unwrap().currency;
                        prop_assert_eq!(*bill_currency.get_or_insert(currency), currency);
                        total_ms += time_ms.end - time_ms.start;
                        prop_assert_eq!(find_bill_month(&contract, time_ms.start), Some(month));
                        prop_assert_eq!(find_bill_month(&contract, time_ms.end - 1), Some(month));
                    }
                }
            }
            prop_assert_eq!(total_ms, expected_ms);
        }
    }
}
