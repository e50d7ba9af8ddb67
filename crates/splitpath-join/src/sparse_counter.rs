//! One thread's sums by remote AS and by reverse link.

use crate::key::FlowKey;
use crate::label::{ClassTable, Label};
use crate::summary::{Link, RecordSummary};
use crate::value_buckets::{
    Addition, BURST_LENGTH, BucketKey, BucketSums, ValueBuckets, drain_buckets, pack_counters, pack_large_counters,
};
use splitpath_classify::{NetworkIndex, RuleSet};
use splitpath_record::{Address, Direction, TapId};
use splitpath_report::{Counters, SparseDimension, Totals, UNKNOWN_VALUE};
use std::collections::BTreeMap;
use std::hint::select_unpredictable;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

/// The groups of the buckets of a tap. The two words of an addition are `in` and `out`, except in the second group.
const REVERSE_LINK_GROUP: u32 = 0;
const UNDIRECTED_REVERSE_LINK_GROUP: u32 = 1;
/// From this one on, each label has a group for its networks.
const FIRST_LABEL_GROUP: u32 = 2;

/// The report rows of a `ClassTable`.
#[derive(Default)]
pub(crate) struct LabelGroups {
    /// For each class, the index of its row in `names`.
    pub indexes: Vec<u32>,
    pub names: Vec<Arc<str>>,
}

impl LabelGroups {
    pub fn new(classes: &ClassTable) -> Self {
        let mut known = BTreeMap::new();
        let mut groups = Self::default();
        for (label, _) in classes.names() {
            let index = *known.entry(label).or_insert_with(|| {
                groups.names.push(label.as_str().into());
                groups.names.len() as u32 - 1
            });
            groups.indexes.push(index);
        }
        groups
    }
}

/// What the counters of one slice need to know.
#[derive(Clone, Default)]
pub(crate) struct SparseContext {
    pub interval_start_ms: u64,
    pub groups: Arc<LabelGroups>,
    /// Set if they have a network table.
    pub rules: Option<Arc<RuleSet>>,
    /// Whether flows remember their evidence and, if they are split, their taps.
    pub has_flow_dimensions: bool,
    /// The memory by which the buckets of all threads may grow.
    pub spare_bytes: Arc<AtomicUsize>,
}

impl SparseContext {
    fn get_networks(&self) -> Option<&NetworkIndex> {
        self.rules.as_ref()?.get_networks()
    }

    fn add_bucket(&self, BucketKey { tap, group }: BucketKey, sums: &BucketSums, totals: &mut Totals) {
        let (dimension, label) = match group.checked_sub(FIRST_LABEL_GROUP) {
            Some(index) => (SparseDimension::RemoteAs, &self.groups.names[index as usize]),
            None => (SparseDimension::ReverseLink, &Arc::default()),
        };
        let directions: &[_] = match group {
            UNDIRECTED_REVERSE_LINK_GROUP => &[Direction::Unknown],
            _ => &[Direction::In, Direction::Out],
        };
        for (word_index, &direction) in directions.iter().enumerate() {
            let key = (self.interval_start_ms, tap, direction);
            let cells = sums.iter_cells(word_index).filter(|&(value, _)| value != UNKNOWN_VALUE);
            totals.add_sparse_cells(dimension, key, label, cells);
        }
    }
}

/// Additions that wait for a full burst.
struct Burst {
    additions: [Addition; BURST_LENGTH],
    length: usize,
}

impl Default for Burst {
    fn default() -> Self {
        Self {
            additions: [Addition::default(); _],
            length: 0,
        }
    }
}

impl Burst {
    #[inline(always)]
    fn push_if(&mut self, addition: Addition, is_selected: bool) {
        self.additions[self.length % BURST_LENGTH] = addition;
        self.length += usize::from(is_selected);
    }

    /// Returns whether it has no room for the two additions of a pair.
    #[inline(always)]
    fn is_full(&self) -> bool {
        self.length + 2 > BURST_LENGTH
    }
}

pub(crate) struct SparseCounter {
    context: SparseContext,
    /// Whether records count under the AS that their exporter states, which applies only without a table.
    has_stated_networks: bool,
    /// With a table, the value of each is yet to be replaced by the network of its element of `addresses`.
    networks: Burst,
    addresses: [Address; BURST_LENGTH],
    reverse_links: Burst,
    buckets: ValueBuckets,
    totals: Totals,
}

impl Default for SparseCounter {
    fn default() -> Self {
        Self {
            context: SparseContext::default(),
            has_stated_networks: false,
            networks: Burst::default(),
            addresses: [Address([0; _]); _],
            reverse_links: Burst::default(),
            buckets: ValueBuckets::default(),
            totals: Totals::default(),
        }
    }
}

