//! Follows the mappings that the cluster stores for a live tap, and keeps a copy beside its spool.

use crate::tap_settings::TapSettings;
use anyhow::{Context, Result, bail};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_netflow::LinkOptions;
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{ALL_TIME_MS, LinkInputs};
use splitpath_runtime::{Authorize, Peer, WorkClass};
use splitpath_state::Command;
use splitpath_state::streams::StreamsCommand;
use splitpath_state::tap_changes::{TapChange, TapChangeKind};
use splitpath_tap::TapConfig;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;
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
    inputs: LinkInputs,
    /// The version of the link settings from which `inputs` are.
    version: Option<u32>,
    /// The time of the latest plan.
    planned_ms: u64,
    /// The registered links that no tap has fed yet.
    pending_links: BTreeSet<String>,
    /// The stored links that this process has run. One that is no longer stored continues without interfaces.
    started_links: BTreeSet<String>,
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
        Ok(Self {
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
        })
    }

    /// Whether the cluster or the copy has told the stored mappings.
    pub fn is_known(&self) -> bool {
        self.version.is_some() || self.copied_inputs.is_some()
    }

    fn get_time_ms(&self) -> u64 {
        self.client.environment().host.get_wall_time_ms()
    }

    /// Fetches the mappings, unless the cluster is unavailable for `max_duration`.
    pub async fn refresh_inputs(&mut self, max_duration: Duration) {
        if let Ok(Err(error)) = timeout(max_duration, self.fetch_inputs()).await {
            tracing::debug!("cannot fetch the stored links: {error:#}");
        }
    }

    async fn fetch_inputs(&mut self) -> Result<()> {
        let state = self.client.poll_links().await?;
        let version = state.links.get_version();
        (self.config.links_version).send_if_modified(|known| std::mem::replace(known, version) != version);
        if self.version != Some(version) {
            self.inputs = match (state.cluster_version, version) {
                (..5, _) | (_, 0) => LinkInputs::new(),
                _ => splitpath_archive::fetch_link_inputs(&self.client, &self.settings.name).await?,
            };
            self.version = Some(version);
        }
        let pending = state.streams.taps.values().filter(|tap| tap.is_pending());
        self.pending_links = pending.map(|tap| tap.name.clone()).collect();
        Ok(())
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
        let current =
            (self.inputs.iter()).filter_map(|(link, timeline)| Some((link.as_str(), timeline.get_value(now_ms)?)));
        let own = current.filter(|(_, input)| input.tap == self.settings.name);
        let mut stored = BTreeMap::from_iter(own.map(|(link, input)| (link, &input.interfaces[..])));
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
        let (settings, mut alarms) = self.settings.override_mappings(&stored);
        alarms.extend(settings.list_conflicts());
        if !uncovered_links.is_empty() {
            alarms.push(format!(
                "its credential lacks the links {uncovered_links:?}, so their records are not saved; replace its file \
                 with one from `splitpath credential issue --extra-links`"
            ));
        }
        let options = settings.to_link_options()?;
        self.started_links.extend(
            options
                .mappings()
                .iter()
                .filter_map(|mapping| mapping.link().map(str::to_owned)),
        );
        Ok(LinkPlan { options, alarms })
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
        let periods = self
            .inputs
            .values()
            .flat_map(|timeline| timeline.iter_periods(ALL_TIME_MS));
        let boundaries_ms = periods.flat_map(|(time_ms, _)| [time_ms.start, time_ms.end]);
        let next_change_ms = boundaries_ms
            .filter(|&time_ms| time_ms > self.planned_ms)
            .min()
            .unwrap_or(u64::MAX);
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
        self.create_plan().unwrap_or_else(|error| LinkPlan {
            options: current.options.clone(),
            alarms: vec![format!("its stored links cannot be applied: {error:#}")],
        })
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
            self.copied_inputs = Some(self.inputs.clone());
        }
        Ok(())
    }

    /// Makes reports wait for the pending links of `options`, from the first interval whose records they all get.
    async fn activate_links(&mut self, options: &LinkOptions) -> Result<()> {
        let used = options.mappings().iter().filter(|mapping| !mapping.is_unused());
        let links = BTreeSet::from_iter(used.map(|mapping| mapping.link().unwrap_or(&self.settings.name)));
        for link in Vec::from_iter(links.into_iter().filter(|&link| self.pending_links.contains(link))) {
            let now_ms = self.client.fetch_clock().await?.get_time_ms().max(self.get_time_ms());
            let command = StreamsCommand::ChangeTap {
                name: link.to_owned(),
                change_index: 1,
                change: TapChange {
                    kind: TapChangeKind::Added,
                    time_ms: (now_ms + ACTIVATION_MARGIN_MS).next_multiple_of(INTERVAL_MS),
                },
            };
            self.client.propose(Command::Streams(command)).await?;
            self.pending_links.remove(link);
        }
        Ok(())
    }
}

/// Returns `settings` with the stored interfaces of their link, which must never have changed.
pub async fn apply_to_files(client: &ControlClient, settings: TapSettings) -> Result<TapSettings> {
    let (state, name) = (client.fetch_state().await?, settings.name.as_str());
    if state.cluster_version < 5 || state.links.get_version() == 0 {
        return Ok(settings);
    }
    let inputs = splitpath_archive::fetch_link_inputs(client, name).await?;
    let periods = inputs
        .get(name)
        .into_iter()
        .flat_map(|timeline| timeline.iter_periods(ALL_TIME_MS));
    match Vec::from_iter(
        periods
            .map(|(_, input)| &input.interfaces[..])
            .filter(|interfaces| !interfaces.is_empty()),
    )[..]
    {
        [] => Ok(settings),
        [interfaces] => {
            tracing::info!(
                "using the stored interfaces of link {name:?}; records without interfaces need --all-interfaces"
            );
            Ok(settings.override_mappings(&[(name, interfaces)].into()).0)
        }
        _ => bail!(
            "the stored interfaces of link {name:?} have changed over time; give those of the files' time with \
             --interface, or --all-interfaces if all records belong to the link"
        ),
    }
}
