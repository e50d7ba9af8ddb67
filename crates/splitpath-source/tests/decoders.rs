//! The input formats, through the `Decoder` interface.

use jiff::tz::TimeZone;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use splitpath_netflow::ExporterOptions;
use splitpath_record::{Direction, Endpoint, Record, Role};
use splitpath_source::{DecodeOptions, TraceWriter, create_decoder};
use std::net::IpAddr;

const CSV: &str = "\
start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes,packets,direction,tcp_flags,role,inspected,app_protocol,server_name,content_type
1799405700000,1799405700500,tcp,192.0.2.1,2001:db8::1,40000,443,9223372036854775807,3,out,258,client,false,TLS,Video.Example.:443,Text/HTML
1799405700,2027-01-08T10:55:00Z,1,::ffff:192.0.2.1,198.51.100.1,,8.0,84,,,2,,,,,
";

const JSON_LINES: &str = r#"{"start":1799405700000,"end":"1799405700500","protocol":"tcp","src_ip":"192.0.2.1","dst_ip":"2001:db8::1","src_port":40000,"dst_port":443,"bytes":9223372036854775807,"packets":3,"direction":"out","tcp_flags":258,"role":"client","inspected":false,"app_protocol":"TLS","server_name":"Video.Ex\u0061mple.:443","content_type":"Text\/HTML"}
{"note":{"bytes":["}",1]},"start":1799405700.0,"end":"2027-01-08T10:55:00Z","protocol":1,"src_ip":"::ffff:192.0.2.1","dst_ip":"198.51.100.1","src_port":null,"dst_port":2048,"bytes":84,"server_name":["not text"]}
"#;

fn build_endpoint(address: &str, port: u16) -> Endpoint {
    Endpoint {
        address: address.parse::<IpAddr>().unwrap().into(),
        port,
    }
}

/// Returns the records of `CSV` and of `JSON_LINES`.
fn build_expected_records() -> [Record<'static>; 2] {
    let icmp = Record {
        start_ms: 1_799_405_700_000,
        end_ms: 1_799_405_700_000,
        protocol: 1,
        source: build_endpoint("192.0.2.1", 0),
        destination: build_endpoint("198.51.100.1", 0),
        byte_count: 84,
        ..Record::default()
    };
    let tcp = Record {
        end_ms: 1_799_405_700_500,
        protocol: 6,
        source: build_endpoint("192.0.2.1", 40_000),
        destination: build_endpoint("2001:db8::1", 443),
        byte_count: i64::MAX as u64,
        packet_count: 3,
        direction: Direction::Out,
        tcp_flags: 2,
        role: Role::Client,
        is_bypassed: true,
        is_estimate: false,
        as_numbers: [0; 2],
        app_protocol: b"tls",
        server_name: b"video.example",
        content_type: b"text/html",
        ..icmp
    };
    [tcp, icmp]
}

/// Each record's debug text, or an error message.
type Outcomes = Vec<Result<String, String>>;

fn format_records(records: &[Record]) -> Outcomes {
    records.iter().map(|record| Ok(format!("{record:?}"))).collect()
}

/// Decodes `input` as it arrives in parts of `part_length` bytes, and continues after errors as a live source does.
fn decode_in_parts(input: &[u8], part_length: usize) -> Outcomes {
    let mut decoder = create_decoder(
        input,
        &DecodeOptions {
            time_zone: Some(TimeZone::UTC),
            ..DecodeOptions::default()
        },
    );
    let mut outcomes = Vec::new();
    let mut start = 0;
    let mut end = 0;
    loop {
        let is_last = end == input.len();
        match decoder.decode_unit(&input[start..end], is_last, &mut |record: &Record| {
            outcomes.extend(format_records(&[*record]))
        }) {
            Ok(0) if is_last => return outcomes,
            Ok(0) => end = input.len().min(end + part_length),
            Ok(length) => start += length,
            Err(error) => {
                outcomes.push(Err(error.to_string()));
                start += error.length;
            }
        }
    }
}

