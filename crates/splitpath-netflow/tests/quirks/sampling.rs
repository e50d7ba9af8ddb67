//! Sampling rates and their scopes.

use crate::fixture::*;

#[test]
fn sampled_records_are_scaled_and_marked() {
    for (options, expected) in [
        (&[(143, 1), (305, 1), (306, 9)][..], (70, true)),
        (&[(143, 1), (305, 1), (306, 0)], (7, false)),
        (&[(143, 1), (34, 1000)], (7000, true)),
        (&[(143, 1), (305, 1000), (304, 3), (309, 1), (310, 1000)], (7000, true)),
        (&[(143, 1), (304, 2), (307, 10), (308, 90)], (70, true)),
        (&[(143, 1), (304, 4), (311, 0.001f64.to_bits())], (7000, true)),
        (&[(143, 1), (34, 0), (305, 1), (306, 9)], (70, true)),
        (&[(143, 1), (309, 2), (310, 6)], (21, true)),
    ] {
        let mut fixture = CollectorFixture::new(10);
        fixture.send_options(&encode_integers(options));
        assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 7)], &[])), [expected]);
        assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 7), (34, 2)], &[])), [(14, true)]);
        fixture.collector.settings.options.sampling_interval = 1.try_into().ok();
        assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 7)], &[])), [(7, expected.1)]);
        assert_eq!(fixture.has_alarm("differs from --sampling-interval"), expected.1);
    }
}

#[test]
fn doubtful_rate_gives_estimates_and_an_alarm() {
    for (fields, expected_bytes, expected_alarm) in [
        (&[(34, 1000u32.swap_bytes().into())][..], 7000, "little-endian"),
        (&[(34, 1024u32.swap_bytes().into())], 7168, "little-endian"),
        (&[(34, u32::MAX.into())], 7, "exceeds 65,536"),
        (&[(390, 1), (396, 1), (397, 63)], 7, "flow sampling"),
        (&[(304, 6), (331, 0), (332, 1023)], 7, "hash-based"),
    ] {
        for is_in_options in [false, true] {
            let mut fixture = CollectorFixture::new(10);
            let mut flow = vec![(1, 7)];
            match is_in_options {
                true => fixture.send_options(&encode_integers(&[&[(149, 0)], fields].concat())),
                false => flow.extend(fields),
            }
            assert_eq!(fixture.decode_bytes(&flow), [(expected_bytes, true)], "{fields:?}");
            assert!(fixture.has_alarm(expected_alarm), "{fields:?}");
        }
    }
}

#[test]
fn records_before_the_announcement_of_their_rate_are_marked() {
    for (options_domain, interval) in [(0, 1), (0, 1000), (6, 1000)] {
        let mut fixture = CollectorFixture::new(9);
        for _ in 0..2 {
            let export_ms = u64::from(fixture.exporter.export_seconds) * 1000;
            assert_eq!(fixture.decode_bytes(&[(1, 7), (153, export_ms)]), [(7, false)]);
            fixture.exporter.export_seconds += 600;
        }
        fixture.exporter.domain = options_domain;
        (0..2).for_each(|_| fixture.send_options(&encode_integers(&[(1, 0), (34, interval)])));
        // The mark, and the estimate of each of its intervals.
        let ranges_ms = [0..600_001, 0..300_000, 300_000..600_000, 600_000..900_000]
            .map(|range| NOW_MS + range.start..NOW_MS + range.end);
        let expected = Vec::from_iter(ranges_ms.into_iter().filter(|_| interval > 1));
        assert_eq!(fixture.results.quality.estimated_bytes > 0, interval > 1);
        assert_eq!(fixture.results.loss_times_ms, expected);
        assert_eq!(fixture.has_alarm("announced after"), interval > 1);
    }
}

