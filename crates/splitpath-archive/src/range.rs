//! Selects the versions of a range of hours and aggregates them.

use std::sync::Arc;

use anyhow::Result;
use splitpath_control::ClusterState;
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_report::SectionReader;
use splitpath_report::range::{Aggregator, QueryError, RangeContext, RangeParameters, RangeQuery};
use splitpath_runtime::WorkClass;

use crate::Archive;
use crate::catalog::ArchivedVersion;

impl Archive {
    pub(crate) async fn aggregate_range<Q: RangeQuery>(&self, query: Q) -> Result<Q::Output> {
        let state = self.synchronize_catalog().await?;
        let (context, versions) = self.select_range(&state, query.get_range())?;
        let aggregator =
            self.fold_versions(versions, query.create_aggregator(context)?, Aggregator::add_version).await?;
        Ok(self.environment.run_blocking(WorkClass::Io, || aggregator.finish()).await?)
    }

    /// Picks each hour's latest version among the publications up to `parameters.as_of`.
    fn select_range(
        &self,
        state: &ClusterState,
        parameters: &RangeParameters,
    ) -> Result<(RangeContext, Vec<Arc<ArchivedVersion>>), QueryError> {
        let publication_count = state.archive.head.map_or(0, |head| head.sequence + 1);
        let as_of = parameters.as_of.unwrap_or(publication_count);
        if as_of > publication_count {
            return Err(QueryError(format!("as_of is {as_of}, but the newest publication is {publication_count}")));
        }
        let links_version = parameters.links_version.unwrap_or(state.links.get_current().version);
        let links = state.links.find_version(links_version);
        let links = links.ok_or_else(|| QueryError(format!("the link settings have no version {links_version}")))?;

        let catalog = self.catalog.read();
        let current_hour_ms = align_down(self.environment.host.get_wall_time_ms(), HOUR_MS);
        let stored_ms = catalog.get_stored_range().unwrap_or(current_hour_ms..current_hour_ms + HOUR_MS);
        let range = parameters.resolve_range(stored_ms)?;
        let mut published_until_ms = state.archive.published_until_ms;
        let mut selected = Vec::new();
        for versions in catalog.iter_hours(range.get_hour_starts_ms()) {
            match versions.iter().rfind(|version| version.get_publication_number() <= as_of) {
                Some(version) if version.get_publication().is_some() => selected.push(version.clone()),
                Some(_without_records) => {}
                None => {
                    published_until_ms = published_until_ms.min(versions[0].get_header().hour_start_ms);
                    break;
                }
            }
        }
        let headers = selected.iter().map(|version| (version.get_publication_number(), version.get_header()));
        let tap_names = state.streams.taps.values().map(|tap| tap.name.clone()).collect();
        Ok((RangeContext::new(range, published_until_ms, headers, links, tap_names), selected))
    }
}