fn decode_input(input: impl AsRef<[u8]>) -> Outcomes {
    decode_in_parts(input.as_ref(), input.as_ref().len())
}

fn assert_decodes_to(input: impl AsRef<[u8]>, expected: &[Record]) {
    for part_length in [1, 70, 1 << 20] {
        let text = String::from_utf8_lossy(input.as_ref());
        assert_eq!(
            decode_in_parts(input.as_ref(), part_length),
            format_records(expected),
            "{text}"
        );
    }
}

fn assert_first_error(input: impl AsRef<[u8]>, expected: &str) {
    let message = decode_input(input)
        .into_iter()
        .find_map(Result::err)
        .unwrap_or_default();
    assert!(message.starts_with(expected), "expected {expected:?}, got {message:?}");
}

#[test]
fn every_spelling_of_a_file_gives_the_same_normalised_records() {
    let map_lines = |map_line: fn(&str) -> String| CSV.lines().map(|line| map_line(line) + "\n").collect::<String>();
    for text in [
        CSV.to_owned(),
        CSV.trim_end().to_owned(),
        CSV.to_uppercase(),
        CSV.replace(',', ";"),
        CSV.replace(',', "\t"),
        CSV.replace(',', " , "),
        CSV.replace('\n', "\r\n"),
        CSV.replace('\n', "\r"),
        CSV.replace('\n', ",\n\n,,,\n# comment\n"),
        format!("Flows of \"link 1\"\n\n{CSV}"),
        map_lines(|line| line.rsplit(',').collect::<Vec<_>>().join(",")),
        map_lines(|line| format!("\"a,\"\"b\"\"\",\"{}\"\r", line.replace(',', "\",\""))),
        JSON_LINES.to_owned(),
        JSON_LINES.replace("t\":", "t\" :  ").replace('\n', "\r\n\n"),
        format!("[\n{}]", JSON_LINES.replacen('\n', ",\n", 1).replace(",\"", ",\n\t\"")),
    ] {
        assert_decodes_to(text, &build_expected_records());
    }
    assert_decodes_to(CSV.repeat(2), &build_expected_records().repeat(2));
}

#[test]
fn errors_name_the_line_the_column_and_the_cause() {
    for (text, from, to, expected) in [
        (
            CSV,
            ",bytes",
            ",octets",
            "line 1: the header lacks required columns: bytes",
        ),
        (CSV, "packets", "Bytes", "line 1: the header has the column bytes twice"),
        (CSV, CSV.lines().next().unwrap(), "", "line 2: expected a CSV header"),
        (
            CSV,
            "807",
            "808",
            "line 2, column 8 (bytes): expected an integer from 0 to 2^63 - 1",
        ),
        (CSV, ",84,", ",,", "line 3, column 8 (bytes): expected an integer"),
        (CSV, ",84,", ",1.000,", "line 3, column 8 (bytes): expected an integer"),
        (CSV, ",84,", ",-84,", "line 3, column 8 (bytes): expected an integer"),
        (
            CSV,
            "700500",
            "699999",
            "line 2, column 2 (end): expected a time from start to 31 days",
        ),
        (
            CSV,
            "2027-01",
            "2027-03",
            "line 3, column 2 (end): expected a time from start to 31 days",
        ),
        (
            CSV,
            ",tcp,",
            ",256,",
            "line 2, column 3 (protocol): expected an IP protocol number or name, got \"256\"",
        ),
        (
            CSV,
            "db8::1",
            "db8:::1",
            "line 2, column 5 (dst_ip): expected an IPv4 or IPv6 address",
        ),
        (
            CSV,
            "40000",
            "65536",
            "line 2, column 6 (src_port): expected an integer from 0 to 65535",
        ),
        (
            CSV,
            "out",
            "up",
            "line 2, column 10 (direction): expected in, out or unknown",
        ),
        (
            CSV,
            ",Text/HTML",
            "",
            "line 2, column 16: expected 16 fields as in the header, got 15",
        ),
        (
            CSV,
            "out",
            "\"out",
            "line 2, column 10: the opening quote has no closing quote",
        ),
        (
            CSV,
            "Text/HTML\n",
            "\"a\nb\"\nx",
            "line 4, column 1 (start): expected an RFC 3339 time",
        ),
        (
            JSON_LINES,
            "\"bytes\":84,",
            "",
            "line 2, column bytes: expected an integer",
        ),
        (
            JSON_LINES,
            "src_port",
            "sport",
            "line 1, column src_port: expected this key",
        ),
        (
            JSON_LINES,
            "\"start\":",
            "start:",
            "line 1, column 2: invalid JSON: expected a quoted key",
        ),
        (
            JSON_LINES,
            "text\"]}\n",
            "",
            "line 2, column 204: invalid JSON: expected the rest of the object",
        ),
    ] {
        assert_first_error(text.replacen(from, to, 1), expected);
    }
    assert_first_error(format!("[{JSON_LINES}"), "line 3, column 1: invalid JSON: expected ']'");
    assert_first_error("plain text\n", "line 1: expected a CSV header");
}

