//! One thread's sums by remote AS and by reverse link. Most pairs of link and value never occur, so they are hashed.

use crate::key::FlowKey;
use crate::label::{ClassTable, Label};
use crate::sum_table::SumTable;
use crate::summary::{DIRECTION_BITS, Link, Origin, RecordSummary};
use splitpath_classify::RuleSet;
use splitpath_record::{Address, Direction, TapId};
use splitpath_report::{Counters, SparseDimension, Totals, UNKNOWN_VALUE};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Additions are applied in bursts of this length, in which their cache misses overlap.
const BURST_LENGTH: usize = 128;
/// In place of the index of a label.
const REVERSE_LINK_GROUP: u32 = u32::MAX;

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
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct SumKey {
    /// The tap, above `DIRECTION_BITS` bits of the direction.
    link: u32,
    /// The index of the label, or `REVERSE_LINK_GROUP`.
    group: u32,
    pub value: u32,
}

impl std::hash::Hash for SumKey {
    #[inline(always)]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write_u128(u128::from(self.link) << 64 | u128::from(self.group) << 32 | u128::from(self.value));
    }
}

/// What a record adds, or the sum of some.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(crate) struct Addend {
    byte_count: u64,
    packet_count: u64,
    flow_count: u32,
}

impl Addend {
    #[inline(always)]
    pub fn from_record(record: &RecordSummary, is_first: bool) -> Self {
        Self {
            byte_count: record.byte_count,
            packet_count: record.packet_count,
            flow_count: is_first.into(),
        }
    }

    #[inline(always)]
    fn checked_add(self, other: Self) -> Option<Self> {
        Some(Self {
            byte_count: self.byte_count.checked_add(other.byte_count)?,
            packet_count: self.packet_count.checked_add(other.packet_count)?,
            flow_count: self.flow_count.checked_add(other.flow_count)?,
        })
    }
}

impl From<Addend> for Counters {
    fn from(addend: Addend) -> Self {
        Self {
            bytes: addend.byte_count.into(),
            packets: addend.packet_count.into(),
            flows: addend.flow_count.into(),
        }
    }
}

#[derive(Default)]
pub(crate) struct SparseCounter {
    context: SparseContext,
    /// Whether records count under the AS that their exporter states, which applies only without a table.
    has_stated_networks: bool,
    /// The additions whose value a table replaces by the network of the address with the same index.
    unresolved: Vec<(SumKey, Addend)>,
    addresses: Vec<Address>,
    sums: SumTable,
    totals: Totals,
}

/// Returns the address beyond the link: the source of `in` bytes, and the destination of `out` bytes.
#[inline(always)]
fn get_remote_address(key: FlowKey, side: usize, direction: Direction) -> Address {
    key.get_endpoint(side ^ usize::from(direction == Direction::Out))
        .address
}

#[inline(always)]
fn create_key((tap, direction): Link, group: u32, value: u32) -> SumKey {
    SumKey {
        link: u32::from(tap) << DIRECTION_BITS | direction as u32,
        group,
        value,
    }
}

