//! The history of the link settings. Old versions are kept, so that a statement can be reproduced.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use splitpath_record::{LinkSettings, Timeline};

use super::Rejection;
use super::streams::StreamsState;
use super::tap_changes::{TapChange, TapChangeKind};

const RETAINED_VERSION_COUNT: usize = 512;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LinksState {
    /// Oldest first. Version 0, which is empty, is implicit.
    pub(crate) history: Arc<VecDeque<Arc<LinkSettings>>>,
}

impl LinksState {
    pub fn get_current(&self) -> Arc<LinkSettings> {
        self.history.back().cloned().unwrap_or_default()
    }

    pub fn find_version(&self, version: u32) -> Option<Arc<LinkSettings>> {
        let stored = self.history.iter().find(|settings| settings.version == version);
        stored.cloned().or_else(|| (version == 0).then(Arc::default))
    }

    fn push_version(&mut self, settings: LinkSettings) {
        let history = Arc::make_mut(&mut self.history);
        history.push_back(Arc::new(settings));
        if history.len() > RETAINED_VERSION_COUNT {
            history.pop_front();
        }
    }

    /// Makes `settings` current. Its version must follow the current one.
    pub(crate) fn set_settings(&mut self, settings: LinkSettings, streams: &StreamsState) -> Result<(), Rejection> {
        if self
            .find_version(settings.version)
            .is_some_and(|stored| *stored == settings)
        {
            return Ok(());
        }
        let next_version = self.get_current().version + 1;
        if settings.version != next_version {
            return Err(Rejection::Invalid(format!(
                "the link settings have version {}, expected {next_version}",
                settings.version
            )));
        }
        let tap_names: BTreeSet<&str> = streams.taps.values().map(|tap| tap.name.as_str()).collect();
        settings
            .check_names(|name| tap_names.contains(name))
            .map_err(|error| Rejection::Invalid(error.to_string()))?;
        self.push_version(settings);
        Ok(())
    }

    /// Adds a version if the current one lacks a change of the tap registry.
    pub(crate) fn record_inactive_periods(&mut self, streams: &StreamsState) {
        let changed_taps = streams.taps.values().filter(|tap| !tap.changes.is_empty());
        let inactive_periods = changed_taps
            .map(|tap| (tap.name.clone(), find_inactive_periods(&tap.changes)))
            .collect();
        let current = self.get_current();
        if current.inactive_periods != inactive_periods {
            self.push_version(LinkSettings {
                version: current.version + 1,
                inactive_periods,
                ..LinkSettings::clone(&current)
            });
        }
    }
}

fn find_inactive_periods(changes: &[TapChange]) -> Timeline<bool> {
    let mut periods = Timeline::default();
    for (index, change) in changes.iter().enumerate() {
        match (change.kind, changes.get(index + 1)) {
            (TapChangeKind::Added, _) => periods.set_value(0..change.time_ms, true),
            (TapChangeKind::Restored, _) => periods.set_value(change.time_ms..u64::MAX, false),
            // A second retirement replaces the first.
            (TapChangeKind::Retired, Some(next)) if next.kind == TapChangeKind::Retired => {}
            (TapChangeKind::Retired, _) => periods.set_value(change.time_ms..u64::MAX, true),
        }
    }
    periods
}
