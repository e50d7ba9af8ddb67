//! Applies the rules to one chunk of rows in their order, and emits the result.

use super::as_numbers::read_as_numbers;
use super::columns::{FlowColumns, Scale};
use super::export_delay::SteadyDelay;
use super::keys::read_keys;
use super::lookups::HalfLookups;
use super::non_ip_frames::find_non_ip_rows;
use super::reverse_times::{has_reverse_times, read_reverse_times};
use super::roles::read_flags_and_roles;
use super::times::{are_times_valid, lacks_boot_time, lacks_times, mark_future_rows, read_times};
use crate::continuation::InterimRules;
use crate::counters::{CounterKind, CounterLayout, has_unequal_post_bytes};
use crate::element::Target;
use crate::evidence::{ApplicationNames, read_evidence};
use crate::interim::InterimTable;
use crate::link::row_group::RowBits;
use crate::message::ExportTime;
use crate::observation::{RouterPath, apply_dropped_bytes, read_paths, read_reverse_paths};
use crate::profile::ExporterProfile;
use crate::session_table::SessionIdentity;
use crate::values::{CHUNK_ROW_COUNT, RowChunk, SetReader, collect_bits};
use crate::warning::Warning;
use crate::{Defect, DefectKind, ExportedRun, ExporterOptions, Output};
use anyhow::{Result, anyhow};
use fearless_simd::{Level, Simd, dispatch};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{
    Address, Assumption, DatedQuality, Direction, ExportStream, ROW_CAPACITY, RecordColumns, RecordRun, RowSelection,
    SelectedRow, SourceQuality, StatedAssumption, cover_times, is_below_ip_size,
};
use std::cell::RefCell;
use std::hint::select_unpredictable;
use std::net::IpAddr;

/// The presumed time from the end of a record to its export.
const EXPORT_DELAY_MS: u64 = 60_000;

thread_local! {
    static BUFFERS: RefCell<Box<(FlowColumns, HalfLookups)>> = RefCell::default();
}

/// Where the flows of one exporter's observation domain go.
pub(crate) struct FlowDestination<'a> {
    pub options: &'a ExporterOptions,
    pub interim_table: &'a mut InterimTable,
    pub exporter: Option<Address>,
    pub domain: u32,
    pub identity: SessionIdentity,
    pub stream: ExportStream,
    pub output: &'a mut dyn Output,
}

impl FlowDestination<'_> {
    /// States that each link's records of the current message, which has `export_ms`, depend on `value`.
    pub fn assume(&mut self, value: Assumption, export_ms: u64) {
        self.assume_at(value, export_ms, 0..0);
    }

    /// Returns the interval that an option or a profile gives the records of `export_ms`.
    #[inline]
    pub fn find_sampling_interval(&self, export_ms: u64) -> Option<u32> {
        self.options.find_sampling_interval(self.stream, export_ms)
    }

    /// Like `assume`, for the records of `record_time_ms`.
    pub fn assume_at(&mut self, value: Assumption, export_ms: u64, record_time_ms: std::ops::Range<u64>) {
        self.output.state_assumption(StatedAssumption {
            stream: self.stream,
            export_time_ms: export_ms..=export_ms,
            record_time_ms,
            value,
        });
    }
}

/// What applies to all records of a set.
pub(crate) struct SetContext<'a> {
    pub time: ExportTime,
    /// The exporter's address according to its options.
    pub stated_exporter: Option<IpAddr>,
    pub boot_ms: Option<u64>,
    pub active_timeout_ms: Option<u64>,
    /// The export time at the end of the latest sequence gap, or 0.
    pub loss_end_ms: u64,
    /// See `Metadata::latest_skip_ms`.
    pub latest_skip_ms: u64,
    pub application_names: &'a ApplicationNames,
    /// The records come from another collector, which has converted their times and merged the flags of both halves.
    pub is_collected: bool,
    /// See [`InterimRules::type_of_service`].
    pub type_of_service: u8,
}

/// Converts the chunks of one set.
pub(crate) struct FlowConverter<'a, 'b> {
    pub destination: &'a mut FlowDestination<'b>,
    pub profile: &'a mut ExporterProfile,
    pub context: SetContext<'a>,
}

