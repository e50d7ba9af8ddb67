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
use splitpath_source::live::SpoolSource;
use splitpath_tap::TapConfig;
use std::convert::Infallible;
use std::time::Duration;
use tokio_util::sync::CancellationToken;

/// How long a tap without a copy of its stored links waits for the cluster, before it listens.
const FIRST_FETCH_TIMEOUT: Duration = Duration::from_secs(1);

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
    // A spool that is in use without a copy is from a release that stored no links.
    let is_new_spool = std::fs::read_dir(spool_directory).map_or(true, |mut entries| entries.next().is_none());
    let is_watching = command.live.watch.is_some();
    if is_new_spool || is_watching {
        stored.refresh_inputs(FIRST_FETCH_TIMEOUT).await;
    }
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
        tokio::select! {
            biased;
            summaries = run_live_tap(&client, links, added_links, input, observer, termination) => summaries,
            Err(error) = self.follow_changes(spool, link_sender, may_lack_links) => Err(error),
        }
    }

    async fn follow_changes(
        &mut self,
        spool: SpoolSource,
        link_sender: UnboundedSender<(ControlClient, TapLink)>,
        mut may_lack_links: bool,
    ) -> Result<Infallible> {
        loop {
            spool.set_configuration_alarms(self.plan.alarms.clone());
            let plan = self.stored.poll_plan(&self.plan).await;
            let previous = self.replace_plan(plan);
            if self.plan.options != previous.options {
                if may_lack_links {
                    tracing::warn!("the input so far is partial, because the stored interfaces were unknown");
                    spool.mark_received_input();
                }
                spool.change_mappings(&self.plan.options)?;
                let known_links = list_links(&self.command.config, &previous.options);
                for link in list_links(&self.command.config, &self.plan.options) {
                    if known_links.iter().all(|known| known.config.name != link.config.name) {
                        link_sender.unbounded_send((self.stored.client.clone(), link))?;
                    }
                }
            }
            may_lack_links &= !self.stored.is_known();
        }
    }

    /// Returns once the mappings have changed.
    async fn wait_for_change(&mut self) {
        loop {
            let plan = self.stored.poll_plan(&self.plan).await;
            if self.replace_plan(plan).options != self.plan.options {
                return;
            }
        }
    }

    /// A directory keeps its files, so a change of the mappings opens it again.
    async fn run_directory(&mut self) -> Result<Option<LinkSummaries>> {
        loop {
            let (links, mut input) = self.open_input()?;
            let (client, termination) = (self.stored.client.clone(), self.termination.clone());
            let (options, observer) = (self.plan.options.clone(), self.command.sender.create_save_observer());
            let prepare_links = async {
                while !self.stored.is_known() {
                    let plan = self.stored.poll_plan(&self.plan).await;
                    self.replace_plan(plan);
                }
                match &mut input {
                    LiveInput::Directory(sources) if self.plan.options == options => {
                        prepare_watched_links(&client, &links, sources).await
                    }
                    _ => Ok(()),
                }
            };
            tokio::select! {
                biased;
                result = prepare_links => result?,
                () = termination.clone() => return Ok(Some(Vec::new())),
            }
            if self.plan.options == options {
                let stop = futures::future::select(termination.clone(), Box::pin(self.wait_for_change())).map(drop);
                let summaries = run_live_tap(&client, links, mpsc::unbounded().1, input, observer, stop).await?;
                if self.plan.options == options || termination.now_or_never().is_some() {
                    return Ok(summaries);
                }
            }
        }
    }
}
