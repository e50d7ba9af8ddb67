//! Reads the files of one `convert` command, which can continue each other's flows, templates and options.

use crate::DecodeOptions;
use crate::Defects;
use crate::files::FileVersion;
use crate::input::InputWindow;
use crate::record_file::RecordFile;
use anyhow::{Context, Result, bail, ensure};
use splitpath_netflow::{Collector, FileFindings};
use splitpath_proof::{BatchContext, Cause, Conditions, LinkProof, RangeHistory};
use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS};
use splitpath_record::{Closure, CoverageEvidence, EvidenceBuilder, LinkExporters, Record};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// The result of decoding one file.
struct FilePass {
    collector: Collector,
    findings: FileFindings,
    defects: Defects,
    evidence: CoverageEvidence,
    ends_ms: RangeInclusive<u64>,
    byte_count: u128,
    first_export_ms: Option<u64>,
}

impl FilePass {
    fn read_file(
        path: &Path,
        options: &DecodeOptions,
        mut collector: Collector,
        visit_record: &mut dyn FnMut(&Record) -> Result<()>,
    ) -> Result<Self> {
        let format_path = || path.display().to_string();
        let version = FileVersion::read_metadata(path).with_context(format_path)?;
        let input = InputWindow::open(&version, false).with_context(format_path)?;
        let mut file = RecordFile::new(input, options).with_context(format_path)?;
        file.swap_collector(&mut collector);
        let mut result = Ok(());
        let mut evidence = EvidenceBuilder::default();
        let (mut min_end_ms, mut max_end_ms, mut byte_count) = (u64::MAX, 0, 0_u128);
        while result.is_ok() {
            let mut emit_record = |record: &Record| {
                if result.is_ok() {
                    (min_end_ms, max_end_ms) = (min_end_ms.min(record.end_ms), max_end_ms.max(record.end_ms));
                    byte_count += u128::from(record.byte_count);
                    result = visit_record(record);
                }
            };
            let has_unit = file.read_unit(&mut emit_record).with_context(format_path)?;
            if let Some(added) = file.get_evidence() {
                evidence.add_evidence(added);
            }
            if !has_unit {
                break;
            }
        }
        result?;
        let defects = file.take_defects();
        file.swap_collector(&mut collector);
        Ok(Self {
            findings: collector.take_file_findings(),
            collector,
            defects,
            evidence: evidence.take_evidence(),
            ends_ms: min_end_ms..=max_end_ms,
            byte_count,
            first_export_ms: version.read_first_export_ms(),
        })
    }

    fn check_defects(&self, path: &Path) -> Result<()> {
        if let Some(defect) = self.defects.descriptions.first() {
            bail!("{}: {}: {}", path.display(), defect.source, defect.cause);
        }
        Ok(())
    }

    fn is_same_export(&self) -> bool {
        self.findings.is_continuation && self.findings.sequence_id.is_some()
    }
}

fn get_middle_ms(ends_ms: &RangeInclusive<u64>) -> u64 {
    ends_ms.start().midpoint(*ends_ms.end())
}

/// What a tap would make of the IPFIX files, if they are all of one link.
#[derive(Default)]
struct ExportSeries {
    collector: Option<Collector>,
    file_ends_ms: Vec<RangeInclusive<u64>>,
    /// Two files cover the same time, so they are of different links.
    has_parallel_files: bool,
    /// The sum of the loss marks of all intervals.
    mark_count: i128,
    proof: LinkProof,
    history: RangeHistory,
    /// A file has continued the numbers of an earlier one, so they are not numbered separately.
    has_continued_numbers: bool,
    /// A file whose bytes depend on an earlier one that it does not continue.
    dependent_path: Option<PathBuf>,
}

impl ExportSeries {
    fn add_file(&mut self, pass: &FilePass) {
        if pass.findings.sequence_id.is_none() && self.collector.is_none() {
            return;
        }
        self.collector = Some(pass.collector.clone());
        let context = BatchContext {
            withdrawal_count: 0,
            watermark_ms: 0,
        };
        self.proof.add_evidence(&pass.evidence, context, &mut self.history);
        self.has_continued_numbers |= pass.is_same_export();
        for dated in (pass.defects.dated_quality.iter()).filter(|dated| !dated.quality.is_gap_count()) {
            let interval_count = dated.time_ms.end.div_ceil(INTERVAL_MS) - dated.time_ms.start / INTERVAL_MS;
            let mark_count = dated.quality.loss_marks.max(dated.quality.has_loss().into());
            self.mark_count += i128::from(mark_count.cast_signed()) * i128::from(interval_count);
        }
        if !pass.ends_ms.is_empty() {
            // Idle flows end long before the file begins.
            let start_ms = pass.first_export_ms.filter(|time_ms| pass.ends_ms.contains(time_ms));
            let own_ms = start_ms.unwrap_or(*pass.ends_ms.start())..=*pass.ends_ms.end();
            let is_parallel = |ends_ms: &RangeInclusive<u64>| {
                ends_ms.contains(&get_middle_ms(&own_ms)) || own_ms.contains(&get_middle_ms(ends_ms))
            };
            self.has_parallel_files |= !pass.is_same_export() && self.file_ends_ms.iter().any(is_parallel);
            self.file_ends_ms.push(own_ms);
        }
    }