#[test]
fn record_waits_for_its_sampler_and_is_never_exact_without_it() {
    let mut fixture = CollectorFixture::new(9);
    assert_eq!(
        [0, 3, 4].map(|sampler| fixture.decode_flow(&[(1, 7), (48, sampler)], &[]).len()),
        [1, 0, 0]
    );
    fixture.send_options(&encode_integers(&[(1, 0), (48, 3), (50, 100)]));
    fixture.advance_clock(1000);
    assert_eq!(list_bytes(&fixture.results.records), [(700, true)]);
    fixture.advance_clock(1_800_000);
    assert_eq!(list_bytes(&fixture.results.records), [(700, true), (7, true)]);
}

#[test]
fn sampling_template_without_a_record_delays_briefly_and_marks_estimates() {
    let mut fixture = CollectorFixture::new(9);
    fixture.send_template(257, 1, &encode_integers(&[(1, 0), (34, 0)]));
    assert!(fixture.decode_flow(&[(1, 7)], &[]).is_empty());
    assert_eq!(fixture.advance_clock(10_000), NOW_MS + 10_000);
    assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 8)], &[])), [(7, true), (8, true)]);
}

#[test]
fn process_wide_options_apply_to_other_domains_only_of_that_process() {
    let mut fixture = CollectorFixture::new(9);
    assert_eq!(fixture.decode_bytes(&[(1, 7), (48, 4)]), []);
    fixture.exporter.domain = 6;
    fixture.send_options(&encode_integers(&[(1, 1), (48, 4), (50, 1000)]));
    fixture.send_options(&[
        encode_integer(0, 1, 4, 1),
        encode_integer(0, 95, 8, 69),
        encode_text(0, 96, b"BitTorrent"),
    ]);
    assert_eq!(fixture.release_bytes(), [(7000, true)]);
    fixture.exporter.domain = 0;
    assert_eq!(
        fixture.decode_flow(&[(1, 7), (48, 4), (95, 69)], &[])[0].app_protocol,
        b"bittorrent"
    );
    (fixture.port, fixture.exporter.sequence) = (2, 0);
    assert_eq!(fixture.decode_bytes(&[(1, 7)]), [(7, false)]);
}

#[test]
fn options_apply_to_their_scope() {
    let mut fixture = CollectorFixture::new(10);
    for options in [&[(145, 256), (34, 10)], &[(145, 300), (34, 1000)], &[(149, 0), (34, 5)]] {
        fixture.send_options(&encode_integers(options));
    }
    assert_eq!(fixture.decode_bytes(&[(1, 7)]), [(70, true)]);
    fixture.exporter.domain = 1;
    assert_eq!(fixture.decode_bytes(&[(1, 7)]), [(7, false)]);

    let mut fixture = CollectorFixture::new(9);
    for [interface, direction, interval] in [[1, 0, 10], [1, 1, 20], [2, 0, 30]] {
        fixture.send_options(&encode_integers(&[(2, interface), (61, direction), (34, interval)]));
    }
    for [ingress, egress, direction, expected] in [[1, 2, 0, 10], [2, 1, 1, 20], [2, 1, 0, 30]] {
        assert_eq!(
            fixture.decode_bytes(&[(1, 1), (10, ingress), (14, egress), (61, direction)]),
            [(expected, true)]
        );
    }
    fixture.decode_bytes(&[(1, 1), (10, 3)]);
    assert_eq!(
        (fixture.release_bytes(), fixture.has_alarm("--sampling-interval")),
        (vec![(1, true)], true)
    );
}

#[test]
fn restarted_exporter_keeps_its_rate_until_it_announces_another() {
    for (new_interval, expected) in [(None, 70), (Some(100), 700)] {
        let mut fixture = CollectorFixture::new(10);
        fixture.send_options(&encode_integers(&[(144, 1), (34, 10)]));
        fixture.decode_bytes(&[(1, 7)]);
        (fixture.exporter.sequence, fixture.exporter.export_seconds) = (0, fixture.exporter.export_seconds + 5);
        assert_eq!(fixture.decode_bytes(&[(1, 7)]), []);
        if let Some(interval) = new_interval {
            fixture.send_options(&encode_integers(&[(144, 1), (34, interval)]));
        }
        assert_eq!(fixture.release_bytes(), [(expected, true)]);
    }
}
