//! Each link of a link group gets what its own decoder would give it.

use crate::fixture::{LiveFixture, START_MS};
use crate::message_runs::{assert_same_result, list_proven_numbers};
use crate::simulated_host::ManualClockHost;
use fastrand::Rng;
use splitpath_netflow::testing::{TestExporter, encode_set};
use splitpath_netflow::{Exporter, InterfaceMapping, LinkOptions};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Assumption, SequenceSet, Source};
use splitpath_runtime::{Limits, set_thread_limits};
use splitpath_source::live::{LiveOptions, SpoolSource};
use std::collections::BTreeMap;

const LINK_COUNT: usize = 6;
const TEMPLATE_ID: u16 = 256;
/// Interfaces, `flowDirection`, addresses, ports, protocol, times and counters.
const FIELDS: [(u16, u16); 12] = [
    (10, 4),
    (14, 4),
    (61, 1),
    (8, 4),
    (12, 4),
    (7, 2),
    (11, 2),
    (4, 1),
    (152, 8),
    (153, 8),
    (1, 8),
    (2, 8),
];

type Datagram = (Exporter, Vec<u8>);

fn get_sender(router_index: usize) -> Exporter {
    Exporter::Udp(([192, 0, 2, 1 + router_index as u8], 4739).into())
}

/// The first router has the interfaces 1 to 5, and the second has the last link.
fn create_options(fixture: &LiveFixture) -> LiveOptions {
    let mappings = Vec::from_iter((0..LINK_COUNT).map(|index| {
        let text = format!("192.0.2.{}/{}=link{index}", 1 + index / 5, 1 + index);
        text.parse::<InterfaceMapping>().unwrap()
    }));
    let mut options = fixture.options.clone();
    options.max_spool_bytes = 4 << 20;
    options.decode.link = LinkOptions::new("link0", &mappings).unwrap();
    options
}

/// Returns the datagrams of two routers for three intervals. The domains 0 and 1 of each meter on ingress, and the
/// domain 2 has the egress copies. `seed % 4` selects loss, unknown interfaces on one link or on none, or no fault.
fn generate_export(seed: u64) -> Vec<Datagram> {
    let mut random = Rng::with_seed(seed);
    let version = [10, 10, 9][seed as usize % 3];
    let mut exporters = [(); 2].map(|()| {
        [0, 1, 2].map(|domain| TestExporter {
            domain,
            ..TestExporter::new(version, START_MS)
        })
    });
    let mut datagrams = Vec::new();
    for (router_index, domains) in exporters.iter_mut().enumerate() {
        for exporter in domains {
            let template = exporter.encode_template(TEMPLATE_ID, 0, &FIELDS.map(|(id, length)| (0, id, length)));
            datagrams.push((get_sender(router_index), exporter.encode_message(&template, 0)));
        }
    }
    for index in 0..900 {
        let elapsed_ms = index / 30 * (INTERVAL_MS / 10);
        let router_index = random.usize(..4) / 3;
        let rows = Vec::from_iter((0..random.usize(1..12)).map(|_| {
            let mut interfaces = [random.u32(1..8), random.u32(1..8)];
            match seed % 4 {
                1 if random.u8(..4) == 0 => interfaces = [2, 0],
                2 if random.u8(..4) == 0 => interfaces = [0, 7],
                _ => {}
            }
            let end_ms = START_MS + elapsed_ms - random.u64(..2000);
            let start_ms = end_ms - [random.u64(..60_000), 2 * INTERVAL_MS][usize::from(random.u8(..100) == 0)];
            let key = [random.u32(..), random.u32(..), random.u32(..)].map(u32::to_be_bytes);
            let values = [start_ms, end_ms, random.u64(1000..100_000), 20].map(u64::to_be_bytes);
            let rest = [key.as_flattened(), &[17], values.as_flattened()].concat();
            (interfaces.map(u32::to_be_bytes).concat(), rest)
        }));
        let mut domains = [random.usize(..2), 2];
        random.shuffle(&mut domains);
        for domain in domains {
            let exporter = &mut exporters[router_index][domain];
            exporter.export_seconds = ((START_MS + elapsed_ms) / 1000) as u32;
            exporter.uptime_ms = (elapsed_ms + index % 30) as u32;
            let direction = [u8::from(domain == 2)];
            let content = Vec::from_iter((rows.iter()).flat_map(|(path, rest)| [path, &direction[..], rest].concat()));
            let message = exporter.encode_message(&encode_set(TEMPLATE_ID, &content), rows.len());
            if !seed.is_multiple_of(4) || random.u8(..100) > 0 {
                datagrams.push((get_sender(router_index), message));
            }
        }
    }
    datagrams
}