impl FlowConverter<'_, '_> {
    /// Emits the records of the current chunk of `reader`. `scales` has one element for each row, or one for all.
    ///
    /// An invalid row of another collector is an error. One of an exporter is reported as a defect.
    pub fn convert_chunk(&mut self, reader: &mut SetReader, scales: &[Scale]) -> Result<()> {
        dispatch!(Level::new(), simd => reader.transpose_fields(simd));
        BUFFERS.with_borrow_mut(
            |buffers| dispatch!(Level::new(), simd => self.convert_into(simd, reader, scales, &mut buffers.0, &mut buffers.1)),
        )
    }

    #[inline(always)]
    fn convert_into<S: Simd>(
        &mut self,
        simd: S,
        reader: &mut SetReader,
        scales: &[Scale],
        columns: &mut FlowColumns,
        lookups: &mut HalfLookups,
    ) -> Result<()> {
        let SetContext {
            time,
            boot_ms,
            is_collected,
            ..
        } = self.context;
        let (chunk, extra_text) = &mut reader.split_extra_text();
        let (options, stream) = (self.destination.options, self.destination.stream);
        let declared = options.find_profile(stream, time.unix_ms);
        let declares_totals =
            declared.and_then(|profile| profile.counters) == Some(splitpath_record::CounterKind::Totals);
        let Some(layout) = CounterLayout::from_template(chunk.template, options.has_running_totals || declares_totals)
        else {
            // The creation or denial of a connection or translation carries no traffic.
            if chunk.has_target(Target::FirewallEvent) || chunk.has_target(Target::NatEvent) {
                return Ok(());
            }
            let cause = match chunk.has_target(Target::PacketSection) {
                true => {
                    "packet sections (elements 313 to 316) are not read; export flow records, or send sFlow through \
                     sfcapd and nfdump -o json"
                }
                false => "the template has no byte counter; name one with --field bytes=ID",
            };
            columns.rejections.reject_all(chunk.row_count(), cause);
            read_times(chunk, time, boot_ms, columns);
            return self.report_rejections(chunk, scales, &[], false, columns);
        };
        let is_two_way = is_collected || layout.has_reverse_counters();
        let half_offsets = &[0, CHUNK_ROW_COUNT][..1 + usize::from(is_two_way)];
        let is_scaled = scales != [Scale::EXACT];
        columns.has_totals = layout.read_kinds(chunk, &mut columns.counter_kinds);
        let count_bound = layout.read_counters(chunk, is_collected, self.profile, &mut columns.records);
        if scales
            .iter()
            .any(|scale| i64::try_from(scale.sampling.scale_count(count_bound)).is_err())
        {
            reject_large_counters(chunk.row_count(), scales, half_offsets, columns);
        }
        read_times(chunk, time, boot_ms, columns);
        let now_ms = time.unix_ms.max(self.profile.last_received_ms);
        if !is_collected
            && self.destination.exporter.is_some()
            && let Some(duration_ms) = mark_future_rows(chunk, now_ms, &mut columns.records)
        {
            self.report_future_records(now_ms, duration_ms);
        }
        if lacks_boot_time(chunk, time, boot_ms) {
            columns.records.is_estimate.fill(true);
            self.profile.raise_warning(Warning::UnknownBootTime);
            self.destination.assume(Assumption::UnknownBootTime, time.unix_ms);
        }
        read_keys(chunk, columns);
        read_as_numbers(chunk, &mut columns.records);
        read_flags_and_roles(chunk, &layout, is_collected, &mut columns.records);
        let inspected_codes = chunk.read_codes(Target::Inspected, 1);
        for (is_bypassed, &code) in columns.records.is_bypassed.iter_mut().zip(&inspected_codes) {
            *is_bypassed = code != 1;
        }
        let has_evidence = read_evidence(chunk, self.context.application_names, extra_text, &mut columns.records);
        let has_paths = read_paths(simd, chunk, &mut columns.paths);
        if is_two_way {
            columns.complete_reverse_halves(chunk, has_paths);
            if has_reverse_times(chunk) {
                read_reverse_times(chunk, time, boot_ms, columns);
            }
            if has_paths {
                read_reverse_paths(chunk, &mut columns.paths[CHUNK_ROW_COUNT..]);
            }
        }
        if has_paths && chunk.has_target(Target::DroppedBytes) {
            apply_dropped_bytes(chunk, &mut columns.paths, &mut columns.records.is_estimate);
        }

        let mut selected_bits =
            find_halves(chunk, is_two_way, &columns.records) & !to_both_halves(find_non_ip_rows(chunk));
        if !columns.rejections.0.is_empty() {
            selected_bits &= !to_both_halves(columns.rejections.0.keys().map(|index| 1 << index).sum());
            self.report_rejections(chunk, scales, half_offsets, has_paths, columns)?;
        }
        let rules = InterimRules {
            template: chunk.template,
            exporter: (self.destination.identity.first_address.map(Address::from)).or(self.destination.exporter),
            first_export_ms: self.destination.identity.first_export_ms,
            export_ms: time.unix_ms,
            is_mid_sequence: self.destination.identity.is_mid_sequence,
            sender: self.destination.exporter,
            domain: self.destination.domain,
            type_of_service: self.context.type_of_service,
            has_jitter: is_collected && declared.is_none_or(|profile| profile.has_start_jitter != Some(false))
                || chunk.has_target(Target::StartDelta),
            stream,
            active_timeout_ms: (declared.and_then(|profile| profile.active_timeout_ms))
                .or(self.context.active_timeout_ms),
            is_timeout_announced: declared.is_none_or(|profile| profile.active_timeout_ms.is_none())
                && self.context.active_timeout_ms.is_some(),
            loss_end_ms: self.context.loss_end_ms,
            latest_skip_ms: self.context.latest_skip_ms,
        };
        lookups.convert_to_deltas(
            &rules,
            chunk,
            selected_bits,
            columns,
            self.destination.interim_table,
            self.profile,
        );
        rules.decide_deltas(self.destination.interim_table, self.profile);
        if !self.destination.interim_table.new_assumptions.is_empty() {
            for (time_ms, value) in std::mem::take(&mut self.destination.interim_table.new_assumptions) {
                self.destination.assume_at(value, time.unix_ms, time_ms);
            }
        }
        let mut selection = RowSelection::default();
        list_halves(chunk, selected_bits, &mut selection);
        if columns.has_totals {
            let is_from_file = is_collected || self.destination.exporter.is_none();
            let records = &columns.records;
            selection.retain_rows(|row| {
                let index = row.index();
                has_traffic(records, index)
                    || match columns.counter_kinds[index % CHUNK_ROW_COUNT] {
                        // A teardown can follow the last packet by an hour, and would then count as another flow.
                        CounterKind::Teardown => false,
                        // An earlier file has had this total.
                        CounterKind::Total if is_from_file => records.start_ms[index] < records.end_ms[index],
                        _ => true,
                    }
            });
        }
        if is_scaled {
            scale_counters(scales, selection.as_slice(), &mut columns.records);
        }
        let records = RecordRun {
            columns: &columns.records,
            rows: selection.as_slice(),
            text: if has_evidence { reader.get_text() } else { &[] },
        };
        let exporter = self
            .destination
            .exporter
            .or(self.context.stated_exporter.map(Address::from));
        if !records.rows.is_empty() {
            let mut run = ExportedRun::new(
                records,
                exporter,
                self.destination.domain,
                has_paths.then_some(&columns.paths),
            );
            run.process_index = self.destination.identity.process_index;
            (run.stream, run.export_ms) = (self.destination.stream, time.unix_ms);
            self.emit_run(&run, &reader.get_chunk());
            if layout.has_post_counters && !is_collected {
                self.mark_omitted_replies(&run, &reader.get_chunk(), has_paths.then_some(&columns.paths));
            }
            if declares_totals && !options.has_running_totals {
                let value = Assumption::Counters(splitpath_record::CounterKind::Totals);
                self.destination.assume_at(
                    value,
                    time.unix_ms,
                    run.summary.min_start_ms..run.summary.max_end_ms + 1,
                );
            }
        }
        Ok(())
    }

