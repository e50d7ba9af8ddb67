//! Consistent hours for the tests of this and other crates.

use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, LinkSettings, TapCounters, TapId};

use crate::range::{Aggregator, QueryError, RangeContext, RangeQuery, RegisteredTap};
use crate::{Counters, HourContent, ReportVersion};

/// 2027-01-01T00:00:00Z.
pub const START_MS: u64 = 1_798_761_600_000;

/// Adds one flow of one packet to the rows and to the counters of `tap`, which is named `link{tap}`.
pub fn add_flow(
    content: &mut HourContent,
    offset_ms: u64,
    (tap, direction): (TapId, Direction),
    (label, application): (&str, &str),
    bytes: u64,
) {
    let time_ms = content.hour_start_ms + offset_ms;
    let class = content.totals.intern_class(label, application);
    content.totals.add_traffic(
        time_ms,
        tap,
        direction,
        class,
        Counters {
            bytes: bytes.into(),
            packets: 1,
            flows: 1,
        },
    );
    content.add_tap_counters(
        time_ms,
        tap,
        TapCounters {
            bytes: bytes.into(),
            packets: 1,
            ..TapCounters::default()
        },
    );
    content.tap_names.entry(tap).or_insert_with(|| format!("link{tap}"));
}

/// An hour with one inbound flow of `bytes` on tap 0, labelled `video`.
pub fn create_hour(hour_start_ms: u64, bytes: u64) -> HourContent {
    let mut content = HourContent::new(hour_start_ms);
    add_flow(&mut content, 0, (0, Direction::In), ("video", "video"), bytes);
    content
}

/// An hour in which each of `tap_count` links carries each of `application_count` applications, under 15 labels, in
/// both directions and every interval. The bytes differ between cells and hours.
pub fn create_dense_hour(hour_start_ms: u64, tap_count: TapId, application_count: u64) -> HourContent {
    let mut content = HourContent::new(hour_start_ms);
    let mut random_state = hour_start_ms;
    for application_index in 0..application_count {
        let label = format!("label{}", application_index % 15);
        let application = format!("application{application_index}");
        for offset_ms in (0..HOUR_MS).step_by(INTERVAL_MS as usize) {
            for link in (0..tap_count).flat_map(|tap| [(tap, Direction::In), (tap, Direction::Out)]) {
                random_state = random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                add_flow(
                    &mut content,
                    offset_ms,
                    link,
                    (&label, &application),
                    random_state >> 31,
                );
            }
        }
    }
    content
}

/// Answers `query` from `versions`, which ascend by hour. Every hour up to the last of them is published.
pub fn run_query<Q: RangeQuery>(
    query: Q,
    versions: &[ReportVersion],
    links: LinkSettings,
) -> Result<Q::Output, QueryError> {
    let stored_ms = versions[0].header.hour_start_ms..versions[versions.len() - 1].header.hour_start_ms + HOUR_MS;
    let range = query.get_range().resolve_range(stored_ms.clone())?;
    let hours_ms = range.get_hour_starts_ms();
    let selected = versions
        .iter()
        .filter(|version| hours_ms.contains(&version.header.hour_start_ms));
    let taps = list_tap_names().map(|name| RegisteredTap {
        imported_ms: Default::default(),
        name,
        is_added: true,
        first_link: None,
    });
    let context = RangeContext::new(range, stored_ms.end, 1, links.into(), (0..).zip(taps).collect());
    let mut aggregator = query.create_aggregator(context)?;
    loop {
        let result = selected.clone().try_for_each(|version| aggregator.add_version(version));
        result.expect("a version in memory is readable");
        if !aggregator.start_next_pass() {
            return aggregator.finish();
        }
    }
}

/// `link0` to `link23`.
pub fn list_tap_names() -> impl Iterator<Item = String> {
    (0..24).map(|tap| format!("link{tap}"))
}
