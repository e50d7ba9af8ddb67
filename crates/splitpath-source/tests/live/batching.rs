//! Frames that exceed a batch, links that share a spool, and a spool on a full disk.

use crate::fixture::{LiveFixture, START_MS, create_record};
use crate::simulated_host::ManualClockHost;
use splitpath_netflow::testing::TestExporter;
use splitpath_netflow::{Exporter, LinkOptions};
use splitpath_record::{Record, Source, SourceQuality};
use splitpath_runtime::memory::DiskFaults;
use splitpath_runtime::{Limits, set_thread_limits};
use splitpath_source::live::SpoolSource;

const SENDER: Exporter = Exporter::Udp(std::net::SocketAddr::new(
    std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST),
    1,
));

#[test]
fn position_inside_a_frame_resumes_there_or_reports_the_remaining_records() {
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    for keeps_spool in [true, false] {
        let mut fixture = LiveFixture::new();
        let hosts = [0, 1].map(ManualClockHost::new);
        let (source, mut writer) = hosts[0].open_spool(&fixture.options);
        writer.append_message(SENDER, &fixture.exporter.encode_record_templates());
        writer.append_message(SENDER, &fixture.encode_records(0..1000));
        writer.sync_group().unwrap();
        fixture.save_batch(&mut fixture.resume_source(source), usize::MAX);
        assert!((1..500).contains(&fixture.saved_byte_counts.len()));
        for _ in 0..8 {
            let (source, mut writer) = hosts[usize::from(!keeps_spool)].open_spool(&fixture.options);
            writer.finish_input().unwrap();
            let mut source = fixture.resume_source(source);
            fixture.save_batch(&mut source, usize::MAX);
            source.release_saved(&fixture.position).unwrap();
        }
        assert_eq!(
            fixture.saved_byte_counts,
            Vec::from_iter(0..1000 - fixture.quality.lost_records)
        );
        assert_eq!(fixture.quality.lost_records == 0, keeps_spool);
    }
}

#[test]
fn standbys_continue_inside_a_message() {
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let messages = [
        fixture.exporter.encode_record_templates(),
        fixture.encode_records(0..900),
        fixture.encode_records(900..1800),
    ];
    let sources = [[0, 1, 2], [0, 2, 1]].map(|order| {
        let (source, mut writer) = ManualClockHost::new(order[1] as u64).open_spool(&fixture.options);
        order
            .into_iter()
            .for_each(|index| writer.append_message(SENDER, &messages[index]));
        writer.sync_group().unwrap();
        source
    });
    for source in sources.iter().cycle().take(12) {
        fixture.save_batch(&mut fixture.resume_source(source.clone()), usize::MAX);
    }
    assert_eq!(
        (fixture.saved_byte_counts, fixture.quality),
        (Vec::from_iter(0..1800), SourceQuality::default())
    );
}

#[test]
fn links_of_one_spool_resume_separately_and_the_slowest_one_keeps_its_segments() {
    let mut random = fastrand::Rng::with_seed(1);
    let host = ManualClockHost::new(0);
    let mut exporter = TestExporter::new(10, START_MS);
    let mut fixtures = [(); 3].map(|()| LiveFixture::new());
    let mut expected = [const { Vec::new() }; 3];
    let mut options = fixtures[0].options.clone();
    options.max_spool_bytes = 256 << 10;
    for run_index in 0..20 {
        // The third link is added later, and still needs no new template.
        let mappings = ["0", "1=b", "2=c"].map(|text| text.parse().unwrap());
        let mappings = &mappings[..2 + usize::from(run_index >= 10)];
        options.decode.link = LinkOptions::new("link", mappings).unwrap();
        let (source, mut writer) = host.open_spool(&options);
        if run_index == 0 {
            writer.append_message(SENDER, &exporter.encode_interface_template());
        }
        for byte_count in run_index * 400..(run_index + 1) * 400 {
            let interfaces = [random.u32(..4), random.u32(..4)];
            writer.append_message(
                SENDER,
                &exporter.encode_interface_record(&create_record(byte_count), interfaces),
            );
            assert!(writer.sync_group().unwrap());
            for index in interfaces
                .into_iter()
                .filter(|&index| (index as usize) < mappings.len())
            {
                expected[index as usize].push(byte_count);
            }
        }
        writer.finish_input().unwrap();
        for (link, fixture) in options.decode.link.split_by_link().into_iter().zip(&mut fixtures) {
            let mut source = fixture.resume_source(source.create_link_source(link));
            if run_index % 4 == 3 || random.bool() {
                fixture.save_all(source);
            } else {
                fixture.save_batch(&mut source, random.usize(1..300));
                source.release_saved(&fixture.position).unwrap();
            }
        }
    }
    assert_eq!(fixtures.map(|fixture| fixture.saved_byte_counts), expected);
    assert!(host.get_segment_bytes() < 64 << 10);
}