/// Returns the address beyond the link: the source of `in` bytes, and the destination of `out` bytes.
#[inline(always)]
fn get_remote_address(key: FlowKey, record: &RecordSummary) -> Address {
    let (_, direction) = record.origin.get_link();
    key.get_endpoint(record.side() ^ usize::from(direction == Direction::Out))
        .address
}

/// Returns the remote AS that the exporter of `record` states, or `UNKNOWN_VALUE`.
#[inline(always)]
fn get_stated_network(record: &RecordSummary) -> u32 {
    record.remote_as
}

/// Returns the words of the addition of `record`, unless its counters are too large.
#[inline(always)]
fn pack_record(record: &RecordSummary, is_first: bool) -> Option<[u64; 2]> {
    let word_index = usize::from(record.origin.get_link().1 == Direction::Out);
    pack_small_record(record, is_first)
        .or_else(|| pack_large_counters(record.byte_count, record.packet_count, is_first, word_index))
}

/// Like `pack_record`, if the record leaves the word of the other direction free.
#[inline(always)]
fn pack_small_record(record: &RecordSummary, is_first: bool) -> Option<[u64; 2]> {
    let word = pack_counters(record.byte_count, record.packet_count, is_first)?;
    let out_word = select_unpredictable(record.origin.get_link().1 == Direction::Out, word, 0);
    Some([word ^ out_word, out_word])
}

/// Returns what `record` adds. `is_first` says whether it is the first of its flow.
pub(crate) fn get_counters(record: &RecordSummary, is_first: bool) -> Counters {
    Counters {
        bytes: record.byte_count.into(),
        packets: record.packet_count.into(),
        flows: is_first.into(),
    }
}

impl SparseCounter {
    /// The counter must have been drained if `context` has another interval or other groups than the last one.
    pub fn start_slice(&mut self, context: &SparseContext) {
        self.apply_bursts();
        if !Arc::ptr_eq(&context.groups, &self.context.groups) {
            self.buckets = ValueBuckets::new(FIRST_LABEL_GROUP as usize + context.groups.names.len());
        }
        self.context = context.clone();
    }

    /// States whether some record of the slice has a remote AS from its exporter.
    pub fn set_stated_networks(&mut self, is_present: bool) {
        self.has_stated_networks = is_present && self.context.has_flow_dimensions && self.context.rules.is_none();
    }

    #[inline(always)]
    pub fn has_networks(&self) -> bool {
        self.context.rules.is_some() | self.has_stated_networks
    }

    #[inline(always)]
    pub fn has_flow_dimensions(&self) -> bool {
        self.context.has_flow_dimensions
    }

    /// Returns the remote AS of a `record` of `key`, or `UNKNOWN_VALUE`.
    pub fn find_network(&self, key: FlowKey, record: &RecordSummary) -> u32 {
        match self.context.get_networks() {
            _ if record.origin.get_link().1 == Direction::Unknown => UNKNOWN_VALUE,
            Some(networks) => networks.find_network(get_remote_address(key, record)),
            None if self.has_stated_networks => get_stated_network(record),
            None => UNKNOWN_VALUE,
        }
    }

    /// Counts a `record` of `key` under its remote AS. Requires `has_networks`.
    #[inline(always)]
    pub fn add_to_network(&mut self, key: FlowKey, record: &RecordSummary, label: Label, is_first: bool) {
        let Some(words) = pack_record(record, is_first) else {
            let value = (SparseDimension::RemoteAs, self.find_network(key, record));
            return self.add_oversized_record(value, record.origin.get_link(), label, get_counters(record, is_first));
        };
        self.push_network(key, record, label, words, true);
        if self.networks.is_full() {
            self.apply_networks();
        }
    }

    /// A faster `add_to_network` for the narrow records of both sides of a flow. Usually they are one addition.
    #[inline(always)]
    pub fn add_pair_to_network(&mut self, key: FlowKey, halves: &[RecordSummary; 2], label: Label, first_side: usize) {
        let [left, right] = halves;
        let left_words = pack_small_record(left, first_side == 0).expect("the record is narrow");
        let right_words = pack_small_record(right, first_side == 1).expect("the record is narrow");
        let [(left_tap, left_direction), (right_tap, right_direction)] =
            [left.origin.get_link(), right.origin.get_link()];
        // Opposite directions on one link have the same remote address.
        let is_one_addition = (left_tap == right_tap)
            & (left_direction as u8 + right_direction as u8 == Direction::In as u8 + Direction::Out as u8)
            & (!self.has_stated_networks | (get_stated_network(left) == get_stated_network(right)));
        let mask = u64::from(is_one_addition).wrapping_neg();
        let words = [0, 1].map(|index| left_words[index] | right_words[index] & mask);
        self.push_network(key, left, label, words, true);
        self.push_network(key, right, label, right_words, !is_one_addition);
        if self.networks.is_full() {
            self.apply_networks();
        }
    }

