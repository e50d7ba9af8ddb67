//! Sockets and streams: what is counted, refused and reported, and how the watermark follows.

use crate::fixture::{CSV_HEADER, LiveFixture, START_MS, create_record, format_rows};
use splitpath_record::{BatchBuilder, InputOverrunError, Record, Source, SourceQuality};
use splitpath_source::live::{LiveInputs, SpoolSource};
use std::io::Write;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant, SystemTime};

fn get_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[test]
fn text_stream_continues_after_invalid_rows_under_a_small_spool_limit() {
    let mut fixture = LiveFixture::new();
    (fixture.options.until_ms, fixture.options.max_spool_bytes) = (Some(START_MS + 1), 64 << 10);
    let invalid_row = format_rows([77]).replace("udp", "<b>");
    let text = format!(
        "\u{feff}{CSV_HEADER}{}{invalid_row}{}",
        format_rows(0..10_000),
        format_rows(10_000..20_000)
    );
    fixture.save_all(fixture.open_stream(text.trim_end()));
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..20_000));
    assert_eq!(
        fixture.quality,
        SourceQuality {
            rejected_records: 1,
            rejected_bytes: 77,
            ..SourceQuality::default()
        }
    );
    assert_eq!(
        (fixture.watermark_ms, fixture.list_spool_files(".spool").len()),
        (START_MS + 1, 1)
    );
    assert!(
        ["line 10002", invalid_row.trim_end()]
            .iter()
            .all(|text| fixture.read_reject_file().contains(text))
    );
    assert!(
        fixture
            .list_spool_files("")
            .iter()
            .all(|path| path.metadata().unwrap().permissions().mode() & 0o77 == 0)
    );
}

#[test]
fn unclosed_quote_in_a_stream_rejects_one_row() {
    let mut fixture = LiveFixture::new();
    fixture.save_all(fixture.open_stream(format!("{CSV_HEADER}\"x,\n{}", format_rows(0..40_000))));
    assert_eq!(
        (fixture.saved_byte_counts.len(), fixture.quality.rejected_records),
        (40_000, 1)
    );
}

#[test]
fn broken_connection_is_counted_and_leaves_the_others_working() {
    let mut fixture = LiveFixture::new();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut source = fixture.open_spool(LiveInputs {
        tcp_listeners: vec![listener],
        ..LiveInputs::default()
    });
    for (byte_counts, tail) in [(0..10, &[0xff; 20][..]), (10..20, &[0, 10, 0]), (20..30, &[])] {
        let record_count = byte_counts.end as usize;
        let content = [
            &fixture.exporter.encode_record_templates(),
            &fixture.encode_records(byte_counts),
            tail,
        ]
        .concat();
        let mut connection = TcpStream::connect(address).unwrap();
        connection
            .write_all(&content[..9])
            .and_then(|()| connection.write_all(&content[9..]))
            .unwrap();
        drop(connection);
        // Separate connections are read in any order.
        fixture.save_until(&mut source, |fixture| fixture.saved_byte_counts.len() >= record_count);
    }
    fixture.save_until(&mut source, |fixture| {
        fixture.saved_byte_counts.len() >= 30 && fixture.quality.undecodable_sets >= 2
    });
    fixture.stop_and_save(source);
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..30));
    assert_eq!(
        fixture.quality,
        SourceQuality {
            undecodable_sets: 2,
            ..SourceQuality::default()
        }
    );
}

#[test]
fn connection_that_a_stop_interrupts_counts_as_a_gap() {
    let mut fixture = LiveFixture::new();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut connection = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut source = fixture.open_spool(LiveInputs {
        tcp_listeners: vec![listener],
        ..LiveInputs::default()
    });
    connection
        .write_all(&[fixture.exporter.encode_record_templates(), fixture.encode_records([1])].concat())
        .unwrap();
    fixture.save_until(&mut source, |fixture| fixture.saved_byte_counts == [1]);
    drop(source);
    fixture.save_all(fixture.open_spool(LiveInputs::default()));
    assert_eq!(
        fixture.quality,
        SourceQuality {
            sequence_gaps: 1,
            ..SourceQuality::default()
        }
    );
    assert!(fixture.has_marks());
}

#[test]
fn every_datagram_is_saved_or_counted_as_dropped() {
    let mut fixture = LiveFixture::new();
    let inputs = fixture.bind_udp();
    rustix::net::sockopt::set_socket_recv_buffer_size(&inputs.udp_sockets[0], 8192).unwrap();
    fixture.send_templates();
    (0..200).for_each(|byte_count| fixture.send_records([byte_count]));
    fixture.stop_and_save(fixture.open_spool(inputs));
    assert!(fixture.quality.socket_drops > 0);
    assert_eq!(
        fixture.saved_byte_counts.len() as u64 + fixture.quality.socket_drops,
        200
    );
}

