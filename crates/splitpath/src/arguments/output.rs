//! The format and the destination of a command's result.

use anyhow::{Context, Result, ensure};
use splitpath_report::output::{Format, Report, render_report};
use std::io::{IsTerminal, Write};
use std::path::PathBuf;

/// The output formats of results that are not reports.
#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum SummaryFormat {
    #[default]
    Table,
    Json,
}

#[derive(clap::Args)]
pub struct OutputArguments {
    /// The output format [default: the one that the extension of --output names, or table]
    #[arg(long)]
    format: Option<Format>,
    /// Write to this file instead of standard output
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl OutputArguments {
    pub fn write_report(&self, report: &(impl Report + ?Sized)) -> Result<()> {
        let Some(path) = &self.output else { return print_report(report, self.format.unwrap_or_default()) };
        let parse_extension = || <Format as clap::ValueEnum>::from_str(path.extension()?.to_str()?, true).ok();
        let content = render_report(report, self.format.or_else(parse_extension).unwrap_or_default())?;
        std::fs::write(path, content).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Writes `report` to standard output.
pub fn print_report(report: &(impl Report + ?Sized), format: Format) -> Result<()> {
    let mut output = std::io::stdout();
    ensure!(format != Format::Xlsx || !output.is_terminal(), "xlsx is a binary format: use --output FILE");
    output.write_all(&render_report(report, format)?).and_then(|()| output.flush()).context("cannot write the report")
}
