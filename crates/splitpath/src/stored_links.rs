//! Follows the mappings that the cluster stores for a live tap, and keeps a copy beside its spool.

use crate::tap_settings::TapSettings;
use anyhow::{Context, Result, bail, ensure};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_engine::{GetLinkProof, GetOptionMappings};
use splitpath_netflow::{InterfaceMapping, LinkOptions, StoredName};
use splitpath_record::time::{INTERVAL_MS, align_down, format_time};
use splitpath_record::{
    ALL_TIME_MS, LinkInputs, find_next_input_change_ms, overrides_interface, quote_argument, resolve_interfaces,
};
use splitpath_runtime::{Authorize, Peer, WorkClass};
use splitpath_state::Command;
use splitpath_state::streams::StreamsCommand;
use splitpath_state::tap_changes::{TapChange, TapChangeKind};
use splitpath_tap::TapConfig;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const COPY_FILE_NAME: &str = "stored-links.json";
const POLL_INTERVAL_MS: u64 = 3000;
/// Until the first fetch succeeds.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A standby has applied a mapping this long after the tap that activates its link.
const ACTIVATION_MARGIN_MS: u64 = 3 * POLL_INTERVAL_MS;

/// What a tap process does at one time.
pub struct LinkPlan {
    pub options: LinkOptions,
    pub alarms: Vec<String>,
}

/// By link with a stored mapping: whether this process feeds it. `None` until the cluster has told that.
pub type LinkAssignment = Option<BTreeMap<String, bool>>;

pub struct StoredLinks<'a> {
    cluster: &'a ClusterArguments,
    /// Has the credential of `holder`.
    pub client: ControlClient,
    holder: Peer,
    /// Shares its timer and `links_version` with the links.
    config: TapConfig,
    /// From the options.
    settings: TapSettings,
    copy_path: PathBuf,
    /// The content of the copy, if there is one.
    copied_inputs: Option<LinkInputs>,
    /// When the copy was written.
    copied_ms: u64,
    inputs: LinkInputs,
    /// The links whose timeline in `inputs` is that of the copy, because the cluster has lost a change of it.
    reverted_links: Vec<String>,
    /// The version of the link settings from which `inputs` are.
    version: Option<u32>,
    /// The time of the latest plan.
    planned_ms: u64,
    /// The registered links that no tap has fed yet.
    pending_links: BTreeSet<String>,
    /// The stored links that this process has run. One that is no longer stored for any tap continues without interfaces.
    started_links: BTreeSet<String>,
    /// That of the latest plan.
    pub assignment: watch::Sender<LinkAssignment>,
    /// 0 until the first fetch.
    pub cluster_version: u8,
    /// When the latest successful fetch began.
    fetched_ms: u64,
    /// The arrival time of the input for which plans are made. `None` for the present.
    arrival_ms: Option<u64>,
}

impl<'a> StoredLinks<'a> {
    pub fn open(
        cluster: &'a ClusterArguments,
        client: ControlClient,
        config: TapConfig,
        settings: TapSettings,
        spool_directory: &Path,
    ) -> Result<Self> {
        let copy_path = spool_directory.join(COPY_FILE_NAME);
        let copied_inputs: Option<LinkInputs> = match std::fs::read(&copy_path) {
            Ok(content) => Some(
                serde_json::from_slice(&content)
                    .with_context(|| format!("{} is damaged; delete it", copy_path.display()))?,
            ),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => None,
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", copy_path.display())),
        };
        let modified_at = copy_path
            .metadata()
            .and_then(|metadata| metadata.modified())
            .unwrap_or(UNIX_EPOCH);
        Ok(Self {
            copied_ms: modified_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64,
            reverted_links: Vec::new(),
            cluster,
            client,
            holder: cluster.read_credential()?.certificate.peer,
            config,
            settings,
            copy_path,
            inputs: copied_inputs.clone().unwrap_or_default(),
            copied_inputs,
            version: None,
            planned_ms: 0,
            pending_links: BTreeSet::new(),
            started_links: BTreeSet::new(),
            assignment: watch::Sender::default(),
            cluster_version: 0,
            fetched_ms: 0,
            arrival_ms: None,
        })
    }