    fn emit_run(&mut self, run: &ExportedRun, chunk: &RowChunk) {
        self.profile.add_run(run, self.context.time.unix_ms);
        if !self.context.is_collected {
            self.check_run_times(run, chunk);
        }
        let output = &mut *self.destination.output;
        if self.context.is_collected && self.destination.exporter.is_some()
            || !chunk.has_target(Target::ExporterAddress)
        {
            return output.emit_exported_run(run);
        }
        // A file, or a mediator's session, can hold the rows of several exporters.
        let get_exporter = |row: &SelectedRow| chunk.get_row(row.index()).get_address(Target::ExporterAddress);
        for rows in run
            .records
            .rows
            .chunk_by(|left, right| get_exporter(left) == get_exporter(right))
        {
            let stated_exporter = get_exporter(&rows[0]);
            let exporter = self.destination.exporter.or(stated_exporter);
            output.emit_exported_run(&ExportedRun {
                stated_exporter,
                process_index: run.process_index,
                stream: run.stream,
                export_ms: run.export_ms,
                ..ExportedRun::new(RecordRun { rows, ..run.records }, exporter, run.domain_id, run.paths)
            });
        }
    }

    #[inline(always)]
    fn check_run_times(&mut self, run: &ExportedRun, chunk: &RowChunk) {
        if lacks_times(chunk) {
            self.report_undated_records(run);
        } else if self.destination.exporter.is_some()
            && let Some(delay) = (self.profile.export_delay).add_run(run.export_ms, run.summary.max_end_ms)
        {
            self.assume_export_delay(run, delay);
        }
    }

