//! A version has the same bytes with and without prepared intervals, and on any number of threads.

use fastrand::Rng;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, TapId};

use super::*;
use crate::testing::{START_MS, add_flow};
use crate::{Addend, ReportVersion, SectionReader, SparseDimension, UNLISTED_VALUE, encode_addend, sum_parts};

#[derive(Clone, Copy)]
struct TestFlow {
    offset_ms: u64,
    link: (TapId, Direction),
    application: u32,
    network: u32,
    bytes: u64,
}

impl TestFlow {
    fn generate(
        random: &mut Rng,
        offsets_ms: std::ops::Range<u64>,
        application_count: u32,
        network_count: u32,
    ) -> Self {
        let network = random.u32(1..=network_count);
        Self {
            offset_ms: random.u64(offsets_ms),
            link: (
                random.u8(..3).into(),
                [Direction::In, Direction::Out][random.usize(..2)],
            ),
            application: random.u32(..application_count),
            network: if random.u8(..50) == 0 { UNLISTED_VALUE } else { network },
            bytes: random.u64(1 << 29..1 << 30) / u64::from(network).pow(2),
        }
    }
}

fn create_content(flows: &[TestFlow]) -> HourContent {
    let mut hour = HourContent::new(START_MS);
    for flow in flows {
        let (label, application) = (format!("label{}", flow.application / 10), flow.application.to_string());
        add_flow(&mut hour, flow.offset_ms, flow.link, (&label, &application), flow.bytes);
        let counters = Counters {
            bytes: flow.bytes.into(),
            packets: 1,
            flows: 1,
        };
        let key = (START_MS + flow.offset_ms, flow.link.0, flow.link.1);
        let values = [flow.network, 1 + flow.application % 3];
        for (dimension, value) in [SparseDimension::RemoteAs, SparseDimension::Evidence]
            .into_iter()
            .zip(values)
        {
            (hour.totals).add_sparse_cells(dimension, key, &label.as_str().into(), [(value, counters)]);
        }
    }
    hour
}

/// Returns the content of `flows` in which `early_flows` are prepared, and the parts of those.
fn prepare_content(flows: &[TestFlow], early_flows: &[TestFlow]) -> (HourContent, Vec<(SectionKind, Bytes)>) {
    let mut hour = create_content(flows);
    let mut early = create_content(early_flows).totals;
    let (ended, parts) = EndedIntervals::new(early.clone()).unwrap();
    early.negate_cells();
    hour.totals.merge(&early);
    hour.add_ended_intervals(ended);
    (hour, parts)
}

fn build_version(hour: &HourContent) -> ReportVersion {
    ReportVersion::new(hour, "closed", None).unwrap()
}

#[test]
fn prepared_intervals_change_no_byte_of_a_version() {
    let pool = rayon_core::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    let mut addend_count = 0;
    for seed in 0..70 {
        let random = &mut Rng::with_seed(seed);
        let (application_count, network_count) = (random.u32(1..80), [5, 300, 900][random.usize(..3)]);
        let mut generate_flows = |count, offsets_ms: std::ops::Range<u64>| {
            Vec::from_iter(
                (0..count).map(|_| TestFlow::generate(random, offsets_ms.clone(), application_count, network_count)),
            )
        };
        let early_flows = generate_flows(1 + seed * 97, 0..HOUR_MS - INTERVAL_MS);
        let mut flows = [
            early_flows.clone(),
            generate_flows(seed * 9, HOUR_MS - INTERVAL_MS..HOUR_MS),
        ]
        .concat();
        let last_index = flows.len() - 1;
        match seed % 7 {
            // Late joins, of which some name a new class or remove one.
            1 => (flows.iter_mut().step_by(50)).for_each(|flow| flow.application = random.u32(..90)),
            2 => (flows.iter_mut()).for_each(|flow| flow.application = flow.application.max(10)),
            // A small network becomes the largest, and so does a new one.
            3 => (flows[last_index].network, flows[last_index].bytes) = (network_count, 1 << 50),
            4 => (flows[last_index].network, flows[last_index].bytes) = (5000, 1 << 50),
            // Corrections remove a link, a network, or everything.
            5 => flows.retain(|flow| flow.link.0 != 1 && flow.network != 2),
            6 if seed < 20 => flows.clear(),
            _ => {}
        }
        let expected = build_version(&create_content(&flows));
        assert!(
            pool.install(|| build_version(&create_content(&flows))) == expected,
            "seed {seed}"
        );
        let (mut hour, parts) = pool.install(|| prepare_content(&flows, &early_flows));
        assert!(pool.install(|| build_version(&hour)) == expected, "seed {seed}");
        for (kind, part) in parts {
            let Some(section) = expected.header.sections.iter().find(|section| section.kind == kind) else {
                continue;
            };
            let target = Bytes::from(expected.read_section(section).unwrap());
            let addend = pool.install(|| encode_addend(kind, &target, vec![part.clone()]));
            if let Some(Addend { content, .. }) = addend.unwrap() {
                assert!(
                    sum_parts(kind, vec![part.into(), content.into()]).unwrap() == target,
                    "seed {seed}"
                );
                addend_count += 1;
            }
        }
        let mut masked = create_content(&flows);
        for hour in [&mut hour, &mut masked] {
            hour.withdraw_records(0, &(START_MS..START_MS + INTERVAL_MS));
        }
        assert!(build_version(&hour) == build_version(&masked), "seed {seed}");
    }
    assert!(addend_count > 70, "{addend_count}");
}

#[test]
fn checks_cover_the_sum_with_prepared_intervals() {
    let random = &mut Rng::with_seed(1);
    let flows = Vec::from_iter((0..50).map(|_| TestFlow::generate(random, 0..1, 3, 5)));
    let add_bytes = |changes: &[(&str, i128)]| {
        let (mut hour, _) = prepare_content(&flows, &flows);
        for &(application, bytes) in changes {
            let class = hour.totals.intern_class("label0", application);
            let change = Counters {
                bytes,
                ..Counters::default()
            };
            hour.totals.add_traffic(START_MS, 0, Direction::In, class, change);
        }
        hour.check_tap_counters()
    };
    let (mut marked, _) = prepare_content(&flows, &flows);
    marked.add_unlabelled_traffic(&(START_MS..START_MS + 1), "one-sided");
    assert_eq!(marked.check_tap_counters(), Ok(()));
    assert_eq!(add_bytes(&[("0", -1), ("1", 1)]), Ok(()));
    assert!(matches!(add_bytes(&[("0", -1)]), Err(CheckError::Mismatch { .. })));
    for changes in [[("0", -1 << 50), ("1", 1 << 50)], [("new", -1), ("1", 1)]] {
        assert!(matches!(add_bytes(&changes), Err(CheckError::NegativeCell { .. })));
    }
}
