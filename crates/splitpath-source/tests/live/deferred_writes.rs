//! Input that is saved in time stays in the staging file, and any other is written to its segment.

use crate::fixture::LiveFixture;
use crate::recovery::{copy_spool, restore_spool};
use crate::simulated_host::ManualClockHost;
use splitpath_netflow::Exporter;
use splitpath_record::{Source, SourceQuality};
use splitpath_runtime::os::OsDisk;
use splitpath_source::live::{SpoolSource, SpoolWriter};
use std::sync::Arc;
use std::time::Duration;

const RECORDS_PER_DELIVERY: u64 = 300;

struct StagedTap {
    fixture: LiveFixture,
    host: ManualClockHost,
    source: SpoolSource,
    writer: SpoolWriter,
    sent_count: u64,
}

fn open_spool(fixture: &LiveFixture, host: &ManualClockHost) -> (SpoolSource, SpoolWriter) {
    let (source, mut writer) =
        SpoolSource::open_unthreaded(fixture.options.clone(), Arc::new(OsDisk), Arc::new(host.clone())).unwrap();
    writer.create_staging_file(true).unwrap();
    (fixture.resume_source(source), writer)
}

impl StagedTap {
    /// Returns a tap that has saved the templates, which are never sent again.
    fn start(fixture: LiveFixture) -> Self {
        let host = ManualClockHost::new(0);
        let (source, writer) = open_spool(&fixture, &host);
        let mut tap = Self {
            fixture,
            host,
            source,
            writer,
            sent_count: 0,
        };
        let templates = tap.fixture.exporter.encode_record_templates();
        tap.receive_message(&templates);
        tap.writer.sync_group().unwrap();
        tap.save_input();
        tap
    }

    fn receive_message(&self, message: &[u8]) {
        (self.writer).append_message(Exporter::Udp(([127, 0, 0, 1], 1).into()), message);
    }

    fn receive_records(&mut self) {
        let first = self.sent_count;
        self.sent_count += RECORDS_PER_DELIVERY;
        let message = self.fixture.encode_records(first..self.sent_count);
        self.receive_message(&message);
    }

    async fn deliver_records(&mut self) {
        self.receive_records();
        tokio::time::advance(Duration::from_millis(750)).await;
        assert!(self.host.sync_input(&mut self.writer));
    }

    fn save_input(&mut self) {
        self.fixture.save_batch(&mut self.source, usize::MAX);
        self.source.release_saved(&self.fixture.position).unwrap();
    }

    /// Restarts with the files of this moment, without those that have the extensions `lost_extensions`.
    fn crash(self, lost_extensions: &[&str]) -> Self {
        let mut files = copy_spool(&self.fixture);
        files.retain(|(path, _)| {
            !lost_extensions
                .iter()
                .any(|name| path.to_str().unwrap().ends_with(name))
        });
        drop((self.source, self.writer));
        restore_spool(&self.fixture, &files);
        let (source, writer) = open_spool(&self.fixture, &self.host);
        Self { source, writer, ..self }
    }

    fn finish(mut self) -> LiveFixture {
        self.writer.finish_input().unwrap();
        self.fixture.save_all(self.source);
        self.fixture
    }
}

#[tokio::test(start_paused = true)]
async fn input_that_is_saved_in_time_is_never_written() {
    let mut tap = StagedTap::start(LiveFixture::new());
    for index in 0..50 {
        tap.deliver_records().await;
        tap.save_input();
        tokio::time::advance(Duration::from_millis(100)).await;
        tap.writer.write_overdue_input().unwrap();
        assert!(
            index < 2 || tap.fixture.list_spool_files(".spool").is_empty(),
            "{index}"
        );
    }
    assert!(tap.fixture.list_spool_files(".state").len() <= 2);
}