/// Saves `datagrams` in deliveries of `delivery_length`. A link restarts before a read if `is_restarted` returns true,
/// and then has its own decoder. Returns each link's result, and the number of reads with a shared decoder.
fn save_export(
    datagrams: &[Datagram],
    delivery_length: usize,
    mut is_restarted: impl FnMut() -> bool,
) -> ([LiveFixture; LINK_COUNT], usize) {
    let mut fixtures = [(); LINK_COUNT].map(|()| LiveFixture::new());
    let options = create_options(&fixtures[0]);
    let host = ManualClockHost::new(0);
    let (source, mut writer) = host.open_spool(&options);
    let links = options.decode.link.split_by_link().into_iter().zip(&fixtures);
    let mut sources: Vec<SpoolSource> =
        Vec::from_iter(links.map(|(link, fixture)| fixture.resume_source(source.create_link_source(link))));
    let mut shared_count = 0;
    for delivery in [&[][..]].into_iter().chain(datagrams.chunks(delivery_length)) {
        (delivery.iter()).for_each(|(sender, message)| writer.append_message(*sender, message));
        assert!(writer.sync_group().unwrap());
        for (fixture, source) in fixtures.iter_mut().zip(&mut sources) {
            if is_restarted() {
                source.resume_from(&fixture.position, fixture.watermark_ms).unwrap();
            }
            shared_count += usize::from(source.is_decoder_shared());
            fixture.save_batch(source, usize::MAX);
            source.release_saved(&fixture.position).unwrap();
        }
    }
    writer.finish_input().unwrap();
    (fixtures.iter_mut().zip(sources)).for_each(|(fixture, source)| fixture.save_all(source));
    (fixtures, shared_count)
}

/// Returns the intervals to which each assumption applies. Of two meters, the later one states it for its stream.
fn list_assumed_intervals(fixture: &LiveFixture) -> BTreeMap<Assumption, SequenceSet> {
    let mut assumed = BTreeMap::<_, SequenceSet>::new();
    for stated in &fixture.evidence.assumptions {
        let time_ms = &stated.record_time_ms;
        (assumed.entry(stated.value).or_default())
            .insert_range(time_ms.start / INTERVAL_MS..time_ms.end.div_ceil(INTERVAL_MS));
    }
    assumed
}

#[test]
fn shared_decoder_gives_each_link_the_records_ranges_and_marks_of_its_own() {
    for seed in 0..12 {
        let (datagrams, mut random) = (generate_export(seed), Rng::with_seed(seed));
        let delivery_length = [37, 400][seed as usize / 6];
        let (expected, shared_count) = save_export(&datagrams, delivery_length, || true);
        assert_eq!(shared_count, 0);
        // Unknown interfaces mark the first router's links, except the one that has their other interface.
        if let fault @ (1 | 2) = seed % 4 {
            let is_marked = |index: usize| expected[index].quality.loss_marks > 0;
            assert_eq!([1, 2].map(is_marked), [fault == 2, true], "seed {seed}");
        }
        for restart_period in [u32::MAX, 8] {
            let (actual, shared_count) = save_export(&datagrams, delivery_length, || random.u32(..restart_period) == 0);
            assert!(shared_count > datagrams.len() / delivery_length * LINK_COUNT / 2);
            for (index, (actual, expected)) in actual.iter().zip(&expected).enumerate() {
                let description = format!("seed {seed}, link {index}, restart_period {restart_period}");
                assert_same_result(actual, expected, &description);
                assert_eq!(
                    actual.quality.filtered_bytes, expected.quality.filtered_bytes,
                    "{description}"
                );
                assert_eq!(
                    list_assumed_intervals(actual),
                    list_assumed_intervals(expected),
                    "{description}"
                );
            }
        }
    }
}

#[test]
fn links_share_one_decoder_in_the_backlog_of_earlier_runs() {
    for seed in [3, 5, 7] {
        let datagrams = generate_export(seed);
        set_thread_limits(Limits::DEFAULT);
        let (expected, _) = save_export(&datagrams, 400, || true);
        set_thread_limits(Limits::DEFAULT.scale_down(64));
        let mut fixtures = [(); LINK_COUNT].map(|()| LiveFixture::new());
        let options = create_options(&fixtures[0]);
        let (host, mut random) = (ManualClockHost::new(0), Rng::with_seed(seed));
        let mut shared_count = 0;
        // The first run saves nothing, and the second only a part of its backlog.
        for (run_datagrams, round_count) in datagrams.chunks(datagrams.len().div_ceil(3)).zip([0, 3, usize::MAX]) {
            let (source, mut writer) = host.open_spool(&options);
            for delivery in run_datagrams.chunks(50) {
                (delivery.iter()).for_each(|(sender, message)| writer.append_message(*sender, message));
                assert!(writer.sync_group().unwrap());
            }
            writer.finish_input().unwrap();
            let links = options.decode.link.split_by_link().into_iter().zip(&fixtures);
            let mut sources =
                Vec::from_iter(links.map(|(link, fixture)| fixture.resume_source(source.create_link_source(link))));
            for _ in 0..round_count {
                let mut is_finished = true;
                for (fixture, source) in fixtures.iter_mut().zip(&mut sources) {
                    shared_count += usize::from(source.is_decoder_shared() && source.is_in_earlier_run());
                    is_finished &= fixture.save_batch(source, random.usize(500..1000));
                    source.release_saved(&fixture.position).unwrap();
                }
                if is_finished {
                    break;
                }
            }
        }
        assert!(shared_count >= LINK_COUNT, "seed {seed}: {shared_count}");
        for (actual, expected) in fixtures.iter().zip(&expected) {
            assert!(actual.saved_byte_counts == expected.saved_byte_counts, "seed {seed}");
            // Other deliveries can make another meter the counted one, whose messages then have the records.
            let list_numbers =
                |fixture| Vec::from_iter(list_proven_numbers(fixture).into_values().map(|[numbers, _]| numbers));
            assert_eq!(list_numbers(actual), list_numbers(expected), "seed {seed}");
        }
    }
}
