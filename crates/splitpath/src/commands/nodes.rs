//! `splitpath nodes`: changes the membership of a running cluster.

use anyhow::{Context, Result, bail, ensure};
use splitpath_control::{ControlClient, finish_upgrade};
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_node::drain::find_drain_blocker;
use splitpath_record::NodeId;
use splitpath_record::time::parse_duration_ms;
use splitpath_state::{Command, MembershipCommand};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = "To add a node, start it with the address of any running node in `seeds`.")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Selection {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The names of the nodes
    #[arg(required = true, value_name = "NODE")]
    names: Vec<String>,
}

#[derive(clap::Args)]
struct WaitOptions {
    /// Stop waiting after this time. The cluster continues with the change
    #[arg(long = "timeout", value_name = "DURATION", default_value = "24h", value_parser = parse_duration_ms)]
    timeout_ms: u64,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Move partitions and stored data to other nodes, and votes to spare nodes, and wait until that is done
    Drain {
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Return drained nodes to service
    Undrain(Selection),
    /// Drain nodes, then remove them for good. Their processes exit
    Remove {
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        wait: WaitOptions,
        /// Remove nodes that are down or draining without waiting for copies. Data that only they hold is lost
        #[arg(long)]
        force: bool,
    },
    /// Make SUCCESSOR a voter instead of VOTER, in a cluster of more than five nodes
    ReplaceVoter {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// The name of the node that gives up its vote
        voter: String,
        /// The name of the node that takes it
        successor: String,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// After every node and tap runs the new release, turn on its cluster version. Older releases are then refused
    FinishUpgrade(ClusterArguments),
    /// Continue with the voters that answer, after the others are lost for good
    ForceQuorum(super::force_quorum::Arguments),
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Drain { selection, wait } => {
            let (client, nodes) = resolve_selection(selection).await?;
            propose_change(
                &client,
                MembershipCommand::SetDraining {
                    nodes: nodes.clone(),
                    is_draining: true,
                },
            )
            .await?;
            wait_until_drained(&client, &nodes, &wait).await
        }
        Action::Undrain(selection) => {
            let (client, nodes) = resolve_selection(selection).await?;
            propose_change(
                &client,
                MembershipCommand::SetDraining {
                    nodes,
                    is_draining: false,
                },
            )
            .await
        }
        Action::Remove { selection, wait, force } => {
            let names = selection.names.clone();
            let (client, nodes) = resolve_selection(selection).await?;
            if force {
                remove_votes(&client, &nodes, &wait).await?;
            } else {
                let membership = &client.fetch_state().await?.membership;
                let remaining_nodes = membership.members.keys().copied().filter(|node| !nodes.contains(node));
                ensure!(
                    membership.has_enough_zones(remaining_nodes),
                    "all data would move to one zone; to give up a zone, stop its nodes, and remove them with --force"
                );
                propose_change(&client, MembershipCommand::PrepareRemoval(nodes.clone())).await?;
                wait_until_drained(&client, &nodes, &wait).await?;
            }
            propose_change(&client, MembershipCommand::Remove(nodes.clone())).await?;
            let state = client.fetch_state().await?;
            if let Some(name) = names.iter().find(|name| state.membership.find_node(name).is_some()) {
                bail!(
                    "node {name:?} has joined with a new data directory meanwhile, and is a member; repeat the command for it"
                );
            }
            wait_until_not_voting(&client, &nodes, &wait).await
        }
        Action::ReplaceVoter {
            cluster,
            voter,
            successor,
            wait,
        } => {
            let (client, nodes) = resolve_selection(Selection {
                cluster,
                names: vec![voter.clone(), successor.clone()],
            })
            .await?;
            let voters = client.fetch_voters().await?.voters;
            ensure!(voters.contains(&nodes[0]), "node {voter:?} is not a voter");
            ensure!(!voters.contains(&nodes[1]), "node {successor:?} is already a voter");
            replace_voter(&client, nodes[0], nodes[1], &wait).await
        }
        Action::FinishUpgrade(cluster) => {
            let client = cluster.connect()?;
            eprintln!("The cluster is at cluster version {}.", finish_upgrade(&client).await?);
            cluster.copy_revocations(&client).await;
            Ok(())
        }
        Action::ForceQuorum(arguments) => super::force_quorum::run_command(arguments).await,
    }
}

async fn resolve_selection(selection: Selection) -> Result<(ControlClient, Vec<NodeId>)> {
    let client = selection.cluster.connect()?;
    let state = client.fetch_state().await?;
    let find_node = |name: &String| {
        state
            .membership
            .find_node(name)
            .with_context(|| format!("unknown node {name:?}; `splitpath status` lists the nodes"))
    };
    Ok((client, selection.names.iter().map(find_node).collect::<Result<_>>()?))
}

async fn propose_change(client: &ControlClient, command: MembershipCommand) -> Result<()> {
    client.propose_once(Command::Membership(command)).await
}

async fn wait_until_drained(client: &ControlClient, nodes: &[NodeId], wait: &WaitOptions) -> Result<()> {
    let nodes = nodes.iter().copied().collect();
    wait_until_unblocked(wait, async || find_drain_blocker(client, &nodes).await).await
}

/// Takes the votes of those `nodes` that are up. A removed node exits, so the quorum must not depend on it by then.
async fn remove_votes(client: &ControlClient, nodes: &[NodeId], wait: &WaitOptions) -> Result<()> {
    let mut state = (*client.fetch_state().await?).clone();
    let (up_nodes, down_nodes): (Vec<_>, Vec<_>) = nodes.iter().partition(|&&node| state.membership.is_up(node));
    let voters = client.fetch_voters().await?.voters;
    if !up_nodes.iter().any(|node| voters.contains(node)) {
        return Ok(());
    }
    // This fails for a node that is not drained.
    state.apply_command(Command::Membership(MembershipCommand::Remove(nodes.to_vec())))?;
    propose_change(client, MembershipCommand::PrepareRemoval(up_nodes.clone())).await?;
    // The remaining voters may have a majority only without these.
    propose_change(client, MembershipCommand::Remove(down_nodes)).await?;
    wait_until_not_voting(client, &up_nodes, wait).await
}

async fn wait_until_not_voting(client: &ControlClient, nodes: &[NodeId], wait: &WaitOptions) -> Result<()> {
    wait_until_unblocked(wait, async || {
        let voters = client.fetch_voters().await?.voters;
        Ok((nodes.iter().any(|node| voters.contains(node)))
            .then(|| "the voters have not changed yet, which needs a majority of the remaining ones".into()))
    })
    .await
}

async fn replace_voter(client: &ControlClient, former: NodeId, successor: NodeId, wait: &WaitOptions) -> Result<()> {
    let command = MembershipCommand::ReplaceVoter { former, successor };
    let mut state = (*client.fetch_state().await?).clone();
    state.apply_command(Command::Membership(command.clone()))?;
    let voters = splitpath_control::choose_voters(&state.membership, &client.fetch_voters().await?.voters, |_| false);
    ensure!(
        !voters.contains(&former) && voters.contains(&successor),
        "the voters must stay spread over the zones; choose a successor in the zone of the voter"
    );
    propose_change(client, command).await?;
    wait_until_unblocked(wait, async || {
        let voters = client.fetch_voters().await?.voters;
        Ok(
            (voters.contains(&former) || !voters.contains(&successor))
                .then(|| "the voters have not changed yet".into()),
        )
    })
    .await
}

/// Polls until `find_blocker` returns `None`, and prints each new reason to wait.
async fn wait_until_unblocked(
    wait: &WaitOptions,
    find_blocker: impl AsyncFn() -> Result<Option<String>>,
) -> Result<()> {
    let start = Instant::now();
    let mut previous = String::new();
    let describe_error = |error: anyhow::Error| match error.is::<splitpath_runtime::PermanentError>() {
        true => Err(error),
        false => Ok(Some(format!("{error:#}"))),
    };
    while let Some(blocker) = find_blocker().await.or_else(describe_error)? {
        ensure!(
            start.elapsed() < Duration::from_millis(wait.timeout_ms),
            "timed out: {blocker}"
        );
        if blocker != previous {
            eprintln!("waiting: {blocker}");
            previous = blocker;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
