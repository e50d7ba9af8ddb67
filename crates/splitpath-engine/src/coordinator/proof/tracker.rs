//! The proofs of all links, and the decision when to store them.

use super::documents::{self, RangesDocument};
use super::link::{LinkResult, TrackedLink};
use crate::coordinator::derived_marks::{DerivedMarks, find_unsettled_hours};
use crate::coordinator::sums::SUM_WORK_CLASS;
use crate::coordinator::throttle::Throttle;
use crate::services::Services;
use anyhow::Result;
use splitpath_archive::proofs::LinksDocument;
use splitpath_proof::MAX_RUN_COUNT;
use splitpath_record::time::HOUR_MS;
use splitpath_record::{LinkExporters, SequenceSet, StreamId, TapId};
use splitpath_state::ClusterState;
use splitpath_state::processing::get_closed_until_ms;
use splitpath_state::proof::{ProofCheckpoint, ProofCommand};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How often the state learns of batches without evidence, so that a new leader does not read them again.
const POSITION_INTERVAL: Duration = Duration::from_secs(10);
/// A link keeps this many runs, however large a checkpoint is.
const MIN_RUN_COUNT: usize = 16;

/// The parts of the control state whose change needs a round.
#[derive(Clone, PartialEq)]
pub(super) struct ProofInputs {
    batch_counts: BTreeMap<StreamId, u64>,
    ended_stream_count: usize,
    ready_until_ms: u64,
    /// The versions of the operators' changes.
    changes: (u32, u64, usize),
}

impl ProofInputs {
    pub fn new(state: &ClusterState) -> Self {
        Self {
            batch_counts: state.processing.planned_batch_counts.clone(),
            ended_stream_count: state
                .streams
                .streams
                .values()
                .filter(|stream| stream.has_known_end())
                .count(),
            ready_until_ms: state.processing.live.ready_until_ms,
            changes: Self::list_changes(state),
        }
    }

    fn list_changes(state: &ClusterState) -> (u32, u64, usize) {
        let withdrawals = &state.processing.withdrawals;
        let pending_count = withdrawals
            .entries
            .iter()
            .filter(|entry| !entry.pending_ms.is_empty())
            .count();
        (state.links.get_version(), withdrawals.total_count, pending_count)
    }

    pub fn covers_finished_input(&self, state: &ClusterState) -> bool {
        let mut ended = state
            .streams
            .streams
            .iter()
            .filter(|(_, stream)| stream.has_known_end());
        self.changes == Self::list_changes(state)
            && ended
                .all(|(id, stream)| self.batch_counts.get(id).copied().unwrap_or(0) >= stream.saved_prefix.batch_count)
    }
}

pub(super) struct ProofTracker {
    checkpoint_number: u64,
    /// The batches that `links` have.
    pub batch_counts: BTreeMap<StreamId, u64>,
    pub links: BTreeMap<TapId, TrackedLink>,
    /// `links` have the moves before this index of the withdrawals.
    pub move_count: u64,
    /// Whether a closed hour waits for the next checkpoint to change its marks.
    pub has_stale_marks: bool,
    /// The version of the link settings at the last checkpoint, or at the last round that changed no marks.
    links_version: u32,
    saved_at: Instant,
    /// Spaces the checkpoints for input that keeps changing closed hours, and so their versions.
    throttle: Throttle,
    is_throttled: bool,
}

impl ProofTracker {
    pub async fn load_checkpoint(services: &Services, state: &ClusterState) -> Result<Self> {
        let mut links = BTreeMap::new();
        for &number in BTreeSet::from_iter(state.proof.link_checkpoints.values()) {
            let mut stored = services.archive.read_proof_links(state, number).await?;
            stored.retain(|tap, _| state.proof.link_checkpoints[tap] == number);
            links.extend(
                stored
                    .into_iter()
                    .map(|(tap, link)| (tap, TrackedLink::from_stored(link))),
            );
        }
        Ok(Self {
            checkpoint_number: state.proof.checkpoint_number,
            batch_counts: state.proof.batch_counts.clone(),
            links,
            move_count: state.proof.move_count,
            has_stale_marks: false,
            links_version: 0,
            saved_at: Instant::now(),
            throttle: Throttle::new(
                Duration::from_millis(services.config.correction_interval_ms),
                Instant::now(),
            ),
            is_throttled: false,
        })
    }

    /// Evaluates the links whose evidence, declarations or watermark have changed. Unless the evidence `is_complete`,
    /// they keep their marks, since the unread batches can close their ends.
    pub async fn evaluate_links(
        &mut self,
        services: &Services,
        state: &Arc<ClusterState>,
        is_complete: bool,
    ) -> Result<()> {
        let watermark_ms = state.processing.live.ready_until_ms;
        let is_selected =
            move |link: &TrackedLink, exporters: &LinkExporters| link.needs_evaluation(exporters, watermark_ms);
        self.update_links(services, state, MAX_RUN_COUNT, is_selected).await?;
        self.links
            .values_mut()
            .filter(|_| !is_complete)
            .for_each(TrackedLink::discard_marks);
        Ok(())
    }

