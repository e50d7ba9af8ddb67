//! The decoder's state between files, for each exporter that `--exporter` has named.

use super::file_times::FileTimes;
use crate::defects::{CollectorOutput, Defects};
use crate::position_encoding::{decode_position, encode_position};
use anyhow::Result;
use bytes::Bytes;
use splitpath_netflow::{Collector, CoverageMonitor};
use splitpath_record::{Ledger, Record};
use std::net::IpAddr;
use std::ops::Range;

const EXPORTER_STATE_TAG: &[u8] = b"E\x01";
/// Precedes a list of addresses, each with a state under `EXPORTER_STATE_TAG`. Since cluster version 5.
const NAMED_STATES_TAG: &[u8] = b"E\x02";
/// Beyond this, the state of the named exporter that was selected longest ago is dropped.
const MAX_INACTIVE_COUNT: usize = 512;

/// The state of the selected exporter, and those of the others.
#[derive(Default)]
pub(super) struct ExporterStates {
    pub current: Collector,
    /// The state of the files that are sent again, and the end of the last one.
    /// `current` has counted their running totals already.
    pub resent: Option<(u64, Collector)>,
    /// `None` until a file has named its exporter.
    address: Option<IpAddr>,
    /// From the one that was selected longest ago. The first one is that of the files before the first name.
    inactive: Vec<Self>,
}

impl ExporterStates {
    /// Makes `current` and `resent` those of the exporter at `address`. A new exporter starts from the state of the
    /// unnamed files, which may have been its own.
    pub fn select_exporter(&mut self, address: IpAddr) {
        if self.address == Some(address) {
            return;
        }
        let mut inactive = std::mem::take(&mut self.inactive);
        let mut selected = match inactive.iter().position(|states| states.address == Some(address)) {
            Some(index) => inactive.remove(index),
            None => {
                let unnamed = inactive.first().unwrap_or(self);
                Self {
                    current: unnamed.current.clone(),
                    resent: unnamed.resent.clone(),
                    address: Some(address),
                    inactive: Vec::new(),
                }
            }
        };
        selected.current.take_link_state(&mut self.current);
        inactive.push(std::mem::replace(self, selected));
        if inactive.len() > MAX_INACTIVE_COUNT {
            inactive.remove(1);
        }
        self.inactive = inactive;
    }

    /// Returns `current` of each exporter, from the one that was selected last.
    pub fn iter_current_states(&self) -> impl Iterator<Item = &Collector> {
        self.iter_exporters().map(|states| &states.current)
    }

