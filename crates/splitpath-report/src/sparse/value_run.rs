//! The counters of each value, for one dimension, interval, link and label.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::run::{TYPICAL_CELL_BYTES, iter_cells, push_cell, take_cell};
use crate::{ClassId, Counters};

/// Sparse traffic has about as many runs as flows, each with one or two cells. Those need no allocation.
const MAX_INLINE_BYTES: usize = 22;
/// An addend of this length is summed with the next one, however short that is.
const MAX_SHORT_BYTES: usize = 64;
const GROWTH_FACTOR: usize = 2;
const MIN_CELL_BYTES: usize = 4;

/// Non-zero cells in ascending order of value. A cell stores the distance to the previous value.
#[derive(Clone, Debug)]
pub(super) enum Addend {
    Inline { length: u8, buffer: [u8; MAX_INLINE_BYTES] },
    Shared(Arc<[u8]>),
}

impl Addend {
    fn from_slice(encoded: &[u8]) -> Self {
        let mut buffer = [0; MAX_INLINE_BYTES];
        let Some(prefix) = buffer.get_mut(..encoded.len()) else {
            return Self::Shared(encoded.into());
        };
        prefix.copy_from_slice(encoded);
        let length = encoded.len() as u8;
        Self::Inline { length, buffer }
    }
}

impl PartialEq for Addend {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Default for Addend {
    fn default() -> Self {
        Self::from_slice(&[])
    }
}

impl std::ops::Deref for Addend {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline { length, buffer } => &buffer[..usize::from(*length)],
            Self::Shared(encoded) => encoded,
        }
    }
}

impl AsRef<[u8]> for Addend {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Serialize for Addend {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Addend {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct AddendVisitor;
        impl serde::de::Visitor<'_> for AddendVisitor {
            type Value = Addend;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("a byte array")
            }

            fn visit_bytes<E>(self, encoded: &[u8]) -> Result<Addend, E> {
                Ok(Addend::from_slice(encoded))
            }
        }
        deserializer.deserialize_byte_buf(AddendVisitor)
    }
}

pub(super) fn encode_values(cells: impl IntoIterator<Item = (u32, Counters)>) -> Addend {
    let cells = cells.into_iter();
    let mut encoded =
        Vec::with_capacity(MAX_SHORT_BYTES + TYPICAL_CELL_BYTES * cells.size_hint().1.unwrap_or_default());
    let mut previous_value = 0;
    for (value, counters) in cells.filter(|(_, counters)| !counters.is_zero()) {
        let distance = value.checked_sub(previous_value).expect("the values ascend");
        push_cell(&mut encoded, ClassId::from_index(distance as usize), counters);
        previous_value = value;
    }
    Addend::from_slice(&encoded)
}

pub(super) fn iter_values(encoded: impl AsRef<[u8]>) -> impl Iterator<Item = (u32, Counters)> {
    let mut value = 0;
    iter_cells(encoded).map(move |(distance, counters)| {
        value += distance.index() as u32;
        (value, counters)
    })
}

pub(super) fn is_valid_addend(mut encoded: &[u8]) -> bool {
    let mut value = 0u32;
    while !encoded.is_empty() {
        let cell = take_cell(&mut encoded).filter(|(distance, counters)| distance.index() > 0 && !counters.is_zero());
        match cell.and_then(|(distance, _)| value.checked_add(distance.index() as u32)) {
            Some(next_value) => value = next_value,
            None => return false,
        }
    }
    true
}

/// Decodes each cell once, however many `addends` there are. No branch depends on their values.
fn sum_addends<'a>(addends: impl Iterator<Item = &'a Addend> + Clone) -> Addend {
    let max_cell_count = addends.clone().map(|addend| addend.len() / MIN_CELL_BYTES).sum();
    let mut cells = Vec::with_capacity(max_cell_count);
    // The value of each cell, above its index.
    let mut keys = Vec::with_capacity(max_cell_count);
    for addend in addends {
        for (value, counters) in iter_values(&**addend) {
            keys.push(u64::from(value) << u32::BITS | cells.len() as u64);
            cells.push(counters);
        }
    }
    // The stable sort merges the ascending sequences.
    keys.sort();
    // Adds each cell to the first one of its value, and keeps the keys of those.
    let (mut last_index, mut last_key) = (0, keys.first().copied().unwrap_or_default());
    for index in 1..keys.len() {
        let key = keys[index];
        let counters = std::mem::take(&mut cells[key as u32 as usize]);
        let is_new = (key ^ last_key) >> u32::BITS != 0;
        last_key = std::hint::select_unpredictable(is_new, key, last_key);
        keys[last_index + 1] = key;
        last_index += usize::from(is_new);
        cells[last_key as u32 as usize] += counters;
    }
    keys.truncate(last_index + 1);
    encode_values((keys.into_iter()).map(|key| ((key >> u32::BITS) as u32, cells[key as u32 as usize])))
}

