//! Under seeded faults of exporters, networks and taps, unmarked intervals are exact, and lossless input is unmarked.

use crate::fixture::{LiveFixture, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::{TapHost, create_sender, save_synced_input};
use splitpath_netflow::testing::TestExporter;
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_record::{Record, Source};
use splitpath_runtime::Host;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::advance;

const STEP_SECONDS: u64 = 20;
const STEP_COUNT: u64 = 360;
/// No fault lasts into this many first and last steps, so that a message precedes and follows each.
const QUIET_STEP_COUNT: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    PortChange,
    TapRestart,
    Takeover,
    NetworkOutage,
    /// A network outage that ends on a new port.
    RelayRestart,
    /// An outage that ends with a new numbering, on the same or on a new port.
    ExporterRestart,
    TapDowntime,
    /// Downtime that ends with two empty spools.
    SpoolLoss,
    /// Like `SpoolLoss`, and the export then comes from another address.
    Relocation,
}

const LOSSLESS_FAULTS: [Fault; 3] = [Fault::PortChange, Fault::TapRestart, Fault::Takeover];
const LOSSY_FAULTS: [Fault; 6] = [
    Fault::NetworkOutage,
    Fault::RelayRestart,
    Fault::ExporterRestart,
    Fault::TapDowntime,
    Fault::SpoolLoss,
    Fault::Relocation,
];

/// One exporter sends deltas, or the running total of one flow, to an active tap and a standby. Returns the bytes that it
/// has metered in each interval.
async fn run_export(fixture: &mut LiveFixture, seed: u64, faults: &[Fault]) -> BTreeMap<u64, u64> {
    let mut random = fastrand::Rng::with_seed(seed);
    fixture.options.is_standby = true;
    let mut taps = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), fixture));
    taps[0].take_over(fixture);
    let mut exporter = TestExporter {
        sequence: random.u32(..),
        has_totals: seed % 6 > 3,
        ..TestExporter::new([5, 9, 10][seed as usize % 3], 0)
    };
    let mut boot_ms = taps[0].host.get_wall_time_ms() - INTERVAL_MS;
    let (mut address_index, mut port) = (1, 9000);
    let mut total: Option<Record> = None;
    let mut outage: Option<(Fault, u64)> = None;
    let mut next_fault_step = QUIET_STEP_COUNT;
    let mut expected_bytes = BTreeMap::new();
    for step in 0..STEP_COUNT {
        advance(Duration::from_secs(STEP_SECONDS)).await;
        let now_ms = taps[0].host.get_wall_time_ms() / 1000 * 1000;
        if step == next_fault_step && step < STEP_COUNT - QUIET_STEP_COUNT {
            let fault = faults[random.usize(..faults.len())];
            // The longest outage exceeds the hour for which the position lists a session.
            let duration = [1, 3, 25, 200][random.usize(..4)] * u64::from(LOSSY_FAULTS.contains(&fault));
            let end_step = (step + duration).min(STEP_COUNT - QUIET_STEP_COUNT);
            (outage, next_fault_step) = (Some((fault, end_step)), end_step + random.u64(4..60));
        }
        let ended_fault = outage
            .take_if(|(_, end_step)| *end_step == step)
            .map(|(fault, _)| fault);
        if let Some(fault) = ended_fault {
            println!(
                "seed {seed}: {fault:?} ends at step {step}, in interval {}",
                now_ms / INTERVAL_MS
            );
        }
        match ended_fault {
            Some(Fault::PortChange | Fault::RelayRestart) => port += 2,
            Some(Fault::ExporterRestart) => {
                (exporter.sequence, boot_ms, total) = (0, now_ms - 10_000, None);
                port += 2 * random.u16(..2);
            }
            Some(Fault::TapRestart | Fault::TapDowntime | Fault::Takeover) => {
                let restarted_count = if ended_fault == Some(Fault::TapDowntime) { 2 } else { 1 };
                for tap in &mut taps[..restarted_count] {
                    *tap = TapHost::start(&tap.host, fixture);
                }
                taps.swap(0, usize::from(ended_fault == Some(Fault::Takeover)));
                taps[0].take_over(fixture);
            }
            Some(Fault::SpoolLoss | Fault::Relocation) => {
                address_index += usize::from(ended_fault == Some(Fault::Relocation));
                taps = [0, 1].map(|index| TapHost::start(&taps[0].host.create_replacement(2 * step + index), fixture));
                taps[0].take_over(fixture);
            }
            Some(Fault::NetworkOutage) | None => {}
        }
        (exporter.export_seconds, exporter.uptime_ms) = ((now_ms / 1000) as u32, (now_ms - boot_ms) as u32);
        let end_ms = align_down(now_ms, STEP_SECONDS * 1000);
        let mut record = Record {
            start_ms: end_ms - STEP_SECONDS * 1000,
            end_ms,
            ..create_record(1000 + step)
        };
        *expected_bytes.entry(record.start_ms / INTERVAL_MS).or_default() += record.byte_count;
        if exporter.has_totals {
            let first = total.get_or_insert(Record {
                byte_count: 0,
                ..record
            });
            (first.byte_count, first.end_ms) = (first.byte_count + record.byte_count, end_ms);
            record = *first;
        }
        let has_templates = exporter.version > 5 && (step % 3 == 0 || ended_fault == Some(Fault::ExporterRestart));
        let mut messages = Vec::from_iter(has_templates.then(|| exporter.encode_record_templates()));
        messages.push(exporter.encode_records(&[record]));
        if matches!(
            outage,
            Some((Fault::TapDowntime | Fault::SpoolLoss | Fault::Relocation, _))
        ) {
            continue;
        }
        for tap in &mut taps {
            for message in messages.iter().filter(|_| outage.is_none()) {
                tap.writer.append_message(create_sender(address_index, port), message);
            }
            assert!(tap.host.sync_input(&mut tap.writer), "seed {seed}: the spool is full");
        }
        save_synced_input(fixture, &mut taps[0].source);
        taps[1].source.follow_position(&fixture.position).unwrap();
    }
    expected_bytes
}

#[tokio::test(start_paused = true)]
async fn every_unmarked_interval_is_exact() {
    for seed in 0..60 {
        let mut fixture = LiveFixture::new();
        let faults = [&LOSSLESS_FAULTS[..], &LOSSY_FAULTS].concat();
        let expected = run_export(&mut fixture, seed, &faults).await;
        let saved_sum: u64 = fixture.saved_byte_counts.iter().sum();
        assert!(
            saved_sum <= expected.values().sum(),
            "seed {seed}: some bytes count twice"
        );
        let unproven_ms = fixture.ledger.find_unproven_ms();
        for (interval, expected_bytes) in expected {
            let (saved_bytes, quality) = fixture.intervals.get(&interval).copied().unwrap_or_default();
            assert!(
                saved_bytes == expected_bytes
                    || quality.without_unmarked_gaps().has_loss()
                    || unproven_ms.contains(interval * INTERVAL_MS),
                "seed {seed}: interval {interval} has {saved_bytes} of {expected_bytes} bytes, and {quality:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lossless_input_is_exact_and_unmarked() {
    for seed in 0..30 {
        let mut fixture = LiveFixture::new();
        for (interval, expected_bytes) in run_export(&mut fixture, seed, &LOSSLESS_FAULTS).await {
            let saved = fixture.intervals.get(&interval);
            assert_eq!(
                saved,
                Some(&(expected_bytes, <_>::default())),
                "seed {seed}, interval {interval}"
            );
        }
        assert!(!fixture.has_marks(), "seed {seed}");
    }
}
