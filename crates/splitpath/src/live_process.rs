//! Opens the input of a live tap, and applies each change of its stored links while it runs.

use crate::arguments::{LiveArguments, LiveInput};
use crate::counter_polls::run_pollers;
use crate::live_tap::{LinkSummaries, TapLink, list_links, run_live_tap};
use crate::stored_links::{LinkPlan, StoredLinks};
use crate::tap_settings::TapSettings;
use crate::watched_links::prepare_watched_links;
use anyhow::{Context, Result};
use futures::FutureExt;
use futures::channel::mpsc::{self, UnboundedSender};
use futures::future::{LocalBoxFuture, Shared};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::SenderArguments;
use splitpath_deployment::signals::wait_for_termination;
use splitpath_netflow::LinkOptions;
use splitpath_snmp::Poller;
use splitpath_source::FileOptions;
use splitpath_source::live::{FileAdmission, SpoolSource};
use splitpath_tap::TapConfig;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

/// How long a tap waits for its stored links before it reads with its copy of them, or else with its options.
const FIRST_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a tap that has a copy, and loses datagrams meanwhile.
const UDP_FETCH_TIMEOUT: Duration = Duration::from_millis(250);
/// The same for a tap whose only input is a pipe, which can wait.
const PIPE_FETCH_TIMEOUT: Duration = Duration::from_secs(3);

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What the command line gives a live tap.
pub struct LiveCommand<'a> {
    pub sender: &'a SenderArguments,
    pub live: &'a LiveArguments,
    pub config: TapConfig,
    pub options: FileOptions,
    /// Returns `None` if no counters are polled.
    pub create_poller: &'a dyn Fn(&LinkOptions) -> Result<Option<Poller>>,
}

struct LiveProcess<'a> {
    command: LiveCommand<'a>,
    stored: StoredLinks<'a>,
    plan: LinkPlan,
    poller_sender: UnboundedSender<Option<(ControlClient, Poller)>>,
    termination: Shared<LocalBoxFuture<'static, ()>>,
}

/// Runs until the input ends or a signal arrives. Returns `None` if input remains unsaved.
pub async fn run_live_process(
    client: ControlClient,
    command: LiveCommand<'_>,
    settings: TapSettings,
) -> Result<Option<LinkSummaries>> {
    let spool_directory = command
        .live
        .spool_dir
        .as_ref()
        .context("a live tap needs --spool-dir")?;
    let mut stored = StoredLinks::open(
        &command.sender.cluster,
        client,
        command.config.clone(),
        settings,
        spool_directory,
    )?;
    let is_new_spool = std::fs::read_dir(spool_directory).map_or(true, |mut entries| entries.next().is_none());
    let is_watching = command.live.watch.is_some();
    let fetch_timeout = match command.live {
        live if !live.listen_udp.is_empty() && stored.is_known() => UDP_FETCH_TIMEOUT,
        live if live.stdin && !live.has_socket() => PIPE_FETCH_TIMEOUT,
        _ => FIRST_FETCH_TIMEOUT,
    };
    stored.refresh_inputs(fetch_timeout).await;
    let plan = stored.create_first_plan()?;
    let (poller_sender, pollers) = mpsc::unbounded();
    poller_sender
        .unbounded_send((command.create_poller)(&plan.options)?.map(|poller| (stored.client.clone(), poller)))?;
    let may_lack_links = is_new_spool && !stored.is_known();
    let mut process = LiveProcess {
        command,
        stored,
        plan,
        poller_sender,
        // The handlers come first, so that a signal never discards what a socket has accepted.
        termination: wait_for_termination()?.boxed_local().shared(),
    };
    process.log_alarms(&[]);
    let run_links = async {
        match is_watching {
            true => process.run_directory().await,
            false => process.run_spool(may_lack_links).await,
        }
    };
    tokio::select! {
        biased;
        summaries = run_links => summaries,
        never = run_pollers(pollers) => match never {},
    }
}

