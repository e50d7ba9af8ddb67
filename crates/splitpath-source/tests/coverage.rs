//! The marks that files of exported flows set and lift.

use splitpath_netflow::testing::{TestExporter, encode_set};
use splitpath_netflow::{Collector, LinkOptions};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Direction, Record, SourceQuality};
use splitpath_source::testing::MemoryProof;
use splitpath_source::{DecodeOptions, SubscriberPrefixes, create_decoder};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const START_MS: u64 = 1_800_000_000_000;
const FORWARDED: u64 = 64;
const DROPPED: u64 = 129;
/// The bytes, the ingress and egress interface, and the forwarding status.
type TestFlow = [u64; 4];
const INBOUND_FLOW: TestFlow = [1000, 11, 1, FORWARDED];

fn create_router(domain: u32) -> TestExporter {
    TestExporter {
        domain,
        ..TestExporter::new(10, START_MS)
    }
}

/// Returns one message with `flows` for each of `minutes`.
fn encode_minutes(router: &mut TestExporter, minutes: impl Iterator<Item = u64>, flows: &[TestFlow]) -> Vec<u8> {
    let integers = [152, 153, 4, 1, 10, 14, 89].map(|id| (0, id, 8));
    let template = router.encode_template(256, 0, &[&[(0, 8, 4), (0, 12, 4)], &integers[..]].concat());
    let encode_minute = |minute| {
        let start_ms = START_MS + minute * 60_000;
        let mut content = Vec::new();
        for flow in flows {
            content.extend([10, 0, 0, 1, 192, 0, 2, 1]);
            content.extend(
                [start_ms, start_ms + 59_000, 17]
                    .iter()
                    .chain(flow)
                    .flat_map(|value| value.to_be_bytes()),
            );
        }
        router.export_seconds = (start_ms / 1000 + 59) as u32;
        router.encode_message(&[&template[..], &encode_set(256, &content)].concat(), flows.len())
    };
    minutes.flat_map(encode_minute).collect()
}

fn encode_interface_name(router: &mut TestExporter, name: &str) -> Vec<u8> {
    let template = router.encode_template(257, 1, &[(0, 10, 1), (0, 82, name.len() as u16)]);
    router.encode_message(
        &[template, encode_set(257, &[&[11], name.as_bytes()].concat())].concat(),
        1,
    )
}

#[derive(Default)]
struct LinkFixture {
    options: DecodeOptions,
    collector: Collector,
    /// By the number of the interval since `START_MS`.
    qualities: BTreeMap<i64, SourceQuality>,
    outbound_bytes: u64,
    proof: MemoryProof,
    records_until_ms: u64,
    sent_files: BTreeSet<Vec<u8>>,
}

impl LinkFixture {
    fn new(mapping: &str) -> Self {
        let mut fixture = Self::default();
        fixture.options.link = LinkOptions::new("a", &[mapping.parse().unwrap()]).unwrap();
        fixture
    }

    fn send_file(&mut self, mut content: &[u8]) {
        let is_resent = !self.sent_files.insert(content.to_vec());
        let mut decoder = create_decoder(content, &self.options);
        decoder.swap_collector(&mut self.collector);
        let mut add_record = |record: &Record| {
            self.outbound_bytes += record.byte_count * u64::from(record.direction == Direction::Out);
            self.records_until_ms = self.records_until_ms.max(record.end_ms);
        };
        while let length @ 1.. = decoder.decode_unit(content, true, &mut add_record).unwrap() {
            content = &content[length..];
            if let Some(evidence) = decoder.get_evidence() {
                evidence.ranges.iter_mut().for_each(|range| range.is_resent = is_resent);
                self.proof.add_evidence(evidence, 0);
            }
        }
        for (slice_ms, quality) in decoder
            .take_defects()
            .dated_quality
            .iter()
            .filter(|dated| !dated.quality.is_gap_count())
            .flat_map(|dated| dated.iter_slices())
        {
            *self
                .qualities
                .entry((slice_ms / INTERVAL_MS) as i64 - (START_MS / INTERVAL_MS) as i64)
                .or_default() += quality;
        }
        decoder.swap_collector(&mut self.collector);
        self.collector = Collector::decode(&self.collector.encode()).unwrap();
    }

