//! The bytes of a flow key, and their keyed hash. Blocks, checkpoints and key lists depend on both.

use crate::{Endpoint, PARTITION_COUNT};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const IPV4_KEY_BYTES: usize = 13;
pub const IPV6_KEY_BYTES: usize = 37;
/// The position of the partition in a key's hash.
pub(crate) const PARTITION_SHIFT: u32 = 28;

/// Returns the protocol, both ports, the last 4 bytes of both addresses, and their first 12 bytes. The key of two IPv4
/// addresses is the first `IPV4_KEY_BYTES`. `endpoints` are ascending, so both directions have the same key.
#[inline(always)]
pub fn encode_flow_key(protocol: u8, endpoints: &[Endpoint; 2]) -> [u8; IPV6_KEY_BYTES] {
    let get_last_word = |endpoint: &Endpoint| u128::from_le_bytes(endpoint.address.0) >> 96;
    let [first, second] = endpoints;
    let ipv4_key = u128::from(protocol)
        | u128::from(first.port) << 8
        | u128::from(second.port) << 24
        | get_last_word(first) << 40
        | get_last_word(second) << 72;
    let mut key = [0; _];
    // After a single store, the compiler takes the hash's overlapping words from registers instead of from memory.
    key[..16].copy_from_slice(&ipv4_key.to_le_bytes());
    key[IPV4_KEY_BYTES..][..12].copy_from_slice(&first.address.0[..12]);
    key[IPV4_KEY_BYTES + 12..].copy_from_slice(&second.address.0[..12]);
    key
}

/// Returns the hash of an encoded `key` under the cluster's secret `hash_seed`.
#[inline(always)]
pub fn hash_flow_key(key: &[u8], hash_seed: u64) -> u64 {
    xxh3_64_with_seed(key, hash_seed)
}

#[inline(always)]
pub fn get_hash_partition(key_hash: u64) -> u16 {
    (key_hash >> PARTITION_SHIFT) as u16 % PARTITION_COUNT
}
