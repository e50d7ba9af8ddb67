//! Prints the cost of merging and encoding a dense hour, the size of each stored section, and the cost of queries.
//!
//! The optional arguments are the numbers of taps and of applications in that hour.

use std::time::Instant;

use splitpath_record::LinkSettings;
use splitpath_record::time::HOUR_MS;
use splitpath_report::range::{StatementOptions, StatementQuery};
use splitpath_report::testing::{START_MS, create_dense_hour, list_tap_names, run_query};
use splitpath_report::{Dimensions, ReportVersion, SectionKind, Totals};

fn measure_step<T>(name: &str, step: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = step();
    println!("{name}: {:.1?}", start_time.elapsed());
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut counts = std::env::args().skip(1);
    let tap_count = counts.next().map_or(Ok(24), |count| count.parse())?;
    let application_count = counts.next().map_or(Ok(400), |count| count.parse())?;
    let mut content = create_dense_hour(START_MS, tap_count, application_count);
    // The coordinator builds a version from decoded sums.
    content.totals = Totals::decode(&content.totals.encode())?;
    println!("cells: {}", content.totals.iter_traffic().count());
    let encoded = measure_step("encode", || content.totals.encode());
    let mut decoded = measure_step("decode", || Totals::decode(&encoded))?;
    measure_step("merge", || decoded.merge(&content.totals));
    let version = measure_step("check and build the version", || {
        ReportVersion::new(&content, "closed", None)
    })?;
    for section in &version.header.sections {
        println!("{:>9} bytes: {:?}", section.length, section.kind);
    }

    let create_version =
        |index| ReportVersion::new(&create_dense_hour(START_MS + index * HOUR_MS, 24, 400), "closed", None);
    let mut day = (0..24).map(create_version).collect::<Result<Vec<_>, _>>()?;
    let links = LinkSettings::from_undated(
        1,
        [].into(),
        [("peer".into(), list_tap_names().take(4).collect())].into(),
    );
    let run_statement = |day: &[ReportVersion], link: Option<&str>| {
        let options = StatementOptions {
            link: link.map(String::from),
            ..Default::default()
        };
        run_query(
            StatementQuery {
                options,
                ..Default::default()
            },
            day,
            links.clone(),
        )
    };
    for _ in 0..3 {
        measure_step("a day's statement", || run_statement(&day, None))?;
        measure_step("a day's statement of 4 links", || run_statement(&day, Some("peer")))?;
    }
    for version in &mut day {
        version
            .header
            .sections
            .retain(|section| !matches!(section.kind, SectionKind::Cells(dimensions) if dimensions != Dimensions::ALL));
    }
    measure_step("a day's statement without rollups", || run_statement(&day, None))?;
    Ok(())
}
