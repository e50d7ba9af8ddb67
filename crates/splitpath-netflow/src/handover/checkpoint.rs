//! The decoder state that is too large for every position. The cluster stores one copy, and a takeover reads it.

use super::overlap::Handover;
use super::running_totals::has_totals;
use super::session_progress::SenderKey;
use crate::evidence::ApplicationNames;
use crate::interim::InterimTable;
use crate::session_table::SessionKey;
use crate::{Collector, CountedPoints, Exporter, LinkSelector};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::time::HOUR_MS;
use splitpath_record::with_schema_version;
use std::collections::BTreeMap;
use std::net::IpAddr;

const FORMAT_TAG: u8 = b'D';
const FORMAT_VERSION: u8 = 4;
/// A session that has been silent for this long has no running totals left.
const MAX_TOTAL_AGE_MS: u64 = 6 * HOUR_MS;

/// For each version, domain and exporter address, the address that the keys of its flows cover.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FlowAddresses(BTreeMap<(u16, u32, Option<IpAddr>), Option<IpAddr>>);

impl FlowAddresses {
    /// Returns whether the keys of the flows of `key` cover its own address.
    pub fn has_own_address(&self, key: &SenderKey) -> bool {
        let address = key.exporter.get_address();
        self.0.get(&(key.version, key.domain, address)) == Some(&address)
    }

    /// Makes the session `key` find the flows that the other tap has received from `saved_address`. Returns false if
    /// that tap had no such session.
    pub fn assign_address(&self, collector: &mut Collector, key: SessionKey, saved_address: Option<IpAddr>) -> bool {
        let Some(&address) = self.0.get(&(key.version, key.domain, saved_address)) else {
            return false;
        };
        collector.sessions.entries[&key].identity.first_address = address.filter(|_| address != key.address);
        true
    }
}

impl InterimTable {
    pub(super) fn encode(&self) -> Bytes {
        let mut encoded =
            with_schema_version(FORMAT_VERSION, || postcard::to_vec(self)).expect("the table is serializable");
        self.append_entries(&mut encoded);
        encoded.into()
    }

    pub(super) fn decode(encoded: &[u8]) -> Option<Self> {
        let (mut table, entries) =
            with_schema_version(FORMAT_VERSION, || postcard::take_from_bytes::<Self>(encoded)).ok()?;
        table.insert_entries(entries).ok()?;
        Some(table)
    }
}

/// The interim table of a tap that has stopped. It changes with each message, so it is valid for only one position.
#[derive(Serialize, Deserialize)]
struct FinalTotals {
    position_id: u64,
    addresses: FlowAddresses,
    table: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
pub struct DecoderCheckpoint {
    pub(super) name_tables: Vec<ApplicationNames>,
    /// Indexes of `name_tables`. A key has a port only if the sessions of its origin have different tables.
    name_indexes: BTreeMap<SenderKey, usize>,
    /// Present if the position cannot list all of them.
    counted_points: Option<CountedPoints>,
    totals: Option<FinalTotals>,
}

fn remove_port(key: SenderKey) -> SenderKey {
    let exporter = (key.exporter.get_address()).map_or(Exporter::Local, |address| Exporter::Udp((address, 0).into()));
    SenderKey {
        exporter,
        relay_index: 0,
        ..key
    }
}

impl DecoderCheckpoint {
    /// `handover` has the names of the sessions that `collector` has not yet continued.
    pub fn new(collector: &Collector, handover: Option<&Handover>, selector: &LinkSelector) -> Self {
        let sessions = &collector.sessions;
        let own_names = sessions.entries.iter().filter_map(|(key, entry)| {
            let sender = SenderKey {
                version: key.version,
                domain: key.domain,
                exporter: entry.transport.or(entry.ended_transport)?,
                relay_index: entry.relay_index,
            };
            let names = &sessions.processes.get(&key.process_id)?.application_names;
            (!names.is_empty() && key.address.is_some()).then_some((sender, names))
        });
        let mut origins = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (key, names) in own_names.chain(handover.into_iter().flat_map(Handover::iter_inherited_names)) {
            origins.entry(remove_port(key)).or_default().insert(key, names);
        }
        let mut checkpoint = Self {
            counted_points: selector.list_all_counted_points(),
            ..Self::default()
        };
        let tables = &mut checkpoint.name_tables;
        for (&origin, senders) in &origins {
            let is_uniform = senders
                .values()
                .zip(senders.values().skip(1))
                .all(|(left, right)| left == right);
            for (&key, &names) in senders {
                let index = tables.iter().position(|table| table == names).unwrap_or_else(|| {
                    tables.push(names.clone());
                    tables.len() - 1
                });
                checkpoint
                    .name_indexes
                    .insert(if is_uniform { origin } else { key }, index);
            }
        }
        checkpoint
    }