#[test]
fn bad_evidence_never_rejects_a_record() {
    let [tcp, icmp] = build_expected_records();
    for (text, name) in [(CSV, "Video.Example.:443"), (JSON_LINES, "Video.Ex\\u0061mple.:443")] {
        let (before, after) = text.split_once(name).unwrap();
        for (value, server_name) in [(&[b'a'; 256][..], &b""[..]), (b"\xff\x00A'", b"\xff\x00a'")] {
            assert_decodes_to(
                [before.as_bytes(), value, after.as_bytes()].concat(),
                &[Record { server_name, ..tcp }, icmp],
            );
        }
    }
}

#[test]
fn decoding_continues_after_a_truncated_line() {
    for text in [CSV, JSON_LINES] {
        let outcomes = decode_input(format!(
            "{}\n{}",
            &text[..text.len() - 30],
            text.lines().last().unwrap()
        ));
        assert_eq!(
            outcomes.iter().map(Result::is_ok).collect::<Vec<_>>(),
            [true, false, true]
        );
    }
}

const NFDUMP_CSV: &str = "\
ts,te,td,sa,da,sp,dp,pr,flg,ipkt,ibyt,opkt,obyt,dir
2027-01-08 10:55:00,2027-01-08 10:55:00,0.500,192.0.2.1,2001:db8::1,40000,443,TCP,...AP.S.,3,300,2,200,1
2027-01-08 10:55:00,2027-01-08 10:55:00,0.000,198.51.100.1,192.0.2.1,0,0,ICMP6,........,0,0,0,84,0
Summary
flows,bytes,packets,avg_bps,avg_pps,avg_bpp
2,584,5,0,0,0
";

const NFDUMP_JSON: &str = r#"[
{ "first" : "2027-01-08T10:55:00.000", "last" : "2027-01-08T10:55:00.500", "proto" : 6, "tcp_flags" : "...AP.S.",
  "src4_addr" : "192.0.2.1", "dst6_addr" : "2001:db8::1", "src_port" : 40000, "dst_port" : 443, "direction" : 1,
  "in_packets" : 3, "in_bytes" : 300, "out_packets" : 2, "out_bytes" : 200, "sampled" : 1 },
{ "first" : "2027-01-08T10:55:00.000", "last" : "2027-01-08T10:55:00.000", "proto" : 58,
  "src4_addr" : "192.0.2.1", "dst4_addr" : "198.51.100.1", "in_bytes" : 84, "sampled" : 1 }
]
"#;

