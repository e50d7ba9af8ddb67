//! `splitpath records`: takes back saved records.

use anyhow::Result;
use splitpath_deployment::arguments::{ClusterArguments, SummaryFormat};
use splitpath_node::withdrawal::{WithdrawalSummary, withdraw_records};
use splitpath_source::parse_time;
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Take back what a tap has saved so far for a range of 5-minute intervals
    ///
    /// Files can then be sent again. Records that a tap received live over UDP or TCP cannot, unless you have kept a
    /// capture or flow files of that time: without those, the range stays unmeasured.
    Withdraw {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// The name of the tap
        #[arg(long)]
        tap: String,
        /// The start of the first interval
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        from: u64,
        /// The end of the last interval
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        to: u64,
        /// The reason that the new versions and the audit log state
        #[arg(long, value_name = "TEXT")]
        reason: String,
        /// Withdraw the records. Without it, only print what would change
        #[arg(long)]
        confirm: bool,
        /// The output format
        #[arg(long, value_enum, default_value_t)]
        format: SummaryFormat,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Action::Withdraw {
        cluster,
        tap,
        from,
        to,
        reason,
        confirm,
        format,
    } = arguments.action;
    let summary = withdraw_records(&cluster.connect()?, tap, from..to, reason, confirm).await?;
    match format {
        SummaryFormat::Table => Ok(print_summary(&summary)?),
        SummaryFormat::Json => Ok(writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&summary)?)?),
    }
}

fn print_summary(summary: &WithdrawalSummary) -> io::Result<()> {
    let mut output = io::stdout().lock();
    let total_bytes = summary.total_bytes;
    for hour in &summary.hours {
        let effect = if hour.is_published {
            "gets a higher version"
        } else {
            "not published yet"
        };
        writeln!(
            output,
            "{}  {} bytes, {} packets ({effect})",
            hour.hour, hour.bytes, hour.packets
        )?;
    }
    for bill in &summary.bills {
        writeln!(output, "{bill}")?;
    }
    if let Some(time) = &summary.retained_from {
        writeln!(
            output,
            "The log before {time} is deleted, so other links keep their labels up to that time."
        )?;
    }
    writeln!(
        output,
        "Only files can be sent again. Records that arrived over UDP or TCP cannot, unless you have kept a capture or flow files of that time."
    )?;
    if summary.is_withdrawn {
        writeln!(
            output,
            "Withdrew {total_bytes} bytes. `splitpath status` shows the progress of the correction."
        )
    } else {
        writeln!(
            output,
            "{total_bytes} bytes would be withdrawn. Nothing was changed; add --confirm to withdraw them."
        )
    }
}
