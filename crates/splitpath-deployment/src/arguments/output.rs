//! The format and the destination of a command's result.

use anyhow::{Context, Result, anyhow, ensure};
use splitpath_report::output::{Format, Report, render_report, render_selection};
use std::fs::File;
use std::io::{IsTerminal, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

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
    /// Write to this file instead of standard output, which `-` names
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write only this table of the xlsx format, such as taps, samples, gaps or versions, as csv or table
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
}

impl OutputArguments {
    /// Fails if only the extension of `--output` could name the format, and it names none.
    pub fn get_format(&self) -> Result<Format> {
        let extension = self.output.as_deref().and_then(Path::extension);
        match (self.format, extension.map(|extension| extension.to_string_lossy())) {
            (Some(format), _) => Ok(format),
            (None, Some(extension)) if !extension.eq_ignore_ascii_case("txt") => {
                <Format as clap::ValueEnum>::from_str(&extension, true).map_err(|_| {
                    anyhow!(
                        "--output has the unknown extension {extension:?}: use csv, json, txt or xlsx, or give --format"
                    )
                })
            }
            (None, _) => Ok(Format::Table),
        }
    }

    /// Whether the result must include its optional tables.
    pub fn needs_all_tables(&self) -> bool {
        matches!(self.get_format(), Ok(Format::Xlsx)) || self.table.is_some()
    }

    pub fn write_report(&self, report: &(impl Report + ?Sized)) -> Result<()> {
        let format = self.get_format()?;
        let content = render_selection(report, format, self.table.as_deref())?;
        let Some(path) = self.output.as_ref().filter(|path| *path != Path::new("-")) else {
            return print_content(&content, format);
        };
        // Written in place, because `path` can be a device, a pipe, or a file whose mode the user has set.
        (File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(path))
        .and_then(|mut file| file.write_all(&content))
        .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Writes `report` to standard output.
pub fn print_report(report: &(impl Report + ?Sized), format: Format) -> Result<()> {
    print_content(&render_report(report, format)?, format)
}

fn print_content(content: &[u8], format: Format) -> Result<()> {
    let mut output = std::io::stdout();
    ensure!(
        format != Format::Xlsx || !output.is_terminal(),
        "xlsx is a binary format: use --output FILE"
    );
    output
        .write_all(content)
        .and_then(|()| output.flush())
        .context("cannot write the report")
}
