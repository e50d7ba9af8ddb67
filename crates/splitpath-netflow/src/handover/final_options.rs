//! Continues an exporter's options when a link changes between IPFIX files and live input.
//!
//! Files state no exporter, so only a message with the next sequence number proves that it is the same one.

use super::progress::ExportProgress;
use super::session_state::{add_missing_rates, decode_options};
use crate::Collector;
use crate::message::{ExportMessage, IPFIX_VERSION};
use crate::metadata::{LossTotalTable, Metadata};
use crate::sampling::SamplingTable;
use crate::sequence::MessageSummary;
use crate::session_table::SessionEntry;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// Of all ends, rates and loss totals. It bounds the size of a position.
const MAX_ITEM_COUNT: usize = 1024;
/// The elements that state a sampling rate.
const RATE_ELEMENT_IDS: [u16; 7] = [34, 50, 305, 306, 309, 310, 311];

/// The options of `domain` that hold after the message `last`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SequenceOptions {
    pub domain: u32,
    pub last: MessageSummary,
    pub rates: SamplingTable,
    /// Other domains have announced `rates`.
    pub is_borrowed: bool,
    pub loss_totals: LossTotalTable,
}

/// The options at the ends of the sequences of one kind of input.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FinalOptions(Vec<SequenceOptions>);

impl SequenceOptions {
    /// Omits the rates. Returns `None` if nothing else is to be inherited.
    fn from_session(domain: u32, last: MessageSummary, metadata: &Metadata) -> Option<Self> {
        (!metadata.loss_totals.is_empty()).then(|| Self {
            domain,
            last,
            rates: SamplingTable::default(),
            is_borrowed: false,
            loss_totals: metadata.loss_totals.clone(),
        })
    }
}

impl FinalOptions {
    /// Returns those of the files that `collectors` have decoded.
    pub fn from_files<'a>(collectors: impl Iterator<Item = &'a Collector>) -> Self {
        Self::from_ends(collectors.flat_map(Collector::iter_final_options))
    }

    /// Keeps the latest `ends`.
    fn from_ends(ends: impl Iterator<Item = SequenceOptions>) -> Self {
        let (mut ends, mut item_count) = (Vec::from_iter(ends), 0);
        ends.sort_by_key(|end| Reverse(end.last.time.unix_ms));
        ends.retain(|end| {
            item_count += 1 + end.rates.count_rates() + end.loss_totals.len();
            item_count <= MAX_ITEM_COUNT
        });
        Self(ends)
    }
}

impl ExportProgress {
    /// Has no rates, because a file that lacks those of the live input is refused.
    pub fn list_final_options(&self) -> FinalOptions {
        let sessions = self.sessions.iter().filter(|(key, _)| key.version == IPFIX_VERSION);
        FinalOptions::from_ends(sessions.filter_map(|(key, session)| {
            let metadata = decode_options(&session.state)?;
            SequenceOptions::from_session(key.domain, session.sequence.get_newest()?, &metadata)
        }))
    }
}

impl Collector {
    fn iter_final_options(&self) -> impl Iterator<Item = SequenceOptions> {
        let sessions = self
            .sessions
            .entries
            .iter()
            .filter_map(|(key, SessionEntry { session, .. })| {
                let last = session.sequence.get_newest()?;
                SequenceOptions::from_session(key.domain, last, &session.metadata)
            });
        self.file_announcements.iter_final_rates().chain(sessions)
    }

    /// Gives the session at `index` the options of `inherited_options` that directly precede `message`. Only a session
    /// that `is_new` takes rates.
    #[inline]
    pub(crate) fn inherit_options(&mut self, index: usize, message: &ExportMessage, is_new: bool) {
        let preceding = self.inherited_options.0.iter().filter(|end| {
            (message.version, message.domain) == (IPFIX_VERSION, end.domain)
                && end.last.is_followed_by(message.sequence, message.time.unix_ms)
        });
        for end in preceding {
            let process_id = self.sessions.get_key(index).process_id;
            let metadata = &mut self.sessions.entries[index].session.metadata;
            metadata.add_newer_loss_totals(&end.loss_totals);
            // A mapping can make this collector ignore the announcement.
            let is_remapped = RATE_ELEMENT_IDS
                .iter()
                .any(|&id| self.settings.options.maps_element(id));
            if !is_new || is_remapped || end.rates.0.is_empty() {
                continue;
            }
            metadata.is_sampling_announced |= !end.is_borrowed;
            let table = match end.is_borrowed {
                true => &mut self.sessions.processes.entry(process_id).or_default().sampling,
                false => &mut metadata.sampling,
            };
            add_missing_rates(table, end.rates.clone());
        }
    }
}
