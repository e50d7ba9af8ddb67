//! A tap's records as real files that repeat each other, and the commands that send them.

use crate::export::{create_decode_options, encode_file_messages};
use crate::input::{OwnedRecord, RecordGroup};
use anyhow::Result;
use parking_lot::Mutex;
use splitpath_control::ControlClient;
use splitpath_record::Record;
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind, TraceWriter};
use splitpath_tap::{TapConfig, TapEvent, TapObserver, run_tap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tempfile::NamedTempFile;

const PART_COUNT: usize = 3;
/// How often the operator follows a refusal's advice to send the earlier files again.
const MAX_RESTART_COUNT: u64 = 4;

pub(crate) struct SimulatedFiles {
    /// The record indexes and the files of each command. Every record is in a file that no other file overlaps in start.
    commands: Vec<(Range<usize>, Vec<NamedTempFile>)>,
    /// The record index, start and bytes of each piece that no successful command has had.
    unsent_pieces: Mutex<Vec<(usize, u64, u64)>>,
    /// The start and bytes of each piece of the commands that have reported undecodable sets, and the number of
    /// withdrawals before.
    undecoded_pieces: Mutex<Vec<(u64, u64, usize)>>,
    /// The files are parts of an IPFIX export with running totals and sampling. Otherwise they are binary traces.
    pub is_export: bool,
    /// A command of any run has been refused.
    pub has_refusal: AtomicBool,
}

impl SimulatedFiles {
    pub fn new(groups: &[RecordGroup], is_export: bool) -> Self {
        let mut records = Vec::from_iter(
            groups
                .iter()
                .flat_map(|group| &group.records)
                .map(OwnedRecord::as_record),
        );
        records.sort_by_key(|record| record.start_ms);
        // Equal records count as one if they are in different files.
        let find_boundary = |index: usize| {
            records.get(index).map_or(records.len(), |next| {
                records.partition_point(|record| record.start_ms < next.start_ms)
            })
        };
        let messages = is_export.then(|| encode_file_messages(&records));
        let write_file = |indexes: Range<usize>, may_reverse: bool| match &messages {
            Some(messages) => write_content(&messages[indexes].concat()),
            None if may_reverse => write_trace(records[indexes].iter().rev()),
            None => write_trace(&records[indexes]),
        };
        let mut commands = Vec::new();
        for part_index in 0..PART_COUNT {
            let [start, end] =
                [part_index, part_index + 1].map(|index| find_boundary(records.len() * index / PART_COUNT));
            let overlapping = find_boundary(start * 3 / 4)..end;
            commands.push((overlapping.clone(), vec![write_file(overlapping, false)]));
            commands.push((0..end, vec![write_file(start..end, false), write_file(0..end, true)]));
        }
        let mut pieces = Vec::new();
        for (index, record) in records.iter().enumerate() {
            record.cut_at_intervals(|piece| pieces.push((index, piece.start_ms, piece.byte_count)));
        }
        Self {
            commands,
            unsent_pieces: pieces.into(),
            undecoded_pieces: <_>::default(),
            is_export,
            has_refusal: false.into(),
        }
    }

    pub fn sum_unsent_bytes(&self, time_ms: Range<u64>) -> i128 {
        let pieces = self.unsent_pieces.lock();
        let selected = pieces.iter().filter(|(_, start_ms, _)| time_ms.contains(start_ms));
        selected.map(|&(.., byte_count)| i128::from(byte_count)).sum()
    }

    /// Sums the pieces that may be undecoded, if `is_selected` accepts their start and the number of earlier withdrawals.
    pub fn sum_undecoded_bytes(&self, is_selected: impl Fn(u64, usize) -> bool) -> i128 {
        let pieces = self.undecoded_pieces.lock();
        let selected =
            (pieces.iter()).filter(|&&(start_ms, _, withdrawal_count)| is_selected(start_ms, withdrawal_count));
        selected.map(|&(_, byte_count, _)| i128::from(byte_count)).sum()
    }

    /// Runs all commands, and then sets the watermark `until_ms`. Returns the number of refusals.
    pub async fn run_commands(
        &self,
        client: &ControlClient,
        config: TapConfig,
        until_ms: u64,
        observer: TapObserver,
        count_withdrawals: impl Fn() -> usize,
    ) -> Result<u64> {
        let mut refusal_count = 0;
        let closing_command = (0..0, Vec::new());
        let all_commands = self.commands.iter().chain([&closing_command]);
        let mut commands = all_commands.clone();
        while let Some((indexes, files)) = commands.next() {
            let options = FileOptions {
                until_ms: files.is_empty().then_some(until_ms),
                decode: if self.is_export {
                    create_decode_options()
                } else {
                    <_>::default()
                },
                ..FileOptions::default()
            };
            let source = Box::new(SharedPositionSource::new(
                SourceKind::Files,
                FileSource::open(files, options)?,
            ));
            let config = TapConfig {
                is_live: false,
                ..config.clone()
            };
            let withdrawal_count = count_withdrawals();
            let has_undecodable_sets = Arc::<AtomicBool>::default();
            match run_tap(
                client.environment().clone(),
                client.clone(),
                config,
                source,
                observe_undecodable_sets(observer.clone(), has_undecodable_sets.clone()),
            )
            .await
            {
                Err(error) if error.to_string().contains("the file is refused") => {
                    tracing::debug!("{error}");
                    self.has_refusal.store(true, Ordering::Relaxed);
                    refusal_count += 1;
                    if error.to_string().contains("first send them again") && refusal_count <= MAX_RESTART_COUNT {
                        commands = all_commands.clone();
                    }
                }
                result => {
                    result?;
                    let is_undecoded = has_undecodable_sets.load(Ordering::Relaxed);
                    for (_, start_ms, byte_count) in self
                        .unsent_pieces
                        .lock()
                        .extract_if(.., |(index, ..)| indexes.contains(index))
                    {
                        self.undecoded_pieces.lock().extend(is_undecoded.then_some((
                            start_ms,
                            byte_count,
                            withdrawal_count,
                        )));
                    }
                }
            }
        }
        Ok(refusal_count)
    }
}

/// Returns an observer that also sets `has_undecodable_sets` once a batch reports one.
fn observe_undecodable_sets(observer: TapObserver, has_undecodable_sets: Arc<AtomicBool>) -> TapObserver {
    Arc::new(move |event| {
        if let TapEvent::BatchSent { batch, .. } = event
            && batch
                .header
                .quality
                .iter()
                .any(|dated| dated.quality.undecodable_sets > 0)
        {
            has_undecodable_sets.store(true, Ordering::Relaxed);
        }
        observer(event);
    })
}

fn write_content(content: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().and_then(|file| std::fs::write(&file, content).map(|()| file));
    file.expect("the temporary directory is writable")
}

fn write_trace<'a>(records: impl IntoIterator<Item = &'a Record<'a>>) -> NamedTempFile {
    let write_file = || {
        let mut writer = TraceWriter::new(NamedTempFile::new()?)?;
        records.into_iter().try_for_each(|record| writer.write_record(record))?;
        writer.finish()
    };
    write_file().expect("the temporary directory is writable")
}
