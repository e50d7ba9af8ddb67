//! Measures the log's operations whose cost grows with the retained segments, and appends during an expiry.
//!
//! Arguments: a new directory on tmpfs, and the segment count (15,600 for 3 days at 62,500 flows/s per node). Each
//! segment is tiny, but is summarized like a real one: it has batches of the home tap and of one of 8 other taps.

use splitpath_log::{Append, Expiry, Log, LogOptions};
use splitpath_record::{Batch, BatchHeader, BlockInfo, SequenceSet, StreamId};
use splitpath_runtime::{Lane, Message, Network, RequestEncoder, RpcError, os};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A tap moves its second copy every 5 minutes, in which a node fills this many segments.
const SEGMENTS_PER_ROTATION: u64 = 18;
/// The floor advances by the distance between two old checkpoints, which is about this fraction of the retention.
const EXPIRED_DIVISOR: u64 = 24;

struct UnusedNetwork;

impl Network for UnusedNetwork {
    fn send_request(
        &self,
        _: &str,
        _: Lane,
        _: u16,
        _: RequestEncoder,
    ) -> futures::future::BoxFuture<'_, Result<Message, RpcError>> {
        unreachable!("the log does not use the network")
    }
}

fn create_append(tap: u16, sequence: u64, length: usize) -> Append {
    let payload = vec![1; length];
    let block = BlockInfo {
        slice_start_ms: sequence / 2 * 30_000,
        length: length as u32,
        checksum: crc32fast::hash(&payload),
        ..BlockInfo::default()
    };
    let header = BatchHeader {
        blocks: vec![block],
        ..BatchHeader::default()
    };
    let payload = payload.into();
    Append {
        stream: StreamId { tap, epoch: 0 },
        saved_prefix: None,
        batches: vec![(sequence, Batch { header, payload })],
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (directory, segment_count): (_, u64) = (&arguments[0], arguments[1].parse()?);
    let options = LogOptions {
        segment_bytes: 1024,
        min_direct_io_bytes: u64::MAX,
    };
    let open_log = || {
        Log::open(
            os::create_environment(Arc::new(UnusedNetwork)),
            directory.into(),
            options,
        )
    };
    let log = open_log().await?;
    for sequence in 0..segment_count {
        let other_tap = 1 + (sequence / SEGMENTS_PER_ROTATION % 8) as u16;
        log.append_batches(create_append(other_tap, sequence, 10)).await?;
        log.append_batches(create_append(0, sequence, 1024)).await?;
    }
    drop(log);
    let started_at = Instant::now();
    let log = open_log().await?;
    println!("{segment_count} segments: open {:?}", started_at.elapsed());
    let started_at = Instant::now();
    (0..20).for_each(|_| _ = std::hint::black_box(log.get_disk_bytes()));
    println!("get_disk_bytes {:?}", started_at.elapsed() / 20);
    let started_at = Instant::now();
    let newest = SequenceSet::from(segment_count - 1..segment_count);
    (0..20).for_each(|_| drop(log.limit_block_count(StreamId { tap: 0, epoch: 0 }, &newest, &(0..u64::MAX), 1 << 15)));
    println!("limit_block_count {:?}", started_at.elapsed() / 20);

    let expired = SequenceSet::from(0..segment_count / EXPIRED_DIVISOR);
    let expiry = Expiry {
        sequences: (0..9)
            .map(|tap| (StreamId { tap, epoch: 0 }, expired.clone()))
            .collect(),
        ..Expiry::default()
    };
    let (expiring_log, started_at) = (log.clone(), Instant::now());
    let task = tokio::spawn(async move { expiring_log.expire_batches(expiry).await.map(|()| started_at.elapsed()) });
    let mut latencies = Vec::new();
    while !task.is_finished() {
        let append = create_append(0, segment_count + latencies.len() as u64, 10);
        let started_at = Instant::now();
        log.append_batches(append).await?;
        latencies.push(started_at.elapsed());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    latencies.sort();
    println!(
        "expiry of {} segments {:?}; {} appends meanwhile: median {:?}, worst {:?}",
        expired.len(),
        task.await??,
        latencies.len(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() - 1]
    );
    Ok(std::fs::remove_dir_all(directory)?)
}
