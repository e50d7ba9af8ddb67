//! Where a router saw the packets of a record.

use crate::element::Target;
use crate::values::{CHUNK_ROW_COUNT, ColumnValue, RowChunk};
use bytemuck::must_cast;
use fearless_simd::prelude::*;
use fearless_simd::{mask64x8, u32x16};
use serde::{Deserialize, Serialize};
use splitpath_record::column_lanes::load_pairs;
use splitpath_record::lanes::{LANE_COUNT, store_rows};
use splitpath_record::{Address, ROW_CAPACITY, UNIT_ROW_COUNT};

/// The two high bits of element 89 (forwardingStatus, RFC 7270 section 4.12).
const DROPPED_STATUS: u8 = 2;
/// The value of that element for packets that are addressed to the router itself.
const FOR_US_STATUS: u8 = 195;
/// A value of element 233 (firewallEvent).
const DENIED_EVENT: u8 = 3;
/// The parts of a `RouterPath` word above its interface index.
const VLAN_SHIFT: u32 = 32;
const HAS_INDEX: u64 = 1 << 48;
const HAS_VLAN: u64 = 1 << 49;
const IS_METERED: u64 = 1 << 50;
/// In the second word, it applies to the reverse half.
const IS_DROPPED: u64 = 1 << 51;
/// Set in the first word.
const IS_REVERSE: u64 = 1 << 52;
const HAS_MAX_INDEX: u64 = 1 << 53;

/// Where a router metered packets (element 61): as they entered it, or as they left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MeteringPoint {
    Ingress,
    Egress,
}

/// Where the packets of one record were seen. A field is `None` if the input does not state it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub exporter: Option<Address>,
    pub domain: u32,
    pub ingress_interface: Option<u32>,
    pub egress_interface: Option<u32>,
    pub ingress_vlan: Option<u16>,
    pub egress_vlan: Option<u16>,
    pub metering_point: Option<MeteringPoint>,
    /// The router dropped or consumed the packets, so they never left by the egress interface.
    #[serde(skip)]
    pub is_dropped: bool,
    /// The packets are the reverse half of a two-way record.
    #[serde(skip)]
    pub is_reverse: bool,
    /// The ingress, and the egress, index has all bits of its field set.
    #[serde(skip)]
    pub has_max_index: [bool; 2],
}

impl Observation {
    /// Returns the fields that are not serialized.
    pub fn pack_flags(&self) -> u8 {
        u8::from(self.is_dropped)
            | u8::from(self.is_reverse) << 1
            | u8::from(self.has_max_index[0]) << 2
            | u8::from(self.has_max_index[1]) << 3
    }

    /// Returns whether the ingress (0) or egress (1) index is one with which routers say that they do not know it.
    pub fn has_unknown_index(&self, side: usize) -> bool {
        [self.ingress_interface, self.egress_interface][side] == Some(0) || self.has_max_index[side]
    }

    /// Inverts `pack_flags`.
    pub fn with_flags(self, flags: u8) -> Self {
        Self {
            is_dropped: flags & 1 != 0,
            is_reverse: flags & 2 != 0,
            has_max_index: [flags & 4 != 0, flags & 8 != 0],
            ..self
        }
    }
}

/// An [`Observation`] without its exporter, packed for look-ups: one word for the ingress side and one for the egress side.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct RouterPath([u64; 2]);

const _: () = assert!(
    cfg!(target_endian = "little"),
    "read_paths joins the halves of a word in memory"
);

#[inline(always)]
fn pack_index(index: u32) -> u64 {
    u64::from(index) | HAS_INDEX
}

#[inline(always)]
fn pack_vlan(id: u16) -> u64 {
    u64::from(id) << VLAN_SHIFT | HAS_VLAN
}

impl RouterPath {
    pub const NONE: Self = Self([0; 2]);

    pub fn from_observation(observation: &Observation) -> Self {
        let sides = [
            (
                observation.ingress_interface,
                observation.ingress_vlan,
                MeteringPoint::Ingress,
            ),
            (
                observation.egress_interface,
                observation.egress_vlan,
                MeteringPoint::Egress,
            ),
        ];
        let [ingress, egress] = sides.map(|(index, vlan, point)| {
            index.map_or(0, pack_index)
                | vlan.map_or(0, pack_vlan)
                | (IS_METERED * u64::from(observation.metering_point == Some(point)))
                | (IS_DROPPED * u64::from(observation.is_dropped))
        });
        let [max_ingress, max_egress] = observation
            .has_max_index
            .map(|is_max| HAS_MAX_INDEX * u64::from(is_max));
        Self([
            ingress | max_ingress | (IS_REVERSE * u64::from(observation.is_reverse)),
            egress | max_egress,
        ])
    }

