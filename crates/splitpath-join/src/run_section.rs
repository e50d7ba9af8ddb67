//! The section of a checkpoint that holds one run of live flows, from version 4 on.
//!
//! It is a postcard `RunHeader`, the fingerprints as a byte string, and the `FlowColumns`. A reader ignores any further
//! bytes, so that columns can be added. Selecting keys reads only the fingerprints and the selected flows.

use crate::flow::StoredFlow;
use crate::flow_columns::FlowColumns;
use crate::key::{Fingerprint, KeyHash, PARTITIONS_PER_GROUP};
use crate::live_flows::{FlowRun, REMOVED, create_key_hash};
use crate::{append_value, take_value};
use serde::{Deserialize, Serialize};
use splitpath_record::PARTITION_COUNT;

#[derive(Serialize, Deserialize)]
pub(crate) struct RunHeader {
    pub secret_check: u32,
    pub group: u16,
    pub slice_start_ms: u64,
    pub expiry_ms: u64,
}

pub(crate) struct RunSection<'a> {
    pub header: RunHeader,
    fingerprints: &'a [[u8; size_of::<Fingerprint>()]],
    flows: FlowColumns<'a>,
}

impl<'a> RunSection<'a> {
    /// Appends the flows of `run` that are not removed to `output`.
    pub fn write_run(run: &FlowRun, secret_check: u32, output: &mut Vec<u8>) {
        let header = RunHeader {
            secret_check,
            group: run.get_group(),
            slice_start_ms: run.slice_start_ms,
            expiry_ms: run.expiry_ms,
        };
        let flows = run.iter_flows().map(|(hash, flow)| (hash.fingerprint, flow));
        write_section(&header, flows, run.flow_count(), output);
    }

    pub fn parse(mut input: &'a [u8]) -> Option<Self> {
        let (header, fingerprints): (RunHeader, &[u8]) = take_value(&mut input)?;
        let flows = FlowColumns::take_from(&mut input)?;
        let is_valid = header.group < PARTITION_COUNT / PARTITIONS_PER_GROUP
            && fingerprints.len() == flows.rows.len() * size_of::<Fingerprint>();
        is_valid.then_some(Self {
            header,
            fingerprints: fingerprints.as_chunks().0,
            flows,
        })
    }

    /// Returns the flows whose key `is_selected`. Their extensions and labels are not validated.
    #[inline(always)]
    pub fn select_flows(
        &self,
        is_selected: impl Fn(KeyHash) -> bool,
    ) -> impl Iterator<Item = (Fingerprint, StoredFlow<'a>)> {
        let fingerprints = self.fingerprints.iter().copied().map(Fingerprint::from_le_bytes);
        let selected = fingerprints.enumerate().filter(move |&(_, fingerprint)| {
            is_selected(create_key_hash(self.header.group, fingerprint)) && fingerprint != REMOVED
        });
        selected.map(|(index, fingerprint)| (fingerprint, self.flows.get_flow(index)))
    }

    /// Returns the encoding of a section with only the flows whose key `is_selected`, or nothing if there are none.
    pub fn filter_flows(&self, is_selected: impl Fn(KeyHash) -> bool) -> Vec<u8> {
        let mut flows = self.select_flows(is_selected).peekable();
        let mut output = Vec::new();
        if flows.peek().is_some() {
            write_section(&self.header, flows, 0, &mut output);
        }
        output
    }
}

fn write_section<'a>(
    header: &RunHeader,
    flows: impl Iterator<Item = (Fingerprint, StoredFlow<'a>)>,
    min_flow_count: usize,
    output: &mut Vec<u8>,
) {
    let mut fingerprints = Vec::with_capacity(min_flow_count);
    let mut stored_flows = Vec::with_capacity(min_flow_count);
    for (fingerprint, flow) in flows {
        fingerprints.push(fingerprint.to_le_bytes());
        stored_flows.push(flow);
    }
    append_value(output, &(header, size_of_val(&fingerprints[..])));
    output.extend_from_slice(fingerprints.as_flattened());
    FlowColumns::write_flows(&stored_flows, output);
}