impl SparseCounter {
    pub fn start_slice(&mut self, context: &SparseContext) {
        self.resolve_addresses();
        if context.interval_start_ms != self.context.interval_start_ms
            || !Arc::ptr_eq(&context.groups, &self.context.groups)
        {
            self.empty_sums();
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

    /// Returns the remote AS of a record from `side` of `key`, or `UNKNOWN_VALUE`.
    pub fn find_network(&self, key: FlowKey, side: usize, origin: &Origin) -> u32 {
        if self.has_stated_networks {
            return origin.remote_as;
        }
        let (_, direction) = origin.get_link();
        let networks = self.context.rules.as_ref().and_then(|rules| rules.get_networks());
        (networks.filter(|_| direction != Direction::Unknown)).map_or(UNKNOWN_VALUE, |networks| {
            networks.find_network(get_remote_address(key, side, direction))
        })
    }

    /// Counts a record from `side` of `key` under its remote AS. Requires `has_networks`.
    #[inline(always)]
    pub fn add_to_network(&mut self, key: FlowKey, side: usize, origin: &Origin, label: Label, addend: Addend) {
        let link = origin.get_link();
        if link.1 != Direction::Unknown {
            let group = self.context.groups.indexes[label.class_index()];
            self.unresolved
                .push((create_key(link, group, origin.remote_as), addend));
            self.addresses.push(get_remote_address(key, side, link.1));
            if self.addresses.len() == BURST_LENGTH {
                self.resolve_addresses();
            }
        }
    }

    #[inline(always)]
    pub fn add_to_reverse_link(&mut self, link: Link, reverse_tap: TapId, addend: Addend) {
        let key = create_key(link, REVERSE_LINK_GROUP, u32::from(reverse_tap) + 1);
        self.add_to_sum(key, self.sums.prefetch_key(key), addend);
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
    fn resolve_addresses(&mut self) {
        let mut unresolved = std::mem::take(&mut self.unresolved);
        if let Some(networks) = self.context.rules.as_ref().and_then(|rules| rules.get_networks()) {
            let numbers = networks.find_networks::<BURST_LENGTH>(&self.addresses);
            for ((key, _), number) in unresolved.iter_mut().zip(numbers) {
                key.value = number;
            }
        }
        let mut hashes = [0; BURST_LENGTH];
        for ((key, _), hash) in unresolved.iter().zip(&mut hashes) {
            *hash = self.sums.prefetch_key(*key);
        }
        for ((key, addend), hash) in unresolved.drain(..).zip(hashes) {
            if key.value != UNKNOWN_VALUE {
                self.add_to_sum(key, hash, addend);
            }
        }
        self.unresolved = unresolved;
        self.addresses.clear();
    }

    #[inline(always)]
    fn add_to_sum(&mut self, key: SumKey, hash: usize, addend: Addend) {
        if self.sums.is_full() && !self.sums.grow_slots() {
            self.empty_sums();
        }
        let sum = self.sums.get_sum(key, hash);
        match sum.checked_add(addend) {
            Some(next) => *sum = next,
            None => self.add_to_totals(&[(key, addend)]),
        }
    }

    #[cold]
    fn empty_sums(&mut self) {
        let mut sums = self.sums.take_sums();
        sums.sort_unstable_by_key(|(key, _)| {
            u128::from(key.link) << 64 | u128::from(key.group) << 32 | u128::from(key.value)
        });
        self.add_to_totals(&sums);
    }

    /// `sums` are in strictly ascending order.
    #[cold]
    fn add_to_totals(&mut self, sums: &[(SumKey, Addend)]) {
        for run in sums.chunk_by(|(left, _), (right, _)| (left.link, left.group) == (right.link, right.group)) {
            let SumKey { link, group, .. } = run[0].0;
            let (dimension, label) = match group {
                REVERSE_LINK_GROUP => (SparseDimension::ReverseLink, &Arc::default()),
                _ => (SparseDimension::RemoteAs, &self.context.groups.names[group as usize]),
            };
            let direction = [Direction::Unknown, Direction::In, Direction::Out][link as usize % (1 << DIRECTION_BITS)];
            let key = (
                self.context.interval_start_ms,
                (link >> DIRECTION_BITS) as TapId,
                direction,
            );
            let cells = run.iter().map(|&(key, addend)| (key.value, addend.into()));
            self.totals.add_sparse_cells(dimension, key, label, cells);
        }
    }

    /// Returns the totals of everything added since the last call.
    pub fn take_totals(&mut self) -> Totals {
        self.resolve_addresses();
        self.empty_sums();
        std::mem::take(&mut self.totals)
    }

    pub fn memory_bytes(&self) -> usize {
        self.sums.memory_bytes() + self.totals.count_sparse_bytes()
    }
}
