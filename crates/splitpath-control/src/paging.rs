//! Transfers snapshots in pages, so that no message limits the size of the state.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_runtime::{Access, Authorize, Environment, Request, Router, define_rpc, get_limits};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The snapshots for followers, for voters and for a backup, and one that has just been replaced.
const MAX_OFFER_COUNT: usize = 4;

/// Content that the node at `address` offers.
#[derive(Clone, Serialize, Deserialize)]
pub struct PagedContent {
    address: String,
    digest: Digest,
    length: usize,
}

/// Returns the next page in the response body.
#[derive(Serialize, Deserialize)]
struct ReadSnapshotPage {
    digest: Digest,
    offset: usize,
}

// The handler requires `Access::Admin`. Here, that would put every page into the audit log.
define_rpc!(ReadSnapshotPage => (), method = 1001, lane = Bulk, access = Read);

/// The content that this node has last offered, oldest first.
#[derive(Clone, Default)]
pub struct PageServer(Arc<Mutex<VecDeque<(Digest, Bytes)>>>);

impl PageServer {
    pub fn start(router: &Router) -> Self {
        let server = Self::default();
        let handle = server.clone();
        router.register_body_handler(move |request| {
            std::future::ready(handle.read_page(request).map(|page| ((), vec![page])))
        });
        server
    }

    /// `address` is that of this node.
    pub fn offer_content(&self, address: &str, content: Bytes) -> PagedContent {
        let offer = PagedContent {
            address: address.to_owned(),
            digest: Digest::from_content(&content),
            length: content.len(),
        };
        let mut offers = self.0.lock();
        offers.retain(|(digest, _)| *digest != offer.digest);
        offers.push_back((offer.digest, content));
        if offers.len() > MAX_OFFER_COUNT {
            offers.pop_front();
        }
        offer
    }

    pub fn is_offered(&self, content: &PagedContent) -> bool {
        self.0.lock().iter().any(|(digest, _)| *digest == content.digest)
    }

    fn read_page(&self, request: Request<ReadSnapshotPage>) -> Result<Bytes> {
        request.peer.authorize_access(Access::Admin)?;
        let ReadSnapshotPage { digest, offset } = request.header;
        let offers = self.0.lock();
        let (_, content) = offers
            .iter()
            .find(|offer| offer.0 == digest)
            .context("the snapshot has been replaced")?;
        ensure!(
            offset < content.len(),
            "offset {offset} is beyond the snapshot's {} bytes",
            content.len()
        );
        Ok(content.slice(offset..content.len().min(offset + get_limits().target_transfer_bytes)))
    }
}

impl PagedContent {
    pub async fn download_pages(&self, environment: &Environment) -> Result<Bytes> {
        let mut content = Vec::new();
        while content.len() < self.length {
            let request = ReadSnapshotPage {
                digest: self.digest,
                offset: content.len(),
            };
            let ((), page) = environment
                .call_with_body(&self.address, &request, Vec::new(), PAGE_TIMEOUT)
                .await?;
            content.extend_from_slice(&page);
        }
        Ok(content.into())
    }
}
