//! The sparse dimensions: listing, bounds, size and corrections.

use std::collections::BTreeMap;

use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, Evidence, LinkSettings, TapId};
use splitpath_report::range::{QueryError, RemoteAs, TrafficQuery, TrafficReport};
use splitpath_report::testing::{START_MS, add_flow, create_dense_hour, create_hour, run_query};
use splitpath_report::{Counters, HourContent, ReportVersion, SectionReader, SparseDimension, Totals};

use crate::{build_versions, parse_options};

const LABELS: [&str; 3] = ["video", "web", "other"];

#[derive(Clone, Copy)]
struct Flow {
    time_ms: u64,
    link: (TapId, Direction),
    label: &'static str,
    /// 0 is unknown.
    network: u32,
    byte_count: u64,
}

/// Network n has about 1/n of the flows of network 1.
fn generate_flows(seed: u64, hour_count: u64, flow_count: usize) -> Vec<Flow> {
    let mut random = fastrand::Rng::with_seed(seed);
    let create_flow = |_| Flow {
        time_ms: START_MS + random.u64(..hour_count * HOUR_MS),
        link: (random.u16(..3), [Direction::In, Direction::Out][random.usize(..2)]),
        label: LABELS[random.usize(..3)],
        network: 20_000f64.powf(random.f64()) as u32 - 1,
        byte_count: 1 << random.u32(..16),
    };
    (0..flow_count).map(create_flow).collect()
}

fn add_value(hour: &mut HourContent, flow: &Flow, dimension: SparseDimension, value: u32) {
    let counters = Counters {
        bytes: flow.byte_count.into(),
        packets: 1,
        flows: 1,
    };
    let key = (flow.time_ms, flow.link.0, flow.link.1);
    (hour.totals).add_sparse_cells(
        dimension,
        key,
        &flow.label.into(),
        (value != 0).then_some((value, counters)),
    );
}

fn add_flows(hour: &mut HourContent, flows: &[Flow]) {
    let hour_ms = hour.hour_start_ms..hour.hour_start_ms + HOUR_MS;
    for flow in flows.iter().filter(|flow| hour_ms.contains(&flow.time_ms)) {
        add_flow(
            hour,
            flow.time_ms % HOUR_MS,
            flow.link,
            (flow.label, flow.label),
            flow.byte_count,
        );
        add_value(hour, flow, SparseDimension::RemoteAs, flow.network);
    }
}

fn build_hours(flows: &[Flow], hour_count: u64) -> Vec<HourContent> {
    let mut hours = Vec::from_iter((0..hour_count).map(|index| HourContent::new(START_MS + index * HOUR_MS)));
    hours.iter_mut().for_each(|hour| add_flows(hour, flows));
    hours
}

fn query_traffic(versions: &[ReportVersion], range: &str, options: &str) -> Result<TrafficReport, QueryError> {
    let query = TrafficQuery {
        range: parse_options(range),
        options: parse_options(options),
    };
    run_query(query, versions, LinkSettings::default())
}

/// Checks each row of a report by network and perhaps by link and label. Returns the number of inexact rows.
fn check_rows(report: &TrafficReport, flows: &[Flow]) -> usize {
    let mut expected = BTreeMap::<_, i128>::new();
    let networks = std::collections::BTreeSet::from_iter(report.rows.iter().filter_map(|row| row.remote_as));
    for flow in flows {
        let network = RemoteAs::from_value(flow.network);
        let key = (
            if networks.contains(&network) {
                network
            } else {
                RemoteAs::Other
            },
            report.rows[0].link.as_ref().map(|_| format!("link{}", flow.link.0)),
            report.rows[0].label.as_ref().map(|_| flow.label.to_owned()),
        );
        *expected.entry(key).or_default() += i128::from(flow.byte_count);
    }
    assert_eq!(report.total_bytes, expected.values().sum());
    for row in &report.rows {
        let [link, label] = [&row.link, &row.label].map(|name| name.as_deref().map(str::to_owned));
        let byte_count = expected.remove(&(row.remote_as.unwrap(), link, label)).unwrap_or(0);
        let bounds = (row.bounds.as_ref()).map_or(row.bytes..=row.bytes, |bounds| bounds.min_bytes..=bounds.max_bytes);
        assert!(bounds.contains(&byte_count), "{row:?} should have {byte_count} bytes");
        assert_eq!(row.is_exact, Some(row.bounds.is_none()));
    }
    assert_eq!(expected, BTreeMap::new());
    report.rows.iter().filter(|row| row.bounds.is_some()).count()
}

