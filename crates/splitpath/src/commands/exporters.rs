//! `splitpath exporters`: what an operator declares about the exporters of a link.

use super::links::change_settings;
use anyhow::{Context, Result};
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_proof::{Amendment, Setting, StreamPattern, format_profiles, parse_profiles};
use splitpath_record::{ALL_TIME_MS, ExporterProfiles};
use splitpath_report::{DateParameters, EffectivePeriod};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct LinkArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The name of the link's tap
    #[arg(long)]
    link: String,
}

#[derive(clap::Args)]
pub struct SetArguments {
    #[command(flatten)]
    target: LinkArguments,
    /// A TOML file with a table [exporter.NAME] for each exporter. It replaces all profiles of the link
    #[arg(required_unless_present = "settings", conflicts_with_all = ["settings", "streams"])]
    file: Option<PathBuf>,
    /// Instead of FILE: change one key, and keep all other declarations
    #[arg(long = "value", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
    /// The exporter to which --value applies [default: all of the link]
    #[arg(long = "exporter", value_name = "[ADDRESS][/DOMAIN]")]
    streams: Option<StreamPattern>,
    #[command(flatten)]
    dates: DateParameters,
}

#[derive(clap::Subcommand)]
pub enum ExporterCommand {
    /// Print the declared profiles with their dates
    Show(LinkArguments),
    /// Declare how the input of a link is to be read. This lifts the past marks of records that were read that way
    Set(SetArguments),
}

pub async fn run_command(command: ExporterCommand) -> Result<()> {
    match command {
        ExporterCommand::Show(target) => print_profiles(target).await,
        ExporterCommand::Set(arguments) => set_profiles(arguments).await,
    }
}

async fn print_profiles(LinkArguments { cluster, link }: LinkArguments) -> Result<()> {
    let client = cluster.connect()?;
    client.fetch_state().await?.streams.require_tap(&link)?;
    let settings = splitpath_archive::fetch_links(&client).await?;
    let exporters = settings.exporters.get(&link).cloned().unwrap_or_default();
    let mut output = io::stdout().lock();
    for (time_ms, profiles) in exporters.profiles.iter_periods(ALL_TIME_MS) {
        let tables = format_profiles(profiles, |_| Vec::new());
        writeln!(output, "# Applies {}.\n{tables}", EffectivePeriod::from(time_ms))?;
    }
    Ok(())
}

fn read_profiles(path: &Path) -> Result<ExporterProfiles> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {} as UTF-8 text", path.display()))?;
    parse_profiles(&text).with_context(|| path.display().to_string())
}

async fn set_profiles(arguments: SetArguments) -> Result<()> {
    let LinkArguments { cluster, link } = arguments.target;
    let profiles = arguments.file.as_deref().map(read_profiles).transpose()?;
    let amendment = Amendment {
        streams: arguments.streams.unwrap_or_default(),
        settings: arguments.settings,
    };
    change_settings(&cluster.connect()?, &arguments.dates, None, |settings, dates| {
        let time_ms = match profiles {
            Some(profiles) => settings.set_profiles(&link, profiles, dates)?,
            None => {
                amendment.apply_to_timeline(&mut settings.exporters.entry(link.clone()).or_default().profiles, dates)?
            }
        };
        Ok(vec![(link, time_ms)])
    })
    .await
}
