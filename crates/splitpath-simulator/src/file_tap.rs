//! A tap's records as real files that repeat each other, and the commands that send them.

use crate::input::{OwnedRecord, RecordGroup};
use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_record::Record;
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind, TraceWriter};
use splitpath_tap::{TapConfig, TapObserver, run_tap};
use tempfile::NamedTempFile;

const PART_COUNT: usize = 3;

pub(crate) struct SimulatedFiles {
    /// The files of each command. Every record is in a file that no other file overlaps in start.
    commands: Vec<Vec<NamedTempFile>>,
}

impl SimulatedFiles {
    pub fn new(groups: &[RecordGroup]) -> Self {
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
        let mut commands = Vec::new();
        for part_index in 0..PART_COUNT {
            let [start, end] =
                [part_index, part_index + 1].map(|index| find_boundary(records.len() * index / PART_COUNT));
            commands.push(vec![write_trace(&records[find_boundary(start * 3 / 4)..end])]);
            commands.push(vec![
                write_trace(&records[start..end]),
                write_trace(records[..end].iter().rev()),
            ]);
        }
        Self { commands }
    }

    /// Runs all commands, and then sets the watermark `until_ms`. Returns the number of refusals.
    pub async fn run_commands(
        &self,
        client: &ControlClient,
        config: TapConfig,
        until_ms: u64,
        observer: TapObserver,
    ) -> Result<u64> {
        let mut refusal_count = 0;
        for files in self.commands.iter().chain([&Vec::new()]) {
            let options = FileOptions {
                until_ms: files.is_empty().then_some(until_ms),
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
            match run_tap(
                client.environment().clone(),
                client.clone(),
                config,
                source,
                observer.clone(),
            )
            .await
            {
                Err(error) if error.to_string().contains("the file is refused") => {
                    tracing::debug!("{error}");
                    refusal_count += 1
                }
                result => drop(result?),
            }
        }
        Ok(refusal_count)
    }
}

fn write_trace<'a>(records: impl IntoIterator<Item = &'a Record<'a>>) -> NamedTempFile {
    let write_file = || {
        let mut writer = TraceWriter::new(NamedTempFile::new()?)?;
        records.into_iter().try_for_each(|record| writer.write_record(record))?;
        writer.finish()
    };
    write_file().expect("the temporary directory is writable")
}