/// The addends after each one are under `GROWTH_FACTOR` times as long as it, so a cell is rewritten only a few times.
#[derive(Clone, Debug, Default)]
pub(super) struct ValueRun {
    earlier: Vec<Addend>,
    /// Empty only if there is no addend.
    last: Addend,
}

impl ValueRun {
    pub fn from_addend(last: Addend) -> Self {
        let earlier = Vec::new();
        Self { earlier, last }
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_empty()
    }

    pub fn is_summed(&self) -> bool {
        self.earlier.is_empty()
    }

    pub fn count_bytes(&self) -> usize {
        self.last.len() + self.earlier.iter().map(|addend| addend.len()).sum::<usize>()
    }

    pub fn add_run(&mut self, other: &Self) {
        for addend in other.iter_addends() {
            self.push_addend(addend.clone());
        }
    }

    fn push_addend(&mut self, addend: Addend) {
        if self.is_empty() {
            self.last = addend;
            return;
        }
        let lengths = self.iter_addends().rev().map(|earlier| earlier.len());
        let (mut summed_count, mut later_bytes) = (0, addend.len());
        for (count, length) in (1..).zip(lengths) {
            if length <= MAX_SHORT_BYTES.max(later_bytes / GROWTH_FACTOR) {
                summed_count = count;
            }
            later_bytes += length;
        }
        let sum = match summed_count {
            0 => addend,
            _ => sum_addends(self.iter_addends().rev().take(summed_count).chain([&addend])),
        };
        for _ in 0..summed_count {
            self.last = self.earlier.pop().unwrap_or_default();
        }
        if !sum.is_empty() {
            let previous = std::mem::replace(&mut self.last, sum);
            self.earlier.extend(Some(previous).filter(|addend| !addend.is_empty()));
        }
    }

    fn iter_addends(&self) -> impl DoubleEndedIterator<Item = &Addend> + Clone {
        self.earlier.iter().chain([&self.last])
    }

    pub fn negate_cells(&mut self) {
        for addend in self.earlier.iter_mut().chain([&mut self.last]) {
            *addend = encode_values(iter_values(&*addend).map(|(value, counters)| (value, -counters)));
        }
    }

    pub fn sum_cells(&self) -> Addend {
        match self.is_summed() {
            true => self.last.clone(),
            false => sum_addends(self.iter_addends()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// Many cells cancel, and some need all bits of their value and counters.
        #[test]
        fn run_equals_a_map_and_has_bounded_size(
            addends in prop::collection::vec(prop::collection::btree_map((1..60u32, any::<bool>()), (-1..2i128, 0..3u32), 0..80), 0..30),
        ) {
            let (mut run, mut expected) = (ValueRun::default(), BTreeMap::<u32, Counters>::new());
            for addend in addends {
                let cells = BTreeMap::from_iter(addend.into_iter().map(|((value, is_high), (sign, scale))| {
                    let counters = Counters { bytes: sign << (50 * scale), packets: 0, flows: sign };
                    (if is_high { value.wrapping_neg() } else { value }, counters)
                }));
                cells.iter().for_each(|(&value, &counters)| *expected.entry(value).or_default() += counters);
                run.add_run(&ValueRun::from_addend(encode_values(cells)));
                expected.retain(|_, counters| !counters.is_zero());
                prop_assert_eq!(Vec::from_iter(iter_values(run.sum_cells())), Vec::from_iter(expected.clone()));
                let first_length = run.iter_addends().next().map_or(0, |first| first.len());
                prop_assert!(run.count_bytes() <= (GROWTH_FACTOR + 1) * first_length.max(MAX_SHORT_BYTES));
            }
        }
    }
}
