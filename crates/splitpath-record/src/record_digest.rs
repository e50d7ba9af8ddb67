//! What a tap learns of its saved records, in order to recognise repeated input. Addresses stay in the log.

use crate::time::{INTERVAL_MS, align_down};
use crate::{Direction, Endpoint, Record};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The coarsest rounding of times that is recognised. Every interval boundary is a multiple of it.
pub const MAX_TIME_UNIT_MS: u64 = 60_000;

/// Identifies a record, or one of its pieces. Sorts by key, then by end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordDigest {
    pub key_hash: u64,
    pub end_ms: u64,
    pub duration_ms: u32,
    pub byte_count: u64,
    /// 0 for a whole record. For a piece of a cut record, a hash of that record, since two records can have an equal piece.
    pub record_tag: u16,
    pub direction: Direction,
    /// Known only for a piece of the log. A node sends the checksums after the digests, where earlier releases ignore them.
    #[serde(skip)]
    pub packet_checksum: Checksum<u8>,
    #[serde(skip)]
    pub evidence_checksum: Checksum<u32>,
}

/// Summarizes fields that do not identify a record, so all values compare as equal. 0 means unknown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checksum<T>(pub T);

impl Checksum<u8> {
    /// Returns a residue of `packet_count`, or 0 if the record has no packet count.
    pub fn from_packet_count(packet_count: u64) -> Self {
        const MODULUS: u64 = 251;
        Self((packet_count % MODULUS) as u8 + u8::from(packet_count > 0))
    }
}

impl Checksum<u32> {
    /// `evidence` has the `app_protocol`, `server_name` and `content_type`. Nodes and taps must agree on the result.
    pub fn from_evidence(evidence: [&[u8]; 3], is_bypassed: bool) -> Self {
        // A block stores only this many bytes of a value.
        let hash_value = |seed, value: &[u8]| xxh3_64_with_seed(&value[..value.len().min(u8::MAX.into())], seed);
        Self(evidence.into_iter().fold(is_bypassed.into(), hash_value) as u32 | 1)
    }
}

impl<T> PartialEq for Checksum<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for Checksum<T> {}

impl<T> Ord for Checksum<T> {
    fn cmp(&self, _: &Self) -> Ordering {
        Ordering::Equal
    }
}

impl<T> PartialOrd for Checksum<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> Hash for Checksum<T> {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl RecordDigest {
    /// The tag of a piece that an earlier release has saved, and may have cut.
    pub const UNKNOWN_TAG: u16 = u16::MAX;

    #[inline]
    pub fn from_record(record: &Record) -> Self {
        Self {
            key_hash: hash_directed_key(record.protocol, &record.source, &record.destination),
            end_ms: record.end_ms,
            duration_ms: (record.end_ms - record.start_ms) as u32,
            byte_count: record.byte_count,
            record_tag: 0,
            direction: record.direction,
            packet_checksum: Checksum::default(),
            evidence_checksum: Checksum::default(),
        }
    }

    #[inline]
    pub fn get_start_ms(&self) -> u64 {
        self.end_ms - u64::from(self.duration_ms)
    }

    #[inline]
    pub fn is_rounded_to(&self, unit_ms: u64) -> bool {
        self.end_ms.is_multiple_of(unit_ms) && self.get_start_ms().is_multiple_of(unit_ms)
    }

    /// Returns the `record_tag` of this record's pieces, if it has several. Blocks store it, so it is part of their format.
    pub fn compute_tag(&self) -> u16 {
        let hash = mix_words(mix_words(self.end_ms, self.duration_ms.into()), self.byte_count);
        (hash % u64::from(Self::UNKNOWN_TAG - 1)) as u16 + 1
    }

    /// Returns the digests of the pieces of [`Record::cut_at_intervals`].
    #[inline]
    pub fn list_pieces(&self) -> impl Iterator<Item = Self> + use<> {
        let start_ms = self.get_start_ms();
        let mut pieces = Vec::new();
        if self.end_ms > align_down(start_ms, INTERVAL_MS) + INTERVAL_MS {
            let record = Record {
                start_ms,
                end_ms: self.end_ms,
                byte_count: self.byte_count,
                direction: self.direction,
                ..Record::default()
            };
            record.cut_at_intervals(|piece| {
                pieces.push(Self {
                    key_hash: self.key_hash,
                    record_tag: self.compute_tag(),
                    ..Self::from_record(piece)
                })
            });
        }
        pieces.is_empty().then_some(*self).into_iter().chain(pieces)
    }
}

/// Ledgers store digests that include this hash, so its definition is part of their format.
#[inline(always)]
pub fn hash_directed_key(protocol: u8, source: &Endpoint, destination: &Endpoint) -> u64 {
    combine_endpoints(protocol, hash_endpoint(source), hash_endpoint(destination))
}

/// Returns `hash_directed_key` for each of `endpoints` as the source.
#[inline(always)]
pub(crate) fn hash_both_directions(protocol: u8, endpoints: &[Endpoint; 2]) -> [u64; 2] {
    let [first, second] = [hash_endpoint(&endpoints[0]), hash_endpoint(&endpoints[1])];
    [
        combine_endpoints(protocol, first, second),
        combine_endpoints(protocol, second, first),
    ]
}

/// Returns the hash of the address, and the port.
#[inline(always)]
fn hash_endpoint(endpoint: &Endpoint) -> (u64, u16) {
    let bits = u128::from_le_bytes(endpoint.address.0);
    (mix_words(bits as u64, (bits >> 64) as u64), endpoint.port)
}

#[inline(always)]
fn combine_endpoints(protocol: u8, source: (u64, u16), destination: (u64, u16)) -> u64 {
    let ports = u64::from(source.1) << 24 | u64::from(destination.1) << 8 | u64::from(protocol);
    mix_words(source.0 ^ ports, destination.0)
}

/// A folded multiplication. XXH3 needs the record in memory, and the faster hash crates promise no stable output.
#[inline(always)]
pub fn mix_words(left: u64, right: u64) -> u64 {
    let product = u128::from(left ^ 0x243f_6a88_85a3_08d3) * u128::from(right ^ 0x9e37_79b9_7f4a_7c15);
    // The sum keeps the information of one word if the other makes the product 0.
    (product as u64 ^ (product >> 64) as u64).wrapping_add(left ^ right)
}
