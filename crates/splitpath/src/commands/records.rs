//! `splitpath records`: takes back saved records, or moves them to another link.

use anyhow::Result;
use splitpath_deployment::arguments::{ClusterArguments, SummaryFormat};
use splitpath_node::moves::{MoveOptions, MoveSummary, move_records};
use splitpath_node::withdrawal::{WithdrawalSummary, WithdrawnHour, withdraw_records};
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
    Withdraw(RangeArguments),
    /// Move what a tap has saved so far for a range of 5-minute intervals to another tap
    ///
    /// This repairs a wrong mapping from the retained log, in one correction. It moves all of the link's records of
    /// those intervals, with their marks. It cannot separate the link's interfaces, or recover filtered bytes.
    Move {
        #[command(flatten)]
        range: RangeArguments,
        /// The tap that gets the records. With --reverse-direction, it can be that of --tap
        #[arg(long, value_name = "TAP")]
        to_tap: String,
        /// Also move the records of --to-tap to --tap
        #[arg(long)]
        swap: bool,
        /// Exchange in and out in all moved records
        #[arg(long)]
        reverse_direction: bool,
    },
}

#[derive(clap::Args)]
struct RangeArguments {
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
    /// Change the records. Without it, only print what would change
    #[arg(long)]
    confirm: bool,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: SummaryFormat,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Withdraw(range) => {
            let client = range.cluster.connect()?;
            let summary = withdraw_records(
                &client,
                range.tap,
                range.from..range.to,
                range.reason,
                range.confirm,
                None,
            )
            .await?;
            print_result(range.format, &summary, print_withdrawal)
        }
        Action::Move {
            range,
            to_tap,
            swap,
            reverse_direction,
        } => {
            let options = MoveOptions {
                key: None,
                tap_names: [range.tap, to_tap],
                time_ms: range.from..range.to,
                is_swap: swap,
                is_reversed: reverse_direction,
                reason: range.reason,
                is_confirmed: range.confirm,
            };
            let summary = move_records(&range.cluster.connect()?, options).await?;
            print_result(range.format, &summary, print_move)
        }
    }
}

fn print_result<T: serde::Serialize>(
    format: SummaryFormat,
    summary: &T,
    print_table: fn(&T) -> io::Result<()>,
) -> Result<()> {
    match format {
        SummaryFormat::Table => Ok(print_table(summary)?),
        SummaryFormat::Json => Ok(writeln!(io::stdout(), "{}", serde_json::to_string_pretty(summary)?)?),
    }
}

fn print_hours(output: &mut impl Write, hours: &[WithdrawnHour]) -> io::Result<()> {
    for hour in hours {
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
    Ok(())
}

fn print_move(summary: &MoveSummary) -> io::Result<()> {
    let mut output = io::stdout().lock();
    let total_bytes = summary.total_bytes;
    let reversal = if summary.is_direction_reversed {
        ", with in and out exchanged"
    } else {
        ""
    };
    for moved in &summary.moves {
        writeln!(
            output,
            "From {} to {}{reversal}: {} bytes",
            moved.tap, moved.to_tap, moved.bytes
        )?;
        print_hours(&mut output, &moved.hours)?;
    }
    (summary.bills.iter()).try_for_each(|bill| writeln!(output, "{bill}"))?;
    (summary.notes.iter()).try_for_each(|note| writeln!(output, "{note}"))?;
    if summary.is_moved {
        writeln!(
            output,
            "Moved {total_bytes} bytes. `splitpath status` shows the progress of the correction."
        )
    } else {
        writeln!(
            output,
            "{total_bytes} bytes would be moved. Nothing was changed; add --confirm to move them."
        )
    }
}

fn print_withdrawal(summary: &WithdrawalSummary) -> io::Result<()> {
    let mut output = io::stdout().lock();
    let total_bytes = summary.total_bytes;
    print_hours(&mut output, &summary.hours)?;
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
