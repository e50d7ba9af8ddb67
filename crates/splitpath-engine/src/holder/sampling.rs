//! Scans the local log for breakdowns, at the lowest priority.

use super::Holder;
use crate::breakdown_protocol::{FetchSampledRecords, SampleKeys};
use crate::protocol::HolderPage;
use anyhow::{Context, Result};
use splitpath_breakdown::{KeySample, RecordSelector};
use splitpath_record::BlockError;
use splitpath_runtime::{Request, Router, WorkClass};
use splitpath_state::processing::BlockSelection;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

const MAX_CONCURRENT_SCAN_COUNT: usize = 2;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// A page ends with the chunk that reaches this duration or size.
const PAGE_DURATION: Duration = Duration::from_millis(500);
const PAGE_BYTES: usize = 1 << 20;

struct Scanner {
    holder: Arc<Holder>,
    permits: Semaphore,
}

pub(super) fn register_handlers(holder: Arc<Holder>, router: &Router) {
    let scanner = Arc::new(Scanner {
        holder,
        permits: Semaphore::new(MAX_CONCURRENT_SCAN_COUNT),
    });
    let key_scanner = scanner.clone();
    router.register_handler(move |request: Request<SampleKeys>| {
        let SampleKeys {
            selection,
            hash_seed,
            threshold,
        } = request.header;
        let add_block = move |sample: &mut KeySample, block: &[u8]| sample.add_block(hash_seed, block);
        key_scanner.clone().scan_page(
            selection,
            move || KeySample::with_threshold(threshold),
            add_block,
            |_| false,
        )
    });
    router.register_body_handler(move |request: Request<FetchSampledRecords>| {
        let FetchSampledRecords {
            selection,
            hash_seed,
            key_hashes,
            range_ms,
            attribution,
        } = request.header;
        let create_selector =
            move || RecordSelector::new(hash_seed, &key_hashes, range_ms).with_attribution(attribution);
        let is_full = |selector: &RecordSelector| selector.encoded_bytes >= PAGE_BYTES;
        let scan = scanner
            .clone()
            .scan_page(selection, create_selector, RecordSelector::add_block, is_full);
        let environment = scanner.holder.services.environment.clone();
        async move {
            let HolderPage { end_sequence, content } = scan.await?;
            let body = environment
                .run_blocking(WorkClass::Background, || content.encode_page())
                .await;
            Ok((
                HolderPage {
                    end_sequence,
                    content: (),
                },
                vec![body.into()],
            ))
        }
    });
}

impl Scanner {
    async fn scan_page<T: Send + 'static>(
        self: Arc<Self>,
        mut selection: BlockSelection,
        create_content: impl FnOnce() -> T + Send + 'static,
        add_block: impl Fn(&mut T, &[u8]) -> Result<(), BlockError> + Copy + Send + 'static,
        is_full: fn(&T) -> bool,
    ) -> Result<HolderPage<T>> {
        let _permit = timeout(QUEUE_TIMEOUT, self.permits.acquire())
            .await
            .context("the node is busy with breakdowns")??;
        let environment = &self.holder.services.environment;
        let started_at = Instant::now();
        let mut content = environment.run_blocking(WorkClass::Background, create_content).await;
        loop {
            let HolderPage {
                end_sequence,
                content: blocks,
            } = self.holder.read_chunk(&selection).await?;
            let scan = move || {
                blocks
                    .iter()
                    .try_for_each(|(_, block)| add_block(&mut content, block))
                    .map(|()| content)
            };
            content = environment.run_blocking(WorkClass::Background, scan).await?;
            selection.sequences.take_before(end_sequence);
            // The next batch can be on other nodes, where the caller continues.
            let has_next_batch = self
                .holder
                .find_held_prefix(selection.stream, &selection.sequences)
                .is_ok();
            if !has_next_batch || is_full(&content) || started_at.elapsed() >= PAGE_DURATION {
                return Ok(HolderPage { end_sequence, content });
            }
        }
    }
}
