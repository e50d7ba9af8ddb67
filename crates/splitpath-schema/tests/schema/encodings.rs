//! Fixed records in each format whose encoder is written by hand.

use splitpath_classify::RuleSet;
use splitpath_join::{Joiner, Scatter, SlicePolicy};
use splitpath_record::time::SLICE_MS;
use splitpath_record::{
    Batch, BatchBuilder, Direction, Endpoint, JoinSettings, PartitionSet, Record, Role, SourceProgress,
};
use splitpath_source::TraceWriter;
use std::collections::BTreeMap;
use std::net::IpAddr;

/// Gives each flow its own group of 16 partitions. The order within a group is not part of any format.
const HASH_SEED: u64 = 2656;
const START_MS: u64 = 1_799_020_800_000;
const RULES: &str = "[[rule]]\nlabel = 'video'\nserver_name = ['video.example']";

/// Returns records that use every field, both address families, and flows with one half and with two.
fn list_records(slice_index: u8) -> impl Iterator<Item = Record<'static>> {
    (0..60).filter(|index| index % 7 != 0).map(move |index: u8| {
        let flow = index / 2 + 10 * slice_index;
        let side = usize::from(index % 2);
        let endpoints = [(flow, 40_000), (200, 443)].map(|(octet, port)| Endpoint {
            address: [IpAddr::from([octet; 4]), IpAddr::from([octet; 16])][usize::from(flow.is_multiple_of(3))].into(),
            port,
        });
        let start_ms = START_MS + u64::from(slice_index) * SLICE_MS + u64::from(index) * 400;
        Record {
            start_ms,
            end_ms: start_ms + u64::from(flow) * 500,
            protocol: [6, 17][usize::from(flow % 2)],
            source: endpoints[side],
            destination: endpoints[1 - side],
            byte_count: 3 << (index / 3),
            packet_count: index.into(),
            direction: [Direction::Out, Direction::In][side],
            tcp_flags: [2, 0, 24, 0, 17, 0][usize::from(flow % 6)],
            role: [Role::Client, Role::Server][side],
            is_bypassed: flow.is_multiple_of(11),
            is_estimate: flow.is_multiple_of(13),
            as_numbers: [0; 2],
            app_protocol: b"tls",
            server_name: [&b"cdn.video.example"[..], b"", b"other.example", b""][usize::from(index % 4)],
            content_type: [&b""[..], b"video/mp4"][side],
        }
    })
}

/// Returns the bytes of each format, by its name.
pub fn encode_examples() -> BTreeMap<&'static str, Vec<u8>> {
    let mut examples = BTreeMap::<_, Vec<u8>>::new();
    let mut append_example = |format, content: &[u8]| examples.entry(format).or_default().extend(content);
    let policy = SlicePolicy {
        rules: RuleSet::parse(RULES).unwrap().into(),
        is_shed: false,
        dimensions_from_ms: u64::MAX,
    };
    let create_joiner = || {
        Joiner::new(JoinSettings::default(), HASH_SEED, PartitionSet::all(), START_MS).with_digest_secret(Some([1; _]))
    };
    let mut joiner = create_joiner();
    let mut trace = TraceWriter::new(Vec::new()).unwrap();
    for slice_index in 0..4 {
        let mut builder = BatchBuilder::new(0);
        let mut scatter = Scatter::new(HASH_SEED).forward_blocks(0);
        builder.set_hash_seed(HASH_SEED);
        for record in list_records(slice_index) {
            builder.push(&record);
            trace.write_record(&record).unwrap();
        }
        let Batch { header, payload: block } = builder.finish(&SourceProgress::default());
        append_example("segment", &postcard::to_vec(&header.blocks[0].minute_bytes).unwrap());
        scatter
            .add_block(splitpath_record::TapId::from(slice_index), &block)
            .unwrap();
        let frames = scatter.finish().unwrap().extract(&PartitionSet::all()).concat();
        append_example("block", &block);
        append_example("cluster", &frames);
        joiner
            .process_slices([(joiner.time_ms(), vec![frames.into()])].into(), &policy)
            .unwrap();
    }
    append_example("totals", &joiner.take_totals().encode());
    joiner
        .start_checkpoint()
        .map(Result::unwrap)
        .for_each(|(_, part)| append_example("checkpoint", &part));
    // Only input with AS numbers gets the newest versions of these formats.
    let mut builder = BatchBuilder::new(0);
    builder.set_hash_seed(HASH_SEED);
    for record in list_records(0) {
        let as_numbers = [64_500, 64_500 + u32::from(record.source.address.is_ipv4())];
        builder.push(&Record { as_numbers, ..record });
    }
    let mut batch = builder.finish(&SourceProgress::default());
    append_example("block", &batch.payload);
    let mut scatter = Scatter::new(HASH_SEED).forward_blocks(0);
    scatter.add_block(0, &batch.payload).unwrap();
    let frames = scatter.finish().unwrap().extract(&PartitionSet::all());
    append_example("cluster", &frames.concat());
    let mut joiner = create_joiner();
    joiner.process_slices([(START_MS, frames)].into(), &policy).unwrap();
    (joiner.start_checkpoint().map(Result::unwrap)).for_each(|(_, part)| append_example("checkpoint", &part));
    builder.convert_to_block_version_5(&mut batch);
    append_example("block", &batch.payload);
    append_example("trace", &trace.finish().unwrap());
    examples
}