    /// `collector` must have decoded exactly the messages up to the position with `position_id`.
    pub fn add_totals(&mut self, collector: &Collector, position_id: u64) {
        if collector.interim_table.has_totals() {
            let addresses = (collector.sessions.entries.iter()).map(|(key, entry)| {
                (
                    (key.version, key.domain, key.address),
                    entry.identity.first_address.or(key.address),
                )
            });
            self.totals = Some(FinalTotals {
                position_id,
                addresses: FlowAddresses(addresses.collect()),
                table: collector.interim_table.encode(),
            });
        }
    }

    /// Drops the running totals unless they belong to the position with `position_id`.
    pub fn retain_totals(&mut self, position_id: Option<u64>) {
        self.totals.take_if(|totals| Some(totals.position_id) != position_id);
    }

    /// Returns no bytes if there is nothing to store.
    pub fn encode(&self) -> Vec<u8> {
        if self.name_tables.is_empty() && self.counted_points.is_none() && self.totals.is_none() {
            return Vec::new();
        }
        let mut encoded = vec![FORMAT_TAG, FORMAT_VERSION];
        with_schema_version(FORMAT_VERSION, || postcard::to_extend(self, &mut encoded))
            .expect("a checkpoint is serializable");
        encoded
    }

    /// Returns an empty checkpoint for an unknown format, because a takeover is safe without one.
    pub fn decode(encoded: &[u8]) -> Self {
        match encoded {
            [FORMAT_TAG, FORMAT_VERSION, content @ ..] => {
                with_schema_version(FORMAT_VERSION, || postcard::from_bytes(content)).unwrap_or_default()
            }
            _ => Self::default(),
        }
    }

    /// Returns all counted points, if `listed_points` is a part of the same ones.
    pub fn take_counted_points(&mut self, listed_points: &CountedPoints) -> Option<CountedPoints> {
        self.counted_points
            .take_if(|points| points.digest == listed_points.digest)
            .map(|points| listed_points.add_unlisted_points(points))
    }

    pub(super) fn find_name_index(&self, key: SenderKey) -> Option<usize> {
        [key, remove_port(key)]
            .iter()
            .find_map(|key| self.name_indexes.get(key).copied())
    }

    /// Replaces the interim table of `collector`, unless that can have totals of an exporter that the other tap has
    /// not had. `address_changes` maps the other tap's addresses of exporters to this one's.
    pub(super) fn restore_totals(
        &self,
        collector: &mut Collector,
        address_changes: &BTreeMap<IpAddr, IpAddr>,
        now_ms: u64,
    ) -> Option<FlowAddresses> {
        let FinalTotals { addresses, table, .. } = self.totals.as_ref()?;
        let find_saved_address = |key: SessionKey| {
            let change = address_changes
                .iter()
                .find(|(_, address)| Some(**address) == key.address);
            change.map_or(key.address, |(saved_address, _)| Some(*saved_address))
        };
        let keys = collector
            .sessions
            .list_keys(|entry| entry.session.profile.last_received_ms + MAX_TOTAL_AGE_MS > now_ms);
        let is_unknown = |key: SessionKey| {
            !addresses
                .0
                .contains_key(&(key.version, key.domain, find_saved_address(key)))
        };
        if keys.iter().any(|&key| is_unknown(key) && has_totals(collector, key)) {
            return None;
        }
        collector.interim_table = InterimTable::decode(table)?;
        for key in keys {
            addresses.assign_address(collector, key, find_saved_address(key));
        }
        Some(addresses.clone())
    }
}
