//! `splitpath corrections`: acts on a running correction.

use anyhow::{Context, Result};
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_node::cancellation::cancel_withdrawals;
use splitpath_state::Command;
use splitpath_state::processing::{CorrectionKind, ProcessingCommand};
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Stop the running reclassification, withdrawal or dry run, and undo the command that started it
    Cancel(ClusterArguments),
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let Action::Cancel(cluster) = arguments.action;
    let client = cluster.connect()?;
    let state = client.fetch_state().await?;
    let processing = &state.processing;
    let correction = processing
        .corrections
        .iter()
        .find(|correction| processing.is_cancellable(correction));
    let correction = correction.context("no correction that an operator started is running")?;
    if matches!(*correction.kind, CorrectionKind::Withdrawals) {
        cancel_withdrawals(&client, correction.id).await?;
    } else {
        let command = ProcessingCommand::CancelCorrection { id: correction.id };
        client.propose_once(Command::Processing(command)).await?;
    }
    let scope = match *correction.kind {
        CorrectionKind::Policies(_) => ": the first `rules reclassify` that awaited a correction, and every later one",
        _ => "",
    };
    Ok(writeln!(
        io::stdout(),
        "cancelled the correction ({}), and undid its command{scope}",
        correction.reason
    )?)
}
