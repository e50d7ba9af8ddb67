//! Seeded exports in which two classes of an interface pair have equal or distinct packets.

use fastrand::Rng;
use splitpath_netflow::{LinkFindings, LinkOptions, LinkSelector, MeteringPoint, Observation, RunBuffer};
use splitpath_record::Record;
use std::collections::BTreeSet;

const START_MS: u64 = 1_700_000_100_000;
const FLOW_COUNT: u64 = 1200;
const SEED_COUNT: u64 = 200;

/// The second at which a flow begins, and whether the egress meter reports it, as a reverse half.
type MeteredFlow = (u64, bool);

struct Export {
    has_nat: bool,
    flows: Vec<MeteredFlow>,
}

impl Export {
    /// `is_reported` selects the records. The meters lag by up to `max_delay` seconds.
    fn generate(random: &mut Rng, max_delay: u64, is_reported: fn(&MeteredFlow) -> bool) -> Self {
        let delays = [random.u64(..max_delay), random.u64(..max_delay)];
        let flows = (0..FLOW_COUNT).flat_map(|second| [(second, false), (second, true)]);
        let mut flows = Vec::from_iter(flows.filter(is_reported));
        flows.sort_by_key(|&(second, is_egress)| second + delays[usize::from(is_egress)]);
        Self {
            has_nat: random.bool(),
            flows,
        }
    }

    /// Returns the counted records and the marked seconds.
    fn select_flows(&self, selector: &mut LinkSelector, random: &mut Rng) -> (Vec<MeteredFlow>, BTreeSet<u64>) {
        let options = LinkOptions::new("a", &["1".parse().unwrap()]).unwrap();
        let (mut buffer, mut findings) = (RunBuffer::default(), LinkFindings::default());
        let mut select_flow = |selector: &mut LinkSelector, (second, is_egress): MeteredFlow| {
            let mut record = Record {
                start_ms: START_MS + second * 1000,
                end_ms: START_MS + second * 1000 + 300,
                byte_count: 1000,
                ..Record::default()
            };
            record.source.port = 1024 + second as u16;
            record.destination.port = u16::from(is_egress && self.has_nat);
            let observation = Observation {
                ingress_interface: Some(1),
                egress_interface: Some(2),
                metering_point: Some([MeteringPoint::Ingress, MeteringPoint::Egress][usize::from(is_egress)]),
                is_reverse: is_egress,
                ..Observation::default()
            };
            let (run, mut is_counted) = (buffer.create_run(&record, &observation), false);
            selector.select_records(&options, None, &run, &mut findings, |run| {
                is_counted |= !run.rows.is_empty()
            });
            is_counted
        };
        let counted = Vec::from_iter(self.flows.iter().copied().filter(|&flow| {
            if random.u32(..300) == 0 {
                *selector = postcard::from_bytes(&postcard::to_vec(selector).unwrap()).unwrap();
            }
            select_flow(selector, flow)
        }));
        let marks = findings.take_qualities().map(|dated| dated.time_ms);
        let to_second = |time_ms: u64| time_ms.saturating_sub(START_MS) / 1000;
        (
            counted,
            marks
                .flat_map(|time_ms| to_second(time_ms.start)..to_second(time_ms.end))
                .collect(),
        )
    }

    /// Asserts that each flow counts once or is marked, and that no mark follows `max_marked_second`.
    fn assert_exact(&self, selector: &mut LinkSelector, max_marked_second: Option<u64>, seed: u64) -> Vec<MeteredFlow> {
        let (counted, marked_seconds) = self.select_flows(selector, &mut Rng::with_seed(seed));
        assert!(
            marked_seconds.last().copied() <= max_marked_second,
            "seed {seed}: {marked_seconds:?}"
        );
        for (second, _) in self.flows.iter().filter(|(second, _)| !marked_seconds.contains(second)) {
            let count = counted.iter().filter(|flow| flow.0 == *second).count();
            assert_eq!(count, 1, "seed {seed}: the flow of second {second}");
        }
        counted
    }
}

#[test]
fn equal_and_distinct_classes_count_once_also_when_sent_again() {
    for seed in 0..SEED_COUNT {
        let is_reported: fn(&MeteredFlow) -> bool = match seed % 2 {
            0 => |_| true,
            _ => |&(second, is_egress)| is_egress == (second % 2 == 0),
        };
        let export = Export::generate(&mut Rng::with_seed(seed), 50, is_reported);
        let mut selector = LinkSelector::default();
        let [first, second] = [(); 2].map(|()| export.assert_exact(&mut selector, None, seed));
        assert_eq!(first, second, "seed {seed}");
    }
}

#[test]
fn chance_merge_is_undone_and_marked() {
    for seed in 0..SEED_COUNT {
        let mut random = Rng::with_seed(seed);
        // Only the first flow has a record in both classes.
        let mut export = Export::generate(&mut random, 50, |&(second, is_egress)| {
            second == 0 || is_egress == (second % 2 == 0)
        });
        export.has_nat = true;
        let mut selector = LinkSelector::default();
        export.assert_exact(&mut selector, Some(800), seed);
    }
}

#[test]
fn classes_merge_if_input_begins_between_two_copies() {
    for seed in 0..SEED_COUNT {
        let mut random = Rng::with_seed(seed);
        let mut export = Export::generate(&mut random, 150, |_| true);
        export.flows.drain(..random.usize(..400));
        export.assert_exact(&mut LinkSelector::default(), Some(600), seed);
    }
}
