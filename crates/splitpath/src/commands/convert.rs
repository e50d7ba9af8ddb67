//! `splitpath convert`: validates record files and writes them as binary traces.

use crate::arguments::DecodeArguments;
use anyhow::{Context, Result, ensure};
use splitpath_deployment::config::create_directory;
use splitpath_deployment::progress::Progress;
use splitpath_source::{FlowHistory, TraceWriter, read_continuing_records};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

#[derive(clap::Args)]
pub struct Arguments {
    /// Receives NAME.trace for each input file, where NAME is the file name without extensions
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    decode: DecodeArguments,
    /// Flow records in any format that a tap reads
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    tokio::task::spawn_blocking(move || convert_files(&arguments)).await?
}

fn convert_files(arguments: &Arguments) -> Result<()> {
    let Arguments {
        output_directory,
        files,
        ..
    } = arguments;
    let build_output_path = |path: &Path| {
        output_directory.join(Path::new(path.file_prefix().unwrap_or_default()).with_added_extension("trace"))
    };
    let mut output_paths = BTreeSet::new();
    for output_path in files.iter().map(|path| build_output_path(path)) {
        ensure!(!output_path.is_file(), "{} already exists", output_path.display());
        ensure!(
            output_paths.insert(output_path.clone()),
            "two input files would both become {}",
            output_path.display()
        );
    }
    create_directory(output_directory)?;
    let progress = Progress::new("converting");
    let mut record_count = 0;
    let mut history = FlowHistory::default();
    for (index, path) in files.iter().enumerate() {
        progress.set_fraction(index as f64 / files.len() as f64);
        record_count += convert_file(arguments, path, &build_output_path(path), &mut history)?;
    }
    drop(progress);
    if let Err(error) = history.check_series() {
        output_paths.iter().try_for_each(std::fs::remove_file)?;
        return Err(error);
    }
    println!(
        "Wrote {record_count} records of {} files to {}",
        files.len(),
        output_directory.display()
    );
    Ok(())
}

/// Returns the number of records. `output_path` appears only when it is complete.
fn convert_file(
    arguments: &Arguments,
    input_path: &Path,
    output_path: &Path,
    history: &mut FlowHistory,
) -> Result<u64> {
    let describe_failure = || format!("cannot write {}", output_path.display());
    let mut writer = NamedTempFile::new_in(&arguments.output_directory)
        .and_then(TraceWriter::new)
        .with_context(describe_failure)?;
    let mut record_count = 0;
    read_continuing_records(input_path, &arguments.decode.to_options(), history, |record| {
        record_count += 1;
        writer.write_record(record).with_context(describe_failure)
    })?;
    let file = writer
        .finish()
        .and_then(|file| file.as_file().sync_data().map(|()| file))
        .with_context(describe_failure)?;
    file.persist_noclobber(output_path).with_context(describe_failure)?;
    Ok(record_count)
}
