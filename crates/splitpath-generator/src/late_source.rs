//! A source that delivers some of its records behind its watermark.

use crate::{GeneratorSource, LatenessModel, Trace, TruthHandle};
use anyhow::{Context, Result};
use splitpath_record::{BatchBuilder, Record, Source, SourceProgress};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A record without its evidence, and that evidence.
type OwnedRecord = (Record<'static>, [Box<[u8]>; 3]);

/// One tap of a trace. It holds the late records in memory, and generates them again when it resumes.
pub struct LateSource {
    trace: Arc<Trace>,
    tap_index: usize,
    source: GeneratorSource,
    lateness: LatenessModel,
    /// By arrival time.
    held_records: BTreeMap<u64, Vec<OwnedRecord>>,
    /// The late records with an arrival time up to this one are delivered.
    delivered_ms: u64,
}

impl LateSource {
    pub fn new(trace: &Arc<Trace>, tap_index: usize, lateness: impl Into<LatenessModel>) -> Self {
        Self {
            trace: trace.clone(),
            tap_index,
            source: GeneratorSource::new(trace.clone(), tap_index),
            lateness: lateness.into(),
            held_records: BTreeMap::new(),
            delivered_ms: 0,
        }
    }

    pub fn get_truth_handle(&self) -> TruthHandle {
        self.source.get_truth_handle()
    }
}

fn hold_record(held_records: &mut BTreeMap<u64, Vec<OwnedRecord>>, arrival_ms: u64, record: &Record) {
    let without_evidence = Record {
        app_protocol: b"",
        server_name: b"",
        content_type: b"",
        ..*record
    };
    let evidence = [record.app_protocol, record.server_name, record.content_type].map(Box::from);
    held_records
        .entry(arrival_ms)
        .or_default()
        .push((without_evidence, evidence));
}

impl Source for LateSource {
    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        let (source_position, delivered_ms) = match position {
            [] => (position, &[0; 8]),
            _ => position.split_last_chunk().context("the position is truncated")?,
        };
        self.source.resume_from(source_position, watermark_ms)?;
        self.delivered_ms = u64::from_le_bytes(*delivered_ms);
        self.held_records.clear();
        self.trace
            .generate_records(self.tap_index, 0..self.source.elapsed_ms, |record| {
                let arrival_ms = self.lateness.find_arrival_ms(record);
                if let Some(arrival_ms) = arrival_ms.filter(|&time_ms| time_ms > self.delivered_ms) {
                    hold_record(&mut self.held_records, arrival_ms, record);
                }
            });
        Ok(())
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let mut progress = self.source.read_until(u64::MAX, max_record_count, |record| {
            match self.lateness.find_arrival_ms(record) {
                Some(arrival_ms) => hold_record(&mut self.held_records, arrival_ms, record),
                None => builder.push(record),
            }
        });
        // Records that are generated later arrive at the watermark or later, and so after `delivered_ms`.
        let limit_ms = if progress.is_finished {
            u64::MAX
        } else {
            progress.watermark_ms
        };
        let mut late_count = 0;
        while late_count < max_record_count
            && let Some(entry) = self.held_records.first_entry().filter(|entry| *entry.key() < limit_ms)
        {
            self.delivered_ms = *entry.key();
            for (record, [app_protocol, server_name, content_type]) in &entry.remove() {
                builder.push(&Record {
                    app_protocol,
                    server_name,
                    content_type,
                    ..*record
                });
                late_count += 1;
            }
        }
        // Held records count when they are generated. After the trace's end, the tap's rate spreads the rest over time.
        progress.record_count = progress.record_count.max(late_count as u64);
        progress.watermark_ms =
            (progress.watermark_ms + self.lateness.tap_delay_ms).min(self.trace.get_final_watermark_ms());
        progress.position = [&progress.position[..], &self.delivered_ms.to_le_bytes()]
            .concat()
            .into();
        progress.is_finished &= self.held_records.is_empty();
        Ok(progress)
    }
}