    /// Returns the intervals that the tap or the proof marks, up to that of the last record.
    fn list_marked_intervals(&self) -> Vec<i64> {
        let unproven_ms = self.proof.find_unproven_ms();
        let intervals = -1..self.records_until_ms.saturating_sub(START_MS).div_ceil(INTERVAL_MS) as i64;
        let unproven =
            intervals.filter(|index| unproven_ms.contains(START_MS.saturating_add_signed(index * INTERVAL_MS as i64)));
        let marked = self.qualities.iter().filter(|(_, quality)| quality.has_loss());
        Vec::from_iter(BTreeSet::from_iter(
            marked.map(|(&interval, _)| interval).chain(unproven),
        ))
    }

    #[track_caller]
    fn assert_marks(&self, expected_intervals: Range<i64>, expected_alarm: Option<&str>) {
        assert_eq!(self.list_marked_intervals(), Vec::from_iter(expected_intervals));
        let alarms = self.collector.list_alarms();
        assert_eq!(alarms.len(), expected_alarm.iter().len(), "{alarms:?}");
        assert!(
            expected_alarm.is_none_or(|text| alarms[0].1.contains(text)),
            "{alarms:?}"
        );
    }
}

#[test]
fn silent_domain_marks_the_link_until_it_returns_without_a_gap_or_is_retired() {
    for (ending, expected_intervals) in [
        ("idle", 0..0),
        ("delayed", 0..0),
        ("retired", 0..0),
        ("restarted", 5..13),
    ] {
        let mut fixture = LinkFixture::new("11");
        let [mut first, mut second] = [1, 2].map(create_router);
        fixture.send_file(&encode_minutes(&mut second, 0..30, &[INBOUND_FLOW]));
        fixture.send_file(&encode_minutes(&mut first, 0..60, &[INBOUND_FLOW]));
        fixture.assert_marks(5..12, None);
        match ending {
            "retired" => fixture
                .options
                .link
                .coverage
                .retired_exporters
                .push("/2".parse().unwrap()),
            "idle" => fixture.send_file(&encode_minutes(&mut second, 60..70, &[INBOUND_FLOW])),
            "delayed" => fixture.send_file(&encode_minutes(&mut second, 30..70, &[INBOUND_FLOW])),
            _ => fixture.send_file(&encode_minutes(&mut create_router(2), 60..70, &[INBOUND_FLOW])),
        }
        fixture.send_file(&encode_minutes(&mut first, 60..70, &[INBOUND_FLOW]));
        fixture.assert_marks(expected_intervals, None);
    }
}

#[test]
fn silence_marks_the_link_unless_the_domain_has_had_none_of_its_records() {
    for (step_minutes, flow, first_peer_minute, expected_intervals) in [
        (11, INBOUND_FLOW, 0, 4..18),
        (1, [5, 11, 1, FORWARDED], 0, 5..18),
        (1, [1000, 2, 1, FORWARDED], 0, 0..0),
        (1, INBOUND_FLOW, 28, 5..18),
    ] {
        let mut fixture = LinkFixture::new("11");
        fixture.send_file(&encode_minutes(
            &mut create_router(2),
            (0..28).step_by(step_minutes),
            &[flow],
        ));
        fixture.send_file(&encode_minutes(
            &mut create_router(1),
            first_peer_minute..90,
            &[INBOUND_FLOW],
        ));
        assert!(!fixture.qualities.values().any(SourceQuality::has_loss));
        fixture.assert_marks(expected_intervals, None);
    }
}

#[test]
fn material_share_of_unknown_interfaces_marks_the_link() {
    for (flow, is_marked) in [
        ([100, 1, 0, FORWARDED], true),
        ([100, 0, 1, FORWARDED], true),
        ([10, 1, 0, FORWARDED], false),
        ([100, 11, 0, FORWARDED], false),
        ([100, 1, 0, DROPPED], false),
    ] {
        let mut fixture = LinkFixture::new("11");
        fixture.send_file(&encode_minutes(&mut create_router(1), 0..10, &[INBOUND_FLOW, flow]));
        fixture.assert_marks(0..2 * i64::from(is_marked), is_marked.then_some("egress interface"));
    }
}

#[test]
fn dropped_packets_never_leave_by_the_link() {
    let mut probe = LinkFixture::default();
    probe.options.subscriber_prefixes = SubscriberPrefixes::new(&["10.0.0.0/8".parse().unwrap()]);
    for mut fixture in [LinkFixture::new("11"), probe] {
        fixture.send_file(&encode_minutes(
            &mut create_router(1),
            0..1,
            &[[8, 1, 11, FORWARDED], [100, 1, 11, DROPPED]],
        ));
        assert_eq!(fixture.outbound_bytes, 8);
        assert_eq!(fixture.qualities[&0].filtered_bytes, 100);
    }
}