#[test]
fn nfdump_rows_give_one_record_for_each_direction_with_traffic() {
    let [tcp, icmp] = build_expected_records();
    let Record {
        end_ms,
        protocol,
        source,
        destination,
        ..
    } = tcp;
    let forward = Record {
        end_ms,
        protocol,
        source,
        destination,
        byte_count: 300,
        packet_count: 3,
        tcp_flags: 26,
        ..icmp
    };
    let reverse = Record {
        source: destination,
        destination: source,
        byte_count: 200,
        packet_count: 2,
        ..forward
    };
    let expected = [forward, reverse, Record { protocol: 58, ..icmp }];
    assert_decodes_to(NFDUMP_CSV.repeat(2), &expected.repeat(2));
    assert_decodes_to(
        NFDUMP_JSON,
        &expected.map(|record| Record {
            is_estimate: true,
            ..record
        }),
    );
    assert_first_error(
        NFDUMP_CSV.replace("0.500", "-1"),
        "line 2, column 3 (td/duration): expected a duration in seconds",
    );
    for opening in ["", "[", NFDUMP_CSV.lines().next().unwrap()] {
        assert_decodes_to(format!("{opening}\nNo matching flows\n"), &[]);
    }
}

/// Returns the start in seconds after 10:55, the bytes and the estimate mark of each record of nfdump's JSON `rows`.
fn decode_nfdump_rows(rows: &[String], exporter: ExporterOptions) -> Result<Vec<(u64, u64, bool)>, String> {
    let key = r#""proto":6,"src4_addr":"192.0.2.1","dst4_addr":"198.51.100.1","src_port":40000,"dst_port":443"#;
    let input = String::from_iter(rows.iter().map(|row| format!("{{{key},{row}}}\n")));
    let options = DecodeOptions {
        time_zone: Some(TimeZone::UTC),
        exporter,
        ..DecodeOptions::default()
    };
    let mut decoder = create_decoder(input.as_bytes(), &options);
    let mut rest = input.as_bytes();
    let mut records = Vec::new();
    let mut add_record = |record: &Record| {
        records.push((
            record.start_ms / 1000 - 1_799_405_700,
            record.byte_count,
            record.is_estimate,
        ))
    };
    while !rest.is_empty() {
        rest = &rest[decoder
            .decode_unit(rest, true, &mut add_record)
            .map_err(|error| error.to_string())?..];
    }
    Ok(records)
}

