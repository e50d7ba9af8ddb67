//! Turns the spool's entries into the records of one link. Its output is a function of its snapshot and the entries.

use super::LiveOptions;
use super::clock::MAX_CLOCK_DIFFERENCE_MS;
use super::spool_directory::{FORMAT_VERSION, RUN_ID_RANDOM_BITS};
use super::spool_entry::{RunSettings, SpoolEntry};
use super::spool_position::SpoolOffset;
use super::spool_reader::{LaterMessages, SpoolFrame};
use crate::defects::CollectorOutput;
use crate::link_decoder::{LinkFilter, LinkOutput};
use crate::trace::TraceDecoder;
use crate::{Decoder, Defects};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_netflow::{
    Collector, Defect, ExportProgress, Exporter, Handover, InterfaceMapping, LinkSelector, MessageRuns, Observation,
    Output, PipedStreams, RecordOutput, RunBuffer, TextChunk, report_uncounted_totals,
};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{Assumption, LinkExporters, Record, StatedAssumption, with_schema_version};
use std::sync::Arc;

/// Precedes the spool's format version. A snapshot of format 1 is a collector's state alone.
const SNAPSHOT_MAGIC: &[u8] = b"\xff\xff\xff\xffSPS";

#[derive(Clone, Default, Serialize, Deserialize)]
struct PipeState {
    /// The current run has had a message on standard input.
    has_messages: bool,
    streams: PipedStreams,
}

/// What a snapshot holds before the collector's state.
#[derive(Default, Serialize, Deserialize)]
struct SnapshotHeader {
    mappings: Vec<InterfaceMapping>,
    selector: LinkSelector,
    handover: Option<Handover>,
    drained_ms: u64,
    #[serde(with = "splitpath_record::since_v4")]
    pipe: PipeState,
    #[serde(with = "splitpath_record::since_v5")]
    exporters: Arc<LinkExporters>,
    #[serde(with = "splitpath_record::since_v5")]
    exporter_name: Option<String>,
}

/// Where the results of one entry go.
pub(super) struct EntryOutput<'a> {
    pub records: &'a mut dyn RecordOutput,
    pub defects: &'a mut Defects,
    pub progress: &'a mut ExportProgress,
    /// The entry is saved only in part, so its records are needed even if another process saved it.
    pub is_split: bool,
    /// `records` applies the filters of a link group, so the decoder applies none.
    pub is_shared: bool,
}

pub(super) struct SpoolDecoder {
    pub collector: Collector,
    /// Has the mappings of the run that is being read.
    pub filter: LinkFilter,
    /// Present until the sessions of another process are continued.
    pub handover: Option<Handover>,
    /// The later entries arrived after this time.
    pub drained_ms: u64,
    pipe: PipeState,
}

impl SpoolDecoder {
    pub fn new(options: &LiveOptions) -> Self {
        let collector = Collector::new(options.to_collector_settings());
        let mut decoder = Self {
            collector,
            filter: LinkFilter::new(&options.decode),
            handover: None,
            drained_ms: 0,
            pipe: PipeState::default(),
        };
        decoder.set_exporters(Arc::default());
        decoder
    }

    pub fn set_exporters(&mut self, exporters: Arc<LinkExporters>) {
        self.filter.options.exporters = exporters.clone();
        apply_exporters(&mut self.collector, exporters);
    }

