//! Removes from a link's progress the sessions of the senders that its scope omits, and finds them in other links'.

use super::progress::ExportProgress;
use super::session_progress::{SenderKey, SessionProgress};
use crate::ExporterScope;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

impl ExportProgress {
    /// Returns a copy without the sessions and gaps of the senders that `scope` omits.
    pub fn restrict_to(&self, scope: &ExporterScope) -> Self {
        self.select_senders(|address| !scope.is_omitted(address))
    }

    pub fn has_sender(&self, address: IpAddr) -> bool {
        (self.sessions.keys()).any(|key| key.exporter.get_address() == Some(address))
    }

    /// Returns the sessions of each sender that `scope` omits, from the one of `siblings` that has read the furthest.
    pub fn from_siblings<'a>(scope: &ExporterScope, siblings: impl Iterator<Item = &'a Self>) -> Self {
        let mut progress = Self::default();
        if scope.iter_omitted().next().is_none() {
            return progress;
        }
        let mut siblings = Vec::from_iter(siblings);
        siblings.sort_by_key(|sibling| std::cmp::Reverse(sibling.drained_ms));
        let mut sources = BTreeMap::new();
        for (index, sibling) in siblings.into_iter().enumerate() {
            for (key, session) in &sibling.sessions {
                let address = key.exporter.get_address();
                if scope.is_omitted(address) && *sources.entry(address).or_insert(index) == index {
                    let mut session = session.clone();
                    // This link has not reported the loss of that data, so it must not retract it.
                    (session.pending_since_ms, session.pending_summary) = (None, None);
                    progress.sessions.insert(*key, session);
                }
            }
        }
        progress
    }

    /// Records that the link gets the messages of the borrowed session `saved`, so that no later takeover repeats them.
    pub(super) fn add_borrowed_session(&mut self, key: SenderKey, saved: &SessionProgress) {
        self.sessions.entry(key).or_insert_with(|| {
            let mut session = saved.clone();
            (session.is_inherited, session.unproven_until_ms) = (true, None);
            session.resumptions.clear();
            session
        });
    }

    /// Returns a copy with the sessions of `other` whose sender has none here.
    pub fn add_missing_senders(&self, other: &Self) -> Self {
        let addresses = BTreeSet::from_iter(self.sessions.keys().map(|key| key.exporter.get_address()));
        let mut progress = self.clone();
        (progress.sessions).append(&mut other.select_senders(|address| !addresses.contains(&address)).sessions);
        progress
    }

    /// Like `merge_with`, where `self` and `other` have no saved sessions of the senders `own_omitted` and
    /// `other_omitted`. Each sender then has the sessions of a link that has saved them, if one has.
    pub fn merge_scoped(
        &mut self,
        own_omitted: &BTreeSet<IpAddr>,
        other: &Self,
        other_omitted: &BTreeSet<IpAddr>,
    ) -> bool {
        let has_saved =
            |omitted: &BTreeSet<_>, address: Option<_>| address.is_none_or(|address| !omitted.contains(&address));
        let is_common = |address| has_saved(own_omitted, address) && has_saved(other_omitted, address);
        let mut merged = self.select_senders(is_common);
        if !merged.merge_with(&other.select_senders(is_common)) {
            return false;
        }
        let mut own = self.select_senders(|address| !has_saved(other_omitted, address));
        let mut added =
            other.select_senders(|address| has_saved(other_omitted, address) && !has_saved(own_omitted, address));
        merged.sessions.append(&mut own.sessions);
        merged.sessions.append(&mut added.sessions);
        merged.fillable_gaps = std::mem::take(&mut self.fillable_gaps);
        *self = merged;
        true
    }
}
