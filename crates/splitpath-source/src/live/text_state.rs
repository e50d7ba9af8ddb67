//! Carries the flows of nfdump's rows on standard input from one run to the next.
//!
//! Input that is piped in again must give the same records, so that they are left out. Its first record identifies it.

use super::POLL_TIMEOUT;
use super::intake::Intake;
use super::spool_entry::SpoolEntry;
use crate::detection::create_format_decoder;
use crate::{Decoder, MAX_UNIT_BYTES};
use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use splitpath_netflow::{Collector, MAX_ROW_OVERLAP_MS};
use splitpath_record::Record;
use splitpath_record::framing::{encode_prefix, split_frame};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64;

const FILE_NAME: &str = "text-state-1";
const MAX_RUN_COUNT: usize = 4096;
/// How long input that repeats stored rows waits for the cluster to list the withdrawals, with its wait for the profiles.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long nfdump's rows wait for the link's profiles.
const PROFILE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default, Serialize, Deserialize)]
struct StoredTextState {
    /// The digest of each run's first record, and whether that run began without flows. The latest run is last.
    runs: Vec<(u64, bool)>,
    /// The encoded collector before the latest run, or nothing.
    previous_state: Vec<u8>,
    state: Vec<u8>,
}

pub(super) struct TextState<'a> {
    intake: &'a Arc<Intake>,
    /// The input so far, until it has a record.
    leading_bytes: Option<Vec<u8>>,
    /// Present if the input has nfdump's rows. It lacks only the `state` after this run.
    stored: Option<StoredTextState>,
    /// The latest end that the initial state covers, until a `TextTotals` entry has stated it.
    known_until_ms: Option<u64>,
}

impl<'a> TextState<'a> {
    pub fn new(intake: &'a Arc<Intake>) -> Self {
        Self {
            intake,
            leading_bytes: Some(Vec::new()),
            stored: None,
            known_until_ms: None,
        }
    }

    /// Must see the `added` input before `decoder` does. Gives `decoder` its state before its first record.
    pub fn add_input(&mut self, added: &[u8], is_last: bool, decoder: &mut dyn Decoder) -> Result<()> {
        let Some(mut leading_bytes) = self.leading_bytes.take() else {
            return Ok(());
        };
        leading_bytes.extend_from_slice(added);
        match self.digest_first_record(&leading_bytes, is_last) {
            Some((first_record, true)) => {
                let started_at = Instant::now();
                self.wait_for_profiles();
                let withdrawal_timeout = WITHDRAWAL_TIMEOUT.saturating_sub(started_at.elapsed());
                self.restore_state(first_record, &leading_bytes, decoder, withdrawal_timeout)?
            }
            Some((_, false)) => {}
            // The run then begins without state, and its totals are marked.
            None if leading_bytes.len() > MAX_UNIT_BYTES => self.known_until_ms = Some(0),
            None => self.leading_bytes = Some(leading_bytes),
        }
        Ok(())
    }

    /// The pipe holds the further input meanwhile. Rows that are decoded without the profiles state their assumptions.
    fn wait_for_profiles(&self) {
        let deadline = Instant::now() + PROFILE_TIMEOUT;
        while self.intake.declared_options.lock().is_none() && !self.intake.is_stopping() && Instant::now() < deadline {
            std::thread::sleep(POLL_TIMEOUT);
        }
    }

    /// Returns its digest and its end, and whether the record has come through a collector.
    fn digest_first_record(&self, mut input: &[u8], is_last: bool) -> Option<((u64, u64), bool)> {
        let mut decoder = create_format_decoder(input, &self.intake.options.decode);
        let mut digest = None;
        while digest.is_none() {
            let digest_record = &mut |record: &Record| {
                let key = (
                    record.source.address,
                    record.source.port,
                    record.destination.address,
                    record.destination.port,
                );
                let fields = (key, record.start_ms, record.end_ms, record.byte_count);
                digest = digest.or(postcard::to_vec(&fields)
                    .ok()
                    .map(|encoded| (xxh3_64(&encoded), record.end_ms)));
            };
            let length = decoder
                .decode_unit(input, is_last, digest_record)
                .unwrap_or_else(|invalid| invalid.length);
            input = input.get(length..).filter(|_| length > 0)?;
        }
        Some((
            digest?,
            inspect_collector(decoder.as_mut(), |collector| !collector.is_empty()),
        ))
    }

