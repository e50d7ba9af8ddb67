//! Collects the flows that outlive a slice, and sorts them into one run per group of partitions.

use crate::flow::Flow;
use crate::key::{Fingerprint, FlowKey};
use crate::live_flows::{EncodedFlows, FlowRun};
use crate::prefetch::{prefetch_front, prefetch_spare_capacity};
use std::ops::Range;

/// A builder starts a new page at this size, so that growth copies little.
const PAGE_BYTES: usize = 48 << 10;

#[derive(Default)]
struct Page {
    fingerprints: Vec<Fingerprint>,
    flows: EncodedFlows,
}

/// Consecutive flows of one page that belong to one group.
struct Fragment {
    group: u16,
    expiry_ms: u64,
    page_index: usize,
    flow_indexes: Range<usize>,
}

#[derive(Default)]
pub(crate) struct RunBuilder {
    slice_start_ms: u64,
    open_page: Page,
    pages: Vec<Page>,
    /// The first flow index and the latest expiry of the open fragment.
    fragment_start: usize,
    expiry_ms: u64,
    fragments: Vec<Fragment>,
}

impl RunBuilder {
    pub fn new(slice_start_ms: u64) -> Self {
        Self { slice_start_ms, ..Self::default() }
    }

    #[inline(always)]
    pub fn push_flow(&mut self, fingerprint: Fingerprint, key: FlowKey, flow: &Flow, expiry_ms: u64) {
        let Page { fingerprints, flows } = &mut self.open_page;
        self.expiry_ms = self.expiry_ms.max(expiry_ms);
        prefetch_spare_capacity(&flows.encoded);
        fingerprints.push(fingerprint);
        flows.offsets.push(flows.encoded.len() as u32);
        flow.write_to(key, self.slice_start_ms, &mut flows.encoded);
    }

    /// Assigns the flows pushed since the last call to `group`.
    pub fn end_fragment(&mut self, group: u16) {
        let flow_count = self.open_page.fingerprints.len();
        let flow_indexes = std::mem::replace(&mut self.fragment_start, flow_count)..flow_count;
        if !flow_indexes.is_empty() {
            let expiry_ms = std::mem::take(&mut self.expiry_ms);
            self.fragments.push(Fragment { group, expiry_ms, page_index: self.pages.len(), flow_indexes });
        }
        if self.open_page.flows.encoded.len() >= PAGE_BYTES {
            let [fingerprints, offsets] = [flow_count * 5 / 4; 2].map(Vec::with_capacity);
            let flows =
                EncodedFlows { offsets, encoded: Vec::with_capacity(self.open_page.flows.encoded.len() * 5 / 4) };
            self.pages.push(std::mem::replace(&mut self.open_page, Page { fingerprints, flows }));
            self.fragment_start = 0;
        }
    }

    /// Returns one run for each group that has flows.
    #[inline(never)]
    pub fn finish(mut self) -> Vec<FlowRun> {
        self.pages.push(self.open_page);
        self.fragments.sort_by_key(|fragment| fragment.group);
        let create_run = |fragments: &[Fragment]| {
            for Fragment { page_index, flow_indexes, .. } in fragments {
                prefetch_front(&self.pages[*page_index].fingerprints[flow_indexes.clone()]);
                prefetch_front(&self.pages[*page_index].flows.offsets[flow_indexes.clone()]);
            }
            let flows = fragments.iter().flat_map(|fragment| {
                let Page { fingerprints, flows } = &self.pages[fragment.page_index];
                fragment.flow_indexes.clone().map(|index| (fingerprints[index], flows.get_flow(index)))
            });
            let expiry_ms = fragments.iter().map(|fragment| fragment.expiry_ms).max().unwrap_or_default();
            FlowRun::from_flows(fragments[0].group, self.slice_start_ms, expiry_ms, flows)
        };
        self.fragments.chunk_by(|left, right| left.group == right.group).map(create_run).collect()
    }
}