    /// Marks each record with unequal post counters on its links, or on all links if `paths` do not tell them.
    #[inline(never)]
    fn mark_omitted_replies(
        &mut self,
        run: &ExportedRun,
        chunk: &RowChunk,
        paths: Option<&[RouterPath; ROW_CAPACITY]>,
    ) {
        let columns = run.records.columns;
        let mut unmapped_ms = None;
        let indexes = run.records.rows.iter().map(|row| row.index());
        for index in indexes.filter(|&index| has_unequal_post_bytes(chunk.get_row(index))) {
            let time_ms = columns.start_ms[index]..columns.end_ms[index].max(columns.start_ms[index] + 1);
            let stated_exporter = chunk.get_row(index).get_address(Target::ExporterAddress);
            let exporter = self.destination.exporter.or(stated_exporter).or(run.exporter);
            let mark = DatedQuality {
                time_ms: time_ms.clone(),
                quality: SourceQuality::new_mark(),
            };
            let is_mapped = paths.is_some_and(|paths| {
                let halves = [paths[index].to_observation(exporter, self.destination.domain)];
                (self.destination.output).reject_on_links(&halves, stated_exporter, &mark, true)
            });
            if !is_mapped {
                unmapped_ms = cover_times(unmapped_ms, Some(time_ms));
            }
        }
        if unmapped_ms.is_none() {
            return;
        }
        self.destination.output.report_defect(&Defect {
            kind: DefectKind::Loss(&SourceQuality::new_mark()),
            cause: "elements 23/24 differ from 1/2; give --field reverse_bytes=23 --field reverse_packets=24 if they are \
                    the reply, or else --field ignore=23",
            content: &[],
            time_ms: unmapped_ms,
        });
    }

    /// Marks the time in which the records of `run` are counted, and that which they can belong to.
    #[cold]
    fn report_undated_records(&mut self, run: &ExportedRun) {
        let declared = self.destination.options.find_profile(run.stream, run.export_ms);
        let timeout_ms = (declared.and_then(|profile| profile.active_timeout_ms)).or(self.context.active_timeout_ms);
        let age_ms = timeout_ms.unwrap_or(EXPORT_DELAY_MS) + EXPORT_DELAY_MS;
        self.destination.output.report_defect(&Defect {
            kind: DefectKind::Loss(&SourceQuality::new_mark()),
            cause: "records without a time are dated by their export; export the start and end, as elements 152 and 153",
            content: &[],
            time_ms: Some(run.summary.min_start_ms.min(run.export_ms.saturating_sub(age_ms))..run.export_ms + 1),
        });
    }

