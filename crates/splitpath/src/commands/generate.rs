//! `splitpath generate`: writes a synthetic trace with its rules and expected report.

use anyhow::Result;
use splitpath_deployment::progress::Progress;
use splitpath_generator::{FileFormat, Trace, TraceSettings, write_trace_files};
use std::path::PathBuf;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Arguments {
    /// An empty or new directory for one record file per tap, rules.toml and expected.json
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    /// The format of the record files
    #[arg(long, default_value = "csv")]
    format: FileFormat,
    #[command(flatten)]
    settings: TraceSettings,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let trace = Arc::new(Trace::new(arguments.settings)?);
    let directory = arguments.output_directory.clone();
    let write_files = move || {
        let progress = Progress::new("generating");
        write_trace_files(&trace, &directory, arguments.format, |fraction| {
            progress.set_fraction(fraction)
        })
    };
    let files = tokio::task::spawn_blocking(write_files).await??;
    let total = files.truth.compute_total();
    println!(
        "Wrote {} flows of {} bytes as {} records in {} tap files to {}",
        total.flows,
        total.bytes,
        files.truth.record_count,
        files.tap_paths.len(),
        arguments.output_directory.display()
    );
    println!("{}", files.truth.describe_one_half_error());
    Ok(())
}
