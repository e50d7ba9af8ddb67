//! Writes a trace to a directory.

use crate::{GeneratorSource, GroundTruth, Trace};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use splitpath_record::{Direction, Record, Role};
use splitpath_source::{TraceWriter, encode_trace_record};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(crate) const HEADER: &str = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes,packets,tcp_flags,direction,role,\
                      inspected,app_protocol,server_name,content_type\n";
/// Rows are sorted by `start` in groups of about this many.
const GROUP_RECORD_COUNT: usize = 16_384;

/// The format of the tap files.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum FileFormat {
    Csv,
    /// The binary trace format
    Trace,
}

/// The files of a written trace.
pub struct TraceFiles {
    /// One CSV file per tap, in the order of [`Trace::tap_names`].
    pub tap_paths: Vec<PathBuf>,
    pub rules_path: PathBuf,
    pub expected_report_path: PathBuf,
    pub truth: GroundTruth,
}

/// Writes the tap files, `rules.toml` and, last, `expected.json` into `directory`, which must be empty or absent.
/// Calls `report_progress` with the completed fraction.
pub fn write_trace_files(
    trace: &Arc<Trace>,
    directory: &Path,
    format: FileFormat,
    report_progress: impl Fn(f64) + Sync,
) -> Result<TraceFiles> {
    let describe_failure = |path: &Path| format!("cannot write {}", path.display());
    let mut entries = fs::create_dir_all(directory)
        .and_then(|()| directory.read_dir())
        .with_context(|| describe_failure(directory))?;
    ensure!(
        entries.next().is_none(),
        "the output directory {} is not empty",
        directory.display()
    );
    let extension = match format {
        FileFormat::Csv => "csv",
        FileFormat::Trace => "trace",
    };
    let tap_paths: Vec<PathBuf> = trace
        .tap_names()
        .iter()
        .map(|name| directory.join(format!("{name}.{extension}")))
        .collect();
    let completed_fraction = Mutex::new(0.0);
    let add_progress = |tap_fraction: f64| {
        let mut fraction = completed_fraction.lock();
        *fraction += tap_fraction / tap_paths.len() as f64;
        report_progress(*fraction);
    };
    let write_tap_file = |(tap_index, path): (usize, &PathBuf)| {
        File::create(path)
            .map(|file| BufWriter::with_capacity(1 << 20, file))
            .and_then(|mut output| {
                write_tap_records(
                    GeneratorSource::new(trace.clone(), tap_index),
                    format,
                    &mut output,
                    add_progress,
                )
            })
            .with_context(|| describe_failure(path))
    };
    let truth: GroundTruth = tap_paths
        .par_iter()
        .enumerate()
        .map(write_tap_file)
        .sum::<Result<_>>()?;
    let rules_path = directory.join("rules.toml");
    let expected_report_path = directory.join("expected.json");
    let table_path = directory.join("networks.csv");
    let table = trace.format_network_table().map(|text| (&table_path, text));
    for (path, text) in table.into_iter().chain([
        (&rules_path, trace.format_rules()),
        (&expected_report_path, truth.format_report()),
    ]) {
        fs::write(path, text).with_context(|| describe_failure(path))?;
    }
    Ok(TraceFiles {
        tap_paths,
        rules_path,
        expected_report_path,
        truth,
    })
}

/// Writes a tap's records to `output` and returns its share of the ground truth. Calls `report_progress` with each
/// increase of the completed fraction.
fn write_tap_records(
    source: GeneratorSource,
    format: FileFormat,
    output: &mut impl Write,
    report_progress: impl FnMut(f64),
) -> io::Result<GroundTruth> {
    match format {
        FileFormat::Csv => {
            output.write_all(HEADER.as_bytes())?;
            let truth = write_sorted_rows(source, append_row, |_, row| output.write_all(row), report_progress)?;
            output.flush().map(|()| truth)
        }
        FileFormat::Trace => {
            let mut writer = TraceWriter::new(output)?;
            let write_row = |start_ms, row: &[u8]| writer.write_encoded_record(start_ms, row);
            let truth = write_sorted_rows(source, encode_trace_record, write_row, report_progress)?;
            writer.finish().map(|_| truth)
        }
    }
}

/// Passes the start and the encoding of each record to `write_row`.
fn write_sorted_rows(
    mut source: GeneratorSource,
    encode_row: fn(&mut Vec<u8>, &Record),
    mut write_row: impl FnMut(u64, &[u8]) -> io::Result<()>,
    mut report_progress: impl FnMut(f64),
) -> io::Result<GroundTruth> {
    let mut text = Vec::new();
    let mut rows = Vec::new();
    let mut reported_fraction = 0.0;
    loop {
        let progress = source.read_until(u64::MAX, GROUP_RECORD_COUNT, |record| {
            let offset = text.len();
            encode_row(&mut text, record);
            rows.push((record.start_ms, offset, text.len()));
        });
        rows.sort_unstable();
        rows.drain(..)
            .try_for_each(|(start_ms, start, end)| write_row(start_ms, &text[start..end]))?;
        text.clear();
        let fraction = progress.completed_fraction.unwrap_or(1.0);
        report_progress(fraction - std::mem::replace(&mut reported_fraction, fraction));
        if progress.is_finished {
            return Ok(source.get_truth_handle().compute_truth());
        }
    }
}

/// The generated evidence has no character that needs quoting.
pub(crate) fn append_row(text: &mut Vec<u8>, record: &Record) {
    let append_numbers = |text: &mut Vec<u8>, numbers: &[u64]| {
        for &number in numbers {
            text.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
            text.push(b',');
        }
    };
    let Record {
        source, destination, ..
    } = record;
    append_numbers(text, &[record.start_ms, record.end_ms, record.protocol.into()]);
    write!(
        text,
        "{},{},",
        IpAddr::from(source.address),
        IpAddr::from(destination.address)
    )
    .expect("a Vec accepts all writes");
    append_numbers(
        text,
        &[
            source.port.into(),
            destination.port.into(),
            record.byte_count,
            record.packet_count,
            record.tcp_flags.into(),
        ],
    );
    text.extend_from_slice(match record.direction {
        Direction::Unknown => b",",
        Direction::In => b"in,",
        Direction::Out => b"out,",
    });
    text.extend_from_slice(match record.role {
        Role::Unknown => b",",
        Role::Client => b"client,",
        Role::Server => b"server,",
    });
    text.extend_from_slice(if record.is_bypassed { b"false" } else { b"true" });
    for evidence in [record.app_protocol, record.server_name, record.content_type] {
        text.push(b',');
        text.extend_from_slice(evidence);
    }
    text.push(b'\n');
}
