//! Collects flows in memory that stays in the cache, and copies them into runs of exactly their size.

use crate::flow::{Flow, FlowExtension, FlowRow, PackedBoundary, StoredFlow};
use crate::flow_columns::ExtensionEnd;
use crate::flow_id::FlowIdentity;
use crate::key::Fingerprint;
use crate::label::Label;
use crate::live_flows::{EncodedFlows, FlowRun};

#[derive(Default)]
pub(crate) struct RunBuilder {
    slice_start_ms: u64,
    expiry_ms: u64,
    /// Of the flows without and with an extension.
    fingerprints: [Vec<Fingerprint>; 2],
    rows: [Vec<FlowRow>; 2],
    extension_ends: Vec<ExtensionEnd>,
    extensions: Vec<u8>,
}

impl RunBuilder {
    pub fn new(slice_start_ms: u64) -> Self {
        Self {
            slice_start_ms,
            ..Self::default()
        }
    }

    /// Allocates the memory for `flow_count` flows without an extension at once.
    pub fn reserve_flows(&mut self, flow_count: usize) {
        self.fingerprints[0].reserve(flow_count);
        self.rows[0].reserve(flow_count);
    }

    pub fn flow_count(&self) -> usize {
        self.rows[0].len() + self.rows[1].len()
    }

    #[inline(always)]
    pub fn push_flow(&mut self, identity: FlowIdentity, flow: &Flow, expiry_ms: u64) {
        let extension = FlowExtension {
            label: flow.label,
            name_digests: flow.boundary.name_digests,
            split_taps: flow.split_taps,
            kept_key: identity.kept_key,
            pending_join: flow.pending_join.as_deref(),
        };
        let row =
            PackedBoundary::pack_boundary(&flow.boundary, self.slice_start_ms).encode_row(identity.id, flow.label);
        self.push_row(identity.fingerprint, row, extension, expiry_ms);
    }

    #[inline(always)]
    pub fn push_row(&mut self, fingerprint: Fingerprint, row: FlowRow, extension: FlowExtension, expiry_ms: u64) {
        let is_extended = extension.get_layout() != 0;
        if is_extended {
            extension.write_to(&mut self.extensions);
        }
        self.finish_flow(fingerprint, row, is_extended, expiry_ms);
    }

    /// Adds a valid flow of a run that has this builder's slice.
    #[inline(always)]
    pub fn copy_flow(&mut self, fingerprint: Fingerprint, flow: StoredFlow, expiry_ms: u64) {
        let is_extended = !flow.extension.is_empty();
        if is_extended {
            self.extensions.extend_from_slice(flow.extension);
        }
        self.finish_flow(fingerprint, *flow.row, is_extended, expiry_ms);
    }

    /// Like `copy_flow`, with the label from `translate_label`. Returns `None` if that does, or if `stored` is invalid.
    #[inline(always)]
    pub fn import_flow(
        &mut self,
        fingerprint: Fingerprint,
        stored: StoredFlow,
        expiry_ms: u64,
        mut translate_label: impl FnMut(Label) -> Option<Label>,
    ) -> Option<()> {
        if let Some(label) = stored.get_plain_label()
            && translate_label(label)? == label
        {
            self.copy_flow(fingerprint, stored, expiry_ms);
            return Some(());
        }
        let (mut flow, kept_key) = stored.decode_flow(self.slice_start_ms)?;
        flow.label = translate_label(flow.label)?;
        let identity = FlowIdentity {
            fingerprint,
            id: stored.get_id(),
            kept_key,
        };
        self.push_flow(identity, &flow, expiry_ms);
        Some(())
    }

    #[inline(always)]
    fn finish_flow(&mut self, fingerprint: Fingerprint, row: FlowRow, is_extended: bool, expiry_ms: u64) {
        self.expiry_ms = self.expiry_ms.max(expiry_ms);
        if is_extended {
            self.extension_ends.push((self.extensions.len() as u32).to_le_bytes());
        }
        self.fingerprints[usize::from(is_extended)].push(fingerprint);
        self.rows[usize::from(is_extended)].push(row);
    }

    /// Returns the flows that were added since the last call, unless there are none. All belong to `group`.
    #[inline(never)]
    pub fn take_run(&mut self, group: u16) -> Option<FlowRun> {
        if self.flow_count() == 0 {
            return None;
        }
        let flows = EncodedFlows {
            rows: self.rows.concat(),
            extension_ends: self.extension_ends.clone(),
            extensions: self.extensions.clone(),
            reservation: Default::default(),
        };
        let lifetime_ms = self.slice_start_ms..std::mem::take(&mut self.expiry_ms);
        let run = FlowRun::new(group, lifetime_ms, self.fingerprints.concat(), flows);
        self.fingerprints.iter_mut().for_each(Vec::clear);
        self.rows.iter_mut().for_each(Vec::clear);
        self.extension_ends.clear();
        self.extensions.clear();
        run
    }
}
