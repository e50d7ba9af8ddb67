//! Keeps the entries of any number of files in a bounded number of pages. Old entries lose their digests, and at last
//! their identity.

use super::entry::{EntryKind, FileEntry};
use super::legacy::add_unidentified_time;
use crate::position_encoding::{decode_position, encode_position};
use crate::tally::digest_record;
use anyhow::{Context, Result};
use bytes::Bytes;
use splitpath_record::{BlobRef, Ledger, LedgerPage, LedgerStore, SequenceSet};
use splitpath_runtime::get_limits;
use std::sync::Arc;

/// Each entry is followed by its list of records. An entry that has one is stored without digests.
const PAGE_TAG: &[u8] = b"P\x02";
/// Has only the entries.
const VERSION_1_TAG: &[u8] = b"P\x01";
/// These bound the ledger's share of the control state.
const MAX_PAGE_COUNT: usize = 12;
const MAX_PAGE_RANGE_COUNT: usize = 4;
/// Applies whatever the disks allow.
const MAX_LEDGER_BYTES: u64 = 128 << 20;
/// Above the size of an entry without digests, and with at most [`MAX_CONTINUED_COUNT`] continued ids.
const MAX_SUMMARY_BYTES: u64 = 320;
const MAX_CONTINUED_COUNT: usize = 4;

pub(super) type Entries = Vec<Arc<FileEntry>>;

/// A ledger's store, with the pages that one round has read or written.
pub(super) struct PageStore {
    store: Arc<dyn LedgerStore>,
    cache: Vec<(Vec<BlobRef>, Entries)>,
    /// As of the last write.
    budget_bytes: u64,
}

fn count_page_bytes(pages: &[LedgerPage]) -> u64 {
    let blobs = pages.iter().flat_map(|page| page.entries.iter().flatten());
    blobs.map(|blob| blob.length).sum()
}

fn encode_page(entries: &[Arc<FileEntry>]) -> Bytes {
    let split_entry = |entry: &Arc<FileEntry>| match entry.records.is_empty() {
        true => (FileEntry::clone(entry), Bytes::new()),
        false => (entry.summary.clone().into(), entry.records.encoded.clone().into()),
    };
    encode_position(PAGE_TAG, &Vec::from_iter(entries.iter().map(split_entry)))
}

fn decode_page(encoded: &[u8]) -> Result<Vec<FileEntry>> {
    if encoded.starts_with(VERSION_1_TAG) {
        return decode_position(VERSION_1_TAG, encoded).map(add_unidentified_time);
    }
    let join_entry = |(mut entry, records): (FileEntry, Bytes)| {
        entry.records = Vec::from(records).into();
        (entry.digests).extend(entry.records.iter_records().map(|record| digest_record(&record)));
        entry
    };
    let entries: Vec<_> = decode_position(PAGE_TAG, encoded)?;
    Ok(entries.into_iter().map(join_entry).collect())
}

impl PageStore {
    pub fn new(store: Arc<dyn LedgerStore>) -> Self {
        Self {
            store,
            cache: Vec::new(),
            budget_bytes: u64::MAX,
        }
    }

    pub fn get_cached_page(&self, page: &LedgerPage) -> Option<&Entries> {
        let (_, entries) = (self.cache.iter()).find(|(cached, _)| Some(cached) == page.entries.as_ref())?;
        Some(entries)
    }

    /// Repeated calls return the same allocations.
    pub async fn read_page(&mut self, page: &LedgerPage, ledger: &Ledger) -> Result<&Entries> {
        let blobs = page.entries.clone().unwrap_or_default();
        let index = self.cache.iter().take_while(|(cached, _)| *cached != blobs).count();
        if index == self.cache.len() {
            let entries = match self.store.read_value(blobs.clone()).await? {
                Some(encoded) => decode_page(&encoded).context("cannot decode a page of the ledger")?,
                None => vec![FileEntry::from_time(EntryKind::Unidentified, &page.time_ms, ledger)],
            };
            self.cache.push((blobs, entries.into_iter().map(Arc::new).collect()));
        }
        Ok(&self.cache[index].1)
    }

