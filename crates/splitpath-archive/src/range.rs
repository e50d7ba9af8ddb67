//! Selects the versions of a range of hours and aggregates them.

use std::sync::Arc;

use anyhow::Result;
use futures::future::{join, join_all};
use splitpath_record::time::{HOUR_MS, align_down, format_time};
use splitpath_report::SectionReader;
use splitpath_report::range::{
    Aggregator, QueryError, RangeContext, RangeParameters, RangeQuery, RegisteredTap, parse_utc_time,
};
use splitpath_runtime::WorkClass;
use splitpath_state::ClusterState;
use splitpath_state::processing::ReportedLoss;
use splitpath_state::tap_changes::TapChangeKind;

use crate::Archive;
use crate::catalog::{ArchivedVersion, check_publication_number};

const READ_AHEAD_VERSION_COUNT: usize = 96;
const READER_COUNT: usize = 8;

impl Archive {
    /// Answers `query`. Call it from an [`ArchiveQuery`](crate::ArchiveQuery), which limits concurrency.
    pub async fn aggregate_range<Q: RangeQuery>(&self, query: Q) -> Result<Q::Output> {
        if Q::IS_STATEMENT && query.get_range().as_of.is_none() {
            self.try_plan_late_batches().await;
        }
        let state = match query.get_range().as_of {
            Some(_) => self.synchronize_catalog().await?,
            None => self.synchronize_pending_changes().await?,
        };
        let (mut context, versions) = self.select_range(&state, query.get_range())?;
        context.memory_bytes = self.query_budget.large_query_bytes;
        let mut aggregator = query.create_aggregator(context)?;
        let mut has_pass = true;
        while has_pass {
            let mut current_chunk: &[_] = &[];
            for next_chunk in versions.chunks(READ_AHEAD_VERSION_COUNT).chain([&[][..]]) {
                let reads = self.read_ahead(next_chunk, &aggregator);
                let fold = self.fold_versions(current_chunk.to_vec(), aggregator, Aggregator::add_version);
                aggregator = join(reads, fold).await.1?;
                current_chunk = next_chunk;
            }
            (has_pass, aggregator) = self.run_blocking(|| (aggregator.start_next_pass(), aggregator)).await;
        }
        Ok(self.run_blocking(|| aggregator.finish()).await?)
    }

    /// From the start of the first hour with records to the end of the last one, as of publication `as_of`.
    pub fn get_stored_range(&self, as_of: Option<u64>) -> Option<std::ops::Range<u64>> {
        self.catalog.read().get_stored_range(as_of.unwrap_or(u64::MAX))
    }

    /// Brings the sections that `aggregator` needs into the page cache. They are small and far apart, so reading them
    /// one by one would cost the disk's latency for each (journal/design/report-archive.md).
    fn read_ahead<A: Aggregator>(
        &self,
        versions: &[Arc<ArchivedVersion>],
        aggregator: &A,
    ) -> impl Future<Output = Vec<()>> + use<A> {
        let start_reader = |versions: &[Arc<ArchivedVersion>]| {
            let list_sections =
                |version: &Arc<ArchivedVersion>| aggregator.list_sections(version.get_header().hour_start_ms);
            let reads: Vec<_> = versions
                .iter()
                .map(|version| (version.clone(), list_sections(version)))
                .collect();
            self.environment.run_blocking(WorkClass::Io, move || {
                for (version, kinds) in reads {
                    for section in kinds
                        .into_iter()
                        .filter_map(|kind| version.get_header().find_section(kind))
                    {
                        // The aggregation repeats a failed read, and restores the file.
                        let _ = version.read_section(section);
                    }
                }
            })
        };
        join_all(
            versions
                .chunks(READ_AHEAD_VERSION_COUNT / READER_COUNT)
                .map(start_reader)
                .collect::<Vec<_>>(),
        )
    }

    /// Returns the context that a query of `parameters` would get. The catalog must have reached `state`.
    pub fn resolve_context(
        &self,
        state: &ClusterState,
        parameters: &RangeParameters,
    ) -> Result<RangeContext, QueryError> {
        Ok(self.select_range(state, parameters)?.0)
    }