#[test]
fn renamed_interface_marks_the_link_until_its_mapping_is_confirmed_or_changed() {
    for is_confirmed in [true, false] {
        let mut fixture = LinkFixture::new("11");
        let router = &mut create_router(1);
        for (minutes, name) in [(0..10, "Te0/1.100"), (10..20, "Te0/1.100"), (20..30, "Te0/1.200")] {
            fixture.assert_marks(0..0, None);
            fixture.send_file(
                &[
                    encode_minutes(router, minutes, &[INBOUND_FLOW]),
                    encode_interface_name(router, name),
                ]
                .concat(),
            );
        }
        fixture.assert_marks(3..6, Some("--confirm-interface 11="));
        match is_confirmed {
            true => fixture
                .options
                .link
                .coverage
                .confirmed_interfaces
                .push("11=Te0/1.200".parse().unwrap()),
            false => fixture.options = LinkFixture::new("12").options,
        }
        fixture.send_file(&encode_minutes(router, 30..40, &[[1000, 11, 12, FORWARDED]]));
        fixture.assert_marks(if is_confirmed { 0..0 } else { 3..6 }, None);
    }
}

#[test]
fn files_in_any_order_leave_marks_only_while_one_is_missing() {
    let router = &mut create_router(1);
    let files = Vec::from_iter((0..5).map(|index| encode_minutes(router, index * 7..index * 7 + 7, &[INBOUND_FLOW])));
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fixture = LinkFixture::default();
        let mut sent_indexes = splitpath_record::SequenceSet::default();
        for _ in 0..8 {
            let index = random.usize(..files.len());
            fixture.send_file(&files[index]);
            sent_indexes.insert_range(index as u64..index as u64 + 1);
            let has_marks = !fixture.list_marked_intervals().is_empty();
            assert_eq!(
                has_marks,
                sent_indexes.ranges().len() > 1,
                "seed {seed}: {sent_indexes:?}"
            );
        }
    }
}

#[test]
fn files_that_are_sent_again_after_a_withdrawal_mark_their_gap_again() {
    let router = &mut create_router(1);
    let files = [0..7, 7..9, 9..20].map(|minutes| encode_minutes(router, minutes, &[INBOUND_FLOW]));
    let mut fixture = LinkFixture::default();
    for (index, expected_intervals) in [(0, 0..0), (2, 1..2), (1, 0..0)] {
        // Such a file does not continue the session of the one before it.
        let previous = std::mem::take(&mut fixture.collector);
        fixture.collector.inherit_marks(Some(previous), 1);
        fixture.send_file(&files[index]);
        fixture.assert_marks(expected_intervals, None);
    }
}

#[test]
fn invalid_row_has_its_own_times() {
    let content =
        b"start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n1800000000,1800000009,6,::1,::2,1,2,12k\n";
    let mut decoder = create_decoder(content, &DecodeOptions::default());
    let mut decode_unit = |offset| decoder.decode_unit(&content[offset..], true, &mut |_: &Record| {});
    let invalid = decode_unit(0).and_then(decode_unit).unwrap_err();
    assert_eq!(invalid.time_ms, Some(START_MS..START_MS + 9000));
}

#[test]
fn nfdump_row_with_both_address_families_keeps_those_that_are_set() {
    for (ipv4, ipv6, expected) in [
        ("10.0.0.1", "::10.0.0.1", "10.0.0.1"),
        ("0.0.0.0", "2001:db8::1", "2001:db8::1"),
    ] {
        let row = format!(
            r#"{{"first":"2027-01-08T10:00:00Z","last":"2027-01-08T10:00:01Z","in_packets":1,"in_bytes":9,"proto":17,
            "src_port":1,"dst_port":2,"src4_addr":"{ipv4}","dst4_addr":"{ipv4}","src6_addr":"{ipv6}","dst6_addr":"{ipv6}"}}"#
        );
        let mut addresses = Vec::new();
        let mut add_record =
            |record: &Record| addresses.push(std::net::IpAddr::from(record.source.address).to_string());
        create_decoder(row.as_bytes(), &DecodeOptions::default())
            .decode_unit(row.as_bytes(), true, &mut add_record)
            .unwrap();
        assert_eq!(addresses, [expected]);
    }
}