    /// States that the records are late. If their clock is behind instead, both their own time and that of their export
    /// have wrong bytes.
    #[cold]
    fn assume_export_delay(&mut self, run: &ExportedRun, delay: SteadyDelay) {
        let value = Assumption::MinExportDelay { seconds: delay.seconds };
        let span_ms = run.summary.max_end_ms - run.summary.min_start_ms + delay.duration_ms;
        let ends_ms = [
            (delay.duration_ms > 0).then_some(run.summary.max_end_ms),
            delay.is_new.then_some(run.export_ms),
        ];
        for end_ms in ends_ms.into_iter().flatten() {
            self.destination.output.state_assumption(StatedAssumption {
                stream: run.stream,
                export_time_ms: run.export_ms..=run.export_ms,
                record_time_ms: end_ms.saturating_sub(span_ms + EXPORT_DELAY_MS)..end_ms + 1,
                value,
            });
        }
        self.destination.assume(value, run.export_ms);
    }

    /// Marks the intervals that records of up to `duration_ms` belong to, if they were exported on time at `now_ms`.
    #[cold]
    fn report_future_records(&mut self, now_ms: u64, duration_ms: u64) {
        self.destination.output.report_defect(&Defect {
            kind: DefectKind::Loss(&SourceQuality::new_mark()),
            cause: "records end long after their export and their arrival; correct the exporter's clocks",
            content: &[],
            time_ms: Some(now_ms.saturating_sub(duration_ms.min(HOUR_MS) + EXPORT_DELAY_MS)..now_ms + 1),
        });
    }

    /// `half_offsets` has the index of each half of row 0 that has counters.
    #[cold]
    fn report_rejections(
        &mut self,
        chunk: &RowChunk,
        scales: &[Scale],
        half_offsets: &[usize],
        has_paths: bool,
        columns: &mut FlowColumns,
    ) -> Result<()> {
        let records = &columns.records;
        let export_ms = self.context.time.unix_ms;
        let non_ip_bits = find_non_ip_rows(chunk);
        let rejections = std::mem::take(&mut columns.rejections.0).into_iter();
        for (index, cause) in rejections.filter(|(index, _)| non_ip_bits >> index & 1 == 0) {
            if self.context.is_collected {
                return Err(anyhow!(cause));
            }
            let sampling = Scale::select_for_row(scales, index).sampling;
            let byte_counts = half_offsets
                .iter()
                .map(|offset| sampling.scale_count(records.byte_counts[offset + index]));
            let time_ms = records.start_ms[index]..records.end_ms[index];
            let defect = Defect {
                kind: DefectKind::RejectedRecord {
                    byte_count: byte_counts.reduce(|sum, count| sum + count),
                },
                cause: &cause,
                content: chunk.get_row(index).get_record_content(),
                time_ms: (are_times_valid(time_ms.start, time_ms.end).then_some(time_ms))
                    .filter(|time_ms| time_ms.end - time_ms.start <= splitpath_record::MAX_RECORD_DURATION_MS)
                    .or_else(|| self.profile.estimate_event_times(export_ms..export_ms)),
            };
            let FlowDestination {
                exporter,
                domain,
                output,
                ..
            } = &mut *self.destination;
            let stated_exporter = chunk.get_row(index).get_address(Target::ExporterAddress);
            let exporter = exporter
                .or(stated_exporter)
                .or(self.context.stated_exporter.map(Address::from));
            let paths = half_offsets.iter().map(|offset| columns.paths[offset + index]);
            let halves = Vec::from_iter(paths.map(|path| path.to_observation(exporter, *domain)));
            let is_counted = defect.time_ms.clone().filter(|_| has_paths).is_some_and(|time_ms| {
                let quality = defect.to_quality();
                let is_intact =
                    !chunk.has_target(Target::SourceAddress) && !chunk.has_target(Target::DestinationAddress);
                output.reject_on_links(&halves, stated_exporter, &DatedQuality { time_ms, quality }, is_intact)
            });
            let no_loss = SourceQuality::default();
            let kind = if is_counted {
                DefectKind::Loss(&no_loss)
            } else {
                defect.kind
            };
            output.report_defect(&Defect { kind, ..defect });
        }
        Ok(())
    }
}