impl LiveProcess<'_> {
    fn open_input(&mut self) -> Result<(Vec<TapLink>, LiveInput)> {
        let LiveCommand {
            live, config, options, ..
        } = &mut self.command;
        (config.shutdown, options.decode.link) = (CancellationToken::new(), self.plan.options.clone());
        Ok((
            list_links(config, &self.plan.options),
            live.open_input(config, options)?,
        ))
    }

    fn log_alarms(&self, known_alarms: &[String]) {
        for alarm in self.plan.alarms.iter().filter(|alarm| !known_alarms.contains(alarm)) {
            tracing::warn!("tap {:?}: {alarm}", self.command.config.name);
        }
    }

    /// Makes `plan` current, and returns the previous one.
    fn replace_plan(&mut self, plan: LinkPlan) -> LinkPlan {
        let previous = std::mem::replace(&mut self.plan, plan);
        self.log_alarms(&previous.alarms);
        if self.plan.options != previous.options {
            tracing::info!("tap {:?} applies the stored interfaces", self.command.config.name);
            let poller = (self.command.create_poller)(&self.plan.options).unwrap_or_else(|error| {
                tracing::warn!("the interface counters are no longer polled: {error:#}");
                None
            });
            _ = (self.poller_sender).unbounded_send(poller.map(|poller| (self.stored.client.clone(), poller)));
        }
        previous
    }

    /// With `may_lack_links`, the process has started before it could know whether links are stored.
    async fn run_spool(&mut self, may_lack_links: bool) -> Result<Option<LinkSummaries>> {
        let (links, input) = self.open_input()?;
        let LiveInput::Spool { source, .. } = &input else {
            unreachable!("only --watch opens a directory")
        };
        let spool = SpoolSource::clone(source);
        let (link_sender, added_links) = mpsc::unbounded();
        let (client, termination) = (self.stored.client.clone(), self.termination.clone());
        let observer = self.command.sender.create_save_observer();
        let assignment = self.stored.assignment.subscribe();
        tokio::select! {
            biased;
            summaries = run_live_tap(&client, links, added_links, assignment, input, observer, termination) => summaries,
            Err(error) = self.follow_changes(spool, link_sender, may_lack_links) => Err(error),
        }
    }

    async fn follow_changes(
        &mut self,
        spool: SpoolSource,
        link_sender: UnboundedSender<(ControlClient, TapLink)>,
        mut may_lack_links: bool,
    ) -> Result<Infallible> {
        let mut removed_links = BTreeSet::<String>::new();
        loop {
            spool.set_configuration_alarms(self.plan.alarms.clone());
            let plan = self.stored.poll_plan(&self.plan).await;
            let previous = self.replace_plan(plan);
            if self.plan.options != previous.options {
                // From version 6 on, the proof finds the input that was read with other interfaces.
                if may_lack_links && self.stored.cluster_version < 6 {
                    tracing::warn!("the input so far is partial, because the stored interfaces were unknown");
                    spool.mark_received_input();
                }
                spool.change_mappings(&self.plan.options)?;
                let known_links = list_links(&self.command.config, &previous.options);
                removed_links.extend(known_links.iter().map(|link| link.config.name.clone()));
                for link in list_links(&self.command.config, &self.plan.options) {
                    removed_links.remove(&link.config.name);
                    if known_links.iter().all(|known| known.config.name != link.config.name) {
                        link_sender.unbounded_send((self.stored.client.clone(), link))?;
                    }
                }
            }
            // The last read of a removed link can end after the first of these calls.
            removed_links.iter().try_for_each(|link| spool.remove_link(link))?;
            may_lack_links &= !self.stored.is_known();
        }
    }

    /// Admits the files to which the plan applies. Returns with the next plan, once all links have finished those files.
    async fn wait_for_change(&mut self, admission: &FileAdmission) {
        loop {
            let end_ms = self.stored.find_plan_end_ms();
            admit_files(admission, end_ms.min(self.stored.get_known_until_ms())).await;
            let has_ended = end_ms <= self.stored.get_time_ms().min(self.stored.get_known_until_ms());
            let plan = tokio::select! {
                biased;
                () = wait_until_drained(admission), if has_ended => self.stored.plan_for_arrival(end_ms, &self.plan),
                plan = self.stored.poll_plan(&self.plan) => plan,
            };
            if plan.options != self.plan.options {
                admit_files(admission, 0).await;
                wait_until_drained(admission).await;
                self.replace_plan(plan);
                return;
            }
            self.replace_plan(plan);
        }
    }

    /// A directory keeps its files, so it is opened again for each mapping that applies to one of them.
    async fn run_directory(&mut self) -> Result<Option<LinkSummaries>> {
        let mut is_first_run = true;
        loop {
            let (links, mut input) = self.open_input()?;
            let LiveInput::Directory(sources) = &mut input else {
                unreachable!("--watch opens a directory")
            };
            let admission = sources[0].get_admission();
            admit_files(&admission, 0).await;
            let (client, termination) = (self.stored.client.clone(), self.termination.clone());
            let (options, observer) = (self.plan.options.clone(), self.command.sender.create_save_observer());
            let assignment = self.stored.assignment.subscribe();
            let prepare_links = async {
                while !self.stored.is_fetched() {
                    let plan = self.stored.poll_plan(&self.plan).await;
                    self.replace_plan(plan);
                }
                if std::mem::take(&mut is_first_run) {
                    let (now_ms, admission) = (self.stored.get_time_ms(), admission.clone());
                    let oldest_ms = spawn_blocking(move || admission.find_oldest_arrival_ms()).await?;
                    let plan = self.stored.plan_for_arrival(oldest_ms.unwrap_or(now_ms), &self.plan);
                    self.replace_plan(plan);
                }
                let assignment = assignment.borrow().clone();
                match self.plan.options == options {
                    true => prepare_watched_links(&client, &links, &assignment, sources).await,
                    false => Ok(()),
                }
            };
            tokio::select! {
                biased;
                result = prepare_links => result?,
                () = termination.clone() => return Ok(Some(Vec::new())),
            }
            if self.plan.options == options {
                let change = Box::pin(self.wait_for_change(&admission));
                let stop = futures::future::select(termination.clone(), change).map(drop);
                let added_links = mpsc::unbounded().1;
                let summaries = run_live_tap(&client, links, added_links, assignment, input, observer, stop).await?;
                if self.plan.options == options || termination.now_or_never().is_some() {
                    return Ok(summaries);
                }
            }
        }
    }
}

/// Admits the files that have arrived before `end_ms`.
async fn admit_files(admission: &FileAdmission, end_ms: u64) {
    let admission = admission.clone();
    _ = spawn_blocking(move || admission.set_end_ms(end_ms)).await;
}

async fn wait_until_drained(admission: &FileAdmission) {
    loop {
        let admission = admission.clone();
        if spawn_blocking(move || admission.is_drained()).await.unwrap_or(false) {
            return;
        }
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
}
