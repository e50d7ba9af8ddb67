//! `splitpath links`: link capacities and named groups of links.

use anyhow::{Context, Result, ensure};
use splitpath_control::{Command, ControlClient};
use splitpath_record::LinkSettings;

use crate::arguments::{ClusterArguments, OutputArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the capacities and groups
    List {
        #[command(flatten)]
        cluster: ClusterArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Set the capacity that links have in each direction
    SetCapacity {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// Bits per second, such as 100G or 2.5Gbit/s. 0 removes the capacity
        #[arg(value_parser = parse_rate)]
        capacity: u64,
        /// The names of the links' taps
        #[arg(required = true, value_delimiter = ',', value_name = "LINK")]
        links: Vec<String>,
    },
    /// Create or replace a group, such as the links to one peer
    SetGroup {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// The name of the group, which `--link` then accepts
        name: String,
        /// The names of the links' taps
        #[arg(required = true, value_delimiter = ',', value_name = "LINK")]
        links: Vec<String>,
    },
    /// Remove a group
    RemoveGroup {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// The name of the group
        name: String,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let version = match arguments.action {
        Action::List { cluster, output } => {
            return output.write_report(&*cluster.connect()?.fetch_state().await?.links.get_current());
        }
        Action::SetCapacity { cluster, capacity, links } => {
            let set_capacities = |settings: &mut LinkSettings| {
                settings.capacities.extend(links.into_iter().map(|link| (link, capacity)));
                settings.capacities.retain(|_, capacity| *capacity > 0);
                Ok(())
            };
            change_link_settings(&cluster.connect()?, set_capacities).await?
        }
        Action::SetGroup { cluster, name, links } => {
            let set_group = |settings: &mut LinkSettings| {
                settings.groups.insert(name, links.into_iter().collect());
                Ok(())
            };
            change_link_settings(&cluster.connect()?, set_group).await?
        }
        Action::RemoveGroup { cluster, name } => {
            let remove_group = |settings: &mut LinkSettings| {
                settings.groups.remove(&name).map(drop).with_context(|| format!("there is no group {name:?}"))
            };
            change_link_settings(&cluster.connect()?, remove_group).await?
        }
    };
    eprintln!("The link settings are now at version {version}.");
    Ok(())
}

/// Commits the current settings after `change`, and returns their new version. A concurrent change is an error.
pub async fn change_link_settings(
    client: &ControlClient,
    change: impl FnOnce(&mut LinkSettings) -> Result<()>,
) -> Result<u32> {
    let current = client.fetch_state().await?.links.get_current();
    let version = current.version + 1;
    let mut settings = LinkSettings { version, ..LinkSettings::clone(&current) };
    change(&mut settings)?;
    client.propose(Command::SetLinks(settings)).await?;
    Ok(version)
}

fn parse_rate(text: &str) -> Result<u64> {
    let text = text.trim_end_matches("bit/s").trim_end_matches("bps");
    let prefixes = [(['k', 'K'], 1e3), (['m', 'M'], 1e6), (['g', 'G'], 1e9), (['t', 'T'], 1e12)];
    let scaled = prefixes.into_iter().find_map(|(prefix, factor)| Some((text.strip_suffix(prefix)?, factor)));
    let (number, factor) = scaled.unwrap_or((text, 1.0));
    let rate = number.trim().parse::<f64>().context("expected bits per second, such as 100G")? * factor;
    ensure!((0.0..1e18).contains(&rate), "a capacity must be at least 0 and below 10^18 bit/s");
    Ok(rate.round() as u64)
}