#[tokio::test(start_paused = true)]
async fn input_stays_deferred_with_snapshots_of_a_tenth_of_a_segment() {
    const SEGMENT_BYTES: u64 = 128 << 10;
    let mut fixture = LiveFixture::new();
    fixture.options.max_spool_bytes = 16 * SEGMENT_BYTES;
    let mut tap = StagedTap::start(fixture);
    let get_snapshot_bytes = |tap: &StagedTap| {
        let paths = tap.fixture.list_spool_files(".state");
        paths.iter().map(|path| path.metadata().unwrap().len()).max().unwrap()
    };
    // The templates of each further exporter enlarge the snapshots.
    let mut host_number = 1;
    while get_snapshot_bytes(&tap) < SEGMENT_BYTES / 12 {
        host_number += 1;
        let templates = LiveFixture::new().exporter.encode_record_templates();
        (tap.writer).append_message(Exporter::Udp(([127, 0, 0, host_number], 1).into()), &templates);
        tap.deliver_records().await;
        tap.save_input();
    }
    for index in 0..40 {
        tap.deliver_records().await;
        tap.save_input();
        assert!(tap.fixture.list_spool_files(".spool").is_empty(), "{index}");
    }
    let expected = Vec::from_iter(0..tap.sent_count);
    assert!(tap.crash(&[]).finish().saved_byte_counts == expected);
}

#[tokio::test(start_paused = true)]
async fn crashes_of_the_process_lose_and_repeat_nothing() {
    for seed in 0..10 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut tap = StagedTap::start(LiveFixture::new());
        for _ in 0..60 {
            match random.usize(..12) {
                0 => tap = tap.crash(&[]),
                1 => tap.receive_records(),
                2 => tap.deliver_records().await,
                3 => _ = tap.fixture.save_batch(&mut tap.source, 5),
                4 => tap.writer.write_overdue_input().unwrap(),
                _ => {
                    tap.deliver_records().await;
                    tap.save_input();
                }
            }
        }
        // Only a later message proves that the last restart has missed none.
        tap.deliver_records().await;
        let expected = Vec::from_iter(0..tap.sent_count);
        let fixture = tap.finish();
        assert!(fixture.saved_byte_counts == expected, "seed {seed}");
        assert_eq!(fixture.quality, SourceQuality::default(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn input_that_is_unsaved_after_a_second_survives_a_power_loss() {
    let mut tap = StagedTap::start(LiveFixture::new());
    for _ in 0..5 {
        tap.deliver_records().await;
        tap.save_input();
    }
    tap.deliver_records().await;
    tokio::time::advance(Duration::from_millis(250)).await;
    tap.writer.write_overdue_input().unwrap();
    let fixture = tap.crash(&["staging"]).finish();
    assert!(fixture.saved_byte_counts == Vec::from_iter(0..6 * RECORDS_PER_DELIVERY));
}

#[tokio::test(start_paused = true)]
async fn power_loss_costs_only_the_last_delivery_and_leaves_a_mark() {
    for lost_extensions in [&["staging"][..], &[".state"], &["staging", ".state"]] {
        let mut tap = StagedTap::start(LiveFixture::new());
        for _ in 0..5 {
            tap.deliver_records().await;
            tap.save_input();
        }
        tap.deliver_records().await;
        let mut tap = tap.crash(lost_extensions);
        tap.deliver_records().await;
        let fixture = tap.finish();
        let expected = (0..7 * RECORDS_PER_DELIVERY).filter(|count| count / RECORDS_PER_DELIVERY != 5);
        assert!(
            fixture.saved_byte_counts.iter().copied().eq(expected),
            "{lost_extensions:?}"
        );
        assert!(fixture.quality.has_loss());
        assert!(fixture.list_spool_files(".state").len() <= 1);
    }
}

#[tokio::test(start_paused = true)]
async fn data_that_waits_for_its_template_is_written_although_its_position_is_saved() {
    let mut tap = StagedTap::start(LiveFixture::new());
    tap.deliver_records().await;
    tap.save_input();
    let mut other_exporter = LiveFixture::new();
    let sender = Exporter::Udp(([127, 0, 0, 2], 1).into());
    (tap.writer).append_message(sender, &other_exporter.encode_records([1_000_000]));
    for _ in 0..5 {
        tap.deliver_records().await;
        tap.save_input();
    }
    let tap = tap.crash(&["staging"]);
    (tap.writer).append_message(sender, &other_exporter.exporter.encode_record_templates());
    assert_eq!(tap.finish().saved_byte_counts.last(), Some(&1_000_000));
}
