//! Finds the links whose samples differ between two publications.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use splitpath_record::TapId;
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_report::SectionReader;
use splitpath_report::range::HourSamples;
use splitpath_state::processing::select_tap_reasons;

use crate::Archive;
use crate::catalog::ArchivedVersion;

const MAX_CACHED_CHANGE_COUNT: usize = 16_384;

/// The difference between two versions of one hour.
pub struct HourChange {
    pub hour_start_ms: u64,
    /// The reasons of the versions after the older one, each with the taps whose samples it changed.
    reasons: BTreeMap<String, BTreeSet<TapId>>,
    /// The taps whose bytes, packets or coverage differ. A change of labels alone has none.
    pub taps: BTreeSet<TapId>,
}

impl HourChange {
    /// Joins the reasons of the versions that changed the samples of a tap that `is_selected`.
    pub fn format_reason(&self, is_selected: impl Fn(&TapId) -> bool) -> String {
        let reasons = self.reasons.iter().filter(|(_, taps)| taps.iter().any(&is_selected));
        Vec::from_iter(reasons.map(|(reason, _)| reason.as_str())).join("; ")
    }
}

/// By hour, and by the number of its versions as of each publication. Versions never change, so entries stay valid.
#[derive(Default)]
struct HourChangeCache(Mutex<BTreeMap<(u64, usize, usize), Arc<HourChange>>>);

impl Archive {
    /// Returns the hours that overlap `time_ms` and got a version after publication `old_as_of`, up to `new_as_of`.
    pub async fn list_hour_changes(
        &self,
        time_ms: Range<u64>,
        old_as_of: u64,
        new_as_of: u64,
    ) -> Result<Vec<Arc<HourChange>>> {
        let select_versions = |versions: &[Arc<ArchivedVersion>]| {
            let [old_count, new_count] = [old_as_of, new_as_of]
                .map(|as_of| versions.partition_point(|version| version.get_publication_number() <= as_of));
            (old_count < new_count).then(|| (old_count, versions[..new_count].to_vec()))
        };
        let hours_ms = align_down(time_ms.start, HOUR_MS)..time_ms.end;
        let hours: Vec<_> = self
            .catalog
            .read()
            .iter_hours(hours_ms)
            .filter_map(select_versions)
            .collect();
        let cache = self.get_cache::<HourChangeCache>();
        let mut changes = Vec::new();
        for (old_count, versions) in hours {
            let key = (versions[0].get_header().hour_start_ms, old_count, versions.len());
            let cached = cache.0.lock().get(&key).cloned();
            let change = match cached {
                Some(change) => change,
                None => Arc::new(self.compare_samples(&versions, old_count).await?),
            };
            let mut entries = cache.0.lock();
            entries.insert(key, change.clone());
            if entries.len() > MAX_CACHED_CHANGE_COUNT {
                entries.pop_first();
            }
            changes.push(change);
        }
        Ok(changes)
    }

    /// Compares the last of `versions` with the last of the first `old_count`.
    async fn compare_samples(&self, versions: &[Arc<ArchivedVersion>], old_count: usize) -> Result<HourChange> {
        let (old, new) = versions.split_at(old_count);
        let ends = old.last().into_iter().chain(new.last()).cloned().collect();
        let taps = self.list_changed_taps(ends).await?;
        let mut reasons = BTreeMap::<_, BTreeSet<_>>::new();
        for index in (old_count..versions.len()).filter(|_| !taps.is_empty()) {
            let version_taps = match new {
                [_] => taps.clone(),
                _ => {
                    self.list_changed_taps(versions[index.saturating_sub(1)..=index].to_vec())
                        .await?
                }
            };
            let header = versions[index].get_header();
            let state = self.control.get_state();
            for tap in version_taps.intersection(&taps) {
                let tap_name = state.streams.taps.get(tap).map_or("", |tap| &tap.name);
                for reason in select_tap_reasons(&header.reason, &header.notes, tap_name) {
                    reasons.entry(reason).or_default().insert(*tap);
                }
            }
        }
        Ok(HourChange {
            hour_start_ms: new[0].get_header().hour_start_ms,
            reasons,
            taps,
        })
    }

    /// Returns the taps whose samples differ between two `versions`, or that have samples in a single one.
    async fn list_changed_taps(&self, versions: Vec<Arc<ArchivedVersion>>) -> Result<BTreeSet<TapId>> {
        if matches!(&versions[..], [old, new] if HourSamples::has_same_sections(old.get_header(), new.get_header())) {
            return Ok(BTreeSet::new());
        }
        let compare_next = |(previous, taps): &mut (HourSamples, _), version: &ArchivedVersion| {
            let next = HourSamples::read_version(version, |_| true)?;
            *taps = next.list_differing_taps(previous);
            *previous = next;
            Ok(())
        };
        Ok(self.fold_versions(versions, Default::default(), compare_next).await?.1)
    }
}