    /// Whether the cluster or the copy has told the stored mappings.
    pub fn is_known(&self) -> bool {
        self.version.is_some() || self.copied_inputs.is_some()
    }

    /// Whether the cluster has told them to this process.
    pub fn is_fetched(&self) -> bool {
        self.version.is_some()
    }

    pub fn get_time_ms(&self) -> u64 {
        self.client.environment().host.get_wall_time_ms()
    }

    /// Fetches the mappings, unless the cluster is unavailable for `max_duration`.
    pub async fn refresh_inputs(&mut self, max_duration: Duration) {
        if let Ok(Err(error)) = timeout(max_duration, self.fetch_inputs()).await {
            tracing::debug!("cannot fetch the stored links: {error:#}");
        }
    }

    async fn fetch_inputs(&mut self) -> Result<()> {
        let started_ms = self.get_time_ms();
        let state = self.client.poll_links().await?;
        let version = state.links.get_version();
        self.cluster_version = state.cluster_version;
        (self.config.links_version).send_if_modified(|known| std::mem::replace(known, version) != version);
        if self.version != Some(version) {
            self.inputs = match (state.cluster_version, version) {
                (..5, _) | (_, 0) => LinkInputs::new(),
                _ => splitpath_archive::fetch_link_inputs(&self.client, &self.settings.name).await?,
            };
            self.version = Some(version);
            self.keep_lost_changes();
        }
        self.fetched_ms = started_ms;
        let pending = state.streams.taps.values().filter(|tap| tap.is_pending());
        self.pending_links = pending.map(|tap| tap.name.clone()).collect();
        Ok(())
    }

    /// Keeps the copy's timeline of each link whose last change the cluster lacks, as after a restore. No command changes
    /// the past, and the earlier mapping would discard records for good. The proof marks the input meanwhile.
    fn keep_lost_changes(&mut self) {
        self.reverted_links.clear();
        for (link, copied) in self.copied_inputs.iter().flatten() {
            if let Some((period_ms, input)) = copied.iter_periods(0..self.copied_ms).last()
                && let Some(stored) = self.inputs.get_mut(link)
                && stored.get_value(period_ms.start) != Some(input)
                && stored.find_next_change_ms(period_ms.start.saturating_sub(1)) == u64::MAX
            {
                stored.clone_from(copied);
                self.reverted_links.push(link.clone());
            }
        }
    }

    /// Fails if the options are invalid and nothing is stored.
    pub fn create_first_plan(&mut self) -> Result<LinkPlan> {
        let inputs = self.inputs.get(&self.settings.name);
        match inputs.and_then(|timeline| timeline.get_value(self.get_time_ms())) {
            Some(input) if input.tap != self.settings.name => bail!(
                "link {:?} is stored as a link of the tap {:?}; start that tap, or change it with `splitpath links apply`",
                self.settings.name,
                input.tap
            ),
            None if self.inputs.is_empty() => self.settings.validate_settings()?,
            _ => {}
        }
        self.create_plan()
    }