    #[inline(always)]
    fn push_network(&mut self, key: FlowKey, record: &RecordSummary, label: Label, words: [u64; 2], is_selected: bool) {
        let (tap, direction) = record.origin.get_link();
        let group = FIRST_LABEL_GROUP + self.context.groups.indexes[label.class_index()];
        let mut value = UNKNOWN_VALUE;
        if self.has_stated_networks {
            value = get_stated_network(record);
        } else {
            self.addresses[self.networks.length % BURST_LENGTH] = get_remote_address(key, record);
        }
        let key = BucketKey { tap, group };
        (self.networks).push_if(
            Addition { key, value, words },
            is_selected & (direction != Direction::Unknown),
        );
    }

    /// Counts a `record` of a split flow, whose other half is on `reverse_tap`.
    #[inline(always)]
    pub fn add_to_reverse_link(&mut self, record: &RecordSummary, reverse_tap: TapId, label: Label, is_first: bool) {
        let link @ (tap, direction) = record.origin.get_link();
        let value = u32::from(reverse_tap) + 1;
        let Some(words) = pack_record(record, is_first) else {
            let value = (SparseDimension::ReverseLink, value);
            return self.add_oversized_record(value, link, label, get_counters(record, is_first));
        };
        let group = match direction {
            Direction::Unknown => UNDIRECTED_REVERSE_LINK_GROUP,
            _ => REVERSE_LINK_GROUP,
        };
        let key = BucketKey { tap, group };
        self.reverse_links.push_if(Addition { key, value, words }, true);
        if self.reverse_links.is_full() {
            self.apply_reverse_links();
        }
    }

    #[cold]
    fn add_oversized_record(&mut self, value: (SparseDimension, u32), link: Link, label: Label, counters: Counters) {
        if value.1 != UNKNOWN_VALUE {
            self.add_delta(value, (self.context.interval_start_ms, link), label, counters);
        }
    }

    /// Adds signed `counters` to the interval that contains `time_ms`.
    pub fn add_delta(
        &mut self,
        (dimension, value): (SparseDimension, u32),
        (time_ms, (tap, direction)): (u64, Link),
        label: Label,
        counters: Counters,
    ) {
        let LabelGroups { indexes, names } = &*self.context.groups;
        let name = &names[indexes[label.class_index()] as usize];
        (self.totals).add_sparse_cells(dimension, (time_ms, tap, direction), name, [(value, counters)]);
    }

    #[inline(never)]
    fn apply_networks(&mut self) {
        self.reserve_burst();
        let additions = &mut self.networks.additions[..std::mem::take(&mut self.networks.length)];
        if let Some(networks) = self.context.get_networks() {
            let numbers = networks.find_networks::<BURST_LENGTH>(&self.addresses[..additions.len()]);
            (additions.iter_mut().zip(numbers)).for_each(|(addition, number)| addition.value = number);
        }
        self.buckets.add_burst(additions);
    }

    #[inline(never)]
    fn apply_reverse_links(&mut self) {
        self.reserve_burst();
        (self.buckets).add_burst(&self.reverse_links.additions[..std::mem::take(&mut self.reverse_links.length)]);
    }

    fn apply_bursts(&mut self) {
        if self.networks.length > 0 {
            self.apply_networks();
        }
        if self.reverse_links.length > 0 {
            self.apply_reverse_links();
        }
    }

    fn reserve_burst(&mut self) {
        if !self.buckets.reserve_burst(&self.context.spare_bytes) {
            drain_buckets(&mut [&mut self.buckets], |key, sums| {
                self.context.add_bucket(key, sums, &mut self.totals);
            });
        }
    }

    /// Moves everything that was added to `counters` into `totals`. All of it was added under the interval and the
    /// groups of `context`.
    pub fn drain_counters<'a>(
        counters: impl Iterator<Item = &'a mut Self>,
        context: &SparseContext,
        totals: &mut Totals,
    ) {
        let mut buckets = Vec::from_iter(counters.map(|counter| {
            counter.apply_bursts();
            totals.merge(&std::mem::take(&mut counter.totals));
            &mut counter.buckets
        }));
        drain_buckets(&mut buckets, |key, sums| context.add_bucket(key, sums, totals));
    }

    /// Returns the memory that the buckets have taken from `SparseContext::spare_bytes`.
    pub fn count_borrowed_bytes(&self) -> usize {
        self.buckets.count_borrowed_bytes()
    }

    /// Frees the buckets, which must have been drained.
    pub fn release_buckets(&mut self) {
        self.buckets.release_entries();
    }

    pub fn memory_bytes(&self) -> usize {
        self.buckets.memory_bytes() + self.totals.count_sparse_bytes()
    }
}
