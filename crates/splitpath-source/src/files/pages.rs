//! Keeps the entries of any number of files in a bounded number of pages. Old entries lose digests, and at last their
//! identity.

use super::entry::{EntryKind, FileEntry, limit_range_count};
use crate::position_encoding::{decode_position, encode_position};
use anyhow::{Context, Result};
use splitpath_record::{BlobRef, LedgerPage, LedgerStore, SequenceSet};
use std::sync::Arc;

const PAGE_TAG: &[u8] = b"P\x01";
/// The digests of one page, 2 MiB.
const MAX_PAGE_DIGEST_COUNT: usize = 1 << 18;
/// At this many pages, they are merged into [`MERGED_PAGE_COUNT`]. The distance spreads the cost over many commits.
const MAX_PAGE_COUNT: usize = 48;
const MERGED_PAGE_COUNT: usize = 32;
/// The newest pages never lose digests, since most repeats are recent.
const RECENT_PAGE_COUNT: usize = 8;
/// Applies whatever the disks allow.
const MAX_LEDGER_BYTES: u64 = 128 << 20;
/// Above the usual size of an entry without its digests.
const SUMMARY_BYTES: u64 = 160;

pub(super) type Entries = Vec<Arc<FileEntry>>;

/// A ledger's store, with the pages that this process has read or written.
pub(super) struct PageStore {
    pub store: Box<dyn LedgerStore>,
    cache: Vec<(Vec<BlobRef>, Entries)>,
}

pub(super) fn get_page_bytes(page: &LedgerPage) -> u64 {
    page.entries.iter().flatten().map(|blob| blob.length).sum()
}

impl PageStore {
    pub fn new(store: Box<dyn LedgerStore>) -> Self {
        Self {
            store,
            cache: Vec::new(),
        }
    }

    pub fn read_page(&mut self, page: &LedgerPage) -> Result<&Entries> {
        let blobs = page.entries.as_deref().unwrap_or_default();
        let index = self
            .cache
            .iter()
            .position(|(cached, _)| cached == blobs)
            .unwrap_or(self.cache.len());
        if index == self.cache.len() {
            let entries: Vec<FileEntry> = decode_position(PAGE_TAG, &self.store.read_value(blobs)?)
                .context("cannot decode a page of the ledger")?;
            self.cache
                .push((blobs.to_vec(), entries.into_iter().map(Arc::new).collect()));
        }
        Ok(&self.cache[index].1)
    }

    fn write_page(&mut self, entries: Entries) -> Result<LedgerPage> {
        let blobs = self.store.write_value(encode_position(
            PAGE_TAG,
            &Vec::from_iter(entries.iter().map(Arc::as_ref)),
        ))?;
        let time_ms: SequenceSet = entries
            .iter()
            .flat_map(|entry| entry.summary.time_ms.ranges())
            .cloned()
            .collect();
        let file_count = entries.len() as u64;
        self.cache.push((blobs.clone(), entries));
        Ok(LedgerPage {
            time_ms: limit_range_count(time_ms),
            file_count,
            entries: Some(blobs),
        })
    }

