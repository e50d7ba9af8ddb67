//! `splitpath exporters`: what an operator declares about the exporters of a link.

use super::exporter_list::ExporterList;
use super::links::change_settings;
use super::setting_changes::{ExportedSettings, print_changes};
use anyhow::{Context, Result, ensure};
use splitpath_control::{ControlClient, DiagnosticsReport, ProcessRole};
use splitpath_deployment::arguments::{ClusterArguments, OutputArguments};
use splitpath_engine::{GetLinkProof, LinkEvidence};
use splitpath_proof::{
    Amendment, FileMode, FileOrigin, Proposal, Setting, StreamPattern, apply_profile_file, format_profiles,
    list_value_changes, parse_profiles,
};
use splitpath_record::time::format_time;
use splitpath_record::{ALL_TIME_MS, EffectiveDates, ExporterProfiles, LinkSettings, Retirement};
use splitpath_report::range::parse_utc_time;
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
    /// A TOML file with a table [exporter.NAME] for each exporter. It replaces all profiles of the link, except scheduled values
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
    /// Print the old and new values, and store nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct RetireArguments {
    #[command(flatten)]
    target: LinkArguments,
    /// A router, one of its observation domains, or a domain of any router or of files that name none
    #[arg(value_name = "[ADDRESS][/DOMAIN]")]
    streams: StreamPattern,
    /// When it stopped carrying the link. The time since its last message stays partial [default: that message]
    #[arg(long, value_name = "TIME", value_parser = parse_utc_time)]
    at: Option<u64>,
}

