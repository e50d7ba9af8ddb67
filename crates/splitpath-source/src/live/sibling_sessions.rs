//! Gives a link that takes over the saved sessions which its own position omits, from those of the tap's other links.
//!
//! A link decodes the messages of all senders, so without their templates it would report their data as undecodable.

use parking_lot::{Condvar, Mutex};
use splitpath_netflow::{ExportProgress, ExporterScope};
use std::collections::BTreeMap;
use std::time::Duration;

/// The links of a tap open their streams at about the same time, unless one of them cannot.
const SIBLING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct SiblingSessions {
    /// The latest saved progress of each link, by `LiveOptions::get_extra_link_name`.
    progress: Mutex<BTreeMap<Option<String>, ExportProgress>>,
    changed: Condvar,
}

impl SiblingSessions {
    pub fn set_progress(&self, link: Option<&str>, progress: ExportProgress) {
        self.progress.lock().insert(link.map(str::to_owned), progress);
        self.changed.notify_all();
    }

    /// Waits until the links have the senders that `scope` omits, or all `link_count` have a position.
    pub fn wait_for_senders(&self, scope: &ExporterScope, link_count: usize) {
        let is_incomplete = |links: &mut BTreeMap<_, ExportProgress>| {
            let is_missing = |address| links.values().all(|progress| !progress.has_sender(address));
            links.len() < link_count && scope.iter_omitted().any(is_missing)
        };
        (self.changed).wait_while_for(&mut self.progress.lock(), is_incomplete, SIBLING_TIMEOUT);
    }

    /// Returns the newest known sessions of the senders that `scope` omits.
    pub fn list_sessions(&self, scope: &ExporterScope) -> ExportProgress {
        ExportProgress::from_siblings(scope, self.progress.lock().values())
    }
}
