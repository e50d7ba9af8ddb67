//! `splitpath release-lost-data`: lets reports continue without data whose copies are all destroyed.

use anyhow::{Result, ensure};
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_state::Command;
use splitpath_state::processing::ProcessingCommand;
use splitpath_storage::{BlockingLoss, fetch_storage_status};
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Publish the affected hours without the lost data. This cannot be undone. Without it, only describe the loss
    #[arg(long)]
    confirm: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.cluster.connect()?;
    let (status, loss) = fetch_storage_status(&client).await?;
    ensure!(
        status.unreachable_nodes.is_empty(),
        "nodes {:?} may still have the data; restart them, or use `splitpath nodes remove --force`",
        status.unreachable_nodes
    );
    ensure!(
        status.unreadable_nodes.is_empty(),
        "nodes {:?} may have the data in files that they cannot read; see the alarms of `splitpath status`",
        status.unreadable_nodes
    );
    let Some(BlockingLoss { lost, start_ms, notes }) = loss else {
        return Ok(writeln!(
            io::stdout(),
            "Nothing to release: no report waits for lost data."
        )?);
    };
    notes
        .iter()
        .try_for_each(|note| writeln!(io::stdout(), "{}", note.text))?;
    ensure!(
        arguments.confirm,
        "nothing was released; add --confirm to publish reports without this data"
    );
    client
        .propose_once(Command::Processing(ProcessingCommand::ReleaseLostData {
            lost,
            start_ms,
            notes,
        }))
        .await?;
    Ok(writeln!(
        io::stdout(),
        "Released. The reports of the affected hours record the loss."
    )?)
}