#[derive(clap::Subcommand)]
pub enum ExporterCommand {
    /// Show each exporter's interfaces, mapped or not, with their names and rates
    List {
        #[command(flatten)]
        cluster: ClusterArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Print the declared profiles with their dates
    Show(LinkArguments),
    /// Propose profiles from the saved input, as a file for `set`. Check them against the routers first
    Detect(LinkArguments),
    /// Declare how the input of a link is to be read. This lifts the past marks of records that were read that way
    Set(SetArguments),
    /// Declare that an exporter no longer carries a link, so that its silence is no loss
    Retire(RetireArguments),
}

pub async fn run_command(command: ExporterCommand) -> Result<()> {
    match command {
        ExporterCommand::List { cluster, output } => {
            output.write_report(&ExporterList::new(&cluster.connect()?.fetch_diagnostics().await?))
        }
        ExporterCommand::Show(target) => print_profiles(target).await,
        ExporterCommand::Detect(target) => print_proposal(target).await,
        ExporterCommand::Retire(arguments) => retire_exporter(arguments).await,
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
    for Retirement {
        time_ms,
        address,
        domain,
    } in exporters.retirements
    {
        writeln!(
            output,
            "# {} is retired at {}.",
            StreamPattern { address, domain },
            format_time(time_ms)
        )?;
    }
    Ok(())
}

async fn fetch_evidence(client: &ControlClient, link: &str) -> Result<LinkEvidence> {
    let state = client.fetch_state().await?;
    ensure!(
        state.cluster_version >= 5,
        "this needs cluster version 5; run `splitpath nodes finish-upgrade` first"
    );
    let request = GetLinkProof {
        tap: state.streams.require_tap(link)?,
        is_forwarded: false,
    };
    Ok(client.call_any(&request, 2 * GetLinkProof::TIMEOUT).await?)
}

async fn print_proposal(LinkArguments { cluster, link }: LinkArguments) -> Result<()> {
    let client = cluster.connect()?;
    let LinkEvidence { proof, findings } = fetch_evidence(&client, &link).await?;
    let settings = splitpath_archive::fetch_links(&client).await?;
    let now_ms = client.fetch_clock().await?.get_time_ms();
    let declared = (settings.exporters.get(&link)).and_then(|exporters| exporters.profiles.get_value(now_ms));
    let Proposal { profiles, comments } = proof.propose_profiles(declared.cloned().unwrap_or_default(), &findings)?;
    let tables = format_profiles(&profiles, |name| comments.get(name).cloned().unwrap_or_default());
    let header = "# How the saved input was read. Compare it with the routers' configuration before `exporters set`.";
    let meters = describe_meters(&client.fetch_diagnostics().await?, &link);
    let origin = FileOrigin::format_header(settings.version, now_ms);
    Ok(write!(io::stdout(), "{header}\n{origin}\n{meters}{tables}")?)
}

/// Returns a comment for each exporter and direction, with the bytes that the link's running or last process has read.
fn describe_meters(reports: &[DiagnosticsReport], link: &str) -> String {
    let writers = (reports.iter()).filter(|report| report.tap == link && matches!(report.role, ProcessRole::Writer(_)));
    let mut comments = String::new();
    for exporter in writers.flat_map(|report| &report.diagnostics.exporters) {
        let directions = ["Inbound", "Outbound"].into_iter().zip(exporter.meter_bytes);
        for (direction, [ingress_bytes, egress_bytes]) in directions.filter(|(_, bytes)| *bytes != [0; 2]) {
            let name = Some(exporter.exporter.as_str())
                .filter(|name| !name.is_empty())
                .unwrap_or("the files");
            comments += &format!(
                "# {direction} bytes of {name}: {ingress_bytes} by the ingress meter, {egress_bytes} by the egress meter.\n"
            );
        }
    }
    comments
}

async fn retire_exporter(arguments: RetireArguments) -> Result<()> {
    let LinkArguments { cluster, link } = arguments.target;
    let client = cluster.connect()?;
    let LinkEvidence { proof, findings } = fetch_evidence(&client, &link).await?;
    let retirements = proof.create_retirements(arguments.streams, arguments.at, &findings)?;
    change_settings(&client, &DateParameters::default(), None, |settings, _| {
        settings
            .exporters
            .entry(link.clone())
            .or_default()
            .retirements
            .extend(&retirements);
        let periods = retirements.iter().map(
            |&Retirement {
                 time_ms,
                 address,
                 domain,
             }| { (StreamPattern { address, domain }.to_string(), time_ms..u64::MAX) },
        );
        Ok(periods.collect())
    })
    .await
}

/// Returns the text of the file at `path`, and its profiles.
fn read_profiles(path: &Path) -> Result<(String, ExporterProfiles)> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {} as UTF-8 text", path.display()))?;
    let profiles = parse_profiles(&text).with_context(|| path.display().to_string())?;
    Ok((text, profiles))
}

async fn set_profiles(arguments: SetArguments) -> Result<()> {
    let LinkArguments { cluster, link } = arguments.target;
    let (text, profiles) = arguments.file.as_deref().map(read_profiles).transpose()?.unzip();
    let amendment = Amendment {
        streams: arguments.streams.unwrap_or_default(),
        settings: arguments.settings,
    };
    let client = cluster.connect()?;
    let exported = ExportedSettings::fetch_for_file(&client, &text.unwrap_or_default()).await?;
    let apply_change = |settings: &mut LinkSettings, dates: EffectiveDates| {
        let current = settings.clone();
        settings.edit_profiles(&link, |timeline| match &profiles {
            Some(profiles) => apply_profile_file(timeline, profiles, FileMode::Replace, dates),
            None => amendment.apply_to_timeline(timeline, dates),
        })?;
        exported.check_file(&current, settings, dates.now_ms)?;
        Ok(Vec::new())
    };
    if !arguments.dry_run {
        return change_settings(&client, &arguments.dates, None, apply_change).await;
    }
    client.fetch_state().await?.streams.require_tap(&link)?;
    let current = splitpath_archive::fetch_links(&client).await?;
    let (mut settings, now_ms) = (LinkSettings::clone(&current), client.fetch_clock().await?.get_time_ms());
    apply_change(&mut settings, arguments.dates.resolve_dates(now_ms)?)?;
    print_changes(&list_value_changes(&current, &settings));
    eprintln!("Nothing was stored.");
    Ok(())
}
