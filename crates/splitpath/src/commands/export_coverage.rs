//! Fetches the coverage that `splitpath export` writes. It is that of a traffic report, so the two cannot differ.

use anyhow::Result;
use splitpath_archive::{FeedQuery, fetch_result};
use splitpath_control::ControlClient;
use splitpath_export::{Gap, RangeGaps};
use splitpath_record::SequenceSet;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down, format_time};
use splitpath_report::range::{Coverage, Dimension, RangeParameters, TrafficOptions, TrafficQuery, parse_utc_time};
use std::ops::Range;

async fn fetch_coverage(client: &ControlClient, range: RangeParameters) -> Result<Coverage> {
    // This grouping reads each version once.
    let options = TrafficOptions {
        group_by: vec![Dimension::Link],
        ..TrafficOptions::default()
    };
    Ok(fetch_result(client, TrafficQuery { range, options }).await?.range)
}

/// Returns all gaps in `time_ms` as of publication `as_of`, under the current link settings.
pub async fn fetch_gaps(client: &ControlClient, time_ms: Range<u64>, as_of: u64) -> Result<RangeGaps> {
    let mut parameters = RangeParameters {
        as_of: Some(as_of),
        ..RangeParameters::default()
    };
    let mut result = RangeGaps {
        time_ms: time_ms.clone(),
        as_of: 0,
        links_version: 0,
        gaps: Vec::new(),
    };
    let mut remaining_ms = vec![time_ms];
    while let Some(Range { start, end }) = remaining_ms.pop() {
        let coverage = fetch_coverage(client, parameters.with_bounds(start..end)).await?;
        (result.as_of, result.links_version) = (result.as_of.max(coverage.as_of), coverage.links_version);
        parameters.links_version = Some(coverage.links_version);
        let middle_ms = align_down(start.midpoint(end), INTERVAL_MS);
        if !coverage.lists_all_gaps() && start < middle_ms {
            remaining_ms.extend([middle_ms..end, start..middle_ms]);
            continue;
        }
        for gap in coverage.gaps {
            result.gaps.push(Gap {
                time_ms: parse_utc_time(&gap.from)?..parse_utc_time(&gap.to)?,
                link: gap.link,
                coverage: gap.coverage,
            });
        }
    }
    Ok(result)
}

/// Returns the bounds of the hours that had a stored version as of publication `as_of`. A range query cannot give them,
/// since its length is limited.
async fn fetch_stored_range(client: &ControlClient, as_of: u64) -> Result<Range<u64>> {
    let mut stored_ms = SequenceSet::default();
    let mut since = 0;
    while since < as_of {
        let feed = fetch_result(client, FeedQuery { since }).await?;
        for info in feed.versions.iter().filter(|info| info.publication <= as_of) {
            let hour_ms = parse_utc_time(&info.hour)?;
            stored_ms.insert_range(hour_ms..hour_ms + HOUR_MS);
        }
        if !feed.has_more {
            break;
        }
        since = feed.next_since;
    }
    Ok(stored_ms.get_bounds())
}

/// Returns the name and the time of each UTC month that had a stored version as of publication `as_of`, or lies between
/// two such months. The first one starts with the first stored hour.
pub async fn list_stored_months(client: &ControlClient, as_of: u64) -> Result<Vec<(String, Range<u64>)>> {
    let Range {
        start: mut start_ms,
        end: end_ms,
    } = fetch_stored_range(client, as_of).await?;
    let mut months = Vec::new();
    while start_ms < end_ms {
        let month = format!("{:.7}", format_time(start_ms));
        let parameters = RangeParameters {
            month: Some(month.clone()),
            ..RangeParameters::default()
        };
        let month_end_ms = parameters.resolve_range(start_ms..end_ms)?.time_ms.end;
        months.push((month, start_ms..month_end_ms));
        start_ms = month_end_ms;
    }
    Ok(months)
}