#[inline(always)]
fn has_traffic(records: &RecordColumns, index: usize) -> bool {
    records.byte_counts[index] | records.packet_counts[index] != 0
}

#[inline(always)]
fn to_both_halves(row_bits: u64) -> RowBits {
    RowBits::from(row_bits) | RowBits::from(row_bits) << CHUNK_ROW_COUNT
}

/// In a two-way row, a half without bytes and packets does not exist.
#[inline(always)]
fn find_halves(chunk: &RowChunk, is_two_way: bool, records: &RecordColumns) -> RowBits {
    if !is_two_way {
        return chunk.get_row_bits().into();
    }
    let forward_bits = collect_bits(|index| has_traffic(records, index));
    let reverse_bits = collect_bits(|index| has_traffic(records, CHUNK_ROW_COUNT + index));
    (RowBits::from(forward_bits) | RowBits::from(reverse_bits) << CHUNK_ROW_COUNT)
        & to_both_halves(chunk.get_row_bits())
}

/// Lists the halves of `selected_bits` in input order.
#[inline(always)]
fn list_halves(chunk: &RowChunk, selected_bits: RowBits, selection: &mut RowSelection) {
    let codes = chunk.read_codes(Target::Direction, u8::MAX);
    let select_half = |index: usize, half: usize| {
        let code = codes[index] ^ half as u8;
        let direction = select_unpredictable(
            code == 0,
            Direction::In,
            select_unpredictable(code == 1, Direction::Out, Direction::Unknown),
        );
        SelectedRow::new(half * CHUNK_ROW_COUNT + index, direction)
    };
    if selected_bits == chunk.get_row_bits().into() {
        return selection.set_rows(
            (0..CHUNK_ROW_COUNT).map(|index| select_half(index, 0)),
            chunk.row_count(),
        );
    }
    let mut halves = [[SelectedRow::default(); 2]; CHUNK_ROW_COUNT];
    for (index, halves) in halves.iter_mut().enumerate() {
        *halves = [select_half(index, 0), select_half(index, 1)];
    }
    let [mut forward_bits, mut reverse_bits] = [selected_bits as u64, (selected_bits >> CHUNK_ROW_COUNT) as u64];
    for &[forward, reverse] in &halves[..chunk.row_count()] {
        selection.push_if(forward_bits & 1 != 0, forward);
        selection.push_if(reverse_bits & 1 != 0, reverse);
        (forward_bits, reverse_bits) = (forward_bits >> 1, reverse_bits >> 1);
    }
}

#[cold]
fn reject_large_counters(row_count: usize, scales: &[Scale], half_offsets: &[usize], columns: &mut FlowColumns) {
    let records = &columns.records;
    for index in 0..row_count {
        let counts = half_offsets
            .iter()
            .map(|offset| records.byte_counts[offset + index].max(records.packet_counts[offset + index]));
        let max_count = Scale::select_for_row(scales, index)
            .sampling
            .scale_count(counts.max().unwrap_or(0));
        if i64::try_from(max_count).is_err() {
            columns
                .rejections
                .reject_row(index, &format!("a counter of {max_count} exceeds 2^63 - 1"));
        }
    }
}

fn scale_counters(scales: &[Scale], rows: &[SelectedRow], records: &mut RecordColumns) {
    for index in rows.iter().map(|row| row.index()) {
        let Scale { sampling, is_estimate } = Scale::select_for_row(scales, index);
        records.byte_counts[index] = sampling.scale_count(records.byte_counts[index]) as u64;
        records.packet_counts[index] = sampling.scale_count(records.packet_counts[index]) as u64;
        // The batch takes an estimate for a payload counter, and would not report it.
        let is_possible = !is_below_ip_size(records.byte_counts[index], records.packet_counts[index]);
        records.is_estimate[index] |= (is_estimate | !sampling.is_exact()) & is_possible;
    }
}
