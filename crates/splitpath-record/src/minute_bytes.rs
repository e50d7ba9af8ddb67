//! A block's bytes by minute and direction, which provisional traffic shows (journal/design/provisional-traffic.md).

use crate::time::{INTERVAL_MS, MINUTE_MS};
use crate::{Direction, Record};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Bytes, indexed by [`Direction`].
pub type DirectionBytes = [u128; 3];

/// The pieces of a block end in the interval in which they start.
const MINUTE_COUNT: usize = (INTERVAL_MS / MINUTE_MS) as usize;

/// Divides a block's bytes over the minutes from that of its slice on.
///
/// The bytes without a direction in the first minute are not stored: they are the rest of the block's total. The
/// minutes therefore sum to that total, also in a block from before cluster version 5, which has only the default.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct MinuteBytes([DirectionBytes; MINUTE_COUNT]);

impl MinuteBytes {
    /// Adds a piece that starts `offset_ms` after the start of the block's first minute, and crosses no interval boundary.
    #[inline(always)]
    pub fn add_piece(&mut self, direction: Direction, offset_ms: u64, duration_ms: u64, byte_count: u64) {
        if offset_ms + duration_ms <= MINUTE_MS {
            self.0[0][direction as usize] += u128::from(byte_count);
        } else {
            self.divide_piece(direction, offset_ms, duration_ms, byte_count);
        }
    }

    /// Adds bytes that are already divided between the block's first two minutes.
    pub(crate) fn add_sums(&mut self, direction: Direction, byte_counts: [u64; 2]) {
        for (minute, byte_count) in self.0.iter_mut().zip(byte_counts) {
            minute[direction as usize] += u128::from(byte_count);
        }
    }

    /// Rounds like `Record::cut_at_intervals`.
    #[inline(never)]
    fn divide_piece(&mut self, direction: Direction, offset_ms: u64, duration_ms: u64, byte_count: u64) {
        let mut elapsed_ms = MINUTE_MS - offset_ms;
        let mut counted_bytes = 0;
        for minute in &mut self.0 {
            if elapsed_ms >= duration_ms {
                minute[direction as usize] += u128::from(byte_count - counted_bytes);
                return;
            }
            let elapsed_bytes = match byte_count.checked_mul(elapsed_ms) {
                Some(product) => product / duration_ms,
                None => (u128::from(byte_count) * u128::from(elapsed_ms) / u128::from(duration_ms)) as u64,
            };
            minute[direction as usize] += u128::from(elapsed_bytes - counted_bytes);
            counted_bytes = elapsed_bytes;
            elapsed_ms += MINUTE_MS;
        }
    }

    /// Changes the rounding of the added `piece` to that of the `record` that it was cut from.
    pub(crate) fn round_like_record(&mut self, record: &Record, piece: &Record) {
        let boundaries_ms =
            ((piece.start_ms + 1).next_multiple_of(MINUTE_MS)..piece.end_ms).step_by(MINUTE_MS as usize);
        for (index, boundary_ms) in boundaries_ms.enumerate() {
            let count_bytes_before =
                |whole: &Record, time_ms| i128::from(whole.prorate_count(whole.byte_count, time_ms));
            let moved_bytes = count_bytes_before(record, boundary_ms)
                - count_bytes_before(record, piece.start_ms)
                - count_bytes_before(piece, boundary_ms);
            for (index, change) in [(index, moved_bytes), (index + 1, -moved_bytes)] {
                let bytes = &mut self.0[index][piece.direction as usize];
                *bytes = bytes.wrapping_add_signed(change);
            }
        }
    }

    /// Returns the bytes of each minute, for a block that has `total_bytes`.
    pub(crate) fn complete_minutes(mut self, total_bytes: u128) -> [DirectionBytes; MINUTE_COUNT] {
        self.0[0][0] = (self.get_stored_counters().iter()).fold(total_bytes, |rest, bytes| rest.saturating_sub(*bytes));
        self.0
    }

    /// Omits the implied counter, and the zeros at the end.
    fn get_stored_counters(&self) -> &[u128] {
        let counters = &self.0.as_flattened()[1..];
        let last_index = counters.iter().rposition(|&bytes| bytes > 0);
        &counters[..last_index.map_or(0, |index| index + 1)]
    }

    /// Returns whether all bytes are in the first minute and have no direction.
    pub fn is_default(&self) -> bool {
        self.get_stored_counters().is_empty()
    }
}

impl PartialEq for MinuteBytes {
    fn eq(&self, other: &Self) -> bool {
        self.get_stored_counters() == other.get_stored_counters()
    }
}

impl Serialize for MinuteBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get_stored_counters().serialize(serializer)
    }
}

/// Reads a sequence without an allocation, since every index row has one.
impl<'de> Deserialize<'de> for MinuteBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(CountersVisitor)
    }
}

struct CountersVisitor;

impl<'de> Visitor<'de> for CountersVisitor {
    type Value = MinuteBytes;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the byte counters of at most {MINUTE_COUNT} minutes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<MinuteBytes, A::Error> {
        let mut minutes = MinuteBytes::default();
        let mut index = 1;
        while let Some(bytes) = sequence.next_element()? {
            let counter = minutes.0.as_flattened_mut().get_mut(index);
            *counter.ok_or_else(|| A::Error::invalid_length(index, &self))? = bytes;
            index += 1;
        }
        Ok(minutes)
    }
}