    /// Returns whether the proof finds missing messages, once the input has ended as with `--until`.
    fn lacks_messages(&self) -> bool {
        let mut proof = self.proof.clone();
        proof.apply_closure(Closure::Until, MAX_TIME_MS);
        let findings = proof.find_unproven(Conditions {
            exporters: &LinkExporters::default(),
            watermark_ms: MAX_TIME_MS,
            ranges_from_ms: 0,
            disabled_rules: &[],
        });
        findings.iter().any(|finding| match finding.cause {
            Cause::Gap | Cause::Silence => true,
            Cause::Restart => self.has_continued_numbers,
            _ => false,
        })
    }
}

/// Calls `visit_record` with each record of the file at `path`, in file order, and stops at the first error.
pub fn read_file_records(
    path: &Path,
    options: &DecodeOptions,
    mut visit_record: impl FnMut(&Record) -> Result<()>,
) -> Result<()> {
    FilePass::read_file(path, options, Collector::default(), &mut visit_record)?.check_defects(path)
}

/// The flows and exports that earlier files have left open.
#[derive(Default)]
pub struct FlowHistory {
    collector: Collector,
    /// The middle of the ends of the last file. The next file of its link has only later ones, except for idle flows.
    middle_ms: u64,
    max_end_ms: u64,
    series: ExportSeries,
}

impl FlowHistory {
    /// After the last file, fails if a tap would mark a loss or count other bytes. A trace can state neither.
    pub fn check_series(&self) -> Result<()> {
        const REMEDY: &str = "convert the consecutive files of each link in a command of their own, oldest first, or \
                              send them with `splitpath tap`";
        let series = &self.series;
        if series.has_parallel_files {
            return Ok(());
        }
        if let Some(path) = &series.dependent_path {
            bail!(
                "{}: it needs the options of a file that it does not follow; {REMEDY}",
                path.display()
            );
        }
        ensure!(
            series.mark_count <= 0 && !series.lacks_messages(),
            "messages are missing between the files, or one of their exporters falls silent; {REMEDY}"
        );
        Ok(())
    }
}

/// Like `read_file_records`, for a file whose running totals, interim records and export can continue those of `history`.
pub fn read_continuing_records(
    path: &Path,
    options: &DecodeOptions,
    history: &mut FlowHistory,
    mut visit_record: impl FnMut(&Record) -> Result<()>,
) -> Result<()> {
    let scan_file = |collector| FilePass::read_file(path, options, collector, &mut |_| Ok(()));
    let series_pass = history.series.collector.clone().map(scan_file).transpose()?;
    let has_earlier_totals = history.collector.has_running_totals();
    let collector = (history.series.collector.take())
        .filter(|_| series_pass.as_ref().is_some_and(FilePass::is_same_export))
        .unwrap_or_else(|| std::mem::take(&mut history.collector).into_open_flows());
    // The records that end up to the last file's end, and after it.
    let mut record_counts = [0_u64; 2];
    let pass = FilePass::read_file(path, options, collector, &mut |record| {
        record_counts[usize::from(record.end_ms > history.max_end_ms)] += 1;
        visit_record(record)
    })?;
    pass.check_defects(path)?;
    let is_later = *pass.ends_ms.start() > history.middle_ms || record_counts[1] > record_counts[0];
    // The file may be that of another link, and then the history must have had no effect.
    let may_be_other_link = has_earlier_totals && !pass.is_same_export() && !is_later;
    ensure!(
        (!may_be_other_link || scan_file(Collector::default())?.byte_count == pass.byte_count)
            && (!has_earlier_totals || pass.findings.repeated_ends_ms.is_none()),
        "{}: it shares running totals with an earlier file that it does not follow; convert the consecutive files of \
         each link in a command of their own, oldest first, or send them with `splitpath tap`",
        path.display()
    );
    let series_pass = series_pass.as_ref().unwrap_or(&pass);
    history.series.add_file(series_pass);
    if series_pass.byte_count != pass.byte_count {
        history.series.dependent_path.get_or_insert_with(|| path.to_owned());
    }
    if !pass.ends_ms.is_empty() {
        history.middle_ms = get_middle_ms(&pass.ends_ms);
        history.max_end_ms = *pass.ends_ms.end();
    }
    history.collector = pass.collector;
    Ok(())
}
