//! The counters of each value, for one dimension, interval, link and label.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::run::{iter_cells, push_cell, take_cell};
use crate::{ClassId, Counters};

/// Sparse traffic has about as many runs as flows, each with one or two cells. Those need no allocation.
const MAX_INLINE_BYTES: usize = 22;
/// An addend of this length is summed with the next one, however short that is.
const MAX_SHORT_BYTES: usize = 64;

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
    let mut encoded = Vec::with_capacity(MAX_SHORT_BYTES);
    let mut previous_value = 0;
    for (value, counters) in cells.into_iter().filter(|(_, counters)| !counters.is_zero()) {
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

fn sum_addends(left: &[u8], right: &[u8]) -> Addend {
    let [mut left, mut right] = [left, right].map(|encoded| iter_values(encoded).peekable());
    encode_values(std::iter::from_fn(|| {
        let get_value = |cell: Option<&(u32, Counters)>| cell.map_or(u64::MAX, |cell| cell.0.into());
        match get_value(left.peek()).cmp(&get_value(right.peek())) {
            std::cmp::Ordering::Less => left.next(),
            std::cmp::Ordering::Greater => right.next(),
            std::cmp::Ordering::Equal => {
                let (value, mut counters) = left.next()?;
                counters += right.next()?.1;
                Some((value, counters))
            }
        }
    }))
}

/// Each addend is under half as long as the one before it, so a cell is rewritten only a few times.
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

    pub fn count_bytes(&self) -> usize {
        self.last.len() + self.earlier.iter().map(|addend| addend.len()).sum::<usize>()
    }

    pub fn add_run(&mut self, other: &Self) {
        for addend in other.earlier.iter().chain([&other.last]) {
            self.push_addend(addend.clone());
        }
    }

    fn push_addend(&mut self, mut addend: Addend) {
        while (1..=MAX_SHORT_BYTES.max(2 * addend.len())).contains(&self.last.len()) {
            addend = sum_addends(&self.last, &addend);
            self.last = self.earlier.pop().unwrap_or_default();
        }
        if !addend.is_empty() {
            let previous = std::mem::replace(&mut self.last, addend);
            self.earlier.extend(Some(previous).filter(|addend| !addend.is_empty()));
        }
    }

    pub fn negate_cells(&mut self) {
        for addend in self.earlier.iter_mut().chain([&mut self.last]) {
            *addend = encode_values(iter_values(&*addend).map(|(value, counters)| (value, -counters)));
        }
    }

    pub fn sum_cells(&self) -> Addend {
        (self.earlier.iter()).rfold(self.last.clone(), |sum, addend| sum_addends(&sum, addend))
    }
}
