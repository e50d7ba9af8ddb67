//! `splitpath release-lost-data`: lets reports continue without data whose copies are all destroyed.

use anyhow::{Result, ensure};
use splitpath_control::{ControlClient, ControlError};
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_state::processing::ProcessingCommand;
use splitpath_state::{Command, Rejection};
use splitpath_storage::{BlockingLoss, LostObjects, MemberStores, fetch_lost_objects, fetch_storage_status};
use std::io::{self, Write};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long the loss is found again while new manifests outdate its description.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(60);
const CONFLICT_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Publish the affected hours without the lost data. This cannot be undone. Without it, only describe the loss
    #[arg(long)]
    confirm: bool,
    /// Release what the object store has lost instead, which shortens retention. This lists the whole store
    #[arg(long)]
    objects: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.cluster.connect()?;
    if arguments.objects {
        return release_objects(&client, arguments.confirm).await;
    }
    release_abandoned_store(&client, arguments.confirm).await?;
    let deadline = Instant::now() + CONFLICT_TIMEOUT;
    loop {
        match release_blocking_loss(&client, arguments.confirm).await {
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(ControlError::Rejected(Rejection::Conflict(_)))
                ) =>
            {
                ensure!(
                    Instant::now() < deadline,
                    "nothing was released, since the nodes are still writing or reading manifests of checkpoints; try again"
                );
                sleep(CONFLICT_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// If no node has `[object_store]` any more, gives up what only the store has. The leader then forgets all uploads.
async fn release_abandoned_store(client: &ControlClient, is_confirmed: bool) -> Result<()> {
    let deadline = Instant::now() + CONFLICT_TIMEOUT;
    while (MemberStores::fetch_settings(client.environment(), &*client.fetch_state().await?).await).is_store_abandoned()
    {
        ensure!(
            Instant::now() < deadline,
            "the cluster still refers to its object store; try again"
        );
        match fetch_lost_objects(client).await? {
            Some(lost) => confirm_lost_objects(client, lost, is_confirmed).await?,
            None => sleep(CONFLICT_RETRY_DELAY).await,
        }
    }
    Ok(())
}

async fn release_blocking_loss(client: &ControlClient, is_confirmed: bool) -> Result<()> {
    let (status, loss) = fetch_storage_status(client).await?;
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
    ensure!(
        !status.is_recovering_blobs(),
        "the object store may still have some of the data, which the nodes are reading; repeat the command"
    );
    let Some(BlockingLoss { lost, start_ms, notes }) = loss else {
        return Ok(writeln!(
            io::stdout(),
            "Nothing to release: no report waits for lost data."
        )?);
    };
    let description = String::from_iter(notes.iter().map(|note| format!("{}\n", note.text)));
    if is_confirmed {
        let command = ProcessingCommand::ReleaseLostData { lost, start_ms, notes };
        client.propose_once(Command::Processing(command)).await?;
    }
    write!(io::stdout(), "{description}")?;
    ensure!(
        is_confirmed,
        "nothing was released; add --confirm to publish reports without this data"
    );
    Ok(writeln!(
        io::stdout(),
        "Released. The reports of the affected hours record the loss."
    )?)
}

async fn release_objects(client: &ControlClient, is_confirmed: bool) -> Result<()> {
    let Some(lost) = fetch_lost_objects(client).await? else {
        return Ok(writeln!(
            io::stdout(),
            "Nothing to release: the store has every object that no node has."
        )?);
    };
    confirm_lost_objects(client, lost, is_confirmed).await
}

async fn confirm_lost_objects(client: &ControlClient, lost: LostObjects, is_confirmed: bool) -> Result<()> {
    let LostObjects { description, command } = lost;
    writeln!(io::stdout(), "{description}")?;
    ensure!(
        is_confirmed,
        "nothing was released; add --confirm to continue without these objects"
    );
    client.propose_once(Command::ObjectStore(command)).await?;
    Ok(writeln!(io::stdout(), "Released.")?)
}
