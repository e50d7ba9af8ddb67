//! `splitpath tap`: saves the flow records of one or more links in the cluster.

use crate::arguments::{DecodeArguments, LiveArguments};
use crate::live_process::{LiveCommand, run_live_process};
use crate::live_tap::{TapLink, list_links};
use crate::stored_links::{activate_fed_link, apply_to_files};
use crate::tap_settings::TapSettings;
use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::SenderArguments;
use splitpath_deployment::signals::run_interruptible;
use splitpath_netflow::{CoverageOptions, FieldMapping, InterfaceMapping, LinkOptions};
use splitpath_record::time::{HOUR_MS, align_down, format_time};
use splitpath_runtime::Authorize;
use splitpath_runtime::WorkClass;
use splitpath_snmp::Poller;
use splitpath_source::{DecodeOptions, FileOptions, FileSource, SharedPositionSource, SourceKind};
use splitpath_tap::{
    TapConfig, TapObserver, TapSummary, WatermarkOptions, check_final_watermark, fetch_clock, fetch_join_settings,
    fetch_sibling_exporter_state, run_tap,
};
use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;

/// Nothing waits for a batch of a single pass, and larger ones cost less CPU (journal/design/tap-speed.md).
const SINGLE_PASS_BATCH_RECORD_COUNT: usize = 196_608;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    sender: SenderArguments,
    /// Send at this rate instead of as fast as possible
    #[arg(long, value_name = "RECORDS_PER_S")]
    rate: Option<NonZeroU64>,
    /// The final watermark: no later run has a record that starts before it. A live tap stops there
    /// [default: the latest record start]
    #[arg(long, value_name = "TIME", value_parser = splitpath_source::parse_time)]
    until: Option<u64>,
    /// Let the watermark pass the cluster's clock. Only for synthetic traces, since a watermark never decreases
    #[arg(long)]
    allow_future: bool,
    /// Send a file that would be refused as a possible repeat. Records that are known to be saved still count once
    #[arg(long)]
    allow_duplicates: bool,
    /// Read each file once instead of twice. Saves CPU, but no hour is processed until all files are sent
    #[arg(long, requires = "files")]
    single_pass: bool,
    /// Traffic that enters the router by this interface is `in` on LINK, and traffic that leaves by it is `out`.
    /// Records on no such interface are not saved [default LINK: --name]
    #[arg(long = "interface", value_name = "[EXPORTER/]INDEX[.VLAN][=LINK]")]
    interfaces: Vec<InterfaceMapping>,
    /// Count all records of the files for the link, although the cluster stores interfaces for it
    #[arg(long, conflicts_with_all = ["interfaces", "live"])]
    all_interfaces: bool,
    /// Poll the counters of the mapped interfaces from the routers in this file, and check the flows against them
    #[arg(long, value_name = "FILE", requires = "live")]
    snmp_config: Option<PathBuf>,
    #[command(flatten)]
    coverage: CoverageOptions,
    #[command(flatten)]
    decode: DecodeArguments,
    /// Flow records as CSV, JSON Lines, IPFIX or a binary trace, optionally compressed with gzip or zstd
    #[arg(required_unless_present_any = ["until", "live"], value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    live: LiveArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.sender.cluster.connect()?.with_tap_proxy();
    run_with_client(client, &arguments, &|| arguments.sender.create_observer()).await
}

/// `create_observer` returns the observer of the files of the link that has the tap's name.
pub async fn run_with_client(
    client: ControlClient,
    arguments: &Arguments,
    create_observer: &dyn Fn() -> TapObserver,
) -> Result<()> {
    let mut config = TapConfig {
        records_per_second: arguments.rate,
        ..arguments
            .sender
            .build_config_with_interval(arguments.live.get_default_interval_ms())?
    };
    if arguments.single_pass {
        config.max_batch_records = SINGLE_PASS_BATCH_RECORD_COUNT;
    }
    config.is_live = arguments.live.has_input();
    config.watermark = WatermarkOptions {
        until_ms: arguments.until,
        max_delay_ms: arguments.live.get_max_delay_ms(),
        is_bounded_by_clock: !arguments.allow_future,
    };
    let mut options = FileOptions {
        until_ms: arguments.until,
        tap_name: config.name.clone(),
        allows_duplicates: arguments.allow_duplicates,
        max_plausible_start_ms: None,
        is_single_pass: arguments.single_pass,
        decode: arguments.decode.to_options(),
        sibling_exporter_state: <_>::default(),
        mapped_from_ms: 0,
    };
    arguments.live.check_options()?;
    let mut settings = arguments.build_settings(&options.decode);
    let holder = arguments.sender.cluster.read_credential()?.certificate.peer;
    (list_links(&config, &settings.to_link_options()?).iter())
        .try_for_each(|link| holder.authorize_tap(&link.config.name))?;
    if config.is_live {
        let command = LiveCommand {
            sender: &arguments.sender,
            live: &arguments.live,
            config,
            options,
            create_poller: &|options| arguments.create_poller(options),
        };
        match run_live_process(client, command, settings).await? {
            Some(summaries) => summaries.iter().for_each(|(link, summary)| log_summary(link, summary)),
            None => tracing::warn!(
                "tap {:?} stopped with unsaved input on its disk; the next start sends it",
                arguments.sender.name
            ),
        }
        return Ok(());
    }
    let uses_stored_links = settings.mappings.is_empty() && !arguments.files.is_empty() && !arguments.all_interfaces;
    if uses_stored_links {
        fetch_join_settings(&client, &config).await?;
        (settings, options.mapped_from_ms) = apply_to_files(&client.for_tap(&config.name), settings).await?;
        options.is_single_pass &= options.mapped_from_ms == 0;
    }
    settings.validate_settings()?;
    options.decode.link = settings.to_link_options()?;
    let links = match uses_stored_links {
        // The other links' interfaces only keep their records from this one.
        true => vec![TapLink {
            config,
            options: options.decode.link.clone(),
        }],
        false => list_links(&config, &options.decode.link),
    };
    send_files(&client, &links, arguments, options, create_observer).await
}

