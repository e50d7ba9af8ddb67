//! The 13 bytes by which a live flow is stored: an IPv4 key itself, or a keyed digest of an IPv6 key.
//!
//! The digest is 104 bits of the key's CBC-MAC under AES-128. That is a pseudorandom function, since all inputs have
//! one length (journal/design/live-flow-format.md).

use crate::key::{Fingerprint, FlowKey, IPV4_KEY_BYTES, IPV6_KEY_BYTES};
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};

pub(crate) const FLOW_ID_BYTES: usize = IPV4_KEY_BYTES;
const BLOCK_BYTES: usize = size_of::<Block>();

/// The bytes as a little-endian number. As an array, they would be copied through memory in overlapping words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FlowId(pub u128);

impl FlowId {
    /// Returns the id at the front of `bytes`.
    #[inline(always)]
    pub fn from_prefix(bytes: &[u8]) -> Self {
        let bytes = &bytes[..FLOW_ID_BYTES];
        let [low, high] = [bytes.first_chunk(), bytes.last_chunk()]
            .map(|word| u128::from(u64::from_le_bytes(*word.expect("an id is longer than a word"))));
        Self(low | high >> (u128::BITS as usize - 8 * FLOW_ID_BYTES) << u64::BITS)
    }
}

/// The key of the digests. All owners of a cluster must have the same one.
pub type DigestSecret = [u8; 16];

/// What a run stores of a flow's key.
#[derive(Clone, Copy)]
pub(crate) struct FlowIdentity<'a> {
    pub fingerprint: Fingerprint,
    pub id: FlowId,
    /// An IPv6 key, while the cluster has no secret and checkpoints therefore need it.
    pub kept_key: Option<FlowKey<'a>>,
}

#[derive(Clone)]
pub(crate) struct FlowIdentifier {
    cipher: Aes128Enc,
    /// Tells the flows of different secrets apart. `None` without a secret.
    secret_check: Option<u32>,
}

impl FlowIdentifier {
    /// Its digests are never stored, so the 64 bits of `hash_seed` have to resist only for the life of a process.
    pub fn without_secret(hash_seed: u64) -> Self {
        Self {
            cipher: Aes128Enc::new(&u128::from(hash_seed).to_le_bytes().into()),
            secret_check: None,
        }
    }

    pub fn with_secret(secret: &DigestSecret) -> Self {
        let mut identifier = Self {
            cipher: Aes128Enc::new(secret.into()),
            secret_check: None,
        };
        let key = FlowKey::take_from(&mut &[0; IPV6_KEY_BYTES][..], true).expect("the array has an IPv6 key's length");
        identifier.secret_check = Some(identifier.compute_id(key).0 as u32);
        identifier
    }

    pub fn get_secret_check(&self) -> Option<u32> {
        self.secret_check
    }

    #[inline(always)]
    pub fn compute_id(&self, key: FlowKey) -> FlowId {
        if !key.is_ipv6() {
            return FlowId::from_prefix(key.as_bytes());
        }
        let id = &mut [FlowId::default()];
        self.compute_digests::<1>(std::iter::once(key), id);
        id[0]
    }

    /// Sets the front of `ids` to those of the IPv6 `keys`, which are at most `MAX_COUNT`. The cipher overlaps them.
    #[inline(never)]
    pub fn compute_digests<'a, const MAX_COUNT: usize>(
        &self,
        keys: impl Iterator<Item = FlowKey<'a>>,
        ids: &mut [FlowId],
    ) {
        let mut inputs = [&[0; IPV6_KEY_BYTES]; MAX_COUNT];
        let mut key_count = 0;
        keys.for_each(|key| {
            inputs[key_count] = key.as_bytes().first_chunk().expect("the key is an IPv6 key");
            key_count += 1;
        });
        let blocks = &mut [Block::default(); MAX_COUNT][..key_count];
        // The last block overlaps the second, which needs no padding.
        for offset in [0, BLOCK_BYTES, IPV6_KEY_BYTES - BLOCK_BYTES] {
            for (block, input) in blocks.iter_mut().zip(&inputs) {
                let input = input[offset..].first_chunk().expect("the block lies within the key");
                block.0 = (u128::from_ne_bytes(block.0) ^ u128::from_ne_bytes(*input)).to_ne_bytes();
            }
            self.cipher.encrypt_blocks(blocks);
        }
        for (id, block) in ids.iter_mut().zip(blocks) {
            *id = FlowId::from_prefix(block);
        }
    }

    /// `id` is that of `key`.
    #[inline(always)]
    pub fn create_identity<'a>(&self, key: FlowKey<'a>, fingerprint: Fingerprint, id: FlowId) -> FlowIdentity<'a> {
        FlowIdentity {
            fingerprint,
            id,
            kept_key: (key.is_ipv6() && self.secret_check.is_none()).then_some(key),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected value is the front of the last block from `openssl enc -aes-128-cbc -nopad` with an IV of 0.
    #[test]
    fn digest_is_the_cbc_mac_of_the_key() {
        let identifier = FlowIdentifier::with_secret(&std::array::from_fn(|index| 100 + index as u8));
        let bytes: [u8; IPV6_KEY_BYTES] = std::array::from_fn(|index| index as u8);
        let key = FlowKey::take_from(&mut &bytes[..], true).unwrap();
        let expected = FlowId::from_prefix(b"\xc4\x02\x12\xcd\xa4\xbe\x2e\x04\xe3\x73\x2a\xc9\x79");
        assert_eq!(identifier.compute_id(key), expected);
        let ids = &mut [FlowId::default(); 70];
        identifier.compute_digests::<70>([key; 70].into_iter(), ids);
        assert_eq!(*ids, [expected; 70]);
    }
}