    fn restore_state(
        &mut self,
        (digest, end_ms): (u64, u64),
        input: &[u8],
        decoder: &mut dyn Decoder,
        withdrawal_timeout: Duration,
    ) -> Result<()> {
        let directory = &self.intake.directory;
        let content = directory
            .disk
            .read_file(&directory.path.join(FILE_NAME))
            .unwrap_or_default();
        let mut stored: StoredTextState =
            (split_frame(&content, 0).and_then(|(content, _)| postcard::from_bytes(content).ok())).unwrap_or_default();
        let run_index = stored.runs.iter().position(|run| run.0 == digest);
        match run_index {
            None => stored.previous_state = std::mem::take(&mut stored.state),
            Some(index) if index + 1 == stored.runs.len() => {}
            Some(index) if stored.runs[index].1 => stored.previous_state.clear(),
            Some(_) => bail!(
                "an earlier run than the previous one has begun with the same record, and the state of its flows is gone; \
                 give these rows to the tap as a file"
            ),
        }
        stored.runs.retain(|run| run.0 != digest);
        stored.runs.drain(..stored.runs.len().saturating_sub(MAX_RUN_COUNT));
        let mut collector = Collector::decode(&stored.previous_state).unwrap_or_default();
        stored.runs.push((digest, collector.is_empty()));
        let is_old = end_ms + MAX_ROW_OVERLAP_MS < collector.get_row_clock_ms();
        if run_index.is_none() && is_old && !self.continues_rows(input, collector.clone()) {
            // The stored totals would hide those of older rows, such as withdrawn ones.
            self.known_until_ms = Some(0);
            return Ok(());
        }
        self.known_until_ms = Some(collector.get_latest_row_ms());
        let (intake, deadline) = (self.intake.clone(), OnceLock::new());
        collector.begin_piped_run(Arc::new(move |time_ms| {
            may_be_withdrawn(
                &intake,
                time_ms,
                *deadline.get_or_init(|| Instant::now() + withdrawal_timeout),
            )
        }));
        decoder.swap_collector(&mut collector);
        self.stored = Some(stored);
        Ok(())
    }

    /// Returns whether the old rows of `input` are those of idle flows, which `collector` has not had yet.
    fn continues_rows(&self, mut input: &[u8], mut collector: Collector) -> bool {
        let options = &self.intake.options.decode;
        let latest_ms = collector.get_row_clock_ms();
        let mut decoder = create_format_decoder(input, options);
        decoder.swap_collector(&mut collector);
        let mut ends_ms = Vec::new();
        while let length @ 1.. = decoder
            .decode_unit(input, false, &mut |record: &Record| ends_ms.push(record.end_ms))
            .unwrap_or_else(|invalid| invalid.length)
        {
            input = input.get(length..).unwrap_or_default();
        }
        decoder.swap_collector(&mut collector);
        ends_ms.sort_unstable();
        if ends_ms.is_empty() || collector.take_file_findings().repeated_ends_ms.is_some() {
            false
        } else {
            // Input of an old time can repeat totals in a later read.
            ends_ms[ends_ms.len() / 2] + MAX_ROW_OVERLAP_MS >= latest_ms && ends_ms[ends_ms.len() - 1] > latest_ms
        }
    }

    /// Must precede the entry with the records that `decoder` has just emitted.
    pub fn announce_totals(&mut self, decoder: &mut dyn Decoder) {
        if let Some(time_ms) = self
            .known_until_ms
            .take_if(|_| inspect_collector(decoder, Collector::has_running_totals))
        {
            self.intake.append_entry(&SpoolEntry::TextTotals(time_ms), &[]);
        }
    }

    /// Stores as much of the state of `decoder` as later rows can depend on. Without it, the next run marks its totals.
    pub fn store_state(self, decoder: &mut dyn Decoder) {
        let state = inspect_collector(decoder, |collector| match collector.has_continued_flows() {
            true => collector.encode(),
            false => collector.copy_row_scaling().encode(),
        });
        if let Some(stored) = self.stored {
            let content = postcard::to_vec(&StoredTextState { state, ..stored }).expect("the state is serializable");
            let directory = &self.intake.directory;
            let path = directory.path.join(FILE_NAME);
            if let Err(error) = directory
                .disk
                .replace_file(&path, &[&encode_prefix(&content, 0)[..], &content].concat())
            {
                tracing::warn!("cannot write {}: {error}", path.display());
            }
        }
    }
}

/// Waits until `deadline` for the list of withdrawals. The pipe holds the further input meanwhile. Without that list, the
/// comparison with the saved records decides.
fn may_be_withdrawn(intake: &Intake, time_ms: Range<u64>, deadline: Instant) -> bool {
    while intake.withdrawn_ms.get().is_none() && !intake.is_stopping() && Instant::now() < deadline {
        std::thread::sleep(POLL_TIMEOUT);
    }
    (intake.withdrawn_ms.get()).is_none_or(|withdrawn_ms| !withdrawn_ms.is_disjoint(&time_ms.into()))
}

fn inspect_collector<T>(decoder: &mut dyn Decoder, inspect: impl FnOnce(&Collector) -> T) -> T {
    let mut collector = Collector::default();
    decoder.swap_collector(&mut collector);
    let result = inspect(&collector);
    decoder.swap_collector(&mut collector);
    result
}
