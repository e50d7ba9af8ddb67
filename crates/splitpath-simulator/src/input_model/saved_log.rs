//! What the nodes would derive from a link's batches and withdrawals: its bytes, the taps' marks and the proof.

use super::backend::Statement;
use anyhow::Result;
use splitpath_proof::{BatchContext, Conditions, LinkProof, RangeHistory, Rule, unite_marks};
use splitpath_record::time::{INTERVAL_MS, align_down, format_time};
use splitpath_record::{Batch, BatchBuilder, Closure, LinkExporters, SourceProgress, SourceQuality, decode_block};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

pub(super) enum LogEntry {
    Batch(Box<Batch>),
    /// Has the times of the batch's records.
    LostBatch(Vec<Range<u64>>),
    Withdrawal(Range<u64>),
}

#[derive(Default)]
pub(super) struct LogSummary {
    /// Without any mark.
    bytes: Statement,
    /// By the start of the interval.
    qualities: BTreeMap<u64, SourceQuality>,
    /// The starts of the intervals that lack a lost batch. As in the coordinator, no retraction of a tap lifts these marks.
    lost_intervals_ms: BTreeSet<u64>,
    proof: LinkProof,
    history: RangeHistory,
    withdrawal_count: u64,
    watermark_ms: u64,
}

impl LogSummary {
    pub fn from_log(log: &[LogEntry]) -> Result<Self> {
        let mut summary = Self::default();
        for entry in log {
            match entry {
                LogEntry::Batch(batch) => summary.add_batch(batch)?,
                LogEntry::LostBatch(times_ms) => summary.add_lost_batch(times_ms)?,
                LogEntry::Withdrawal(time_ms) => summary.withdraw_records(time_ms),
            }
        }
        Ok(summary)
    }

    fn add_batch(&mut self, Batch { header, payload }: &Batch) -> Result<()> {
        let mut payload = payload.clone();
        for block in &header.blocks {
            decode_block(&payload.split_to(block.length as usize), |record| {
                let (source, time_ms) = (IpAddr::from(record.source.address), record.start_ms..record.end_ms);
                tracing::trace!("piece of {source} in {time_ms:?}: {} bytes", record.byte_count);
                let sample = self.bytes.entry(align_down(record.start_ms, INTERVAL_MS)).or_default();
                sample.bytes[record.direction as usize] += record.byte_count;
            })?;
        }
        for dated in header.quality.iter().filter(|dated| dated.quality.has_loss()) {
            let change = if dated.quality.is_retraction() {
                "lifts"
            } else {
                "marks"
            };
            let [from, to] = [dated.time_ms.start, dated.time_ms.end].map(format_time);
            tracing::info!("a tap {change} {from} to {to}");
            tracing::debug!("{:?}", dated.quality);
        }
        for (slice_ms, quality) in header.quality.iter().flat_map(|dated| dated.iter_slices()) {
            *self.qualities.entry(align_down(slice_ms, INTERVAL_MS)).or_default() += quality;
        }
        if !header.evidence.is_empty() {
            tracing::debug!("{:?}", header.evidence);
        }
        self.watermark_ms = self.watermark_ms.max(header.watermark_ms);
        let context = BatchContext {
            withdrawal_count: self.withdrawal_count,
            watermark_ms: self.watermark_ms,
        };
        self.proof.add_evidence(&header.evidence, context, &mut self.history);
        Ok(())
    }

    fn add_lost_batch(&mut self, times_ms: &[Range<u64>]) -> Result<()> {
        for time_ms in times_ms {
            let starts_ms = (align_down(time_ms.start, INTERVAL_MS)..time_ms.end).step_by(INTERVAL_MS as usize);
            self.lost_intervals_ms.extend(starts_ms);
            self.proof.add_lost_records(time_ms.end);
        }
        let mut builder = BatchBuilder::new(0);
        builder.add_closure(Closure::LostBatch);
        self.add_batch(&builder.finish(&SourceProgress::default()))
    }

    fn withdraw_records(&mut self, time_ms: &Range<u64>) {
        self.lost_intervals_ms.retain(|start_ms| !time_ms.contains(start_ms));
        tracing::trace!("pieces in {time_ms:?} are withdrawn");
        self.bytes.retain(|start_ms, _| !time_ms.contains(start_ms));
        self.qualities.retain(|start_ms, _| !time_ms.contains(start_ms));
        self.history.join_parts();
        (self.proof).withdraw_records(self.withdrawal_count, time_ms.clone(), &self.history);
        self.proof.confirm_withdrawal(self.withdrawal_count);
        self.withdrawal_count += 1;
    }

    pub fn compute_statement(&self, exporters: &LinkExporters, disabled_rules: &[Rule]) -> Statement {
        let findings = self.proof.find_unproven(Conditions {
            exporters,
            watermark_ms: self.watermark_ms,
            ranges_from_ms: 0,
            disabled_rules,
        });
        for finding in findings.iter().filter(|_| disabled_rules.is_empty()) {
            let times_ms = finding.marks_ms.ranges().iter();
            let times = Vec::from_iter(times_ms.map(|time_ms| format_time(time_ms.start)..format_time(time_ms.end)));
            tracing::info!("unproven: {:?} of {:?} in {times:?}", finding.cause, finding.stream);
        }
        if disabled_rules.is_empty() {
            tracing::trace!("{:?}", self.proof);
        }
        let unproven_ms = unite_marks(&findings);
        let mut statement = self.bytes.clone();
        for (&start_ms, sample) in &mut statement {
            let has_tap_mark = (self.qualities.get(&start_ms))
                .is_some_and(|sum| sum.without_retractions().without_unmarked_gaps().has_loss());
            let has_tap_mark = has_tap_mark || self.lost_intervals_ms.contains(&start_ms);
            sample.is_partial = has_tap_mark || unproven_ms.contains(start_ms);
            sample.has_only_tap_marks = has_tap_mark && !unproven_ms.contains(start_ms);
        }
        statement
    }
}