    async fn update_links(
        &mut self,
        services: &Services,
        state: &Arc<ClusterState>,
        max_run_count: usize,
        is_selected: impl Fn(&TrackedLink, &LinkExporters) -> bool,
    ) -> Result<()> {
        let settings = services.archive.load_links(state).await?;
        let mut selected = Vec::new();
        for (&tap, link) in &mut self.links {
            let exporters = settings.exporters.get(&state.streams.taps[&tap].name);
            if is_selected(link, exporters.unwrap_or(&LinkExporters::default())) {
                selected.push((tap, std::mem::take(link), exporters.cloned().unwrap_or_default()));
            }
        }
        if !selected.is_empty() {
            let state = state.clone();
            let evaluate_links = move || {
                for (tap, link, exporters) in &mut selected {
                    link.evaluate_proof(&state, *tap, exporters, max_run_count);
                }
                selected
            };
            let evaluated = services.environment.run_blocking(SUM_WORK_CLASS, evaluate_links).await;
            self.links
                .extend(evaluated.into_iter().map(|(tap, link, _)| (tap, link)));
        }
        Ok(())
    }

    /// Returns the closed hours of each link whose marks have changed since the checkpoint.
    fn find_stale_hours(&self, state: &ClusterState) -> BTreeMap<TapId, SequenceSet> {
        let closed_until_ms = get_closed_until_ms(state.processing.live.ready_until_ms, &state.settings.join);
        let closed_ms = SequenceSet::from(0..closed_until_ms.max(state.archive.published_until_ms));
        (self.links.iter())
            .map(|(&tap, link)| {
                (
                    tap,
                    link.find_changed_ms().intersection(&closed_ms).align_ranges(HOUR_MS),
                )
            })
            .filter(|(_, stale_ms)| !stale_ms.is_empty())
            .collect()
    }

    /// Returns when the next checkpoint is due, unless it can wait for a request.
    pub fn find_checkpoint_time(&mut self, state: &ClusterState, is_requested: bool, now: Instant) -> Option<Instant> {
        // A correction asks for a checkpoint itself, and gives its hours their records and their marks at once.
        let published_ms = SequenceSet::from(0..state.archive.published_until_ms);
        self.has_stale_marks = (self.find_stale_hours(state).iter()).any(|(&tap, stale_ms)| {
            !stale_ms
                .intersection(&published_ms)
                .is_subset(&find_unsettled_hours(state, tap, &[]))
        });
        let is_declared = std::mem::replace(&mut self.links_version, state.links.get_version()) != self.links_version;
        let mut advanced =
            (self.batch_counts.iter()).filter(|(stream, count)| state.proof.batch_counts.get(stream) != Some(count));
        let is_unsaved = self.links.values().any(TrackedLink::is_unsaved);
        let has_ended_stream = advanced
            .clone()
            .any(|(stream, _)| state.streams.streams[stream].has_known_end());
        self.is_throttled = false;
        if is_unsaved && (is_requested || is_declared)
            || has_ended_stream
            || self.move_count != state.proof.move_count
            || self.links.values().any(|link| link.has_unsaved_withdrawal)
        {
            Some(now)
        } else if self.has_stale_marks {
            self.is_throttled = true;
            Some(self.throttle.get_deadline())
        } else {
            (!is_unsaved && advanced.next().is_some()).then_some(self.saved_at + POSITION_INTERVAL)
        }
    }

    pub async fn create_checkpoint(&mut self, services: &Services, state: &Arc<ClusterState>) -> Result<ProofCommand> {
        let number = self.checkpoint_number + 1;
        let mut max_run_count = MAX_RUN_COUNT;
        let (links, links_document) = loop {
            let unsaved = self.links.iter().filter(|(_, link)| link.is_unsaved());
            let links = LinksDocument::from_iter(unsaved.map(|(&tap, link)| (tap, link.current.clone())));
            let document = documents::encode_links(state, number, &links);
            if document.1.len() <= documents::get_max_document_bytes() || max_run_count <= MIN_RUN_COUNT {
                break (links, document);
            }
            max_run_count /= 2;
            let is_large = move |link: &TrackedLink, _: &LinkExporters| {
                link.is_unsaved() && link.current.proof.count_runs() > max_run_count
            };
            self.update_links(services, state, max_run_count, is_large).await?;
        };
        let mut days = BTreeMap::<u64, RangesDocument>::new();
        for (&tap, link) in &self.links {
            for (day_ms, ranges) in link.pending.split_by_day() {
                days.entry(day_ms).or_default().insert(tap, ranges);
            }
        }
        let days = days
            .iter()
            .map(|(&day_ms, ranges)| documents::encode_ranges(state, number, day_ms, ranges));
        let mut batch_counts = self.batch_counts.clone();
        batch_counts.retain(|stream, count| state.proof.batch_counts.get(stream) != Some(count));
        Ok(ProofCommand::SaveCheckpoint(ProofCheckpoint {
            number,
            move_count: self.move_count,
            batch_counts,
            documents: days.chain((!links.is_empty()).then_some(links_document)).collect(),
            links: links.into_keys().collect(),
            // An hour can close, and be published with the previous marks, while this round runs.
            stale_ms: self.find_stale_hours(&services.control.get_state()),
        }))
    }

    pub fn finish_checkpoint(&mut self, now: Instant) {
        self.checkpoint_number += 1;
        self.links.values_mut().for_each(TrackedLink::finish_checkpoint);
        (self.has_stale_marks, self.saved_at) = (false, now);
        if self.is_throttled {
            self.throttle.record_event(now);
        }
    }

    pub fn get_saved_marks(&self) -> Arc<DerivedMarks> {
        let marked = self.links.iter().filter(|(_, link)| !link.saved_marks_ms.is_empty());
        Arc::new(DerivedMarks {
            checkpoint_number: self.checkpoint_number,
            times_ms: marked.map(|(&tap, link)| (tap, link.saved_marks_ms.clone())).collect(),
        })
    }

    pub fn list_results(&self) -> BTreeMap<TapId, Arc<LinkResult>> {
        self.links
            .iter()
            .map(|(&tap, link)| (tap, link.result.clone()))
            .collect()
    }
}