#[test]
fn overrun_tap_with_a_standby_stops_reading_once() {
    let mut fixture = LiveFixture::new();
    (fixture.options.is_standby, fixture.options.max_spool_bytes) = (true, 64 << 10);
    let mut source = fixture.open_spool(fixture.bind_udp());
    fixture.send_templates();
    // Nothing is released, so the spool fills and blocks the receiver.
    let deadline = Instant::now() + Duration::from_secs(120);
    let error = loop {
        assert!(Instant::now() < deadline, "the source reported no overrun");
        (0..20).for_each(|_| fixture.send_records(0..20));
        if let Err(error) = source.read_records(&mut BatchBuilder::new(0), usize::MAX) {
            break error;
        }
    };
    assert!(error.is::<InputOverrunError>(), "{error:#}");
    // Without a takeover, the same process continues, although its spool is still full.
    fixture.save_until(&mut fixture.resume_source(source), |fixture| {
        fixture.saved_byte_counts.len() >= 400
    });
}

#[test]
fn unlisted_exporter_is_refused_and_counted() {
    let mut fixture = LiveFixture::new();
    let source = fixture.open_spool(LiveInputs {
        allowed_exporters: vec!["127.0.0.2/32".parse().unwrap()],
        ..fixture.bind_udp()
    });
    fixture.send_templates();
    fixture.send_records([1]);
    fixture.stop_and_save(source);
    assert_eq!((fixture.saved_byte_counts.len(), fixture.quality.socket_drops), (0, 2));
}

#[test]
fn watermark_follows_the_clock_but_waits_for_templates_and_ignores_future_records() {
    let mut fixture = LiveFixture::new();
    let mut source = fixture.open_spool(fixture.bind_udp());
    let future_ms = get_time_ms() + 86_400_000;
    let message = fixture.exporter.encode_records(&[Record {
        start_ms: future_ms,
        end_ms: future_ms,
        ..create_record(5)
    }]);
    fixture
        .sender
        .send(&message)
        .and_then(|_| fixture.sender.send(b"invalid"))
        .unwrap();
    fixture.save_until(&mut source, |fixture| fixture.quality.undecodable_sets == 1);
    let received_ms = get_time_ms();
    fixture.save_until(&mut source, |_| get_time_ms() > received_ms + 2500);
    assert!(fixture.watermark_ms <= received_ms - 60_000);
    fixture.send_templates();
    fixture.save_until(&mut source, |fixture| fixture.watermark_ms > received_ms - 58_000);
    assert_eq!(fixture.saved_byte_counts, [5]);
    assert!(fixture.watermark_ms <= get_time_ms() - 60_000);
}

#[test]
fn socket_source_ends_when_its_watermark_reaches_until() {
    let mut fixture = LiveFixture::new();
    fixture.options.until_ms = Some(get_time_ms() - 59_000);
    fixture.save_all(fixture.open_spool(fixture.bind_udp()));
    assert_eq!(Some(fixture.watermark_ms), fixture.options.until_ms);
}

#[test]
fn spool_refuses_a_second_process_and_another_tap() {
    let mut fixture = LiveFixture::new();
    let describe_refusal = |fixture: &LiveFixture| {
        format!(
            "{:#}",
            SpoolSource::open(fixture.options.clone(), LiveInputs::default())
                .err()
                .unwrap()
        )
    };
    let source = fixture.open_spool(LiveInputs::default());
    assert!(describe_refusal(&fixture).contains("another process"));
    drop(source);
    fixture.options.tap_name = "other".to_owned();
    assert!(describe_refusal(&fixture).contains("tap \"link\""));
}

#[test]
fn datagrams_of_any_size_are_saved_when_their_entries_differ_in_length() {
    let mut fixture = LiveFixture::new();
    let inputs = fixture.bind_udp();
    // A port below 2^14 is stored in one byte less than an ephemeral one.
    let bind_port = |port| UdpSocket::bind(("127.0.0.1", port)).ok();
    let mut other_sender = (1 << 13..1 << 14).find_map(bind_port).unwrap();
    other_sender.connect(fixture.sender.peer_addr().unwrap()).unwrap();
    fixture.send_templates();
    for byte_counts in [0..1, 1..20, 20..700, 700..701, 701..720] {
        fixture.send_records(byte_counts);
        std::mem::swap(&mut fixture.sender, &mut other_sender);
    }
    fixture.stop_and_save(fixture.open_spool(inputs));
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..720));
    assert_eq!(fixture.quality, SourceQuality::default());
}