    /// Like `read_page`, but returns `None` if the page is lost, or if its nodes are down and the log covers `time_ms`.
    pub async fn read_available_page(&mut self, page: &LedgerPage, time_ms: SequenceSet) -> Result<Option<&Entries>> {
        let Some(blobs) = &page.entries else {
            return Ok(None);
        };
        let index = self.cache.iter().take_while(|(cached, _)| cached != blobs).count();
        if index == self.cache.len()
            && let Some(encoded) = self.store.read_available_value(blobs.clone(), time_ms).await?
        {
            let entries = decode_page(&encoded).context("cannot decode a page of the ledger")?;
            self.cache
                .push((blobs.clone(), entries.into_iter().map(Arc::new).collect()));
        }
        Ok(self.cache.get(index).map(|(_, entries)| entries))
    }

    async fn write_page(&mut self, entries: &[Arc<FileEntry>]) -> Result<LedgerPage> {
        let encoded = encode_page(entries);
        let (blobs, budget_bytes) = self.store.write_value(encoded).await?;
        self.budget_bytes = budget_bytes.min(MAX_LEDGER_BYTES);
        // The nodes serve a page only once it is committed.
        self.cache.push((blobs.clone(), entries.to_vec()));
        let times_ms = entries.iter().flat_map(|entry| entry.summary.time_ms.ranges());
        Ok(LedgerPage {
            time_ms: SequenceSet::from_iter(times_ms.cloned()).limit_range_count(MAX_PAGE_RANGE_COUNT),
            file_count: entries.len() as u64,
            entries: Some(blobs),
        })
    }

    /// Returns the intact pages of `ledger` with `entries` added.
    pub async fn append_entries(&mut self, ledger: &Ledger, mut entries: Entries) -> Result<Vec<LedgerPage>> {
        let mut pages = ledger.content.pages.clone();
        pages.retain(|page| page.entries.is_some());
        entries.retain(|entry| !entry.summary.time_ms.is_empty());
        if !entries.is_empty() {
            pages.push(self.write_page(&entries).await?);
        }
        // The pages up to an unavailable one stay as they are, and the limits apply to the rest.
        let mut kept_pages = Vec::new();
        'reductions: while let Some((indexes, reduction)) = choose_reduction(&pages, self.budget_bytes) {
            let mut entries = Entries::new();
            for index in indexes.clone() {
                let Some(page_entries) = self.read_available_page(&pages[index], SequenceSet::default()).await? else {
                    kept_pages.extend(pages.drain(..=index));
                    continue 'reductions;
                };
                entries.extend_from_slice(page_entries);
            }
            match reduction {
                Reduction::Merge => {}
                Reduction::DropDigests => {
                    for entry in entries.iter_mut().map(Arc::make_mut) {
                        entry.digests.clear();
                        entry.records = <_>::default();
                        entry.summary.continued_ids.truncate(MAX_CONTINUED_COUNT);
                    }
                }
                Reduction::DropIdentities => {
                    let merged =
                        FileEntry::merge_entries(EntryKind::Unidentified, entries.iter().map(Arc::as_ref), ledger);
                    entries = vec![Arc::new(merged)];
                }
            }
            pages.splice(indexes, [self.write_page(&entries).await?]);
        }
        Ok([kept_pages, pages].concat())
    }
}

/// How several pages become one.
enum Reduction {
    Merge,
    DropDigests,
    DropIdentities,
}

/// Returns the step that loses the least, if `pages` are too many or too large.
fn choose_reduction(pages: &[LedgerPage], budget_bytes: u64) -> Option<(std::ops::Range<usize>, Reduction)> {
    if pages.len() > MAX_PAGE_COUNT {
        let (size_bytes, index) = pages.windows(2).map(count_page_bytes).zip(0..).min()?;
        if size_bytes <= get_limits().target_page_bytes as u64 {
            return Some((index..index + 2, Reduction::Merge));
        }
    } else if count_page_bytes(pages) <= budget_bytes.max(MAX_SUMMARY_BYTES) {
        return None;
    }
    let has_digests = |page: &[LedgerPage]| count_page_bytes(page) > page[0].file_count * MAX_SUMMARY_BYTES;
    Some(match pages.chunks(1).position(has_digests) {
        Some(index) => (index..index + 1, Reduction::DropDigests),
        None => (0..pages.len().min(2), Reduction::DropIdentities),
    })
}