    /// Returns `pages` with `entries` added.
    pub fn append_entries(&mut self, pages: &[LedgerPage], entries: &[Arc<FileEntry>]) -> Result<Vec<LedgerPage>> {
        let mut pages = pages.to_vec();
        let mut entries = entries
            .iter()
            .filter(|entry| !entry.summary.time_ms.is_empty())
            .cloned()
            .peekable();
        let has_new_page = entries.peek().is_some();
        while let Some(first) = entries.next() {
            let (mut digest_count, mut page) = (first.digests.len(), vec![first]);
            while let Some(entry) = entries.next_if(|entry| digest_count + entry.digests.len() <= MAX_PAGE_DIGEST_COUNT)
            {
                digest_count += entry.digests.len();
                page.push(entry);
            }
            pages.push(self.write_page(page)?);
        }
        if pages.len() >= MAX_PAGE_COUNT {
            pages = group_pages(pages)
                .iter()
                .map(|group| self.merge_pages(group, MAX_PAGE_DIGEST_COUNT))
                .collect::<Result<_>>()?;
        }
        // Only a commit that adds a page can exceed the budget. The oldest pages lose their digests first.
        let budget_bytes = if has_new_page {
            self.store.get_budget_bytes().min(MAX_LEDGER_BYTES)
        } else {
            u64::MAX
        };
        let page_digest_count = budget_bytes as usize / size_of::<u64>() / MAX_PAGE_COUNT;
        for index in 0..pages.len() {
            if pages.iter().map(get_page_bytes).sum::<u64>() > budget_bytes {
                pages[index] = self.merge_pages(&pages[index..=index], page_digest_count)?;
            }
        }
        if pages.iter().map(get_page_bytes).sum::<u64>() > budget_bytes {
            let mut kept_bytes = 0;
            let last_index = pages.iter().rposition(|page| {
                kept_bytes += get_page_bytes(page);
                kept_bytes > budget_bytes / 4 * 3
            });
            let old_pages = Vec::from_iter(pages.drain(..=last_index.expect("the pages exceed the budget")));
            pages.insert(0, self.summarize_pages(&old_pages, page_digest_count.max(1))?);
        }
        let recent_pages = pages.iter().rev().take(RECENT_PAGE_COUNT);
        self.cache
            .retain(|(blobs, _)| recent_pages.clone().any(|page| page.entries.as_ref() == Some(blobs)));
        Ok(pages)
    }

    /// Returns a page of constant size: the times of the files of `pages`, and `digest_count` digests of live records.
    fn summarize_pages(&mut self, pages: &[LedgerPage], digest_count: usize) -> Result<LedgerPage> {
        let entries = self.read_pages(pages)?;
        let merged = [(EntryKind::Live, digest_count), (EntryKind::Unidentified, 1)].map(|(kind, max_count)| {
            let is_included = |entry: &&FileEntry| (entry.summary.kind == EntryKind::Live) == (kind == EntryKind::Live);
            Arc::new(FileEntry::merge_entries(
                kind,
                entries.iter().map(Arc::as_ref).filter(is_included),
                max_count,
            ))
        });
        self.write_page(merged.into())
    }

    fn read_pages(&mut self, pages: &[LedgerPage]) -> Result<Entries> {
        let mut entries = Entries::new();
        for page in pages {
            entries.extend_from_slice(self.read_page(page)?);
        }
        Ok(entries)
    }

    /// Returns one page with the entries of `pages`, and at most `digest_count` digests or one per entry.
    fn merge_pages(&mut self, pages: &[LedgerPage], digest_count: usize) -> Result<LedgerPage> {
        if let [page] = pages
            && get_page_bytes(page) <= (digest_count * size_of::<u64>()) as u64 + page.file_count * SUMMARY_BYTES
        {
            return Ok(page.clone());
        }
        let mut entries = self.read_pages(pages)?;
        let mut max_count = MAX_PAGE_DIGEST_COUNT;
        while max_count > 1
            && entries
                .iter()
                .map(|entry| entry.digests.len().min(max_count))
                .sum::<usize>()
                > digest_count
        {
            max_count /= 2;
        }
        for entry in entries.iter_mut().filter(|entry| entry.digests.len() > max_count) {
            *entry = Arc::new(entry.to_sample(max_count));
        }
        self.write_page(entries)
    }
}

/// Divides `pages` into [`MERGED_PAGE_COUNT`] groups of neighbours. Prefers merges that lose no digest.
fn group_pages(pages: Vec<LedgerPage>) -> Vec<Vec<LedgerPage>> {
    let mut groups: Vec<_> = pages.into_iter().map(|page| vec![page]).collect();
    while groups.len() > MERGED_PAGE_COUNT {
        let find_smallest_pair = |groups: &[Vec<LedgerPage>], get_size: fn(&LedgerPage) -> u64| {
            let sizes = groups
                .windows(2)
                .map(|pair| pair.iter().flatten().map(get_size).sum::<u64>());
            sizes.zip(0usize..).min().expect("there are several groups")
        };
        let index = match find_smallest_pair(&groups, get_page_bytes) {
            (size_bytes, index) if size_bytes as usize <= MAX_PAGE_DIGEST_COUNT * size_of::<u64>() => index,
            _ => find_smallest_pair(&groups[..groups.len() - RECENT_PAGE_COUNT], |page| page.file_count).1,
        };
        let next = groups.remove(index + 1);
        groups[index].extend(next);
    }
    groups
}
