//! Keeps an intact local copy of every committed publication.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use anyhow::Result;
use splitpath_control::PublicationId;
use splitpath_runtime::{RetryPolicy, WorkClass};
use tokio::time::{Instant, timeout_at};

use crate::Archive;

const SCRUB_PERIOD: Duration = Duration::from_hours(24);
/// Fewer consecutive failures are normal while peers restart.
const ALARM_FAILURE_COUNT: u64 = 3;

/// The progress of one pass over the chain.
#[derive(Default)]
struct ScrubPass {
    /// The length of the prefix of the chain that has been added to `unverified`.
    queued_count: usize,
    unverified: BTreeSet<PublicationId>,
}

impl Archive {
    /// Copies each new publication, and verifies all local files at start and once per [`SCRUB_PERIOD`].
    pub(crate) async fn run_repair(self) {
        let mut states = self.control.subscribe();
        let mut failure_count = 0;
        loop {
            let mut pass = ScrubPass::default();
            let next_pass_time = Instant::now() + SCRUB_PERIOD;
            while Instant::now() < next_pass_time {
                let latest_id = self.control.get_state().archive.latest_id;
                let deadline = match self.repair_chain(latest_id, &mut pass).await {
                    Ok(()) => {
                        failure_count = 0;
                        *self.repair_alarm.write() = None;
                        next_pass_time
                    }
                    Err(error) => {
                        failure_count += 1;
                        if failure_count >= ALARM_FAILURE_COUNT {
                            let alarm = format!("the report archive cannot be repaired: {error:#}");
                            if self.repair_alarm.write().replace(alarm.clone()).is_none() {
                                tracing::warn!("{alarm}");
                            }
                        }
                        Instant::now() + RetryPolicy::BACKGROUND.get_delay(Duration::MAX)
                    }
                };
                if let Ok(Err(_closed)) =
                    timeout_at(deadline, states.wait_for(|state| state.archive.latest_id != latest_id)).await
                {
                    return;
                }
            }
        }
    }

    /// Verifies or restores the unverified publications, newest first, until `latest_id` is no longer the newest.
    async fn repair_chain(&self, latest_id: Option<PublicationId>, pass: &mut ScrubPass) -> Result<()> {
        if let Some(id) = latest_id
            && let Err(error) = self.download_from_parent(id).await
        {
            tracing::info!(
                sequence = id.sequence,
                "cannot copy a publication from the parent node: {error:#}"
            );
        }
        self.extend_catalog(latest_id).await?;
        let chain = self.catalog.read().chain.clone();
        pass.unverified.extend(&chain[pass.queued_count..]);
        pass.queued_count = chain.len();
        let mut result = self.access_store(move |store| store.remove_superseded(&chain)).await;
        for id in pass.unverified.clone().into_iter().rev() {
            // Copying a new publication must not wait for idle CPU.
            let class = if Some(id) == latest_id {
                WorkClass::Io
            } else {
                WorkClass::Background
            };
            match self.restore_if_damaged(id, class).await {
                Ok(_) => drop(pass.unverified.remove(&id)),
                Err(error) => result = Err(error),
            }
            if self.control.get_state().archive.latest_id != latest_id {
                break;
            }
        }
        result
    }

    /// Verifies the local file of `id`. Returns whether it was missing or corrupt, and has been downloaded.
    pub(crate) async fn restore_if_damaged(&self, id: PublicationId, class: WorkClass) -> Result<bool> {
        let store = self.store.clone();
        let Err(error) = self
            .environment
            .run_blocking(class, move || store.verify_file(id))
            .await
        else {
            return Ok(false);
        };
        if error
            .downcast_ref::<io::Error>()
            .is_none_or(|error| error.kind() != io::ErrorKind::NotFound)
        {
            tracing::warn!(
                sequence = id.sequence,
                "replacing a damaged publication file: {error:#}"
            );
        }
        self.download_publication(id).await?;
        Ok(true)
    }
}
