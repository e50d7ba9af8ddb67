//! Checks the generator's own guarantees. The cluster tests compare its ground truth with the join's result.

use clap::Parser;
use splitpath_classify::{Classifier, Features, RuleSet};
use splitpath_generator::{FileFormat, GeneratorSource, GroundTruth, Trace, TraceSettings, write_trace_files};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{BatchBuilder, Direction, Endpoint, Record, Source};
use std::collections::BTreeMap;
use std::sync::Arc;

const ALL_FEATURES: &str = "--taps 5 --rate 3 --start 2027-03-01T10:41:07Z --duration 90m --clock-skew 15s --daily-curve \
                            --hot-key-share 0.2 --link-failure 10m..31m --split-share 0.5 --site-bypass-share 0.5";

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: TraceSettings,
}

fn parse_settings(options: &str) -> TraceSettings {
    Arguments::parse_from(["test"].into_iter().chain(options.split_whitespace())).settings
}

fn create_trace(options: &str) -> Arc<Trace> {
    Arc::new(Trace::new(parse_settings(options)).unwrap())
}

fn copy_record(record: &Record) -> Record<'static> {
    let [app_protocol, server_name, content_type] =
        [record.app_protocol, record.server_name, record.content_type].map(|value| &*value.to_vec().leak());
    Record {
        app_protocol,
        server_name,
        content_type,
        ..*record
    }
}

fn collect_records(trace: &Trace, tap_index: usize) -> Vec<Record<'static>> {
    let mut records = Vec::new();
    trace.generate_records(tap_index, 0..trace.settings().duration_ms, |record| {
        records.push(copy_record(record))
    });
    records.sort();
    records
}