    fn create_plan(&mut self) -> Result<LinkPlan> {
        let now_ms = self.get_time_ms();
        self.planned_ms = now_ms;
        let assigned = (self.inputs.iter()).filter_map(|(link, timeline)| Some((link, timeline.get_value(now_ms)?)));
        let assignment =
            BTreeMap::from_iter(assigned.map(|(link, input)| (link.clone(), input.tap == self.settings.name)));
        // Running the link of another tap would fence that tap.
        let is_foreign = |link: &str| assignment.get(link) == Some(&false) && link != self.settings.name;
        self.started_links.retain(|link| !is_foreign(link));
        let mut stored = resolve_interfaces(&self.inputs, &self.settings.name, self.arrival_ms.unwrap_or(now_ms));
        stored.retain(|link, _| !is_foreign(link));
        // A link that was added after the input arrived runs without interfaces.
        for (link, _) in assignment.iter().filter(|(_, is_fed)| **is_fed) {
            if !stored.contains_key(link.as_str()) && self.holder.authorize_tap(link).is_ok() {
                self.started_links.insert(link.clone());
            }
        }
        let mut own_settings = self.settings.clone();
        let foreign_options = (own_settings.mappings).extract_if(.., |mapping| mapping.link().is_some_and(is_foreign));
        let foreign_options = Vec::from_iter(foreign_options);
        if stored.keys().any(|link| self.holder.authorize_tap(link).is_err())
            && let Ok(credential) = self.cluster.read_credential()
            && credential.certificate.peer != self.holder
            && credential.certificate.peer.includes_peer(&self.holder)
        {
            // The open connections keep the earlier credential.
            (self.client, self.holder) = (self.cluster.connect()?.with_tap_proxy(), credential.certificate.peer);
        }
        let uncovered = stored.extract_if(.., |link, _| self.holder.authorize_tap(link).is_err());
        let uncovered_links = Vec::from_iter(uncovered.map(|(link, _)| link));
        let is_option = |link: &str| {
            self.settings
                .mappings
                .iter()
                .any(|mapping| mapping.link() == Some(link))
        };
        for link in self
            .started_links
            .iter()
            .filter(|link| **link != self.settings.name && !is_option(link))
        {
            stored.entry(link).or_default();
        }
        let (settings, mut alarms) = own_settings.override_mappings(&stored);
        alarms.extend(
            foreign_options.iter().map(|option| {
                format!("the link of --interface {option} is stored for another tap; remove that option")
            }),
        );
        alarms.extend(settings.list_conflicts());
        if !self.reverted_links.is_empty() {
            alarms.push(format!(
                "the cluster has lost a change of the interfaces of the links {:?}, as a restore does; the tap keeps them, and \
                 they are partial until you repeat `splitpath links apply`, or delete {COPY_FILE_NAME} in the stopped tap's spool",
                self.reverted_links
            ));
        }
        if !uncovered_links.is_empty() {
            alarms.push(format!(
                "its credential lacks the links {uncovered_links:?}, so their records are not saved; replace its file \
                 with one from `splitpath credential issue --extra-links`"
            ));
        }
        let mut options = settings.to_link_options()?;
        options.stored_names = self.list_stored_names(self.arrival_ms.unwrap_or(now_ms)).into();
        self.started_links.extend(
            options
                .mappings()
                .iter()
                .filter_map(|mapping| mapping.link().map(str::to_owned)),
        );
        self.assignment.send_replace(self.version.map(|_| assignment));
        Ok(LinkPlan { options, alarms })
    }

    /// Returns the names by which this tap's interfaces of `time_ms` were selected.
    fn list_stored_names(&self, time_ms: u64) -> Vec<StoredName> {
        let periods = self
            .inputs
            .values()
            .flat_map(|timeline| timeline.iter_periods(ALL_TIME_MS));
        let current =
            periods.filter(|(period_ms, input)| period_ms.contains(&time_ms) && input.tap == self.settings.name);
        Vec::from_iter(current.flat_map(|(period_ms, input)| {
            input.interfaces.iter().filter_map(move |interface| {
                Some(StoredName {
                    exporter: interface.exporter,
                    index: interface.index,
                    name: interface.name.clone()?,
                    since_ms: period_ms.start,
                })
            })
        }))
    }

    /// Waits for a poll or a scheduled change, and returns the plan for that time. `current` must be in effect.
    pub async fn poll_plan(&mut self, current: &LinkPlan) -> LinkPlan {
        if let Err(error) = self.write_copy().await {
            tracing::warn!("{error:#}");
        }
        let poll_interval = Duration::from_millis(POLL_INTERVAL_MS);
        if let Ok(Err(error)) = timeout(poll_interval, self.activate_links(&current.options)).await {
            tracing::warn!("cannot activate a pending link: {error:#}");
        }
        let next_change_ms = find_next_input_change_ms(&self.inputs, self.planned_ms);
        match next_change_ms.saturating_sub(self.get_time_ms()) {
            // A scheduled change must not wait for the cluster.
            delay_ms if delay_ms <= 2 * POLL_INTERVAL_MS => sleep(Duration::from_millis(delay_ms + 1)).await,
            _ => {
                match self.version {
                    Some(_) => self.config.poll_timer.wait_for_period(poll_interval).await,
                    None => sleep(RETRY_INTERVAL).await,
                }
                self.refresh_inputs(poll_interval).await;
            }
        }
        self.update_plan(current)
    }

