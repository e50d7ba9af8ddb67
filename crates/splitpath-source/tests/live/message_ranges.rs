//! The ranges that a live tap saves, and the profiles that its decoder reads.

use crate::fixture::{LiveFixture, START_MS, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::TapHost;
use splitpath_netflow::LinkOptions;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::{Assumption, ExporterProfile, LinkExporters, Numbering, Record, Source, Timeline};
use std::ops::Range;
use std::sync::Arc;

/// What an IPFIX exporter counts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Convention {
    Standard,
    WithoutOptions,
    OwnRecords,
    Messages,
    Constant,
}

/// Returns the templates and 11 further messages, of which every fourth has an options record. The numbers wrap.
fn encode_export(convention: Convention) -> Vec<Vec<u8>> {
    let mut exporter = TestExporter::new(10, START_MS);
    let mut number = u32::MAX - 9;
    let encode_message = |index: u32| {
        exporter.export_seconds += 1;
        let (flow_count, options_count) = match index {
            0 => (0, 0),
            _ if index % 4 == 3 => (0, 1),
            _ => ([0, 3, 2][index as usize % 3] + index / 3 * 3, 0),
        };
        let step = match convention {
            Convention::Standard | Convention::OwnRecords => flow_count + options_count,
            Convention::WithoutOptions => flow_count,
            Convention::Messages => 1,
            Convention::Constant => 0,
        };
        exporter.sequence = number.wrapping_add(step * u32::from(convention == Convention::OwnRecords));
        number = number.wrapping_add(step);
        match (flow_count, options_count) {
            (0, 0) => exporter.encode_record_templates(),
            (0, _) => exporter.encode_sampling_interval(1),
            _ => exporter.encode_records(&Vec::from_iter((1..=flow_count.into()).map(create_record))),
        }
    };
    (0..12).map(encode_message).collect()
}

fn declare_numbering(numbering: Numbering) -> Arc<LinkExporters> {
    let profile = ExporterProfile {
        numbering: Some(numbering),
        ..ExporterProfile::default()
    };
    Arc::new(LinkExporters {
        profiles: Timeline::new_constant([("router".to_owned(), profile)].into()),
        ..LinkExporters::default()
    })
}

fn start_tap(fixture: &LiveFixture, host: &ManualClockHost, exporters: Arc<LinkExporters>) -> TapHost {
    let mut tap = TapHost::start(host, fixture);
    tap.source.set_exporters(exporters).unwrap();
    tap.take_over(fixture);
    tap
}

/// Saves each of `messages` in a batch of its own.
async fn save_messages(messages: &[Vec<u8>], exporters: Arc<LinkExporters>) -> LiveFixture {
    let mut fixture = LiveFixture::new();
    let mut tap = start_tap(&fixture, &ManualClockHost::new(0), exporters);
    for message in messages {
        tap.receive_messages(0, std::slice::from_ref(message));
        tap.save_after(&mut fixture, 0).await;
    }
    tap.save_after(&mut fixture, 5).await;
    fixture
}