#[test]
fn links_share_one_decoder_and_leave_it_when_they_stall_restart_or_overflow() {
    for (seed, limit_divisor) in [(1, 1), (2, 16), (3, Limits::MAX_DIVISOR)] {
        set_thread_limits(Limits::DEFAULT.scale_down(limit_divisor));
        let mut random = fastrand::Rng::with_seed(seed);
        let host = ManualClockHost::new(0);
        let mut fixtures = [(); 3].map(|()| LiveFixture::new());
        let mut expected = [const { Vec::new() }; 3];
        let mut options = fixtures[0].options.clone();
        let mut exporter = TestExporter::new(10, START_MS);
        options.max_spool_bytes = 64 << 20;
        options.decode.link = LinkOptions::new("link", &["0", "1=b", "2=c"].map(|text| text.parse().unwrap())).unwrap();
        // Running totals are right only with the state from all earlier records, also those of other links.
        options.decode.exporter.has_running_totals = true;
        let (source, mut writer) = host.open_spool(&options);
        let links = options.decode.link.split_by_link();
        let mut sources =
            [0, 1, 2].map(|index| fixtures[index].resume_source(source.create_link_source(links[index].clone())));
        writer.append_message(SENDER, &exporter.encode_interface_template());
        let mut totals = [0; 4];
        let mut shared_round_count = 0;
        for round in 0..1500 {
            for _ in 0..if round % 100 == 50 { 300 } else { 3 } {
                let interfaces = [random.u32(..4), random.u32(..4)];
                let byte_count = random.u64(1..1000);
                totals[interfaces[0] as usize] += byte_count;
                let record = Record {
                    byte_count: totals[interfaces[0] as usize],
                    ..create_record(0)
                };
                let mut message = exporter.encode_interface_record(&record, interfaces);
                // Padding fills several segments, so that links resume from the group's snapshots.
                message.resize(4000, 0);
                message[2..4].copy_from_slice(&4000u16.to_be_bytes());
                writer.append_message(SENDER, &message);
                interfaces
                    .iter()
                    .filter(|&&index| index < 3)
                    .for_each(|&index| expected[index as usize].push(byte_count));
            }
            assert!(writer.sync_group().unwrap());
            let stalled_count = usize::from((200..1300).contains(&round));
            for (fixture, source) in fixtures.iter_mut().zip(&mut sources).skip(stalled_count) {
                if random.u32(..150) == 0 {
                    source.resume_from(&fixture.position, fixture.watermark_ms).unwrap();
                }
                fixture.save_batch(source, usize::MAX);
                source.release_saved(&fixture.position).unwrap();
            }
            shared_round_count += usize::from(sources.iter().all(SpoolSource::is_decoder_shared));
        }
        assert!(shared_round_count > 1000, "seed {seed}: {shared_round_count}");
        writer.finish_input().unwrap();
        for ((mut fixture, source), mut expected) in fixtures.into_iter().zip(sources).zip(expected) {
            fixture.save_all(source);
            expected.sort();
            assert!(
                fixture.saved_byte_counts == expected && !fixture.quality.has_loss(),
                "seed {seed}"
            );
        }
        assert!(host.get_segment_bytes() < 20 << 20);
    }
}

#[tokio::test(start_paused = true)]
async fn links_that_take_over_at_different_messages_share_one_decoder_again() {
    let mut fixtures = [(); 2].map(|()| LiveFixture::new());
    let mut options = fixtures[0].options.clone();
    options.is_standby = true;
    options.decode.link = LinkOptions::new("link", &["0", "1=b"].map(|text| text.parse().unwrap())).unwrap();
    let links = options.decode.link.split_by_link();
    let mut exporter = TestExporter::new(10, START_MS);
    let mut messages = vec![exporter.encode_interface_template()];
    messages.extend((0..40).map(|byte_count| exporter.encode_interface_record(&create_record(byte_count), [0, 1])));
    let hosts = [0, 1].map(ManualClockHost::new);
    let [(active, _), (standby, mut writer)] = hosts.each_ref().map(|host| {
        let (source, mut writer) = host.open_spool(&options);
        messages
            .iter()
            .for_each(|message| writer.append_message(SENDER, message));
        assert!(host.sync_input(&mut writer));
        (source, writer)
    });
    let mut sources = [0, 1].map(|index| {
        let fixture = &mut fixtures[index];
        fixture.save_batch(
            &mut fixture.resume_source(active.create_link_source(links[index].clone())),
            10 + 10 * index,
        );
        fixture.resume_source(standby.create_link_source(links[index].clone()))
    });
    tokio::time::advance(std::time::Duration::from_secs(10)).await;
    assert!(hosts[1].sync_input(&mut writer));
    for (fixture, source) in fixtures.iter_mut().zip(&mut sources) {
        fixture.save_batch(source, usize::MAX);
        assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..40));
        assert!(source.is_decoder_shared());
    }
}

#[test]
fn small_spool_continues_on_a_disk_that_another_spool_has_filled() {
    let mut fixture = LiveFixture::new();
    let host = ManualClockHost::new(0);
    host.disk.set_faults(DiskFaults {
        capacity_bytes: Some(3 << 19),
        ..DiskFaults::default()
    });
    let (_busy_source, mut busy_writer) = host.open_spool(&fixture.options);
    while host.sync_input(&mut busy_writer) {
        busy_writer.append_message(SENDER, &fixture.encode_records(0..100));
    }
    assert!(host.get_segment_bytes() < fixture.options.max_spool_bytes);
    fixture.options.spool_directory.set_file_name("late");
    let (source, mut writer) = host.open_spool(&fixture.options);
    assert!(host.sync_input(&mut writer));
    fixture.save_batch(&mut fixture.resume_source(source), 1);
    assert!(fixture.watermark_ms >= START_MS - fixture.options.max_delay_ms);
}
