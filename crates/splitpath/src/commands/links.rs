//! `splitpath links`: link capacities, named groups of links and declared outages.

use anyhow::{Result, ensure};
use futures::future::OptionFuture;
use splitpath_control::{ControlClient, ControlError};
use splitpath_planning::billing::{BillingOutcome, LinkChangeQuery};
use splitpath_proof::list_value_changes;
use splitpath_record::{EffectiveDates, LinkChange, LinkSettings};
use splitpath_report::output::{Report, parse_rate};
use splitpath_report::{DateParameters, EffectivePeriod, LinkOverview};
use splitpath_state::Command;
use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use super::link_file;
use super::setting_changes::{check_profile_support, print_changes};
use crate::arguments::{ConfirmationArguments, confirm_preview};
use splitpath_deployment::arguments::{ClusterArguments, OutputArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct ChangeArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    dates: DateParameters,
    #[command(flatten)]
    confirmation: ConfirmationArguments,
}

#[derive(clap::Args)]
struct LinkArguments {
    /// The names of the links' taps
    #[arg(required = true, value_delimiter = ',', value_name = "LINK")]
    links: Vec<String>,
    #[command(flatten)]
    change: ChangeArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the capacities, groups and outages, with their dates
    List {
        #[command(flatten)]
        cluster: ClusterArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Store the interfaces, exporter profiles, capacities and groups of a TOML file. Running taps apply them
    Apply {
        /// Values that it omits stay as they are
        file: PathBuf,
        #[command(flatten)]
        change: ChangeArguments,
    },
    /// Print the present configuration as a file for `apply`
    Export {
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Set the capacity that links have in each direction
    SetCapacity {
        /// Bits per second, such as 100G or 2.5Gbit/s. 0 removes the capacity
        #[arg(value_parser = parse_rate)]
        capacity: u64,
        #[command(flatten)]
        target: LinkArguments,
    },
    /// Set by how much the flows of an hour may differ from the interface counters. The default is 3
    SetCounterTolerance {
        percent: f64,
        #[command(flatten)]
        target: LinkArguments,
    },
    /// Create a group, such as the links to one peer, or replace its members
    SetGroup {
        /// The name of the group, which `--link` then accepts
        name: String,
        #[command(flatten)]
        target: LinkArguments,
    },
    /// End a group. With --from 2000-01-01, remove its past too
    RemoveGroup {
        /// The name of the group
        name: String,
        #[command(flatten)]
        change: ChangeArguments,
    },
    /// State that links truly carried nothing between --from and --to, so that intervals without records are measured
    DeclareOutage(LinkArguments),
    /// Remove the declared outages between --from and --to
    CancelOutage(LinkArguments),
    /// After a restore, state that the earlier hours of links lack no late record, so that they are complete again
    ConfirmRestore {
        /// The names of the links' taps [default: all that await it]
        #[arg(value_delimiter = ',', value_name = "LINK")]
        links: Vec<String>,
        #[command(flatten)]
        change: ChangeArguments,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let (
        change,
        ChangeArguments {
            cluster,
            dates,
            confirmation,
        },
    ) = match arguments.action {
        Action::List { cluster, output } => {
            let client = cluster.connect()?;
            let settings = splitpath_archive::fetch_links(&client).await?;
            return output.write_report(&LinkOverview::new(&settings, client.fetch_clock().await?.get_time_ms()));
        }
        Action::Apply { file, change } => {
            return link_file::apply_file(&change.cluster, &file, &change.dates, &change.confirmation).await;
        }
        Action::Export { cluster } => return link_file::export_file(&cluster).await,
        Action::SetCapacity {
            capacity,
            target: LinkArguments { links, change },
        } => (
            LinkChange::SetCapacity {
                links: links.into_iter().collect(),
                bits_per_second: capacity,
            },
            change,
        ),
        Action::SetGroup {
            name,
            target: LinkArguments { links, change },
        } => (
            LinkChange::SetGroup {
                name,
                links: links.into_iter().collect(),
            },
            change,
        ),
        Action::SetCounterTolerance {
            percent,
            target: LinkArguments { links, change },
        } => (
            LinkChange::SetCounterTolerance {
                links: links.into_iter().collect(),
                counter_tolerance_percent: percent,
            },
            change,
        ),
        Action::RemoveGroup { name, change } => (LinkChange::RemoveGroup { name }, change),
        Action::ConfirmRestore { mut links, change } => {
            if links.is_empty() {
                let settings = splitpath_archive::fetch_links(&change.cluster.connect()?).await?;
                links.extend(settings.restored_periods.keys().cloned());
            }
            if links.is_empty() {
                eprintln!("No link has a restore to confirm.");
                return Ok(());
            }
            let links = links.into_iter().collect();
            (LinkChange::ConfirmRestore { links }, change)
        }
        Action::DeclareOutage(LinkArguments { links, change }) => (
            LinkChange::DeclareOutage {
                links: links.into_iter().collect(),
            },
            change,
        ),
        Action::CancelOutage(LinkArguments { links, change }) => (
            LinkChange::CancelOutage {
                links: links.into_iter().collect(),
            },
            change,
        ),
    };
    change_settings(
        &cluster.connect()?,
        &dates,
        Some((&confirmation, &change)),
        |settings, dates| settings.apply_change(&change, dates),
    )
    .await
}

/// Commits the next version of the link settings. `apply_change` returns the changed names, each with its times.
/// With a `confirmation`, which also has the change as the operator gave it, the effect on bills is computed first.
/// Each changed value is printed before that.
pub async fn change_settings(
    client: &ControlClient,
    parameters: &DateParameters,
    confirmation: Option<(&ConfirmationArguments, &dyn Debug)>,
    apply_change: impl Fn(&mut LinkSettings, EffectiveDates) -> Result<Vec<(String, Range<u64>)>>,
) -> Result<()> {
    let dates = parameters.resolve_dates(
        client
            .fetch_clock()
            .await?
            .get_checked_time_ms(parameters.from.is_none())?,
    )?;
    let state = client.fetch_state().await?;
    let current = splitpath_archive::fetch_links(client).await?;
    let mut settings = LinkSettings {
        version: current.version + 1,
        ..LinkSettings::clone(&current)
    };
    let periods = apply_change(&mut settings, dates)?;
    // An invalid change is refused before its preview.
    (client.fetch_state().await?).create_links_command(&current, settings.clone())?;
    check_profile_support(&state, &settings.compute_difference(&current))?;
    print_changes(&list_value_changes(&current, &settings));
    let preview = match confirmation {
        Some((arguments, change)) => review_change(client, settings.clone(), change, parameters, arguments).await?,
        None => None,
    };
    if let Some(preview) = preview
        .as_ref()
        .filter(|_| confirmation.is_some_and(|(arguments, _)| arguments.confirmation.dry_run))
    {
        eprint!("{}", preview.to_text());
        return Ok(());
    }
    if preview.is_some() && settings.inputs != current.inputs {
        // A mapping begins when it is stored, since taps cannot apply it while the operator reads the preview.
        let (mut latest, now_ms) = (LinkSettings::clone(&current), client.fetch_clock().await?.get_time_ms());
        apply_change(&mut latest, EffectiveDates { now_ms, ..dates })?;
        settings.inputs = latest.inputs;
    }
    let pending_taps = state.streams.taps.values().filter(|tap| tap.is_pending());
    let pending_links = pending_taps.map(|tap| &tap.name).collect();
    let version = commit_settings(client, current, settings, &pending_links).await?;
    for (name, time_ms) in periods {
        eprintln!("The change of {name:?} applies {}.", EffectivePeriod::from(time_ms));
    }
    let outcome = BillingOutcome {
        message: format!("The link settings are now at version {version}."),
        is_dry_run: false,
        ..preview.unwrap_or_default()
    };
    eprint!("{}", outcome.to_text());
    Ok(())
}

/// Replaces `current` by `settings`, and returns their version.
///
/// A tap adds a version whenever it starts to feed one of `pending_links`. That alters no bill, so it is no conflict.
async fn commit_settings(
    client: &ControlClient,
    mut current: Arc<LinkSettings>,
    mut settings: LinkSettings,
    pending_links: &BTreeSet<&String>,
) -> Result<u32> {
    loop {
        let command = (client.fetch_state().await?).create_links_command(&current, settings.clone())?;
        let version = match &command {
            Command::ChangeLinks(change) => change.difference.version,
            _ => settings.version,
        };
        let Err(error) = client.propose_once(command).await else {
            return Ok(version);
        };
        let is_rejection = matches!(error.downcast_ref(), Some(ControlError::Rejected(_)));
        let latest = OptionFuture::from(is_rejection.then(|| splitpath_archive::fetch_links(client))).await;
        current = match latest {
            Some(Ok(latest)) if has_only_activations(&current, &latest, pending_links) => latest,
            _ => return Err(error),
        };
        (settings.version, settings.inactive_periods) = (current.version + 1, current.inactive_periods.clone());
    }
}

/// Whether `latest` is newer than `previous`, and differs from it only in when `pending_links` are active.
fn has_only_activations(previous: &LinkSettings, latest: &LinkSettings, pending_links: &BTreeSet<&String>) -> bool {
    let mut difference = latest.compute_difference(previous);
    (difference.inactive_periods).retain(|link, _| !pending_links.contains(link));
    latest.version > previous.version && difference == latest.compute_difference(latest)
}

/// Returns the effect of `settings` on bills, if there can be one. Fails unless `arguments` or the operator accept it.
async fn review_change(
    client: &ControlClient,
    settings: LinkSettings,
    change: &dyn Debug,
    dates: &DateParameters,
    arguments: &ConfirmationArguments,
) -> Result<Option<BillingOutcome>> {
    let state = client.fetch_state().await?;
    let is_requested = arguments.confirmation.dry_run || arguments.confirmation.expected_digest.is_some();
    ensure!(
        !is_requested || state.cluster_version >= 5,
        "--dry-run and --expected-digest need cluster version 5: run `splitpath nodes finish-upgrade`"
    );
    if !is_requested && (state.billing.version == 0 || state.cluster_version < 5) {
        return Ok(None);
    }
    let mut preview = splitpath_archive::fetch_result(client, LinkChangeQuery(settings)).await?;
    preview.bind_digest(&state, change, dates);
    arguments.confirmation.check_digest(&preview)?;
    if arguments.needs_answer() {
        confirm_preview(&preview)?;
    }
    Ok(Some(preview))
}