    /// `read_shared` returns the link group's snapshot of the same segment, which has the state if `snapshot` lacks it.
    pub fn from_snapshot(
        snapshot: &[u8],
        options: &LiveOptions,
        read_shared: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<Self> {
        let (
            SnapshotHeader {
                mappings,
                selector,
                handover,
                drained_ms,
                pipe,
                exporters,
                exporter_name,
            },
            state,
        ) = match snapshot.strip_prefix(SNAPSHOT_MAGIC) {
            Some([version, content @ ..]) => with_schema_version(*version, || postcard::take_from_bytes(content))?,
            _ => (SnapshotHeader::default(), snapshot),
        };
        let mut filter = LinkFilter {
            selector,
            ..LinkFilter::new(&options.decode)
        };
        filter.options.set_mappings(mappings);
        let collector = if state.is_empty() {
            Collector::decode(&read_shared()?)
        } else {
            Collector::decode(state)
        }?;
        let mut decoder = Self {
            collector,
            filter,
            handover,
            drained_ms,
            pipe,
        };
        decoder.collector.settings.options.exporter_name = exporter_name;
        decoder.set_exporters(exporters);
        Ok(decoder)
    }

    /// Returns whether the next entries can be ones that another process has saved.
    pub fn is_overlapping(&self) -> bool {
        self.handover.as_ref().is_some_and(Handover::is_overlapping)
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        let mut snapshot = self.encode_snapshot_header(&self.filter);
        self.collector.append_state(&mut snapshot);
        snapshot
    }

    /// Returns the snapshot of the link with `filter`, without the collector's state.
    pub fn encode_snapshot_header(&self, filter: &LinkFilter) -> Vec<u8> {
        let header = SnapshotHeader {
            mappings: filter.options.mappings().to_vec(),
            selector: filter.selector.clone_stored_state(),
            handover: self.handover.clone(),
            drained_ms: self.drained_ms,
            pipe: self.pipe.clone(),
            exporters: filter.options.exporters.clone(),
            exporter_name: self.collector.settings.options.exporter_name.clone(),
        };
        let mut snapshot = [SNAPSHOT_MAGIC, &[FORMAT_VERSION]].concat();
        postcard::to_extend(&header, &mut snapshot).expect("a snapshot is serializable");
        snapshot
    }

    /// Takes the message of `frame` and those after it while they are steady and `may_join` accepts their ends and
    /// payloads. Returns them with the end of the last one, or `None` if `frame` must be decoded on its own.
    pub fn gather_runs<'a>(
        &mut self,
        (frame, later): (&SpoolFrame<'a>, LaterMessages<'a>),
        may_join: impl Fn(SpoolOffset, &[u8]) -> bool,
    ) -> Option<(MessageRuns<'a>, SpoolOffset)> {
        let Some(SpoolEntry::Message { exporter, received_ms }) = frame.entry else {
            return None;
        };
        let mut runs = MessageRuns::new(get_max_run_row_count() as u32);
        let mut accept_message = |end, message: (Exporter, &'a [u8], u64)| {
            may_join(end, message.1) && self.collector.append_to_runs(&mut runs, message)
        };
        let is_steady = self.handover.is_none()
            && self.filter.options.has_input()
            && accept_message(frame.end, (exporter, frame.payload, received_ms));
        let end = is_steady.then(|| later.read_while(accept_message))?;
        Some((runs, end))
    }

    /// Decodes the `runs` that begin with `frame`, or else that alone, and states the mapping of their records. Returns
    /// the watermark that then holds, or 0.
    pub fn decode_frames(
        &mut self,
        frame: SpoolFrame,
        runs: Option<MessageRuns>,
        options: &LiveOptions,
        output: EntryOutput,
    ) -> Result<u64> {
        let arrival_ms = match frame.entry {
            Some(SpoolEntry::Message { received_ms, .. }) => received_ms,
            _ => self.drained_ms,
        };
        let started_ms = frame.end.segment.run_id >> RUN_ID_RANDOM_BITS;
        let (records, is_shared) = (output.records, output.is_shared);
        let output = EntryOutput {
            records: &mut *records,
            defects: &mut *output.defects,
            progress: &mut *output.progress,
            ..output
        };
        let watermark_ms = self.decode_input(frame, runs, options, output)?;
        let stated = StatedAssumption {
            stream: <_>::default(),
            export_time_ms: arrival_ms..=arrival_ms,
            record_time_ms: 0..0,
            value: Assumption::AppliedMapping {
                digest: <_>::default(),
                started_ms,
            },
        };
        let filter = &mut self.filter;
        if is_shared {
            records.state_assumption(stated);
        } else if filter.options.has_input() {
            filter.findings.evidence.state_assumption(&filter.options, stated);
        } else {
            filter.findings.evidence = <_>::default();
        }
        Ok(watermark_ms)
    }

    fn decode_input(
        &mut self,
        frame: SpoolFrame,
        runs: Option<MessageRuns>,
        options: &LiveOptions,
        output: EntryOutput,
    ) -> Result<u64> {
        // The budget is that of this process, also for the input of earlier ones.
        self.collector.settings.options.totals_memory_mib = options.decode.exporter.totals_memory_mib;
        let Some(runs) = runs else {
            return self.decode_entry(frame.entry, frame.payload, options, output);
        };
        let Self { collector, filter, .. } = self;
        let records: &mut dyn RecordOutput = if output.is_shared {
            output.records
        } else {
            &mut LinkOutput {
                filter,
                records: output.records,
            }
        };
        for run in runs.runs {
            let run_output = &mut CollectorOutput {
                records,
                defects: output.defects,
                source: &{ run.exporter },
            };
            output.progress.decode_run(collector, run, run_output);
            report_uncounted_totals(collector, run_output);
        }
        Ok(0)
    }