/// Leaves out the assumptions about meters, which do not depend on the numbering.
fn list_assumptions(fixture: &LiveFixture) -> Vec<Assumption> {
    let values = fixture.evidence.assumptions.iter().map(|stated| stated.value);
    values
        .filter(|value| !matches!(value, Assumption::Meter { .. }))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn each_numbering_gives_one_chain_unless_a_message_is_lost() {
    use Convention::*;
    for convention in [Standard, WithoutOptions, OwnRecords, Messages] {
        let messages = encode_export(convention);
        let [mut reordered, mut late_templates, mut lossy] = [(); 3].map(|()| messages.clone());
        reordered.swap(8, 9);
        late_templates[..3].rotate_left(1);
        lossy.remove(9);
        for (name, messages, chain_count) in [
            ("ordered", messages, 1),
            ("reordered", reordered, 1),
            ("late templates", late_templates, 1),
            ("lossy", lossy, 2),
        ] {
            let exporters = (convention == Messages).then(|| declare_numbering(Numbering::Messages));
            let fixture = save_messages(&messages, exporters.unwrap_or_default()).await;
            let chains = fixture.list_saved_numbers();
            let mut numbers = fixture.evidence.ranges.iter().map(|range| &range.sequence);
            assert!(
                numbers.all(|numbers| numbers.end.wrapping_sub(numbers.start) < 100),
                "{convention:?}, {name}"
            );
            assert_eq!(chains.len(), chain_count, "{convention:?}, {name}: {chains:?}");
            assert_eq!(list_assumptions(&fixture), [], "{convention:?}, {name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn parts_of_an_export_join_in_any_order() {
    for convention in [Convention::Standard, Convention::WithoutOptions, Convention::OwnRecords] {
        // Each part is a new session, which has to learn the numbering. Its templates precede its first message.
        let messages = encode_export(convention);
        let mut fixture = LiveFixture::new();
        for (index, part) in [&messages[5..], &messages[1..5]].into_iter().enumerate() {
            let sets = [&part[0][16..], &messages[0][16..]];
            let length = (16 + sets[0].len() + sets[1].len()) as u16;
            let first = [&[0, 10], &length.to_be_bytes(), &part[0][4..16], sets[1], sets[0]].concat();
            let saved = save_messages(&[&[first], &part[1..]].concat(), Arc::default()).await;
            assert_eq!(saved.list_saved_numbers().len(), 1, "{convention:?}, part {index}");
            fixture.evidence.ranges.extend(saved.evidence.ranges);
        }
        assert_eq!(fixture.list_saved_numbers().len(), 1, "{convention:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn constant_numbers_are_an_assumption() {
    let fixture = save_messages(&encode_export(Convention::Constant), Arc::default()).await;
    assert_eq!(
        fixture.list_saved_numbers(),
        [Range {
            start: u32::MAX - 9,
            end: u32::MAX - 6
        }]
    );
    assert_eq!(list_assumptions(&fixture), [Assumption::Unnumbered; 7]);
}

#[tokio::test(start_paused = true)]
async fn messages_without_their_template_prove_only_the_start_of_their_stream() {
    let messages = encode_export(Convention::Standard);
    let mut fixture = LiveFixture::new();
    let mut tap = start_tap(&fixture, &ManualClockHost::new(0), Arc::default());
    tap.receive_messages(0, &messages[1..3]);
    tap.save_after(&mut fixture, 1000).await;
    let lengths = Vec::from_iter(fixture.evidence.ranges.iter().map(|range| range.sequence.len()));
    assert_eq!((fixture.quality.undecodable_sets, lengths), (2, vec![0]));
}

#[tokio::test(start_paused = true)]
async fn changed_profile_applies_from_the_same_message_after_a_restart() {
    let messages = encode_export(Convention::Messages);
    let (mut fixture, host) = (LiveFixture::new(), ManualClockHost::new(0));
    let mut tap = start_tap(&fixture, &host, Arc::default());
    tap.receive_messages(0, &messages[..3]);
    tap.save_after(&mut fixture, 5).await;
    assert_eq!(fixture.quality.sequence_gaps, 2);
    tap.source
        .set_exporters(declare_numbering(Numbering::Messages))
        .unwrap();
    fixture.evidence.ranges.clear();
    // Unless this run's decoder repeats the declaration, the next one finds gaps between these messages.
    tap.receive_messages(0, &messages[3..7]);
    tap.save_after(&mut fixture, 0).await;
    drop(tap);
    let mut tap = start_tap(&fixture, &host, declare_numbering(Numbering::Messages));
    tap.receive_messages(0, &messages[7..]);
    tap.save_after(&mut fixture, 5).await;
    assert_eq!(fixture.quality.sequence_gaps, 2);
    assert_eq!(
        fixture.list_saved_numbers(),
        [Range {
            start: u32::MAX - 6,
            end: 2
        }]
    );
}

#[tokio::test(start_paused = true)]
async fn links_of_one_decoder_get_the_same_numbers_and_their_own_record_times() {
    let mut fixtures = [(); 2].map(|()| LiveFixture::new());
    let mut options = fixtures[0].options.clone();
    options.decode.link = LinkOptions::new("link", &["1", "2=b"].map(|text| text.parse().unwrap())).unwrap();
    let host = ManualClockHost::new(0);
    let (source, mut writer) = host.open_spool(&options);
    let links = options.decode.link.split_by_link();
    let mut sources =
        [0, 1].map(|index| fixtures[index].resume_source(source.create_link_source(links[index].clone())));
    let mut exporter = TestExporter::new(10, START_MS + 60_000);
    writer.append_message(
        crate::tap_host::create_sender(0, 1),
        &exporter.encode_interface_template(),
    );
    for round in 0..8 {
        if round == 5 {
            assert!(sources.iter().all(|source| source.is_decoder_shared()));
            sources[1]
                .set_exporters(declare_numbering(Numbering::Standard))
                .unwrap();
        }
        let link_index = round % 2;
        let start_ms = START_MS + link_index * 1000;
        let record = Record {
            start_ms,
            end_ms: start_ms + 10,
            ..create_record(round + 1)
        };
        let message = exporter.encode_interface_record(&record, [link_index as u32 + 1, 9]);
        writer.append_message(crate::tap_host::create_sender(0, 1), &message);
        assert!(host.sync_input(&mut writer));
        for (fixture, source) in fixtures.iter_mut().zip(&mut sources) {
            fixture.save_batch(source, 1000);
        }
    }
    assert!(!sources[1].is_decoder_shared());
    for (fixture, start_ms) in fixtures.iter().zip([START_MS, START_MS + 1000]) {
        assert_eq!(fixture.list_saved_numbers(), [Range { start: 0, end: 8 }]);
        let times_ms = (fixture.evidence.ranges.iter()).filter_map(|range| range.record_time_ms.clone());
        assert_eq!(Vec::from_iter(times_ms), vec![start_ms..start_ms + 10; 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_after_the_upgrade_of_a_running_tap_adds_no_message_again() {
    let messages = encode_export(Convention::Standard);
    let mut fixture = LiveFixture::new();
    let mut active = TapHost::start(&ManualClockHost::new(0), &fixture);
    active.source.set_cluster_version(4);
    active.take_over(&fixture);
    let mut last_message_counts = Vec::new();
    for (messages, cluster_version) in [(&messages[..6], 4), (&messages[6..], 5)] {
        active.source.set_cluster_version(cluster_version);
        active.receive_messages(0, messages);
        active.save_after(&mut fixture, 1).await;
        let mut successor = TapHost::start(&ManualClockHost::new(cluster_version.into()), &fixture);
        successor.source.resume_from(&fixture.position, 0).unwrap();
        last_message_counts.push(successor.source.take_last_messages().len());
    }
    assert_eq!(last_message_counts, [1, 0]);
}
