//! Batches whose content is a function of their name, and a check of every query against that content.

use splitpath_log::{Append, Log, LogOptions};
use splitpath_record::time::SLICE_MS;
use splitpath_record::{
    Batch, BatchHeader, BlockInfo, DatedQuality, SavedPrefix, SequenceSet, SourceQuality, StreamId,
};
use splitpath_runtime::memory::MemoryDisk;
use splitpath_runtime::{Disk, Environment, Lane, Message, Network, RequestEncoder, RpcError, os};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

pub const STREAMS: [StreamId; 2] = [StreamId { tap: 0, epoch: 0 }, StreamId { tap: 1, epoch: 3 }];
pub const OPTIONS: LogOptions = LogOptions {
    segment_bytes: 16 << 10,
    min_direct_io_bytes: 2000,
};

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

pub fn create_environment(disk: impl Disk + 'static) -> Environment {
    Environment {
        disk: Arc::new(disk),
        ..os::create_environment(Arc::new(UnusedNetwork))
    }
}

pub async fn open_log(disk: &MemoryDisk) -> Log {
    Log::open(create_environment(disk.clone()), "/log".into(), OPTIONS)
        .await
        .unwrap()
}

/// Returns a disk with a log of several segments that holds batches `0..batch_count` of each stream.
pub async fn create_filled_log(batch_count: u64) -> (MemoryDisk, Log) {
    let disk = MemoryDisk::new(0);
    let log = open_log(&disk).await;
    for sequence in 0..batch_count {
        for stream in STREAMS {
            log.append_batches(create_append(stream, sequence..sequence + 1))
                .await
                .unwrap();
        }
    }
    (disk, log)
}

pub fn list_files(disk: &MemoryDisk, extension: &str) -> Vec<(PathBuf, u64)> {
    disk.list_files()
        .into_iter()
        .filter(|(path, _)| path.extension().is_some_and(|found| found == extension))
        .collect()
}

pub fn create_batch(stream: StreamId, sequence: u64) -> Batch {
    let mut random = fastrand::Rng::with_seed(sequence << 16 | u64::from(stream.tap));
    let mut header = BatchHeader {
        watermark_ms: sequence * SLICE_MS / 4,
        source_position: sequence.to_string().into(),
        quality: Vec::from_iter((random.u64(..8) == 7).then(|| DatedQuality {
            time_ms: 0..SLICE_MS,
            quality: SourceQuality {
                socket_drops: sequence + 1,
                ..SourceQuality::default()
            },
        })),
        ..BatchHeader::default()
    };
    let mut payload = Vec::new();
    for slice_index in sequence / 4..sequence / 4 + random.u64(..4) {
        let block: Vec<u8> = (0..random.usize(1..900)).map(|_| random.u8(..)).collect();
        header.blocks.push(BlockInfo {
            slice_start_ms: slice_index * SLICE_MS,
            is_late: random.u8(..10) == 0,
            length: block.len() as u32,
            checksum: crc32fast::hash(&block),
            ..BlockInfo::default()
        });
        payload.extend(block);
    }
    Batch {
        header,
        payload: payload.into(),
    }
}

/// Returns the append of `sequences` by a tap that has saved all earlier batches.
pub fn create_append(stream: StreamId, sequences: Range<u64>) -> Append {
    let last_saved = sequences.start.checked_sub(1);
    Append {
        stream,
        saved_prefix: last_saved.map(|last| SavedPrefix::from_last_batch(last, &create_batch(stream, last).header)),
        batches: sequences
            .map(|sequence| (sequence, create_batch(stream, sequence)))
            .collect(),
    }
}

pub fn get_held(log: &Log, stream: StreamId) -> SequenceSet {
    log.find_held(stream, &(0..u64::MAX).into())
}

/// Checks that every query returns the original content of every held batch, and of its blocks in `time_ms`.
pub async fn check_content(log: &Log, time_ms: Range<u64>) {
    for (stream, inventory) in log.describe_streams() {
        let held = &inventory.held;
        let batches: Vec<_> = held
            .iter()
            .map(|sequence| (sequence, create_batch(stream, sequence)))
            .collect();
        assert_eq!(log.read_batches(stream, held.clone(), u64::MAX).await.unwrap(), batches);

        let mut expected_blocks = Vec::new();
        let mut expected_quality = Vec::new();
        for (sequence, Batch { header, mut payload }) in batches {
            expected_quality.extend(header.quality.iter().map(|dated| (sequence, dated.clone())));
            expected_blocks.extend(
                header
                    .blocks
                    .iter()
                    .map(|info| (sequence, *info, payload.split_to(info.length as usize))),
            );
        }
        assert_eq!(log.list_quality(stream, held).await.unwrap(), expected_quality);

        expected_blocks.retain(|(_, info, _)| time_ms.contains(&info.slice_start_ms));
        let listed = log.list_blocks(stream, held, time_ms.clone()).await.unwrap();
        let contents = log.read_blocks(&listed).await.unwrap();
        let blocks: Vec<_> = listed
            .iter()
            .zip(contents)
            .map(|(block, content)| (block.sequence, block.info, content))
            .collect();
        assert_eq!(blocks, expected_blocks);
    }
}