    /// Returns the watermark that holds after `entry`, or 0 if it states none. `entry` is `None` for damaged bytes.
    pub fn decode_entry(
        &mut self,
        entry: Option<SpoolEntry>,
        payload: &[u8],
        options: &LiveOptions,
        EntryOutput {
            records,
            defects,
            progress,
            is_split,
            is_shared,
        }: EntryOutput,
    ) -> Result<u64> {
        let Self {
            collector,
            filter,
            handover,
            drained_ms,
            pipe,
        } = self;
        let entry = entry.map(SpoolEntry::into_current_format);
        if let Some(SpoolEntry::Start(RunSettings { mappings, .. }) | SpoolEntry::Mappings(mappings)) = &entry {
            let had_input = filter.options.has_input();
            filter.options.set_mappings(mappings.clone());
            if had_input {
                progress.update_sequences(collector);
            }
            if !had_input || !filter.options.has_input() {
                progress.mark_sessions_omitted();
            }
        }
        if let Some(SpoolEntry::Start(settings)) = &entry {
            *drained_ms = settings.started_ms;
            pipe.has_messages = false;
            filter.selector.begin_run();
        }
        // The losses and watermarks of a run without this link say nothing about it.
        let has_input = filter.options.has_input();
        let (defects, progress) = if has_input {
            (defects, progress)
        } else {
            (&mut Defects::default(), &mut ExportProgress::default())
        };
        // Where another process has saved its own copy of the input, only new messages can show a loss.
        let is_in_overlap = handover
            .as_ref()
            .is_some_and(|handover| handover.covers_arrival_time(*drained_ms));
        let is_local_loss = matches!(
            entry,
            None | Some(SpoolEntry::Defects(_) | SpoolEntry::Start(_) | SpoolEntry::Stopped)
        );
        let defects = if is_in_overlap && is_local_loss {
            &mut Defects::default()
        } else {
            defects
        };
        let records: &mut dyn RecordOutput = if is_shared {
            records
        } else {
            &mut LinkOutput { filter, records }
        };
        let output = &mut CollectorOutput {
            records,
            defects,
            source: &"spool",
        };
        let lists_unrepeated_ends = options.decode.link.coverage.lists_unrepeated_ends;
        let mut watermark_ms = 0;
        match entry {
            None => {
                let cause = format!("{} bytes are damaged", payload.len());
                output.report_defect(&Defect::from_undecodable(&cause, payload));
            }
            Some(SpoolEntry::Start(settings)) => {
                progress.add_start(settings.started_ms);
                collector.close_interrupted_streams(output);
                // Format 1 has no start time.
                if settings.started_ms > 0 {
                    collector.limit_wait_starts(settings.started_ms);
                }
                let exporters = std::mem::replace(&mut collector.settings, settings.collector)
                    .options
                    .exporters;
                apply_exporters(collector, exporters);
            }
            Some(SpoolEntry::ExporterName(name)) => {
                collector.settings.options.exporter_name = Some(name);
                apply_exporters(collector, collector.settings.options.exporters.clone());
            }
            Some(SpoolEntry::Message { exporter, received_ms }) => {
                let output = &mut CollectorOutput {
                    records,
                    defects,
                    source: &exporter,
                };
                if exporter == Exporter::Local && !std::mem::replace(&mut pipe.has_messages, true) {
                    pipe.streams.begin_stream(collector, payload);
                }
                let message = (exporter, payload, received_ms);
                if handover
                    .as_mut()
                    .is_none_or(|handover| !handover.skip_saved_message(collector, progress, message, is_split, output))
                {
                    progress.decode_message(collector, message, output);
                }
            }
            // During a handover, the other process may have saved the message for this link.
            Some(SpoolEntry::ForwardedMessage(_)) if handover.as_ref().is_some_and(Handover::is_overlapping) => {}
            Some(SpoolEntry::ForwardedMessage(exporter)) => {
                collector.decode_forwarded_message(exporter, payload, output)
            }
            Some(SpoolEntry::Closed(exporter)) => {
                progress.close_exporter(exporter, collector);
                collector.close_exporter(exporter, output);
            }
            Some(SpoolEntry::Interrupted(exporter)) => {
                progress.interrupt_exporter(exporter, *drained_ms, collector);
                collector.close_exporter(exporter, output);
            }
            Some(SpoolEntry::Records) => decode_trace(
                payload,
                &[],
                TextChunk::new(progress, &collector.settings.options.exporters, lists_unrepeated_ends),
                output,
                progress,
                *drained_ms,
            )?,
            Some(SpoolEntry::ObservedRecords(observations)) => decode_trace(
                payload,
                &observations,
                TextChunk::new(progress, &collector.settings.options.exporters, lists_unrepeated_ends),
                output,
                progress,
                *drained_ms,
            )?,
            Some(SpoolEntry::Assumptions(assumptions)) => assumptions
                .into_iter()
                .for_each(|stated| output.state_assumption(stated)),
            Some(SpoolEntry::TextTotals(known_until_ms)) => progress.begin_text_totals(known_until_ms),
            Some(SpoolEntry::TextEnd(end)) => progress.add_text_end(end),
            Some(SpoolEntry::Defects(quality)) => output.defects.quality += quality,
            Some(SpoolEntry::Drained(time_ms)) => {
                // Only in an overlap can the position be later without a step of the clock.
                if std::mem::replace(drained_ms, time_ms) > time_ms + MAX_CLOCK_DIFFERENCE_MS
                    || !handover.as_ref().is_some_and(Handover::is_overlapping)
                {
                    progress.limit_arrival_times(time_ms);
                }
                handover.take_if(|handover| !handover.advance_to(collector, progress, time_ms, output));
                collector.discard_gaps(time_ms);
                let pending_since_ms = handover.as_ref().and_then(Handover::get_oldest_pending_ms);
                let decoded_until_ms = collector
                    .expire_pending_sets(time_ms, output)
                    .min(pending_since_ms.unwrap_or(time_ms));
                if let Some(delay) = &options.declared_delay {
                    delay.update_delay(collector.iter_flow_streams(time_ms.saturating_sub(HOUR_MS)), time_ms);
                }
                watermark_ms = progress.advance_to(time_ms, options.compute_watermark_ms(decoded_until_ms), output);
            }
            Some(SpoolEntry::ClockStep(step)) => {
                step.shift_time(drained_ms);
                collector.apply_clock_step(step);
                progress.apply_clock_step(step);
                if let Some(handover) = handover {
                    handover.apply_clock_step(step);
                }
            }
            Some(SpoolEntry::DatedDefects(qualities)) => output.defects.dated_quality.extend(qualities),
            Some(SpoolEntry::Stopped) => {
                collector.report_open_gaps(output);
                collector.discard_gaps(u64::MAX);
                progress.update_sequences(collector);
                progress.report_listening_gaps(output);
                progress.stop_text_stream();
            }
            Some(SpoolEntry::End(final_watermark_ms)) => {
                progress.close_text_stream();
                collector.expire_pending_sets(u64::MAX, output);
                watermark_ms = final_watermark_ms;
            }
            Some(SpoolEntry::Group { .. } | SpoolEntry::Padding | SpoolEntry::Mappings(_)) => {}
            Some(SpoolEntry::StartV1(_) | SpoolEntry::DefectsV1(_) | SpoolEntry::ObservedRecordsV3(_)) => {
                unreachable!("into_current_format replaces these")
            }
        }
        report_uncounted_totals(
            collector,
            &mut CollectorOutput {
                records,
                defects,
                source: &"spool",
            },
        );
        if !has_input {
            filter.findings.evidence.finished.clear();
        }
        Ok(if has_input { watermark_ms } else { 0 })
    }
}