#[test]
fn rows_are_exact_or_within_their_bounds_and_sum_to_the_total() {
    let flows = generate_flows(1, 3, 60_000);
    let versions = build_versions(build_hours(&flows, 3));
    let report = query_traffic(&versions, "", "--group-by remote-as").unwrap();
    assert_eq!((check_rows(&report, &flows), report.rows.len()), (0, 102));
    for options in ["--group-by remote-as --top 5000", "--group-by remote-as,link,label"] {
        assert!(check_rows(&query_traffic(&versions, "", options).unwrap(), &flows) > 0);
    }
    let time_ms = START_MS + 7 * INTERVAL_MS..START_MS + 26 * INTERVAL_MS;
    let range = format!("--from {} --to {}", time_ms.start, time_ms.end);
    let report = query_traffic(
        &versions,
        &range,
        "--group-by remote-as,link --direction in --label web",
    )
    .unwrap();
    let mut selected = flows.clone();
    selected.retain(|flow| time_ms.contains(&flow.time_ms) && (flow.link.1, flow.label) == (Direction::In, "web"));
    check_rows(&report, &selected);

    for network in [0, 3, 900, 15_000, 70_000] {
        let options = format!("--group-by link --remote-as {}", RemoteAs::from_value(network));
        for row in query_traffic(&versions, "", &options).unwrap().rows {
            let is_selected =
                |flow: &&Flow| flow.network == network && row.link == Some(format!("link{}", flow.link.0).into());
            let byte_count = flows
                .iter()
                .filter(is_selected)
                .map(|flow| i128::from(flow.byte_count))
                .sum();
            let max_bytes = row.bounds.as_ref().map_or(row.bytes, |bounds| bounds.max_bytes);
            assert!((row.bytes..=max_bytes).contains(&byte_count), "{network}: {row:?}");
            assert!(network > 3 || row.is_exact == Some(true));
        }
    }
}

#[test]
fn networks_at_most_double_a_version() {
    for flows_per_cell in [1, 40] {
        let plain = create_dense_hour(START_MS, 2, 150);
        let mut hour = plain.clone();
        let mut network = 0;
        for (key, class, counters) in plain.totals.iter_traffic() {
            let share = Counters {
                bytes: counters.bytes / flows_per_cell,
                ..Counters::default()
            };
            let cells = (0..flows_per_cell).map(|_| (network += 1, (network, share)).1);
            let key = (key.interval.start_ms(), key.tap, key.direction);
            (hour.totals).add_sparse_cells(SparseDimension::RemoteAs, key, &class.label.as_str().into(), cells);
        }
        let sizes = Vec::from_iter(build_versions([plain, hour]).iter().map(|version| version.body.len()));
        assert!(sizes[0] < sizes[1] && sizes[1] <= 2 * sizes[0], "{sizes:?}");
    }
}

