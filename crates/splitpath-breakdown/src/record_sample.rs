//! The records of the sampled keys, in a bounded amount of memory.

use crate::key_sample::{KeySample, hash_flow_key, hash_record_key};
use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use splitpath_record::{Address, Attributes, Attribution, BlockError, Endpoint, Record, decode_selected_records};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;

const MAX_SAMPLE_BYTES: usize = 48 << 20;
/// A key whose records reach this size is not joined.
const MAX_KEY_BYTES: usize = 1 << 20;

/// The start, duration, bytes, endpoints, packed attributes and evidence of a record.
type EncodedRecord<'a> = ([u64; 3], [(IpAddr, u16); 2], [u8; 3], [&'a [u8]; 3]);

/// Some records of one key.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct KeyRecords {
    /// The bytes of those that start in the query's range.
    pub(crate) range_bytes: i128,
    encoded: Vec<u8>,
}

impl KeyRecords {
    /// Returns the number of bytes that fit.
    fn append_encoded(&mut self, encoded: &[u8]) -> usize {
        let length = encoded.len().min(MAX_KEY_BYTES - self.encoded.len());
        self.encoded.extend_from_slice(&encoded[..length]);
        length
    }

    /// Returns `None` if the records were truncated.
    pub(crate) fn decode_records(&self) -> Option<Vec<Record<'_>>> {
        let mut input = (self.encoded.len() < MAX_KEY_BYTES).then_some(&self.encoded[..])?;
        let mut records = Vec::new();
        while !input.is_empty() {
            let (encoded, rest) = postcard::take_from_bytes::<EncodedRecord>(input).ok()?;
            let ([start_ms, duration_ms, byte_count], endpoints, scalars, [app_protocol, server_name, content_type]) =
                encoded;
            let [source, destination] = endpoints.map(|(address, port)| Endpoint {
                address: Address::from(address),
                port,
            });
            let Attributes {
                protocol,
                direction,
                tcp_flags,
                role,
                is_bypassed,
                ..
            } = Attributes::from_packed(scalars, &[], &[]);
            let attributes = Record {
                protocol,
                direction,
                tcp_flags,
                role,
                is_bypassed,
                ..Record::default()
            };
            let evidence = Record {
                app_protocol,
                server_name,
                content_type,
                ..attributes
            };
            records.push(Record {
                start_ms,
                end_ms: start_ms + duration_ms,
                byte_count,
                source,
                destination,
                ..evidence
            });
            input = rest;
        }
        Some(records)
    }
}

/// Extracts the records of some keys from a holder's blocks.
pub struct RecordSelector {
    hash_seed: u64,
    key_hashes: Arc<HashSet<u64>>,
    range_ms: Range<u64>,
    attribution: Attribution,
    records: HashMap<u64, KeyRecords>,
    pub encoded_bytes: usize,
}

impl RecordSelector {
    /// Gives the records the direction of `attribution`.
    pub fn with_attribution(self, attribution: Attribution) -> Self {
        Self { attribution, ..self }
    }

    pub fn new(hash_seed: u64, key_hashes: &[u64], range_ms: Range<u64>) -> Self {
        // Nearly every probe misses, and in a sparse table the first group decides that.
        let mut hash_set = HashSet::with_capacity(2 * key_hashes.len());
        hash_set.extend(key_hashes);
        Self {
            hash_seed,
            key_hashes: Arc::new(hash_set),
            range_ms,
            attribution: Attribution::default(),
            records: HashMap::new(),
            encoded_bytes: 0,
        }
    }

    pub fn add_block(&mut self, block: &[u8]) -> Result<(), BlockError> {
        let hash_seed = self.hash_seed;
        let key_hashes = self.key_hashes.clone();
        decode_selected_records(
            block,
            #[inline(always)]
            |protocol, endpoints| key_hashes.contains(&hash_flow_key(hash_seed, protocol, endpoints)),
            |record| {
                let direction = self.attribution.convert_direction(record.direction);
                self.add_record(&Record { direction, ..*record })
            },
        )
    }

    pub(crate) fn add_record(&mut self, record: &Record) {
        let encoded: EncodedRecord = (
            [record.start_ms, record.end_ms - record.start_ms, record.byte_count],
            [record.source, record.destination].map(|endpoint| (endpoint.address.into(), endpoint.port)),
            Attributes::pack_scalars(record),
            [record.app_protocol, record.server_name, record.content_type],
        );
        let records = self.records.entry(hash_record_key(self.hash_seed, record)).or_default();
        self.encoded_bytes += records.append_encoded(&postcard::to_vec(&encoded).expect("a Vec accepts any value"));
        if self.range_ms.contains(&record.start_ms) {
            records.range_bytes += i128::from(record.byte_count);
        }
    }

    /// Returns an input of [`RecordSample::add_page`].
    pub fn encode_page(self) -> Vec<u8> {
        postcard::to_vec(&Vec::from_iter(self.records)).expect("a Vec accepts any value")
    }
}

/// The records from all holders. Above `MAX_SAMPLE_BYTES`, the keys of the lowest priority leave the sample.
pub struct RecordSample {
    pub(crate) key_sample: KeySample,
    pub(crate) records: HashMap<u64, KeyRecords>,
    encoded_bytes: usize,
}

impl RecordSample {
    pub fn new(mut key_sample: KeySample) -> Self {
        key_sample.compact_keys();
        let records = key_sample
            .keys
            .iter()
            .map(|key| (key.hash, KeyRecords::default()))
            .collect();
        Self {
            key_sample,
            records,
            encoded_bytes: 0,
        }
    }

    pub fn list_key_hashes(&self) -> Vec<u64> {
        self.key_sample.keys.iter().map(|key| key.hash).collect()
    }

    pub fn add_page(&mut self, page: &[u8]) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        for (hash, added) in postcard::from_bytes::<Vec<(u64, KeyRecords)>>(page)? {
            if let Some(records) = self.records.get_mut(&hash) {
                records.range_bytes += added.range_bytes;
                self.encoded_bytes += records.append_encoded(&added.encoded);
            }
        }
        while self.encoded_bytes > MAX_SAMPLE_BYTES
            && let Some(key) = self.key_sample.remove_last_key()
        {
            self.encoded_bytes -= self.records.remove(&key.hash).unwrap_or_default().encoded.len();
        }
        Ok(())
    }
}
