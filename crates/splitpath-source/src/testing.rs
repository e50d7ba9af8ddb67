//! A ledger without a cluster, for tests and measurements.

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use splitpath_record::{BlobRef, Digest, Ledger, LedgerContent, LedgerStore, Source};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
struct StoredLedger {
    ledger: Ledger,
    version: u64,
    initial_position: Bytes,
    is_locked: bool,
    budget_bytes: Option<u64>,
    blobs: BTreeMap<Digest, Bytes>,
}

/// Clones share one ledger, which one source uses at a time.
#[derive(Clone, Default)]
pub struct MemoryLedger(Arc<Mutex<StoredLedger>>);

impl MemoryLedger {
    /// Starts `source` after a run that was sealed at `position` and `watermark_ms`.
    pub fn resume_source(&self, source: &mut dyn Source, position: &Bytes, watermark_ms: u64) -> Result<()> {
        {
            let StoredLedger {
                ledger,
                version,
                is_locked,
                ..
            } = &mut *self.0.lock();
            if (std::mem::take(is_locked) || *version == 0) && !position.is_empty() {
                ledger.uncommitted_positions.push((*version, position.clone()));
            }
        }
        self.0.lock().initial_position = position.clone();
        source.attach_ledger(Box::new(self.clone()));
        source.resume_from(position, watermark_ms)
    }

    pub fn set_budget_bytes(&self, budget_bytes: u64) {
        self.0.lock().budget_bytes = Some(budget_bytes);
    }

    pub fn access_ledger<T>(&self, operation: impl FnOnce(&mut Ledger) -> T) -> T {
        operation(&mut self.0.lock().ledger)
    }
}

impl LedgerStore for MemoryLedger {
    fn get_initial_position(&self) -> Bytes {
        self.0.lock().initial_position.clone()
    }

    fn fetch_status(&mut self) -> Result<(usize, bool)> {
        let stored = self.0.lock();
        Ok((stored.ledger.withdrawals_ms.len(), stored.is_locked))
    }

    fn lock_ledger(&mut self) -> Result<(u64, Arc<Ledger>)> {
        let mut stored = self.0.lock();
        (stored.version, stored.is_locked) = (stored.version + 1, true);
        Ok((stored.version, Arc::new(stored.ledger.clone())))
    }

    fn read_value(&mut self, blobs: &[BlobRef]) -> Result<Bytes> {
        blobs.first().map_or(Ok(Bytes::new()), |blob| {
            self.0
                .lock()
                .blobs
                .get(&blob.digest)
                .cloned()
                .context("the blob was deleted")
        })
    }

    fn write_value(&mut self, value: Bytes) -> Result<Vec<BlobRef>> {
        let blob = BlobRef {
            digest: Digest::from_content(&value),
            length: value.len() as u64,
            holders: Vec::new(),
        };
        self.0.lock().blobs.insert(blob.digest, value);
        Ok(vec![blob])
    }

    fn get_budget_bytes(&self) -> u64 {
        self.0.lock().budget_bytes.unwrap_or(u64::MAX)
    }

    fn commit_ledger(&mut self, content: LedgerContent) -> Result<()> {
        let mut stored = self.0.lock();
        stored
            .blobs
            .retain(|digest, _| content.list_blobs().any(|blob| blob.digest == *digest));
        (
            stored.ledger.content,
            stored.ledger.uncommitted_positions,
            stored.is_locked,
        ) = (content, Vec::new(), false);
        Ok(())
    }
}