    fn update_plan(&mut self, current: &LinkPlan) -> LinkPlan {
        self.create_plan().unwrap_or_else(|error| LinkPlan {
            options: current.options.clone(),
            alarms: vec![format!("its stored links cannot be applied: {error:#}")],
        })
    }

    /// Makes this and later plans those of the files that have arrived at `arrival_ms`.
    pub fn plan_for_arrival(&mut self, arrival_ms: u64, current: &LinkPlan) -> LinkPlan {
        // Without options, the tap's first stored mapping also applies to the files that have waited for it.
        let own_periods =
            (self.inputs.get(&self.settings.name)).map(|timeline| timeline.iter_periods(0..self.get_time_ms()));
        let first_ms = (own_periods.into_iter().flatten().next()).filter(|_| self.settings.mappings.is_empty());
        self.arrival_ms = Some(arrival_ms.max(first_ms.map_or(0, |(period_ms, _)| period_ms.start)));
        self.update_plan(current)
    }

    /// Returns the first arrival time for which the latest plan does not hold.
    pub fn find_plan_end_ms(&self) -> u64 {
        find_next_input_change_ms(&self.inputs, self.arrival_ms.unwrap_or(self.planned_ms))
    }

    /// Returns the arrival time from which a change can be unknown for longer than a poll takes.
    pub fn get_known_until_ms(&self) -> u64 {
        self.fetched_ms + POLL_INTERVAL_MS + POLL_INTERVAL_MS / 3
    }

    async fn write_copy(&mut self) -> Result<()> {
        if self.version.is_some() && self.copied_inputs.as_ref() != Some(&self.inputs) {
            let environment = self.client.environment();
            let (disk, path) = (environment.disk.clone(), self.copy_path.clone());
            let content = serde_json::to_vec(&self.inputs)?;
            (environment
                .run_blocking(WorkClass::Io, move || disk.replace_file(&path, &content))
                .await)
                .with_context(|| format!("cannot write {}", self.copy_path.display()))?;
            (self.copied_inputs, self.copied_ms) = (Some(self.inputs.clone()), self.fetched_ms);
        }
        Ok(())
    }

    /// Makes reports wait for the pending links of `options`, from the first interval whose records they all get.
    async fn activate_links(&mut self, options: &LinkOptions) -> Result<()> {
        let used = options.mappings().iter().filter(|mapping| !mapping.is_unused());
        let links = BTreeSet::from_iter(used.map(|mapping| mapping.link().unwrap_or(&self.settings.name)));
        for link in Vec::from_iter(links.into_iter().filter(|&link| self.pending_links.contains(link))) {
            let now_ms = self.client.fetch_clock().await?.get_time_ms().max(self.get_time_ms());
            let from_ms = (now_ms + ACTIVATION_MARGIN_MS).next_multiple_of(INTERVAL_MS);
            activate_link(&self.client, link, from_ms).await?;
            self.pending_links.remove(link);
        }
        Ok(())
    }
}

/// Makes reports wait for the pending `link` from `from_ms` on, or from the time that a recent restore has lost.
async fn activate_link(client: &ControlClient, link: &str, from_ms: u64) -> Result<()> {
    let lost_from_ms = client.fetch_state().await?.find_lost_link_start_ms(from_ms);
    let command = StreamsCommand::ChangeTap {
        name: link.to_owned(),
        change_index: 1,
        change: TapChange {
            kind: TapChangeKind::Added,
            time_ms: lost_from_ms.unwrap_or(from_ms),
        },
    };
    client.propose(Command::Streams(command)).await?;
    if let Some(lost_from_ms) = lost_from_ms {
        tracing::warn!("{}", describe_lost_link(link, lost_from_ms, from_ms));
    }
    Ok(())
}

