//! The records of a tap, apart from the way in which they reach it.

use fastrand::Rng;
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_record::{BatchBuilder, Endpoint, Record, Source, decode_block};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// A record without its text, and its three evidence fields.
pub(crate) struct OwnedRecord(Record<'static>, [Vec<u8>; 3]);

impl OwnedRecord {
    pub fn as_record(&self) -> Record<'_> {
        let Self(record, [app_protocol, server_name, content_type]) = self;
        Record {
            app_protocol,
            server_name,
            content_type,
            ..*record
        }
    }
}

/// Records that arrive together.
pub(crate) struct RecordGroup {
    pub records: Vec<OwnedRecord>,
    /// Holds after `records`.
    pub watermark_ms: u64,
}

pub(crate) fn decode_records(block: &[u8]) -> Vec<OwnedRecord> {
    let mut records = Vec::new();
    let add_record = |record: &Record| {
        let evidence = [record.app_protocol, record.server_name, record.content_type].map(<[u8]>::to_vec);
        records.push(OwnedRecord(
            Record {
                app_protocol: &[],
                server_name: &[],
                content_type: &[],
                ..*record
            },
            evidence,
        ));
    };
    decode_block(block, add_record).expect("a tap's blocks are valid");
    records
}

/// Returns all records of the finite `source`, in groups of about `record_count`.
pub(crate) fn read_groups(mut source: Box<dyn Source>, record_count: usize) -> Vec<RecordGroup> {
    source
        .resume_from(&[], 0)
        .expect("a generated source starts at the empty position");
    let mut builder = BatchBuilder::new(0);
    let mut groups = Vec::new();
    loop {
        let progress = source
            .read_records(&mut builder, record_count)
            .expect("a generated source cannot fail");
        let mut batch = builder.finish(&progress);
        let blocks = batch
            .header
            .blocks
            .iter()
            .map(|block| batch.payload.split_to(block.length as usize));
        let records = blocks.flat_map(|block| decode_records(&block)).collect();
        groups.push(RecordGroup {
            records,
            watermark_ms: batch.header.watermark_ms,
        });
        if progress.is_finished {
            return groups;
        }
    }
}

/// Returns valid records before `end_ms` that exceed the limits at `Limits::MAX_DIVISOR`.
pub(crate) fn generate_oversized_input(random: &mut Rng, end_ms: u64) -> Vec<RecordGroup> {
    let create_record = |random: &mut Rng, duration_ms| {
        let [source, destination] = [(); 2].map(|()| Endpoint {
            address: IpAddr::from(random.u128(..).to_be_bytes()).into(),
            port: random.u16(1..),
        });
        let byte_count = random.u64(1 << 30..1 << 32);
        let packet_count = random.u64(1 << 22..1 << 23);
        let start_ms = end_ms - duration_ms;
        Record {
            start_ms,
            end_ms,
            protocol: 6,
            source,
            destination,
            byte_count,
            packet_count,
            ..Record::default()
        }
    };
    let create_group = |records| RecordGroup {
        records,
        watermark_ms: 0,
    };
    if random.bool() {
        // The pieces of this one datagram do not fit into a batch.
        let records = (0..120).map(|_| OwnedRecord(create_record(random, 20 * INTERVAL_MS), Default::default()));
        return vec![create_group(records.collect())];
    }
    // The server names of this one flow do not fit into a response.
    let record = create_record(random, 1);
    let mut name_record = |_| {
        let name = (0..250).map(|index| if index % 60 == 59 { b'.' } else { random.u8(b'a'..=b'z') });
        OwnedRecord(record, [Vec::new(), name.collect(), Vec::new()])
    };
    (0..20)
        .map(|_| create_group((0..20).map(&mut name_record).collect()))
        .collect()
}

/// Returns the bytes of `groups` by the start of their period of `period_ms`.
pub(crate) fn sum_bytes_by_period(groups: &[RecordGroup], period_ms: u64) -> BTreeMap<u64, i128> {
    let mut sums = BTreeMap::new();
    for record in groups.iter().flat_map(|group| &group.records) {
        record.0.cut_at_intervals(|piece| {
            *sums.entry(align_down(piece.start_ms, period_ms)).or_default() += i128::from(piece.byte_count);
        });
    }
    sums
}
