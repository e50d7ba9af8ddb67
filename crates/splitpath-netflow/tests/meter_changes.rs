//! Seeded histories of two meters: each minute without a mark is exact, and two uninterrupted meters cause no mark.

use fastrand::Rng;
use splitpath_netflow::{LinkFindings, LinkOptions, LinkSelector, MeteringPoint, Observation, RunBuffer};
use splitpath_record::Record;
use std::collections::BTreeSet;

const START_MS: u64 = 1_700_000_100_000;
const MINUTE_MS: u64 = 60_000;
const MINUTE_COUNT: u64 = 100;
const SEED_COUNT: u64 = 150;
const POINTS: [MeteringPoint; 2] = [MeteringPoint::Ingress, MeteringPoint::Egress];

/// The second at which a flow begins, and the index of the meter in `POINTS`.
type MeteredFlow = (u64, usize);

/// Returns the records of each minute of export. Unless `is_healthy`, either meter is absent at random times.
fn generate_export(random: &mut Rng, is_healthy: bool) -> Vec<Vec<MeteredFlow>> {
    let delays = [random.u64(..50), random.u64(..50)];
    let export_period = random.u64(1..30);
    let (mut flows, mut absent_index, mut next_change) = (Vec::new(), 2, 0);
    for second in 0..MINUTE_COUNT * 60 {
        // A change within a timeout of either end of the input cannot be told from the lag between the meters.
        if !is_healthy && second == next_change && second < (MINUTE_COUNT - 15) * 60 {
            absent_index = random.usize(..3);
            let max_duration = if random.bool() { 300 } else { 1800 };
            next_change = (second + random.u64(45..max_duration)).max(8 * 60);
        }
        flows.extend(
            (0..2)
                .filter(|&index| index != absent_index)
                .map(|index| (second, index)),
        );
    }
    let get_export_second = |(second, index): MeteredFlow| second.next_multiple_of(export_period) + delays[index];
    flows.sort_by_key(|&flow| (get_export_second(flow), flow.1));
    let minutes = flows.chunk_by(|&left, &right| get_export_second(left) / 60 == get_export_second(right) / 60);
    minutes.map(Vec::from).collect()
}

#[derive(Default)]
struct SavedOutput {
    flows: Vec<MeteredFlow>,
    marked_minutes: BTreeSet<u64>,
}

impl SavedOutput {
    fn add_marks(&mut self, findings: &mut LinkFindings) {
        for time_ms in findings.take_qualities().map(|dated| dated.time_ms) {
            let [first, last] = [time_ms.start, time_ms.end - 1].map(|ms| ms.saturating_sub(START_MS) / MINUTE_MS);
            self.marked_minutes.extend(first..=last);
        }
    }

    fn send_file(&mut self, selector: &mut LinkSelector, flows: &[MeteredFlow]) {
        select_flows(selector, flows, Some(self));
        let mut findings = LinkFindings::default();
        selector.finish_file(&mut findings);
        selector.discard_held_copies();
        self.add_marks(&mut findings);
        restart_selector(selector);
    }

    fn assert_exact_or_marked(&self, is_healthy: bool, seed: u64) {
        assert!(
            !is_healthy || self.marked_minutes.is_empty(),
            "seed {seed}: {:?}",
            self.marked_minutes
        );
        let mut counts = [0; MINUTE_COUNT as usize * 60];
        self.flows.iter().for_each(|&(second, _)| counts[second as usize] += 1);
        for (second, count) in (0..).zip(counts) {
            assert!(
                count == 1 || self.marked_minutes.contains(&(second / 60)),
                "seed {seed}: the flow of second {second} counts {count} times"
            );
        }
    }
}

/// Without `output`, the selector is that of a standby.
fn select_flows(selector: &mut LinkSelector, flows: &[MeteredFlow], output: Option<&mut SavedOutput>) {
    select_runs(selector, flows, [1, 1, 7, 64][flows.len() % 4], output);
}

fn select_runs(
    selector: &mut LinkSelector,
    flows: &[MeteredFlow],
    run_length: usize,
    mut output: Option<&mut SavedOutput>,
) {
    let options = LinkOptions::new("a", &["1".parse().unwrap()]).unwrap();
    let (mut buffer, mut findings) = (RunBuffer::default(), LinkFindings::default());
    let create_record = |&(second, index): &MeteredFlow| {
        let start_ms = START_MS + second * 1000 + index as u64;
        let record = Record {
            start_ms,
            end_ms: start_ms + 500,
            byte_count: 1,
            ..Record::default()
        };
        let observation = Observation {
            ingress_interface: Some(1),
            egress_interface: Some(2),
            metering_point: Some(POINTS[index]),
            ..Observation::default()
        };
        (record, observation)
    };
    for records in Vec::from_iter(flows.iter().map(create_record)).chunks(run_length) {
        let run = buffer.create_long_run(records);
        match &mut output {
            None => selector.follow_records(&options, &run),
            Some(output) => selector.select_records(&options, None, &run, &mut findings, |run| {
                let offsets_ms = run.iter_records().map(|record| record.start_ms - START_MS);
                output
                    .flows
                    .extend(offsets_ms.map(|ms| (ms / 1000, ms as usize % 1000)));
            }),
        }
    }
    if let Some(output) = output {
        output.add_marks(&mut findings);
    }
}

