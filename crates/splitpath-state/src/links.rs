//! The history of the link settings. Old versions are kept, so that a statement can be reproduced.
//!
//! From cluster version 3 on, each version is a document with its difference from the previous one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use super::documents::DocumentsState;
use super::encoding::encode_with_version;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{ClusterVersion, Digest, LinkSettings};

use super::Rejection;
use super::streams::{StreamsState, Tap};
use super::tap_changes::find_inactive_periods;

/// Precedes the version in the keys of the documents.
pub const LINKS_KEY_PREFIX: &str = "links/";
/// The limits at cluster version 2, where all versions are in the state.
const RETAINED_VERSION_COUNT: usize = 512;
const MAX_INLINE_PERIOD_COUNT: usize = 16_384;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LinksState {
    /// Oldest first. Version 0, which is empty, is implicit. Empty from cluster version 3 on.
    pub(crate) history: Arc<VecDeque<Arc<LinkSettings>>>,
    /// The version and the digest of the newest document.
    #[serde(with = "splitpath_record::since_v3")]
    pub(crate) latest_document: (u32, Digest),
}

/// Adds a version to the link settings, if they have `expected_version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinksChange {
    pub expected_version: u32,
    /// The result of [`LinkSettings::compute_difference`].
    pub difference: LinkSettings,
}

/// Returns the first cluster version whose documents have all fields of `difference`.
pub(crate) fn get_document_version(difference: &LinkSettings) -> ClusterVersion {
    if difference.exporters.is_empty()
        && difference.inputs.is_empty()
        && difference.restored_periods.is_empty()
        && difference.counter_tolerances.is_empty()
    {
        3
    } else {
        5
    }
}

fn encode_difference(difference: &LinkSettings) -> Bytes {
    encode_with_version(get_document_version(difference), difference)
}

impl LinksState {
    pub fn get_version(&self) -> u32 {
        self.history
            .back()
            .map_or(self.latest_document.0, |settings| settings.version)
    }

    fn get_current(&self) -> Arc<LinkSettings> {
        self.history.back().cloned().unwrap_or_default()
    }

    /// Returns `None` unless the state itself has `version`. The archive has the others.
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

    pub(super) fn write_difference(&mut self, difference: &LinkSettings, documents: &mut DocumentsState) {
        let content = encode_difference(difference);
        self.latest_document = (difference.version, Digest::from_content(&content));
        documents.insert(format_links_key(difference.version), content);
    }

    /// Turns the versions in the state into documents.
    pub(super) fn move_history(&mut self, documents: &mut DocumentsState) {
        let mut previous = Arc::default();
        for settings in std::mem::take(&mut self.history).iter() {
            self.write_difference(&settings.compute_difference(&previous), documents);
            previous = settings.clone();
        }
    }

    /// A repeated `change` has no effect.
    pub(super) fn apply_change(
        &mut self,
        change: LinksChange,
        documents: &mut DocumentsState,
    ) -> Result<(), Rejection> {
        let version = self.get_version();
        if change.expected_version == version && change.difference.version > version {
            self.write_difference(&change.difference, documents);
        } else if self.latest_document.1 != Digest::from_content(&encode_difference(&change.difference)) {
            return Err(Rejection::Invalid(format!(
                "the link settings were changed concurrently, and have version {version}; repeat the command"
            )));
        }
        Ok(())
    }

    /// Adds `version` with the periods in which `tap` is inactive.
    pub(super) fn write_inactive_periods(&mut self, version: u32, tap: &Tap, documents: &mut DocumentsState) {
        let difference = LinkSettings {
            version,
            inactive_periods: [(tap.name.clone(), find_inactive_periods(&tap.changes))].into(),
            ..LinkSettings::default()
        };
        self.write_difference(&difference, documents);
    }

    /// Makes `settings` current. Its version must follow the current one.
    pub(crate) fn set_settings(&mut self, settings: LinkSettings, streams: &StreamsState) -> Result<(), Rejection> {
        if self
            .find_version(settings.version)
            .is_some_and(|stored| *stored == settings)
        {
            return Ok(());
        }
        check_next_version(self.get_version(), settings.version)?;
        let tap_names: BTreeSet<&str> = streams.taps.values().map(|tap| tap.name.as_str()).collect();
        settings
            .check_names(MAX_INLINE_PERIOD_COUNT, |name| tap_names.contains(name))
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

pub(super) fn check_next_version(current_version: u32, version: u32) -> Result<(), Rejection> {
    let next_version = current_version + 1;
    if version != next_version {
        return Err(Rejection::Invalid(format!(
            "the link settings have version {version}, expected {next_version}"
        )));
    }
    Ok(())
}

pub fn format_links_key(version: u32) -> String {
    format!("{LINKS_KEY_PREFIX}{version:010}")
}