    pub fn to_observation(self, exporter: Option<Address>, domain: u32) -> Observation {
        let [ingress_interface, egress_interface] = self.0.map(|word| (word & HAS_INDEX != 0).then_some(word as u32));
        let [ingress_vlan, egress_vlan] = self
            .0
            .map(|word| (word & HAS_VLAN != 0).then_some((word >> VLAN_SHIFT) as u16));
        let metered_side = self.0.iter().position(|word| word & IS_METERED != 0);
        Observation {
            exporter,
            domain,
            ingress_interface,
            egress_interface,
            ingress_vlan,
            egress_vlan,
            metering_point: metered_side.map(|side| [MeteringPoint::Ingress, MeteringPoint::Egress][side]),
            is_dropped: self.is_dropped(),
            is_reverse: self.0[0] & IS_REVERSE != 0,
            has_max_index: self.0.map(|word| word & HAS_MAX_INDEX != 0),
        }
    }

    /// Returns the path of the reverse half of a two-way record, which was metered at the same interface.
    #[inline(always)]
    pub fn to_reverse(self) -> Self {
        Self([self.0[1] | IS_REVERSE, self.0[0]])
    }

    #[inline(always)]
    pub fn is_dropped(self) -> bool {
        self.0[0] & IS_DROPPED != 0
    }

    /// Returns the lanes of the group `group_index` of `paths` that equal `self`.
    #[inline(always)]
    pub fn find_equal_lanes<S: Simd>(self, simd: S, paths: &[Self; ROW_CAPACITY], group_index: usize) -> mask64x8<S> {
        let mut pairs = [[0; 2]; LANE_COUNT];
        for (pair, path) in pairs.iter_mut().zip(&paths.as_chunks::<LANE_COUNT>().0[group_index]) {
            *pair = path.0;
        }
        let [ingress_words, egress_words] = load_pairs(simd, pairs);
        ingress_words.simd_eq(self.0[0]) & egress_words.simd_eq(self.0[1])
    }

