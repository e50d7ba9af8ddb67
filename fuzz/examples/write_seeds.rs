//! Writes valid inputs of each target to `corpus/`, in the current formats.

use anyhow::Result;
use splitpath_fuzz::{HASH_SEED, POLICY, SEED_TIME_MS, create_joiner};
use splitpath_join::Scatter;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{BatchBuilder, Direction, Endpoint, PartitionSet, Record, SourceProgress};
use splitpath_source::TraceWriter;
use std::net::IpAddr;

const TEXT_SEEDS: [&str; 4] = [
    "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes,packets,direction,tcp_flags,role,inspected,server_name\n\
     1799405700000,2027-01-08T10:55:01.5Z,tcp,192.0.2.1,2001:db8::1,40000,443,100,3,out,2,client,true,\"A.example\"\n",
    "ts;te;td;sa;da;sp;dp;pr;flg;ipkt;ibyt;opkt;obyt\r\n\
     2027-01-08 10:55:00;2027-01-08 10:55:00;0.5;192.0.2.1;192.0.2.2;1;2;TCP;...AP.S.;3;300;2;200\r\nSummary\r\n",
    r#"{"start":1799405700,"end":1799405700.5,"protocol":1,"src_ip":"::1","dst_ip":"::\u0032","bytes":1,"role":null}"#,
    r#"[{"first": 1799405700, "last": 1799405700, "proto": 1, "sa": "::1", "da": "::2", "in_bytes": 1, "x": [{}]}]"#,
];

const VECTOR_ROWS: &str = "\
    1799405700000,1799405700001,6,192.0.2.1,198.51.100.1,40000,443,100,3,out,2,client,true,a.example\n\
    1799405700,1799405701,17,2001:db8::1,1:2:3:4:5:6:7:8,53,53,1,,in,,,,\"b\"\n";
const VECTOR_OBJECT: &str = r#"{"start": 1799405700, "end":1799405700,"protocol":6,"src_ip":"::1","dst_ip":"1.2.3.4","src_port":1,"dst_port":null,"bytes":1}"#;

fn write_seed(target: &str, content: &[u8]) -> Result<()> {
    std::fs::create_dir_all(format!("corpus/{target}"))?;
    Ok(std::fs::write(
        format!("corpus/{target}/seed-{:08x}", crc32fast::hash(content)),
        content,
    )?)
}

/// Returns two-way and one-way flows of both address families.
fn build_records(slice_start_ms: u64, as_number: u32) -> Vec<Record<'static>> {
    let build_halves = |index: u8| {
        let [source, destination] = [(index, 40_000), (200, 440 + u16::from(index))].map(|(octet, port)| {
            let address = if index < 3 {
                IpAddr::from([octet; 16])
            } else {
                IpAddr::from([octet; 4])
            };
            Endpoint {
                address: address.into(),
                port,
            }
        });
        let request = Record {
            start_ms: slice_start_ms + u64::from(index) * 3000,
            end_ms: slice_start_ms + 25_000,
            protocol: [6, 17][usize::from(index % 2)],
            source,
            destination,
            byte_count: 1 << (index * 8),
            packet_count: index.into(),
            direction: Direction::Out,
            as_numbers: [0, as_number * u32::from(index % 2)],
            app_protocol: b"tls",
            server_name: b"video.example",
            ..Record::default()
        };
        [
            request,
            Record {
                source: destination,
                destination: source,
                server_name: b"",
                ..request
            },
        ]
    };
    (0..8).flat_map(build_halves).skip(1).collect()
}

fn write_join_seeds(as_number: u32) -> Result<()> {
    let mut joiner = create_joiner(SEED_TIME_MS - 4 * SLICE_MS);
    loop {
        let mut builder = BatchBuilder::new(0);
        builder.set_hash_seed(HASH_SEED);
        let mut scatter = Scatter::new(HASH_SEED).forward_blocks(0);
        build_records(joiner.time_ms(), as_number)
            .iter()
            .for_each(|record| builder.push(record));
        let block = builder.finish(&SourceProgress::default()).payload;
        scatter.add_block(0, &block)?;
        let input = scatter.finish()?.extract(&PartitionSet::all()).concat();
        if joiner.time_ms() == SEED_TIME_MS {
            write_seed("batches", &block)?;
            write_seed("join_frames", &input)?;
            return joiner
                .start_checkpoint()
                .try_for_each(|part| write_seed("checkpoints", &part?.1));
        }
        joiner.process_slices([(joiner.time_ms(), vec![input.into()])].into(), &POLICY)?;
    }
}

fn main() -> Result<()> {
    let records = build_records(SEED_TIME_MS - SLICE_MS, 64_500);
    for text in TEXT_SEEDS {
        write_seed("records", text.repeat(2).as_bytes())?;
    }
    // The vector paths need several lines and 512 bytes after them.
    let (header, _) = TEXT_SEEDS[0].split_once('\n').expect("the seed has a header");
    write_seed("records", format!("{header}\n{}", VECTOR_ROWS.repeat(6)).as_bytes())?;
    write_seed("records", format!("{VECTOR_OBJECT}\n").repeat(4).as_bytes())?;
    let mut trace = TraceWriter::new(Vec::new())?;
    records.iter().try_for_each(|record| trace.write_record(record))?;
    write_seed("records", &trace.finish()?)?;

    for version in [9, 10] {
        let mut exporter = TestExporter::new(version, SEED_TIME_MS);
        let messages = [
            exporter.encode_record_templates(),
            exporter.encode_records(&records[3..7]),
        ];
        write_seed("records", &messages.concat())?;
        write_seed(
            "netflow",
            &messages
                .map(|message| [&(message.len() as u16).to_be_bytes(), &*message].concat())
                .concat(),
        )?;
    }

    let mut builder = BatchBuilder::new(0);
    for index in 0..40 {
        builder.push(&Record {
            server_name: format!("{index:060}.example").as_bytes(),
            ..records[0]
        });
    }
    write_seed("batches", &builder.finish(&SourceProgress::default()).payload)?;
    write_join_seeds(0)?;
    write_join_seeds(64_500)
}