fn restart_selector(selector: &mut LinkSelector) {
    *selector = postcard::from_bytes(&postcard::to_vec(selector).unwrap()).unwrap();
}

#[test]
fn files_are_exact_or_marked_in_any_order_and_when_sent_again() {
    for seed in 0..SEED_COUNT {
        let (mut random, is_healthy) = (Rng::with_seed(seed), seed % 3 == 0);
        let export = generate_export(&mut random, is_healthy);
        let mut files = Vec::from_iter(export.chunks(random.usize(3..30)).map(<[_]>::concat));
        let (mut selector, mut output) = (LinkSelector::default(), SavedOutput::default());
        for round in 0..3 {
            if random.bool() {
                random.shuffle(&mut files);
            }
            let is_withdrawn = random.bool();
            if is_withdrawn {
                output = SavedOutput::default();
            }
            files.iter().for_each(|file| output.send_file(&mut selector, file));
            if round > 0 && !is_withdrawn {
                // The comparison with saved records removes equal ones.
                output.flows.sort_unstable();
                output.flows.dedup();
            }
            output.assert_exact_or_marked(is_healthy, seed);
        }
    }
}

#[test]
fn counted_flows_and_marks_do_not_depend_on_the_length_of_runs() {
    for seed in 0..SEED_COUNT {
        let flows = generate_export(&mut Rng::with_seed(seed), seed % 3 == 0).concat();
        let [expected, results @ ..] = [1, 2, 5, 64].map(|run_length| {
            let mut output = SavedOutput::default();
            select_runs(&mut LinkSelector::default(), &flows, run_length, Some(&mut output));
            output.flows.sort_unstable();
            (output.flows, output.marked_minutes)
        });
        assert!(results.iter().all(|result| *result == expected), "seed {seed}");
    }
}

#[test]
fn live_input_is_exact_or_marked_across_restarts_and_takeovers() {
    for seed in 0..SEED_COUNT {
        let (mut random, is_healthy) = (Rng::with_seed(seed), seed % 3 == 0);
        let [mut active, mut standby] = <[LinkSelector; 2]>::default();
        let (mut output, mut missed_count) = (SavedOutput::default(), 0);
        // The standby follows these later, even after its takeover. `None` is a message that it has missed.
        let mut backlog = Vec::new();
        let flows = generate_export(&mut random, is_healthy).concat();
        for message in flows.chunks(20) {
            select_flows(&mut active, message, Some(&mut output));
            backlog.push((missed_count == 0).then_some(message));
            missed_count -= missed_count.min(1);
            let event = random.u32(..100);
            match event {
                0 => missed_count = random.u32(1..100),
                1 | 2 => missed_count = 1,
                3 => (standby, backlog) = Default::default(),
                4 => [&mut active, &mut standby].into_iter().for_each(restart_selector),
                5..20 => {
                    let is_takeover = event < 8;
                    match is_takeover {
                        true => standby.set_counted_points(&active.list_counted_points()),
                        false => standby.follow_counted_points(&active.list_counted_points()),
                    }
                    for message in backlog.drain(..) {
                        match message {
                            Some(flows) => select_flows(&mut standby, flows, None),
                            None => standby.follow_gap(),
                        }
                    }
                    if is_takeover {
                        std::mem::swap(&mut active, &mut standby);
                    }
                }
                _ => {}
            }
        }
        output.assert_exact_or_marked(is_healthy, seed);
    }
}

#[test]
fn resent_file_is_marked_only_at_its_change_of_meter() {
    let flows = (0..MINUTE_COUNT * 60).flat_map(|second| [(second, 0), (second, 1)]);
    let flows = Vec::from_iter(flows.filter(|&(second, index)| index == 1 || second < 30 * 60 + 30));
    let mut selector = LinkSelector::default();
    for _ in 0..2 {
        let mut output = SavedOutput::default();
        output.send_file(&mut selector, &flows);
        output.assert_exact_or_marked(false, 0);
        assert_eq!(output.marked_minutes, [30].into());
    }
}