#[test]
fn correction_with_the_sums_of_all_networks_equals_one_pass() {
    let mut flows = generate_flows(2, 1, 20_000);
    let [first] = &build_hours(&flows, 1)[..] else {
        unreachable!()
    };
    let published = ReportVersion::new(first, "closed", None).unwrap();
    assert!(published.can_restore_networks());
    assert_eq!(
        build_versions([published.read_content().unwrap()]),
        std::slice::from_ref(&published)
    );

    // The late records lift a network that was not listed to the top.
    let mut late_flows = generate_flows(3, 1, 2000);
    late_flows[..500].iter_mut().for_each(|flow| flow.network = 10_000);
    flows.extend(&late_flows);
    let correct_hour = |sums: &HourContent| {
        let mut hour = published.read_content().unwrap();
        hour.restore_networks(sums);
        add_flows(&mut hour, &late_flows);
        build_versions([hour])
    };
    assert_eq!(
        correct_hour(&first.copy_networks()),
        build_versions(build_hours(&flows, 1))
    );

    let without_sums = correct_hour(&create_hour(START_MS, 1));
    assert!(!without_sums[0].can_restore_networks());
    check_rows(
        &query_traffic(&without_sums, "", "--group-by remote-as,link").unwrap(),
        &flows,
    );
    let row = &query_traffic(&without_sums, "", "--group-by remote-as --remote-as 10000")
        .unwrap()
        .rows[0];
    let byte_counts = flows
        .iter()
        .filter(|flow| flow.network == 10_000)
        .map(|flow| i128::from(flow.byte_count));
    assert!(row.bounds.as_ref().unwrap().max_bytes >= byte_counts.sum());
}

#[test]
fn totals_with_networks_survive_division_and_negation() {
    let totals = build_hours(&generate_flows(4, 1, 3000), 1).remove(0).totals;
    let mut sum = Totals::default();
    for part in totals.encode_parts(20) {
        assert!(part.len() <= 20 * splitpath_report::MAX_CELL_BYTES);
        sum.merge(&Totals::decode(&part).unwrap());
    }
    assert_eq!(sum.encode(), totals.encode());
    sum.negate_cells();
    sum.merge(&totals);
    assert_eq!(sum.encode(), Totals::default().encode());
}

#[test]
fn evidence_and_reverse_link_leave_the_rest_unknown() {
    let flows = generate_flows(5, 1, 3000);
    let mut hours = build_hours(&flows, 1);
    let mut expected = [BTreeMap::new(), BTreeMap::new()];
    for flow in &flows {
        let (evidence, reverse_tap) = (Evidence::from_value(1 + flow.network % 6), flow.network % 3);
        add_value(&mut hours[0], flow, SparseDimension::Evidence, evidence as u32);
        add_value(&mut hours[0], flow, SparseDimension::ReverseLink, reverse_tap);
        let reverse_link = reverse_tap.checked_sub(1).map(|tap| format!("link{tap}").into());
        for (sums, key) in expected.iter_mut().zip([(Some(evidence), None), (None, reverse_link)]) {
            *sums.entry(key).or_insert(0) += i128::from(flow.byte_count);
        }
    }
    hours.push(create_hour(START_MS + HOUR_MS, 7));
    expected[0].insert((Some(Evidence::Unknown), None), 7);
    *expected[1].get_mut(&(None, None)).unwrap() += 7;
    let versions = build_versions(hours);
    for (dimension, expected) in ["evidence", "reverse-link"].into_iter().zip(expected) {
        let report = query_traffic(&versions, "", &format!("--group-by {dimension}")).unwrap();
        assert!(
            report
                .range
                .notes
                .iter()
                .any(|note| note.contains("before cluster version 5"))
        );
        let rows = report
            .rows
            .into_iter()
            .map(|row| ((row.evidence, row.reverse_link), row.bytes));
        assert_eq!(BTreeMap::from_iter(rows), expected);
    }
}

#[test]
fn combinations_that_are_not_stored_are_refused() {
    let versions = build_versions([create_hour(START_MS, 1)]);
    for (options, expected) in [
        (
            "--group-by application --remote-as 5",
            "remote-as cannot be combined with application",
        ),
        (
            "--group-by evidence,remote-as",
            "remote-as cannot be combined with evidence",
        ),
        (
            "--group-by reverse-link --label web",
            "only with link, direction and time",
        ),
        ("--group-by link --reverse-link nowhere", "is not a link"),
        ("--remote-as other", "must be an AS number or unknown"),
        ("--top 5", "top needs a grouping by remote-as"),
    ] {
        let error = query_traffic(&versions, "", options).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}