/// The taps and records of one flow key: the client's, then the server's.
type Halves = [Vec<(usize, Record<'static>)>; 2];

fn group_by_key(trace: &Trace) -> BTreeMap<[Endpoint; 2], Halves> {
    let mut keys = BTreeMap::<_, Halves>::new();
    for tap_index in 0..trace.tap_names().len() {
        for record in collect_records(trace, tap_index) {
            let key = [
                record.source.min(record.destination),
                record.source.max(record.destination),
            ];
            keys.entry(key).or_default()[usize::from(record.direction == Direction::In)].push((tap_index, record));
        }
    }
    keys
}

#[test]
fn source_gives_equal_records_and_truth_for_any_read_size_and_resume() {
    let trace = create_trace(ALL_FEATURES);
    for tap_index in 0..5 {
        let mut source = GeneratorSource::new(trace.clone(), tap_index);
        let mut records = Vec::new();
        let mut watermark_ms = 0;
        for read_size in [1, 700, 33].into_iter().cycle() {
            let progress = source.read_until(u64::MAX, read_size, |record| {
                assert!(record.start_ms >= watermark_ms);
                records.push(copy_record(record));
            });
            watermark_ms = progress.watermark_ms;
            if progress.is_finished {
                break;
            }
            source.read_records(&mut BatchBuilder::new(0), 100).unwrap();
            if tap_index % 2 == 1 {
                source = GeneratorSource::new(trace.clone(), tap_index);
            }
            source.resume_from(&progress.position, watermark_ms).unwrap();
        }
        records.sort();
        assert_eq!(records, collect_records(&trace, tap_index));
        assert_eq!(watermark_ms % HOUR_MS, 30_000);
        let truth = source.get_truth_handle().compute_truth();
        assert_eq!(truth, trace.compute_tap_truth(tap_index));
        assert_eq!(
            truth.compute_total().bytes,
            records.iter().map(|record| u128::from(record.byte_count)).sum()
        );
    }
}

#[test]
fn source_stops_at_the_watermark_limit_and_refuses_a_foreign_position() {
    let trace = create_trace("");
    let limit_ms = trace.settings().start_ms + 1234;
    let progress = GeneratorSource::new(trace.clone(), 0).read_until(limit_ms, usize::MAX, |_| {});
    assert_eq!(progress.watermark_ms, limit_ms);
    assert!(
        GeneratorSource::new(trace, 1)
            .resume_from(&progress.position, 0)
            .is_err()
    );
    assert!(
        GeneratorSource::new(create_trace("--seed 2"), 0)
            .resume_from(&progress.position, 0)
            .is_err()
    );
}

#[test]
fn shares_follow_the_settings() {
    for (tap_count, split_share) in [(2, 1.0), (3, 0.1), (24, 0.9)] {
        let trace = create_trace(&format!(
            "--taps {tap_count} --rate 50 --port-reuse-share 0 --split-share {split_share}"
        ));
        let keys = group_by_key(&trace);
        assert_eq!(keys.len() as u64, trace.compute_truth().compute_total().flows);
        let two_way: Vec<_> = keys
            .values()
            .filter_map(|[client, server]| client.first().zip(server.first()))
            .collect();
        let split_count = two_way.iter().filter(|(client, server)| client.0 != server.0).count();
        let ipv6_count = keys.keys().filter(|key| !key[0].address.is_ipv4()).count();
        for (count, total, expected_share) in [
            (keys.len(), 30_000, 1.0),
            (two_way.len(), keys.len(), 0.65),
            (split_count, two_way.len(), split_share),
            (ipv6_count, keys.len(), 0.3),
        ] {
            assert!(
                (count as f64 / total as f64 - expected_share).abs() < 0.015,
                "{count}/{total} != {expected_share}"
            );
        }
    }
}

#[test]
fn failed_link_is_silent_and_its_bytes_are_kept() {
    let trace = create_trace("--rate 20 --clock-skew 0 --link-failure 2m..5m");
    let silent_period_ms = trace.settings().start_ms + 121_000..trace.settings().start_ms + 300_000;
    assert!(
        collect_records(&trace, 3)
            .iter()
            .all(|record| !silent_period_ms.contains(&record.start_ms))
    );
    let healthy_truth = create_trace("--rate 20 --clock-skew 0").compute_truth();
    assert_eq!(trace.compute_truth().compute_total(), healthy_truth.compute_total());
}

#[test]
fn one_half_error_equals_what_the_classifier_does_with_single_halves() {
    let trace = create_trace(
        "--rate 40 --split-share 1 --one-way-share 0 --port-reuse-share 0 --bypass-share 0 --regex-share 0.3",
    );
    let rules = Arc::new(RuleSet::parse(&trace.format_rules()).unwrap());
    let mut classifier = Classifier::new(rules.clone());
    let mut mislabelled_bytes = 0;
    let mut bytes_by_label = BTreeMap::<String, u128>::new();
    for halves in group_by_key(&trace).values() {
        let volumes = halves.each_ref().map(|half| {
            half.iter()
                .map(|(_, record)| u128::from(record.byte_count))
                .sum::<u128>()
        });
        let mut find_label = |is_visible: [bool; 2]| {
            let [client, server] = [0, 1].map(|half| {
                if is_visible[half] {
                    halves[half][0].1
                } else {
                    Record::default()
                }
            });
            let [client_volume, server_volume] = if is_visible == [true; 2] { volumes } else { [0; 2] };
            let class = classifier.classify(&Features {
                protocol: halves[0][0].1.protocol,
                server: halves[0][0].1.destination,
                server_name: client.server_name.max(server.server_name),
                client_protocol: client.app_protocol,
                server_protocol: server.app_protocol,
                content_type: server.content_type,
                server_volume,
                total_volume: client_volume + server_volume,
            });
            rules.classes()[usize::from(class)].label.clone()
        };
        let label = find_label([true; 2]);
        mislabelled_bytes += volumes[0] * u128::from(find_label([true, false]) != label);
        mislabelled_bytes += volumes[1] * u128::from(find_label([false, true]) != label);
        *bytes_by_label.entry(label).or_default() += volumes[0] + volumes[1];
    }
    let truth = trace.compute_truth();
    assert_eq!(mislabelled_bytes, truth.one_half_mislabelled_bytes);
    let rows = truth.hours.into_values().next().unwrap().rows;
    assert_eq!(
        bytes_by_label,
        rows.into_iter()
            .map(|(label, counters)| (label, counters.bytes))
            .collect()
    );
}

#[test]
fn comparison_finds_one_byte_above_the_range_of_u64() {
    let mut truth = create_trace("--rate 1").compute_truth();
    let add_bytes = |truth: &mut GroundTruth, bytes: u128| {
        truth
            .hours
            .values_mut()
            .next()
            .unwrap()
            .taps
            .get_mut("link02")
            .unwrap()
            .bytes += bytes;
    };
    add_bytes(&mut truth, 1 << 70);
    let report = truth.format_report();
    truth = serde_json::from_str(&serde_json::to_string(&truth).unwrap()).unwrap();
    assert!(truth.find_differences(&report).unwrap().is_empty());
    add_bytes(&mut truth, 1);
    let differences = truth.find_differences(&report).unwrap();
    assert!(
        matches!(&differences[..], [line] if line.contains("tap link02 bytes")),
        "{differences:?}"
    );
    assert!(truth.find_differences("[]").unwrap().len() > 10);
}

#[test]
fn files_hold_every_record_and_are_never_overwritten() {
    let trace = create_trace(ALL_FEATURES);
    let directory = tempfile::tempdir().unwrap();
    let files = write_trace_files(&trace, directory.path(), FileFormat::Csv, |_| {}).unwrap();
    let row_counts = files
        .tap_paths
        .iter()
        .map(|path| std::fs::read_to_string(path).unwrap().lines().count() as u64 - 1);
    assert_eq!(row_counts.sum::<u64>(), trace.compute_truth().record_count);
    assert!(write_trace_files(&trace, directory.path(), FileFormat::Csv, |_| {}).is_err());
}

#[test]
fn invalid_settings_name_the_option() {
    for options in [
        "--taps 0",
        "--rate NaN",
        "--split-share 1.5",
        "--clock-skew 21s",
        "--duration 0",
        "--site-taps 9",
    ] {
        let error = Trace::new(parse_settings(options)).err().unwrap().to_string();
        assert!(error.contains(options.split(' ').next().unwrap()), "{error}");
    }
}
