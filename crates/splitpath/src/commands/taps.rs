//! `splitpath taps`: changes which taps the reports wait for.

use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_planning::billing::fetch_covering_bills;
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind, parse_time};
use splitpath_state::Command;
use splitpath_state::requests::RequestTopic;
use splitpath_state::streams::{StreamKind, StreamsCommand};
use splitpath_state::tap_changes::{TapChange, TapChangeKind};
use splitpath_tap::{TapConfig, change_tap, find_running_watermark, retire_tap_now, run_tap, seal_tap_streams};
use std::path::Path;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct TapArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The name of the tap
    name: String,
}

#[derive(clap::Args)]
struct ActivationArguments {
    #[command(flatten)]
    tap: TapArguments,
    /// Reports wait for the tap from this event time on
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: u64,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Register a new tap, or give an added one an earlier start
    Add(ActivationArguments),
    /// Stop waiting for a tap. Records that it still sends are counted, if necessary by a correction
    Retire {
        #[command(flatten)]
        tap: TapArguments,
        /// Keep waiting until the tap's watermark reaches this time [default: its current watermark]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        at: Option<u64>,
    },
    /// Wait for a retired tap again
    Restore(ActivationArguments),
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let (tap, kind, time_ms) = match arguments.action {
        Action::Add(ActivationArguments { tap, from }) => (tap, TapChangeKind::Added, Some(from)),
        Action::Retire { tap, at } => (tap, TapChangeKind::Retired, at),
        Action::Restore(ActivationArguments { tap, from }) => (tap, TapChangeKind::Restored, Some(from)),
    };
    let client = tap.cluster.connect()?;
    let name = tap.name;
    let Some(time_ms) = time_ms else {
        return print_change(&client, &name, retire_tap(&client, &name).await?).await;
    };
    let change = TapChange { kind, time_ms };
    if kind == TapChangeKind::Added && client.fetch_state().await?.streams.find_tap(&name).is_none() {
        register_tap(&client, &name, change).await?;
    } else {
        change_tap(&client, &name, change).await?;
    }
    print_change(&client, &name, change).await?;
    if kind == TapChangeKind::Retired {
        complete_retirement(&client, &name).await?;
    }
    Ok(())
}

/// A link's life decides which intervals are samples, so a backdated change can move issued bills.
async fn print_change(client: &ControlClient, name: &str, change: TapChange) -> Result<()> {
    println!("tap {name} is {change}");
    match fetch_covering_bills(client, name, change.time_ms..u64::MAX).await {
        Ok(bills) => bills.iter().for_each(|bill| println!("{bill}")),
        Err(error) => eprintln!("It is unknown whether issued bills cover this time: {error:#}"),
    }
    Ok(())
}

/// A change of the links uses the same request topic, so one that follows the check of `name` supersedes the request,
/// whose next attempt checks again.
pub async fn register_tap(client: &ControlClient, name: &str, change: TapChange) -> Result<()> {
    splitpath_record::check_path_segment(name)?;
    let send_request = |id| async move {
        anyhow::ensure!(
            !splitpath_archive::fetch_links(client).await?.groups.contains_key(name),
            "{name:?} is the name of a group of links; choose another name for the tap"
        );
        let command = Command::Streams(StreamsCommand::ChangeTap {
            name: name.to_owned(),
            change_index: 0,
            change,
        });
        let command = client.fetch_state().await?.create_request_command(id, command, &());
        Ok(client.propose(command).await?)
    };
    client.run_request(RequestTopic::Proposals, send_request).await
}

/// If files were sent beside a live tap, a run without files first marks the records that both have saved.
async fn retire_tap(client: &ControlClient, name: &str) -> Result<TapChange> {
    if find_running_watermark(client, name).await?.is_some() {
        return retire_tap_now(client, name).await;
    }
    let (state, tap_id) = seal_tap_streams(client, name).await?;
    if (state.streams.list_streams(tap_id)).any(|(_, stream)| stream.kind == StreamKind::Supplement) {
        let source = FileSource::open(None::<&Path>, FileOptions::default())?;
        let source = Box::new(SharedPositionSource::new(SourceKind::Files, source));
        let environment = client.environment().clone();
        run_tap(
            environment,
            client.clone(),
            TapConfig::new(name),
            source,
            Arc::new(|_| {}),
        )
        .await?;
    }
    retire_tap_now(client, name).await
}

/// Seals the tap's stream if no report waits for it any more, and otherwise says what remains to be done.
async fn complete_retirement(client: &ControlClient, name: &str) -> Result<()> {
    let status = splitpath_engine::fetch_status(client).await?;
    if status
        .taps
        .iter()
        .any(|tap| tap.name == name && tap.awaited_from_ms.is_none())
    {
        retire_tap(client, name).await?;
    } else {
        println!("reports wait for its records before that time; if it is killed, repeat this command without --at");
    }
    Ok(())
}