    /// Picks each hour's latest version among the publications up to `parameters.as_of`.
    fn select_range(
        &self,
        state: &ClusterState,
        parameters: &RangeParameters,
    ) -> Result<(RangeContext, Vec<Arc<ArchivedVersion>>), QueryError> {
        let parameters = &parameters.replace_last_month(self.environment.host.get_wall_time_ms())?;
        let as_of = parameters.as_of.unwrap_or(state.get_publication_number());
        check_publication_number(state, "as_of", as_of)?;
        let links_version = parameters.links_version.unwrap_or(state.links.get_version());
        let links = self.find_links(state, links_version);
        let links = links.ok_or_else(|| QueryError(format!("the link settings have no version {links_version}")))?;

        let catalog = self.catalog.read();
        let current_hour_ms = align_down(self.environment.host.get_wall_time_ms(), HOUR_MS);
        let stored_ms = catalog
            .get_stored_range(as_of)
            .unwrap_or(current_hour_ms..current_hour_ms + HOUR_MS);
        let range = parameters.resolve_range(stored_ms.clone())?;
        let mut published_until_ms =
            (catalog.find_unpublished_hour(as_of).unwrap_or(u64::MAX)).min(state.archive.published_until_ms);
        let mut hours_ms = range.get_hour_starts_ms();
        if let Some(text) = &parameters.unpublished_from {
            let end_ms = align_down(parse_utc_time(text)?, HOUR_MS);
            published_until_ms = published_until_ms.min(end_ms);
            hours_ms.end = hours_ms.end.min(end_ms);
        }
        let mut selected = Vec::new();
        for versions in catalog.iter_hours(hours_ms.clone()) {
            match versions
                .iter()
                .rfind(|version| version.get_publication_number() <= as_of)
            {
                Some(version) if version.get_publication().is_some() => selected.push(version.clone()),
                Some(_without_records) => {}
                None => {
                    published_until_ms = published_until_ms.min(versions[0].get_header().hour_start_ms);
                    break;
                }
            }
        }
        // A default start also depends on the publication that stored the first hour.
        let first_version = (parameters.from.is_none() && !parameters.has_calendar_period()).then(|| {
            catalog
                .iter_hours(stored_ms)
                .next()?
                .iter()
                .find(|version| version.get_publication().is_some())
        });
        let closing_publication = catalog.find_closing_publication(hours_ms.end.min(published_until_ms));
        let unjoined_hour = (catalog.find_first_unjoined_hour(hours_ms.start)).filter(|&(number, _)| number <= as_of);
        let as_of = selected
            .iter()
            .chain(first_version.flatten())
            .map(|version| version.get_publication_number())
            .chain(closing_publication)
            .chain(unjoined_hour.map(|(number, _)| number))
            .max()
            .unwrap_or(0);
        let taps = state.streams.taps.iter().map(|(&id, tap)| {
            let is_added = tap
                .changes
                .first()
                .is_some_and(|change| change.kind == TapChangeKind::Added);
            (
                id,
                RegisteredTap {
                    name: tap.name.clone(),
                    is_added,
                    first_link: tap.first_link,
                    imported_ms: tap.find_imported_ms(),
                },
            )
        });
        let mut context = RangeContext::new(range, published_until_ms, as_of, links, taps.collect());
        let start_ms = context.published_ms.start;
        // A loss of unknown start gives no version to hours without records.
        let losses = self.select_losses(state, |loss| loss.time_ms.start == 0 && start_ms < loss.time_ms.end);
        context.notes = losses.values().map(ReportedLoss::format_note).collect();
        context.notes.extend(list_restore_notes(state, start_ms));
        if parameters.as_of.is_none() || parameters.is_latest {
            context.pending_ms = crate::find_pending_times(state, context.published_ms.clone());
        }
        context.unjoined_hour_ms = unjoined_hour.map(|(_, hour_start_ms)| hour_start_ms);
        Ok((context, selected))
    }
}

/// Nothing shows which late records a restore has lost, so a range from `start_ms` that has restored hours says so.
fn list_restore_notes(state: &ClusterState, start_ms: u64) -> Vec<String> {
    let lost_times_ms = state.restores.list_lost_times_ms();
    let describe_loss = |time_ms: std::ops::Range<u64>| {
        format!(
            "the hours before {} come from a backup or a forced quorum: late records that were saved after that state \
             are missing, unless they were sent again",
            format_time(time_ms.start)
        )
    };
    lost_times_ms
        .filter(|time_ms| start_ms < time_ms.start)
        .map(describe_loss)
        .collect()
}