/// Returns the limit on the rows of one `SpoolDecoder::gather_runs`. Their records are a small part of a batch.
pub(super) fn get_max_run_row_count() -> usize {
    (splitpath_limits::get_limits().target_batch_bytes / 4096).min(4096)
}

fn apply_exporters(collector: &mut Collector, exporters: Arc<LinkExporters>) {
    // The source has checked the name of its own run. That of an earlier run can have lost its profile.
    if let Err(error) = collector.settings.options.set_exporters(exporters) {
        tracing::debug!("{error:#}");
    }
}

/// Emits the records of `trace`, which arrived after `received_ms`, the first ones with their `observations`.
fn decode_trace(
    mut trace: &[u8],
    observations: &[(Observation, u8)],
    mut chunk: TextChunk,
    output: &mut dyn Output,
    progress: &mut ExportProgress,
    received_ms: u64,
) -> Result<()> {
    let mut observations = observations.iter();
    let mut buffer = None;
    let mut emit_record = |record: &Record| {
        chunk.add_record(record);
        match observations.next() {
            Some(&(observation, flags)) => {
                let buffer = buffer.get_or_insert_with(RunBuffer::default);
                output.emit_exported_run(&buffer.create_run(record, &observation.with_flags(flags)))
            }
            None => output.emit_record(record),
        }
    };
    let mut decoder = TraceDecoder::default();
    while let length @ 1.. = decoder.decode_unit(trace, true, &mut emit_record)? {
        trace = &trace[length..];
    }
    chunk.update_progress(progress, received_ms, output);
    Ok(())
}