impl Arguments {
    fn build_settings(&self, decode: &DecodeOptions) -> TapSettings {
        let has_direction_field = decode.exporter.field_mappings.iter().any(FieldMapping::is_direction);
        TapSettings {
            name: self.sender.name.clone(),
            mappings: self.interfaces.clone(),
            coverage: self.coverage.clone(),
            has_direction_option: has_direction_field || decode.subscriber_prefixes.is_some(),
            allowed_exporters: self.live.list_allowed_exporters(),
        }
    }

    /// Returns `None` without `--snmp-config`.
    fn create_poller(&self, options: &LinkOptions) -> Result<Option<Poller>> {
        let mut options = options.clone();
        let create_poller = |path: &PathBuf| {
            ensure!(
                !options.mappings().is_empty(),
                "--snmp-config needs --interface, or stored interfaces"
            );
            let used = options.mappings().iter().filter(|mapping| !mapping.is_unused());
            options.set_mappings(used.cloned().collect());
            (std::fs::read_to_string(path).map_err(Into::into))
                .and_then(|text| Poller::new(&text, &self.sender.name, &options))
                .with_context(|| format!("--snmp-config {}", path.display()))
        };
        self.snmp_config.as_ref().map(create_poller).transpose()
    }
}

async fn send_files(
    client: &ControlClient,
    links: &[TapLink],
    arguments: &Arguments,
    mut options: FileOptions,
    create_observer: &dyn Fn() -> TapObserver,
) -> Result<()> {
    // This also checks that all links are registered, before any of them saves a record.
    let settings = try_join_all(links.iter().map(|link| fetch_join_settings(client, &link.config))).await?;
    if !arguments.allow_future {
        let clock_ms = fetch_clock(client, &links[0].config).await?.get_time_ms();
        check_final_watermark(arguments.until.unwrap_or(0), clock_ms)?;
        options.max_plausible_start_ms = Some(clock_ms);
    }
    let configs = Vec::from_iter(links.iter().map(|link| link.config.clone()));
    options.sibling_exporter_state = fetch_sibling_exporter_state(client, &configs).await?;
    let mut pending_links = BTreeSet::new();
    for TapLink { config, .. } in links {
        let streams = &client.for_tap(&config.name).fetch_state().await?.streams;
        pending_links.extend(
            streams.taps[&streams.require_tap(&config.name)?]
                .is_pending()
                .then_some(&config.name),
        );
    }
    let send_link_records = async |TapLink { config, options: link }: &TapLink| {
        let environment = client.environment().clone();
        let files = arguments.files.clone();
        let mut options = options.clone();
        options.decode.link = link.clone();
        let source = environment
            .run_blocking(WorkClass::Io, move || FileSource::open(&files, options))
            .await?;
        let source = Box::new(
            SharedPositionSource::new(SourceKind::Files, source).with_unread_spool(arguments.live.spool_dir.clone()),
        );
        let observer: TapObserver = if link.extra_link_name().is_none() {
            create_observer()
        } else {
            Arc::new(|_| {})
        };
        let result = run_tap(environment, client.clone(), config.clone(), source, observer).await;
        // A command that fails can have saved records too.
        let activation = match pending_links.contains(&config.name) {
            true => activate_fed_link(&client.for_tap(&config.name), &config.name).await,
            false => Ok(()),
        };
        let summary = result?;
        log_summary(&config.name, &summary);
        activation.with_context(|| format!("link {:?} is still pending; repeat this command", config.name))?;
        anyhow::Ok(summary)
    };
    // A link that fails does not interrupt the others, which then seal their streams.
    let send_all = async {
        join_all(links.iter().map(&send_link_records))
            .await
            .into_iter()
            .collect()
    };
    let summaries: Vec<TapSummary> = run_interruptible(send_all).await?;
    let open_watermarks_ms = summaries
        .iter()
        .filter(|summary| summary.late_record_count == 0)
        .map(|summary| summary.watermark_ms);
    if let (None, Some(watermark_ms @ 1..)) = (arguments.until, open_watermarks_ms.max()) {
        let closing_ms = align_down(watermark_ms, HOUR_MS) + HOUR_MS + settings[0].join_window_ms;
        // An hour in progress, such as that of a live tap beside this command, cannot be closed yet.
        if options
            .max_plausible_start_ms
            .is_none_or(|clock_ms| closing_ms <= clock_ms)
        {
            let closing_time = format_time(closing_ms);
            tracing::info!(
                "the last hour stays open for more files; to close it, run again with --until {closing_time}"
            );
        }
    }
    Ok(())
}

fn log_summary(tap_name: &str, summary: &TapSummary) {
    tracing::info!(
        "tap {:?} saved {} records with {} bytes ({} late pieces); watermark {}, worst save latency {:.0?}",
        tap_name,
        summary.record_count,
        summary.counters.bytes,
        summary.late_record_count,
        format_time(summary.watermark_ms),
        summary.max_latency
    );
}