    /// Only the high bits of the result are well mixed.
    #[inline(always)]
    pub fn compute_hash(self) -> u64 {
        (self.0[0] ^ self.0[1].rotate_left(19)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// Returns a bit for each interface index modulo 64. A missing index counts as 0.
    #[inline(always)]
    pub fn get_index_bits(self) -> u64 {
        1 << (self.0[0] % 64) | 1 << (self.0[1] % 64)
    }
}

/// Returns the values with all bits of the field `target` set. Another collector's row does not show the field's width.
#[inline(always)]
fn get_max_indexes(chunk: &RowChunk, target: Target) -> [u32; 2] {
    match chunk.template.locations[target as usize].length {
        length @ 1..=4 => [u32::MAX >> (32 - 8 * length); 2],
        _ => [u16::MAX.into(), u32::MAX],
    }
}

/// Sets the paths of the forward halves. Returns false, and sets nothing, if the template has no such fields.
#[inline(always)]
pub(crate) fn read_paths<S: Simd>(simd: S, chunk: &RowChunk, paths: &mut [RouterPath]) -> bool {
    use Target::*;
    if ![
        IngressInterface,
        EgressInterface,
        ForwardingStatus,
        FirewallEvent,
        DroppedBytes,
    ]
    .iter()
    .any(|&target| chunk.has_target(target))
    {
        return false;
    }
    let mut indexes = [[0; CHUNK_ROW_COUNT]; 2];
    let has_indexes = [
        chunk.read_values(IngressInterface, &mut indexes[0], u32::from_field),
        chunk.read_values(EgressInterface, &mut indexes[1], u32::from_field),
    ];
    let max_indexes = [IngressInterface, EgressInterface].map(|target| get_max_indexes(chunk, target));
    let mut metered_sides = [u32::MAX; CHUNK_ROW_COUNT];
    chunk.read_values(MeteringPoint, &mut metered_sides, |field| {
        field.to_integer().min(2) as u32
    });
    let groups = paths[..CHUNK_ROW_COUNT].as_chunks_mut::<UNIT_ROW_COUNT>().0;
    for (index, paths) in groups[..chunk.row_count().div_ceil(UNIT_ROW_COUNT)]
        .iter_mut()
        .enumerate()
    {
        let mut words = [u32x16::splat(simd, 0); 4];
        let sides = u32x16::load_array(simd, metered_sides.as_chunks().0[index]);
        for side in 0..2 {
            let interfaces = u32x16::load_array(simd, indexes[side].as_chunks().0[index]);
            let is_max = interfaces.simd_eq(max_indexes[side][0]) | interfaces.simd_eq(max_indexes[side][1]);
            words[2 * side] = interfaces;
            words[2 * side + 1] = sides.simd_eq(side as u32).to_vector().cast_unsigned() & (IS_METERED >> 32) as u32
                | is_max.to_vector().cast_unsigned() & (HAS_MAX_INDEX >> 32) as u32
                | ((HAS_INDEX >> 32) as u32 * u32::from(has_indexes[side]));
        }
        for (path, bytes) in paths.iter_mut().zip(store_rows(words)) {
            *path = RouterPath(must_cast(bytes));
        }
    }
    let paths = &mut paths[..chunk.get_padded_row_count()];
    let mut vlans = [0; CHUNK_ROW_COUNT];
    for (side, target) in [IngressVlan, EgressVlan].into_iter().enumerate() {
        if chunk.read_values(target, &mut vlans, u16::from_field) {
            paths
                .iter_mut()
                .zip(&vlans)
                .for_each(|(path, &vlan)| path.0[side] |= pack_vlan(vlan));
        }
    }
    if chunk.has_target(ForwardingStatus) || chunk.has_target(FirewallEvent) {
        let mut statuses = [0; CHUNK_ROW_COUNT];
        chunk.read_values(ForwardingStatus, &mut statuses, u8::from_field);
        for ((path, status), event) in paths.iter_mut().zip(&statuses).zip(chunk.read_codes(FirewallEvent, 0)) {
            let is_dropped = status >> 6 == DROPPED_STATUS || event == DENIED_EVENT;
            path.0 = path.0.map(|word| word | (IS_DROPPED * u64::from(is_dropped)));
            path.0[0] |= IS_DROPPED * u64::from(*status == FOR_US_STATUS);
        }
    }
    true
}

/// Replaces the parts of the reverse halves' `paths` that the rows state themselves. An unknown interface states nothing.
#[inline(always)]
pub(crate) fn read_reverse_paths(chunk: &RowChunk, paths: &mut [RouterPath]) {
    use Target::*;
    for (side, target) in [ReverseIngressInterface, ReverseEgressInterface]
        .into_iter()
        .enumerate()
    {
        chunk.read_column(target, paths, |field, path| {
            if let index @ 1.. = field.to_integer() as u32
                && !get_max_indexes(chunk, target).contains(&index)
            {
                path.0[side] = path.0[side] & !(u64::from(u32::MAX) | HAS_MAX_INDEX) | pack_index(index);
            }
        });
    }
    if chunk.has_target(ReverseIngressVlan) || chunk.has_target(ReverseEgressVlan) {
        for (values, path) in chunk.iter_rows().zip(paths) {
            // If one disagrees, the forward ids do not apply, because a lone id stands for both interfaces.
            let ids = [ReverseIngressVlan, ReverseEgressVlan].map(|target| values.get_integer(target));
            let disagrees = |(word, id): (&u64, Option<u64>)| {
                id.is_some_and(|id| id > 0 && word & pack_vlan(u16::MAX) != pack_vlan(id as u16))
            };
            if path.0.iter().zip(ids).any(disagrees) {
                for (word, id) in path.0.iter_mut().zip(ids) {
                    *word = *word & !pack_vlan(u16::MAX) | id.map_or(0, |id| pack_vlan(id as u16));
                }
            }
        }
    }
}

/// A forward half whose bytes were all dropped has not left the router. One with any other count is an estimate.
#[inline(never)]
pub(crate) fn apply_dropped_bytes(chunk: &RowChunk, paths: &mut [RouterPath], is_estimate: &mut [bool]) {
    for values in chunk.iter_rows() {
        match (
            values.get_or_zero(Target::DroppedBytes),
            values.get_integer(Target::Bytes),
        ) {
            (0, _) | (_, None) => {}
            (dropped_bytes, Some(byte_count)) if dropped_bytes != byte_count => is_estimate[values.index] = true,
            _ => paths[values.index].0 = paths[values.index].0.map(|word| word | IS_DROPPED),
        }
    }
}
