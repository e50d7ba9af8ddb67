//! The history of the link settings. Old versions are kept, so that a statement can be reproduced.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use splitpath_record::LinkSettings;

use super::{ClusterState, Rejection};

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
}

/// Makes `settings` current. Its version must follow the current one.
pub(crate) fn apply(state: &mut ClusterState, settings: LinkSettings) -> Result<(), Rejection> {
    if state.links.find_version(settings.version).is_some_and(|stored| *stored == settings) {
        return Ok(());
    }
    let next_version = state.links.get_current().version + 1;
    if settings.version != next_version {
        return Err(Rejection(format!("the link settings have version {}, expected {next_version}", settings.version)));
    }
    let tap_names: BTreeSet<&str> = state.streams.taps.values().map(|tap| tap.name.as_str()).collect();
    settings.check_names(|name| tap_names.contains(name)).map_err(|error| Rejection(error.to_string()))?;
    let history = Arc::make_mut(&mut state.links.history);
    history.push_back(Arc::new(settings));
    if history.len() > RETAINED_VERSION_COUNT {
        history.pop_front();
    }
    Ok(())
}