#[test]
fn nfdump_rows_get_exporter_semantics() {
    let decode_rows = |rows: &[String]| decode_nfdump_rows(rows, ExporterOptions::default()).unwrap();
    let format_row = |first: &str, last: &str, in_bytes: u64, out_bytes: u64| {
        format!(
            r#""first":"2027-01-08T10:{first}","last":"2027-01-08T10:{last}","in_bytes":{in_bytes},"out_bytes":{out_bytes}"#
        )
    };
    let interim_rows = [
        format_row("55:00.900", "56:00", 5, 0),
        format_row("55:00.100", "57:00", 6, 0),
    ];
    assert_eq!(decode_rows(&interim_rows), [(0, 5, false), (60, 6, false)]);
    let totals = ExporterOptions {
        has_running_totals: true,
        ..ExporterOptions::default()
    };
    assert_eq!(
        decode_nfdump_rows(&interim_rows, totals).unwrap(),
        [(0, 5, false), (60, 1, false)]
    );

    let two_way_rows = [
        format_row("55:00", "55:00", 5, 90),
        format_row("55:00", "55:00", 76, 76),
    ];
    assert_eq!(
        decode_rows(&two_way_rows),
        [5, 90, 76, 76].map(|byte_count| (0, byte_count, false))
    );
    assert_eq!(decode_rows(&two_way_rows[1..]), [(0, 76, true)], "FortiGate");

    let format_event = |event_id: u8, in_bytes: u64| {
        let times = r#""first":"2027-01-08T10:55:00","last":"1970-01-01T00:00:00","t_event":"2027-01-08T10:56:00.5""#;
        format!(r#"{times},"event_id":"{event_id}","in_bytes":{in_bytes},"out_bytes":0"#)
    };
    assert_eq!(
        decode_rows(&[format_event(5, 100), format_event(2, 130)]),
        [(0, 100, true), (60, 30, true)],
        "ASA"
    );
}

#[test]
fn exporter_option_that_cannot_take_effect_is_an_error() {
    let exporter = ExporterOptions {
        field_mappings: vec!["server_name=7.1".parse().unwrap()],
        ..Default::default()
    };
    for input in [
        CSV.as_bytes(),
        NFDUMP_CSV.as_bytes(),
        JSON_LINES.as_bytes(),
        &write_trace(&build_expected_records()),
    ] {
        let options = DecodeOptions {
            time_zone: Some(TimeZone::UTC),
            exporter: exporter.clone(),
            ..Default::default()
        };
        let mut decoder = create_decoder(input, &options);
        let mut rest = input;
        let error = loop {
            assert!(!rest.is_empty(), "expected an error");
            match decoder.decode_unit(rest, true, &mut |_: &Record| panic!("expected no record")) {
                Ok(length) => rest = &rest[length..],
                Err(error) => break error,
            }
        };
        assert!(error.cause.contains("server_name=7.1 cannot take effect"), "{error}");
    }
}

#[test]
fn csv_of_nfdump_1_7_5_is_read() {
    let [_, icmp] = build_expected_records();
    for duration in ["62.000", "00:01:02.000"] {
        let header = "firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes,flows";
        let input = format!("{header}\n2027-01-08 10:55:00.000,{duration},1,192.0.2.1,0,198.51.100.1,8.0,0,84,1\n");
        assert_decodes_to(
            input,
            &[Record {
                end_ms: icmp.end_ms + 62_000,
                ..icmp
            }],
        );
    }
}

#[test]
fn unescaped_quotes_in_evidence_lose_no_row() {
    let names = [
        "\"a.test",
        "b.test",
        "c.test\"",
        "\"d\".test",
        "\"e.test",
        "f.test\"",
        "\"g.test",
    ];
    let rows = names.map(|name| format!("1799405700,1799405700,1,192.0.2.1,198.51.100.1,0,0,{name},84\n"));
    let expected = names.map(|name| Record {
        server_name: name.as_bytes(),
        ..build_expected_records()[1]
    });
    assert_decodes_to(
        format!(
            "start,end,protocol,src_ip,dst_ip,src_port,dst_port,server_name,bytes\n{}",
            rows.concat()
        ),
        &expected,
    );
}

#[test]
fn oversized_row_is_one_invalid_record() {
    for (text, line_number) in [(CSV, 4), (JSON_LINES, 3)] {
        let records = format_records(&build_expected_records());
        let error = Err(format!("line {line_number}: the record exceeds 1048576 bytes"));
        let input = format!("{text}{}\n{text}", "\0".repeat(3 << 20));
        assert_eq!(
            decode_in_parts(input.as_bytes(), 1 << 18),
            [&records[..], &[error], &records].concat()
        );
    }
}

fn write_trace(records: &[Record]) -> Vec<u8> {
    let mut writer = TraceWriter::new(Vec::new()).unwrap();
    records.iter().for_each(|record| writer.write_record(record).unwrap());
    writer.finish().unwrap()
}

#[test]
fn concatenated_traces_give_their_records_unchanged() {
    let [tcp, icmp] = build_expected_records();
    let records = [
        tcp,
        Record {
            is_estimate: true,
            ..icmp
        },
    ];
    assert_decodes_to(
        [write_trace(&records), write_trace(&[]), write_trace(&records)].concat(),
        &records.repeat(2),
    );
}

#[test]
fn every_changed_byte_and_truncation_of_a_trace_is_reported() {
    let trace = write_trace(&build_expected_records());
    for index in 1..trace.len() {
        let mut damaged = trace.clone();
        damaged[index] ^= 1;
        for input in [&damaged, &trace[..index]] {
            assert!(decode_input(input).iter().any(Result::is_err), "byte {index}");
        }
    }
    assert_first_error(
        [&trace[..7], &[9]].concat(),
        "byte 0: the trace format version is 9, expected 1",
    );
    assert_first_error(
        write_trace(&[Record::default()]),
        "byte 24: the record is truncated, or a time or counter",
    );
}

fn list_samples() -> Vec<Vec<u8>> {
    vec![
        CSV.repeat(2).into(),
        JSON_LINES.repeat(2).into(),
        NFDUMP_CSV.into(),
        NFDUMP_JSON.into(),
        write_trace(&build_expected_records()),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 3000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
    })]

    #[test]
    fn damaged_input_gives_the_same_records_however_it_is_divided(
        mut input in select(list_samples()),
        damage in prop::collection::vec((any::<Index>(), prop_oneof![any::<u8>(), select(&b"\",\r\n{}[]:\\ "[..])]), 0..4),
        part_length in 1..200usize,
    ) {
        damage.into_iter().for_each(|(index, byte)| *index.get_mut(&mut input) = byte);
        let keep_records = |outcomes: Outcomes| outcomes.into_iter().flatten().collect::<Vec<_>>();
        prop_assert_eq!(keep_records(decode_in_parts(&input, part_length)), keep_records(decode_input(&input)));
    }
}