/// Explains why `link` begins at `lost_from_ms`, and how to make it begin at `from_ms`.
pub fn describe_lost_link(link: &str, lost_from_ms: u64, from_ms: u64) -> String {
    let ([lost_from, from], name) = ([lost_from_ms, from_ms].map(format_time), quote_argument(link));
    format!(
        "A recent restore may have lost records of link {link:?}, so it begins at {lost_from}, and is incomplete until its \
         input begins. If it had no input before {from}, run `splitpath taps retire {name} --at {lost_from}` once it is \
         fed, and then `splitpath taps restore {name} --from {from}`."
    )
}

/// If `link` is pending and files have given it records, makes reports wait for it from the first of those on.
pub async fn activate_fed_link(client: &ControlClient, link: &str) -> Result<()> {
    let state = client.fetch_state().await?;
    let tap = state.streams.require_tap(link)?;
    let saved_ms = (state.streams.list_streams(tap)).map(|(_, stream)| &stream.saved_prefix.totals.time_ms);
    let starts_ms = saved_ms
        .filter(|time_ms| !time_ms.is_empty())
        .map(|time_ms| time_ms.start);
    match starts_ms.min() {
        Some(start_ms) if state.streams.taps[&tap].is_pending() => {
            activate_link(client, link, align_down(start_ms, INTERVAL_MS)).await
        }
        _ => Ok(()),
    }
}

/// Returns `settings` with the stored interfaces of their link, and with those of its tap's other links that override
/// them. Fails unless those select the same records at all times, since files have no arrival time.
/// Also returns the time until which a live tap has used other options, or 0.
pub async fn apply_to_files(client: &ControlClient, settings: TapSettings) -> Result<(TapSettings, u64)> {
    let (state, name) = (client.fetch_state().await?, settings.name.as_str());
    if state.cluster_version < 5 || state.links.get_version() == 0 {
        return Ok((settings, 0));
    }
    let mut inputs = splitpath_archive::fetch_link_inputs(client, name).await?;
    let Some(timeline) = inputs.get(name).cloned() else {
        return Ok((settings, 0));
    };
    for tap in BTreeSet::from_iter(timeline.iter_periods(ALL_TIME_MS).map(|(_, input)| &input.tap)) {
        if tap != name {
            inputs.extend(splitpath_archive::fetch_link_inputs(client, tap).await?);
        }
    }
    let mut variants = BTreeMap::new();
    for (period_ms, input) in (timeline.iter_periods(ALL_TIME_MS)).filter(|(_, input)| !input.interfaces.is_empty()) {
        let mut time_ms = period_ms.start;
        while time_ms < period_ms.end {
            let mut mappings = Vec::new();
            for (link, interfaces) in resolve_interfaces(&inputs, &input.tap, time_ms) {
                let relevant = interfaces.iter().filter(|interface| {
                    link == name
                        || (input.interfaces.iter()).any(|own| overrides_interface(interface.get_key(), own.get_key()))
                });
                mappings.extend(relevant.map(|interface| InterfaceMapping::new(interface, link)));
            }
            variants.insert(LinkOptions::new(name, &mappings)?.selection_digest, mappings);
            time_ms = find_next_input_change_ms(&inputs, time_ms);
        }
    }
    let remedy =
        "give those of the files' time with --interface, or --all-interfaces if all records belong to the link";
    let Some((digest, mappings)) = variants.pop_first() else {
        bail!("link {name:?} is stored without interfaces; {remedy}");
    };
    ensure!(
        variants.is_empty(),
        "the stored interfaces of link {name:?}, or those of other links that override them, have changed over time; {remedy}"
    );
    tracing::info!("using the stored interfaces of link {name:?}; records without interfaces need --all-interfaces");
    let option_mappings = match state.cluster_version {
        ..6 => BTreeSet::new(),
        _ => {
            client
                .call_any(&GetOptionMappings(name.to_owned()), GetLinkProof::TIMEOUT)
                .await?
        }
    };
    let has_other_options = option_mappings.iter().any(|&other| other != digest);
    let first_period = timeline.iter_periods(ALL_TIME_MS).next().filter(|_| has_other_options);
    let mapped_from_ms = first_period.map_or(0, |(period_ms, _)| period_ms.start);
    Ok((TapSettings { mappings, ..settings }, mapped_from_ms))
}
