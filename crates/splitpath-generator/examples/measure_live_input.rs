//! Times a live tap's `source` thread, from the spool to finished batches, on the messages of an IPFIX file.
//!
//! The messages of each export second arrive evenly within it. `write_export` writes such a file.

use anyhow::{Result, ensure};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use splitpath_netflow::{Exporter, ExporterOptions, InterfaceMapping, LinkOptions, read_ipfix_frame};
use splitpath_record::{
    Assumption, Batch, BatchBuilder, ExporterProfile, LinkExporters, Meter, Numbering, Source, decode_block,
};
use splitpath_runtime::memory::MemoryDisk;
use splitpath_runtime::{Host, WorkClass};
use splitpath_source::live::{LiveOptions, SpoolSource};
use splitpath_source::testing::MemoryLedger;
use splitpath_source::{DecodeOptions, SubscriberPrefixes};
use std::hash::{Hash, Hasher};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// A longer batch of a busy link would be read back from the spool, and not from memory.
const BATCH_INTERVAL_MS: u64 = 400;

#[derive(Parser)]
struct Arguments {
    file: PathBuf,
    /// The time between two reads of the socket
    #[arg(long, default_value_t = 100)]
    drain_ms: u64,
    /// The export time that is not measured. A decoder looks up every record until it has seen interim ones
    #[arg(long, default_value_t = 0)]
    warmup_ms: u64,
    /// Declare a profile with standard numbering and the ingress meter
    #[arg(long = "declared")]
    is_declared: bool,
    /// Decode the batches, and print a digest of their records
    #[arg(long = "verify")]
    is_verified: bool,
    #[arg(long = "interface")]
    mappings: Vec<InterfaceMapping>,
    #[arg(long = "subscriber-prefix")]
    prefixes: Vec<ipnet::IpNet>,
    #[command(flatten)]
    options: ExporterOptions,
}

struct ManualClock(AtomicU64);

impl Host for ManualClock {
    fn get_wall_time_ms(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    fn get_thread_cpu_time(&self) -> Duration {
        (clock_gettime(ClockId::ThreadCPUTime).try_into()).expect("CPU time is not negative")
    }

    fn generate_random(&self) -> u64 {
        1
    }

    fn spawn_blocking(&self, _class: WorkClass, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

fn create_profiles() -> LinkExporters {
    let profile = ExporterProfile {
        numbering: Some(Numbering::Standard),
        meters: [[Some(Meter::Ingress); 2]; 2],
        ..ExporterProfile::default()
    };
    let mut exporters = LinkExporters::default();
    (exporters.profiles).set_value(0..u64::MAX, [("router".to_owned(), profile)].into());
    exporters
}

/// Returns the sum of the hashes of the records in `batch`.
fn digest_batch(mut batch: Batch) -> Result<u64> {
    let mut digest = 0u64;
    for block in &batch.header.blocks {
        decode_block(&batch.payload.split_to(block.length as usize), |record| {
            let mut hasher = std::hash::DefaultHasher::new();
            record.hash(&mut hasher);
            digest = digest.wrapping_add(hasher.finish());
        })?;
    }
    Ok(digest)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let content = std::fs::read(&arguments.file)?;
    let (mut frames, mut unread) = (Vec::new(), &content[..]);
    while let Some(frame) = read_ipfix_frame(unread)? {
        unread = &unread[frame.message.len()..];
        frames.push(frame);
    }
    let options = LiveOptions {
        tap_name: "link".to_owned(),
        spool_directory: "/spool".into(),
        max_spool_bytes: 1 << 30,
        max_delay_ms: 600_000,
        declared_delay: None,
        template_timeout_ms: 600_000,
        until_ms: None,
        is_standby: false,
        decode: DecodeOptions {
            exporter: arguments.options,
            link: LinkOptions::new("link", &arguments.mappings)?,
            subscriber_prefixes: SubscriberPrefixes::new(&arguments.prefixes),
            ..DecodeOptions::default()
        },
    };
    let clock = Arc::new(ManualClock(frames[0].export_ms.into()));
    let (mut source, mut writer) = SpoolSource::open_unthreaded(options, Arc::new(MemoryDisk::new(1)), clock.clone())?;
    if arguments.is_declared {
        source.set_exporters(Arc::new(create_profiles()))?;
    }
    MemoryLedger::default().resume_source(&mut source, &Default::default(), 0)?;
    let exporter = Exporter::Udp(([192, 0, 2, 1], 4739).into());
    let mut builder = BatchBuilder::new(0);
    let [mut decode_time, mut encode_time] = [Duration::ZERO; 2];
    let (mut record_count, mut digest, mut mark_count) = (0, 0u64, 0);
    let drains = (frames.chunk_by(|left, right| left.export_ms == right.export_ms)).flat_map(|second| {
        let drains = second.chunks(second.len().div_ceil((1000 / arguments.drain_ms) as usize));
        (drains.zip(1..)).map(|(drain, index)| (drain, second[0].export_ms + index * arguments.drain_ms))
    });
    for drains in Vec::from_iter(drains).chunks(BATCH_INTERVAL_MS.div_ceil(arguments.drain_ms) as usize) {
        for &(drain, time_ms) in drains {
            clock.0.fetch_max(time_ms, Ordering::Relaxed);
            (drain.iter()).for_each(|frame| writer.append_message(exporter, frame.message));
            writer.append_drained_time(clock.get_wall_time_ms());
        }
        ensure!(writer.sync_group()?, "the spool is full");
        let mut has_input = true;
        while has_input {
            let start_time = clock.get_thread_cpu_time();
            let progress = source.read_records(&mut builder, usize::MAX)?;
            let decoded_time = clock.get_thread_cpu_time();
            has_input = progress.record_count > 0;
            let batch = builder.finish(&progress);
            if clock.get_wall_time_ms() >= frames[0].export_ms + arguments.warmup_ms {
                decode_time += decoded_time - start_time;
                encode_time += clock.get_thread_cpu_time() - decoded_time;
                record_count += progress.record_count;
            }
            source.release_saved(&progress.position)?;
            mark_count += (batch.header.quality.iter())
                .filter(|dated| dated.quality.has_loss())
                .count();
            let assumptions = batch.header.evidence.assumptions.iter();
            mark_count += assumptions.filter(|stated| matches!(stated.value, Assumption::Meter { compatible, .. } if compatible == Meter::Both.to_bit())).count();
            if arguments.is_verified {
                digest = digest.wrapping_add(digest_batch(batch)?);
            }
        }
    }
    let [decode_ns, encode_ns] = [decode_time, encode_time].map(|time| time.as_nanos() as f64 / record_count as f64);
    println!(
        "{record_count} records: {decode_ns:.1} ns to decode and stage, {encode_ns:.1} ns to encode; \
         {mark_count} marks, digest {digest:016x}"
    );
    Ok(())
}