    fn iter_exporters(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.inactive.iter().rev())
    }

    /// Makes `resent` fit a file of `time_ms`, and returns what `scan_file` finds under that state. It keeps its history
    /// if the file follows the last one or that of its router, or if all running totals that the file repeats are from messages that it has had.
    /// `first_export_ms` is that of the file's first message.
    pub fn prepare_resent_state(
        &mut self,
        time_ms: Range<u64>,
        first_export_ms: Option<u64>,
        may_repeat_totals: bool,
        withdrawal_count: usize,
        scan_file: impl Fn(&Collector) -> Result<FileTimes>,
    ) -> Result<FileTimes> {
        let mut continued_times = None;
        // The history from before a withdrawal, or from a refused file, is of use only to later files.
        let is_stale = |(end_ms, state): &(u64, Collector)| {
            !state.has_counted_messages()
                && first_export_ms.is_some_and(|export_ms| export_ms < state.get_unknown_until_ms().max(*end_ms))
        };
        if let Some((end_ms, state)) = self.resent.as_ref().filter(|resent| !is_stale(resent)) {
            if may_repeat_totals || time_ms.contains(end_ms) {
                continued_times = Some(scan_file(state)?);
            } else if first_export_ms.is_some() || state.has_repeated_starts() {
                // The files of several routers alternate, and end at different times. The comparison refuses a record
                // whose predecessor the state lacks.
                continued_times = Some(scan_file(state)?).filter(|FileTimes { findings, .. }| {
                    first_export_ms.is_some() && !findings.has_detached_message
                        || state.has_repeated_starts()
                            && findings.overtaken_records.is_empty()
                            && time_ms.start <= *end_ms
                });
            }
        }
        let is_usable = |FileTimes { findings, .. }: &FileTimes| {
            findings.repeated_ends_ms.is_none() || may_repeat_totals && findings.overtaken_count == 0
        };
        let times = match continued_times.filter(is_usable) {
            Some(times) => times,
            None => {
                let mut collector = self.current.clone();
                let mut output = CollectorOutput {
                    records: &mut |_: &Record| {},
                    defects: &mut Defects::default(),
                    source: &"",
                };
                let start_ms = first_export_ms.unwrap_or(u64::MAX).min(time_ms.start);
                collector.mark_history_incomplete(start_ms.max(2) - 1, &mut output);
                collector.inherit_marks(self.resent.take().map(|(_, previous)| previous), withdrawal_count);
                scan_file(&self.resent.insert((0, collector)).1)?
            }
        };
        let unknown_until_ms = times.findings.get_unread_until_ms().unwrap_or(time_ms.end);
        self.resent
            .iter_mut()
            .for_each(|(_, state)| state.extend_unknown_time(unknown_until_ms));
        Ok(times)
    }

    pub fn get_state(&self, is_resent: bool) -> &Collector {
        (self.resent.as_ref().filter(|_| is_resent)).map_or(&self.current, |(_, collector)| collector)
    }

    /// Applies the new withdrawals of `ledger` to the states of all exporters. `live_monitor` is that of the live input.
    pub fn apply_withdrawals(&mut self, ledger: &Ledger, live_monitor: &CoverageMonitor) {
        self.current.apply_withdrawals(ledger, live_monitor);
        if let Some((_, resent)) = &mut self.resent {
            resent.discard_stale_marks(ledger);
        }
        for states in &mut self.inactive {
            states.apply_withdrawals(ledger, live_monitor);
        }
    }

    pub fn has_totals(&self) -> bool {
        self.iter_exporters().any(|states| {
            states.current.has_running_totals()
                || states
                    .resent
                    .as_ref()
                    .is_some_and(|(_, state)| state.has_running_totals())
        })
    }

    /// The totals of resent files are evicted first, because sending their files again restores them.
    pub fn limit_totals(&mut self, mut max_bytes: usize) {
        let inactive = self.inactive.iter_mut().rev();
        let (current, resent): (Vec<_>, Vec<_>) = [(&mut self.current, &mut self.resent)]
            .into_iter()
            .chain(inactive.map(|states| (&mut states.current, &mut states.resent)))
            .unzip();
        let resent = resent.into_iter().flatten().map(|(_, state)| state);
        for state in current.into_iter().chain(resent) {
            state.limit_totals(max_bytes);
            max_bytes -= state.count_totals_bytes();
        }
    }

    pub fn encode(&self) -> Bytes {
        if self.address.is_none() {
            return self.encode_selected();
        }
        let states = self.inactive.iter().chain([self]);
        let encoded = Vec::from_iter(states.map(|states| (states.address, states.encode_selected())));
        encode_position(NAMED_STATES_TAG, &encoded)
    }

    pub fn decode(encoded: &[u8]) -> Result<Self> {
        if !encoded.starts_with(NAMED_STATES_TAG) {
            return Self::decode_selected(encoded);
        }
        let mut inactive = Vec::new();
        for (address, encoded) in decode_position::<Vec<(Option<IpAddr>, Bytes)>>(NAMED_STATES_TAG, encoded)? {
            inactive.push(Self {
                address,
                ..Self::decode_selected(&encoded)?
            });
        }
        let selected = inactive.pop().unwrap_or_default();
        Ok(Self { inactive, ..selected })
    }

    fn encode_selected(&self) -> Bytes {
        if self.current.is_empty() && self.resent.is_none() {
            return Bytes::new();
        }
        let resent = self
            .resent
            .as_ref()
            .map(|(end_ms, collector)| (end_ms, Bytes::from(collector.encode())));
        encode_position(EXPORTER_STATE_TAG, &(Bytes::from(self.current.encode()), resent))
    }

    fn decode_selected(encoded: &[u8]) -> Result<Self> {
        if encoded.is_empty() {
            return Ok(Self::default());
        }
        let content = encoded.strip_prefix(EXPORTER_STATE_TAG).unwrap_or_default();
        if let Ok((_, newer_form @ [_, ..])) = postcard::take_from_bytes::<(&[u8], Option<(u64, &[u8])>)>(content) {
            return Self::decode_selected(newer_form);
        }
        let (current, resent): (Bytes, Option<(u64, Bytes)>) = decode_position(EXPORTER_STATE_TAG, encoded)?;
        let resent = resent
            .map(|(end_ms, encoded)| anyhow::Ok((end_ms, Collector::decode(&encoded)?)))
            .transpose()?;
        Ok(Self {
            current: Collector::decode(&current)?,
            resent,
            ..Self::default()
        })
    }
}