#[test]
fn json_lines_with_more_layouts_than_the_vector_path_remembers_give_all_records() {
    let format_line = |index: usize| {
        let optional_members = (0..12)
            .filter(|bit| index >> bit & 1 == 1)
            .map(|bit| format!(r#""x{bit}":1,"#));
        format!(
            r#"{{"y{}":1,{}"start":1799405700,"end":1799405701,"protocol":6,"src_ip":"192.0.2.1","dst_ip":"192.0.2.2","src_port":1,"dst_port":2,"bytes":{index}}}"#,
            index.min(200),
            String::from_iter(optional_members),
        ) + "\n"
    };
    let input = String::from_iter((0..1000).map(format_line));
    let outcomes = decode_input(&input);
    assert_eq!(outcomes.iter().flatten().count(), 1000);
    assert_eq!(outcomes, decode_in_parts(input.as_bytes(), 40));
}

/// Returns rows with usual values, in which a few characters are then inserted, replaced or removed.
fn generate_rows() -> impl Strategy<Value = Vec<Vec<String>>> {
    let address = || {
        prop_oneof![
            8 => any::<IpAddr>().prop_map(|address| address.to_string()),
            1 => "([12]?[0-9]{1,2}\\.){3}[0-9]{1,3}",
            2 => "([0-9a-f]{1,4}:){0,4}::?([0-9a-f]{1,4}:){0,4}[0-9a-f]{0,4}",
        ]
    };
    let row = [
        "1799405700(0{3}|0{6}|0{9})?|2027-01-08T10:55:00Z".boxed(),
        "17994057[0-9]{5}".boxed(),
        "6|17|0|tcp|[0-9]{1,2}".boxed(),
        address().boxed(),
        address().boxed(),
        "[0-6]?[0-9]{0,4}".boxed(),
        "[0-9]{0,4}".boxed(),
        "[0-9]{1,19}".boxed(),
        "[0-9]{0,17}".boxed(),
        "in|out|unknown|".boxed(),
        "[0-9]{0,3}".boxed(),
        "client|server|".boxed(),
        "true|false|1|".boxed(),
        "tls|QUIC|".boxed(),
        "|[a-z.]{1,30}(:443)?|[a-z]{60,70}A?|[a-z]{100,200}".boxed(),
        "|text/html".boxed(),
    ];
    let edit = (
        any::<Index>(),
        any::<Index>(),
        0..2usize,
        "[0-9a-gA:./ ,;\"\r\n\u{0}\u{e9}]?",
    );
    (prop::collection::vec(row, 60), prop::collection::vec(edit, 0..20)).prop_map(|(mut rows, edits)| {
        for (field_index, offset, removed_length, inserted) in edits {
            let field = field_index.get_mut(rows.as_flattened_mut());
            let offset = field.floor_char_boundary(offset.index(field.len() + 1));
            field.replace_range(offset..field.ceil_char_boundary(offset + removed_length), &inserted);
        }
        rows.into_iter().map(Vec::from).collect()
    })
}

/// Returns the earliest start that a scan finds in each unit, with the unit's end. An error promises nothing.
fn scan_input(input: &[u8]) -> Vec<(usize, u64)> {
    let mut decoder = create_decoder(input, &DecodeOptions::default());
    let mut units = Vec::new();
    let mut offset = 0;
    while offset < input.len() {
        let mut output = splitpath_source::ScanOutput::default();
        let Ok(length) = decoder.scan_unit(&input[offset..], true, &mut output) else {
            break;
        };
        offset += length;
        units.push((
            offset,
            output
                .times_ms
                .iter()
                .map(|time_ms| time_ms.start)
                .min()
                .unwrap_or(u64::MAX),
        ));
    }
    units
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 200, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
    })]

    /// A row takes the vector path only if much input follows it, so small parts take the scalar path.
    #[test]
    fn vector_and_scalar_paths_give_the_same_records_and_errors(
        rows in generate_rows(),
        field_order in Just(Vec::from_iter(0..16)).prop_shuffle(),
        absent_index in 8..24usize,
        quoted_fields in prop_oneof![Just(0), any::<u16>()],
        (delimiter, terminator) in (select(&[",", ";", "\t"][..]), select(&["\n", "\r\n", "\r"][..])),
    ) {
        let header = Vec::from_iter(CSV.lines().next().unwrap().split(',').map(String::from));
        let format_row = |row: &Vec<String>| {
            let fields = field_order.iter().filter(|&&index| index != absent_index).map(|&index| {
                if quoted_fields >> index & 1 == 1 { format!("\"{}\"", row[index]) } else { row[index].clone() }
            });
            Vec::from_iter(fields).join(delimiter) + terminator
        };
        let input: String = std::iter::once(&header).chain(&rows).map(format_row).collect();
        prop_assert_eq!(decode_input(&input), decode_in_parts(input.as_bytes(), 40));
    }

    /// An object that arrives byte by byte is decoded before its line ends, and so by the scalar path.
    #[test]
    fn vector_and_scalar_paths_agree_on_json_lines(
        rows in generate_rows(),
        empty_value in select(&[Some("null"), Some("\"\""), None][..]),
        (comma, colon, end) in select(&[(",", ":", "\n"), (", ", ": ", "\r\n")][..]),
        damage in prop::collection::vec((any::<Index>(), select(&b"\",\r\n\t{}[]:\\ n-1"[..])), 0..20),
    ) {
        let format_member = |(key, value): (&str, &String)| match value.parse::<u64>() {
            _ if value.is_empty() => Some(format!("\"{key}\"{colon}{}", empty_value?)),
            Err(_) if value != "true" => Some(format!("\"{key}\"{colon}\"{value}\"")),
            _ => Some(format!("\"{key}\"{colon}{value}")),
        };
        let keys = CSV.lines().next().unwrap().split(',');
        let format_line = |row| format!("{{{}}}{end}", Vec::from_iter(keys.clone().zip(row).filter_map(format_member)).join(comma));
        let mut input = rows.iter().map(format_line).collect::<String>().into_bytes();
        damage.into_iter().for_each(|(index, byte)| *index.get_mut(&mut input) = byte);
        prop_assert_eq!(decode_input(&input), decode_in_parts(&input, 1));
    }

    #[test]
    fn a_scan_finds_the_earliest_start_of_each_unit(offsets in prop::collection::vec(0..1000u64, 200), is_json: bool) {
        let header = if is_json { "" } else { CSV.lines().next().unwrap() };
        let format_row = |start: u64| if is_json {
            format!(r#"{{"start":{start},"end":1799406000,"src_ip":"192.0.2.1","src_port":1,"dst_port":2}}"#)
        } else {
            format!("{start},{}", CSV.lines().last().unwrap().split_once(',').unwrap().1)
        };
        let rows = Vec::from_iter(offsets.iter().map(|offset| format_row(1_799_405_000 + offset) + "\n"));
        let units = scan_input(format!("{header}\n{}", rows.concat()).as_bytes());
        let count_rows = |end: usize| (end - header.len() - 1) / rows[0].len();
        prop_assert_eq!(count_rows(units[units.len() - 1].0), rows.len());
        for pair in units.windows(2) {
            let min_offset = offsets[count_rows(pair[0].0)..count_rows(pair[1].0)].iter().min().unwrap();
            prop_assert_eq!(pair[1].1, (1_799_405_000 + min_offset) * 1000);
        }
    }
}
