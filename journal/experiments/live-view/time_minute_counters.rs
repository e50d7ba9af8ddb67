//! Times `BatchBuilder` on a CSV file of `splitpath generate`, in the order of the records' ends.
//!
//! Copy it to `crates/splitpath-record/examples`, and build it with and without `without-minutes.patch`.

use splitpath_record::{BatchBuilder, Direction, Endpoint, Record, RecordColumns, RecordRun, SourceProgress};

fn read_cpu_time_ns() -> u64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse().unwrap()
}

fn parse_row(line: &str) -> Record<'static> {
    let fields = Vec::from_iter(line.split(','));
    let parse_endpoint = |index: usize| Endpoint {
        address: fields[index].parse::<std::net::IpAddr>().unwrap().into(),
        port: fields[index + 2].parse().unwrap(),
    };
    Record {
        start_ms: fields[0].parse().unwrap(),
        end_ms: fields[1].parse().unwrap(),
        protocol: fields[2].parse().unwrap(),
        source: parse_endpoint(3),
        destination: parse_endpoint(4),
        byte_count: fields[7].parse().unwrap(),
        packet_count: fields[8].parse().unwrap(),
        tcp_flags: fields[9].parse().unwrap(),
        direction: if fields[10] == "in" { Direction::In } else { Direction::Out },
        ..Record::default()
    }
}

fn main() {
    let text = std::fs::read_to_string(std::env::args().nth(1).unwrap()).unwrap();
    let mut records = Vec::from_iter(text.lines().skip(1).map(parse_row));
    records.sort_by_key(|record| record.end_ms);
    for is_vector in [true, false] {
        let (mut builder, mut columns, mut rows) = (BatchBuilder::new(0), RecordColumns::default(), Vec::new());
        let started_ns = read_cpu_time_ns();
        for batch in (0..10).flat_map(|_| records.chunks(32_768)) {
            for run in batch.chunks(128) {
                if !is_vector {
                    builder.push_records(run);
                    continue;
                }
                rows.clear();
                rows.extend((0..).zip(run).map(|(index, record)| columns.set_record(index, record, &mut Vec::new())));
                builder.push_run(RecordRun { columns: &columns, rows: &rows, text: &[] });
            }
            std::hint::black_box(builder.finish(&SourceProgress::default()));
        }
        let duration_ns = (read_cpu_time_ns() - started_ns) as f64 / (10 * records.len()) as f64;
        print!("{} {duration_ns:.1} ns per record; ", if is_vector { "columns" } else { "rows" });
    }
    println!();
}
