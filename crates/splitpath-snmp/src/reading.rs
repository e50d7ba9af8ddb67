//! Turns the polls around two interval boundaries into a sample.

use splitpath_record::CounterSample;

/// More than an interface counts in an interval, and so little of 2^64 that no reset looks like such a wrap.
const MAX_INCREASE: u64 = 1 << 54;

/// One poll of one interface. The arrays have the inbound value first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Reading {
    pub time_ms: u64,
    /// `sysUpTime`.
    pub uptime_ticks: u32,
    /// `ifCounterDiscontinuityTime`, if the router has it.
    pub discontinuity_ticks: Option<u32>,
    pub octets: [u64; 2],
    pub packets: Option<[u64; 2]>,
    pub has_confirmed_name: bool,
    /// Whether it has the confirmed or the stored name. `None` if the router returns no name.
    pub has_expected_name: Option<bool>,
    /// `ifOperStatus` says that the interface passes no packets.
    pub is_down: bool,
}

/// The polls just before and just after an interval boundary.
#[derive(Clone, Copy)]
pub(crate) struct BoundaryReadings {
    pub boundary_ms: u64,
    pub readings: [Reading; 2],
}

/// Returns the increase between the boundaries of `start` and `end`, from the `counts` of their four readings.
fn compute_increase(start: &BoundaryReadings, end: &BoundaryReadings, counts: [u64; 4]) -> Option<u64> {
    let [first, middle, last] = [0, 1, 2].map(|index| counts[index + 1].wrapping_sub(counts[index]));
    let get_part_before_boundary = |boundary: &BoundaryReadings, increase: u64| {
        let [before_ms, after_ms] = boundary.readings.map(|reading| reading.time_ms);
        let part = u128::from(increase) * u128::from(boundary.boundary_ms - before_ms);
        (part / u128::from((after_ms - before_ms).max(1))) as u64
    };
    (first.max(middle).max(last) <= MAX_INCREASE)
        .then(|| first - get_part_before_boundary(start, first) + middle + get_part_before_boundary(end, last))
}

/// Returns `None` if the counters were reset between the polls.
pub(crate) fn compute_sample(start: &BoundaryReadings, end: &BoundaryReadings) -> Option<CounterSample> {
    let readings = [start.readings[0], start.readings[1], end.readings[0], end.readings[1]];
    // After a restart, the uptime is at most the time since the previous poll.
    let is_continuous = |[earlier, later]: &[Reading; 2]| {
        later.uptime_ticks >= earlier.uptime_ticks
            && u64::from(later.uptime_ticks) * 10 > later.time_ms - earlier.time_ms
            && later.discontinuity_ticks == earlier.discontinuity_ticks
    };
    readings.array_windows().all(is_continuous).then_some(())?;
    let compute_increases = |get_counts: fn(&Reading) -> Option<[u64; 2]>| {
        let [first, second, third, fourth] = readings.each_ref().map(get_counts);
        let counts = [first?, second?, third?, fourth?];
        let [inbound, outbound] =
            [0, 1].map(|direction| compute_increase(start, end, counts.map(|count| count[direction])));
        Some([inbound?, outbound?])
    };
    // An interface that is up and has never counted a byte may have no working counters, like many VLAN interfaces.
    let is_idle = |reading: &Reading| {
        reading.has_confirmed_name
            && reading.octets == readings[0].octets
            && (reading.octets != [0; 2] || reading.is_down)
    };
    Some(CounterSample {
        byte_counts: compute_increases(|reading| Some(reading.octets))?,
        packet_counts: compute_increases(|reading| reading.packets),
        wrap_byte_count: None,
        is_outage: readings.iter().all(is_idle),
    })
}

/// Returns the sample of two interfaces together.
pub(crate) fn add_samples(left: CounterSample, right: CounterSample) -> CounterSample {
    let add_counts = |left: [u64; 2], right: [u64; 2]| [0, 1].map(|index| left[index].saturating_add(right[index]));
    CounterSample {
        byte_counts: add_counts(left.byte_counts, right.byte_counts),
        packet_counts: (left.packet_counts.zip(right.packet_counts)).map(|(left, right)| add_counts(left, right)),
        wrap_byte_count: None,
        is_outage: left.is_outage && right.is_outage,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The polls are 2 s before and 3 s after the boundaries at 300 s and 600 s. `change` gets the last two.
    fn sample_counts(octets: [u64; 4], change: fn(&mut Reading)) -> Option<CounterSample> {
        let mut readings = [298, 303, 598, 603].map(|seconds| Reading {
            time_ms: seconds * 1000,
            uptime_ticks: 1000 + seconds as u32 * 100,
            has_confirmed_name: true,
            ..Reading::default()
        });
        (readings.iter_mut().zip(octets)).for_each(|(reading, count)| reading.octets = [count, 7]);
        readings[2..].iter_mut().for_each(change);
        let [start, end] = [0, 1].map(|index| BoundaryReadings {
            boundary_ms: 300_000 * (index as u64 + 1),
            readings: [readings[2 * index], readings[2 * index + 1]],
        });
        compute_sample(&start, &end)
    }

    #[test]
    fn steady_rate_is_exact_across_a_wrap() {
        for base in [0, u64::MAX - 299_000, u64::MAX - 400_000, u64::MAX - 601_000] {
            let octets = [298, 303, 598, 603].map(|seconds| base.wrapping_add(seconds * 1000));
            assert_eq!(sample_counts(octets, |_| {}).unwrap().byte_counts, [300_000, 0]);
        }
    }

    #[test]
    fn counters_that_have_never_counted_prove_an_outage_only_while_down() {
        for is_down in [false, true] {
            let reading = Reading {
                uptime_ticks: 1,
                has_confirmed_name: true,
                is_down,
                ..Reading::default()
            };
            let boundary = BoundaryReadings {
                boundary_ms: 0,
                readings: [reading; 2],
            };
            assert_eq!(compute_sample(&boundary, &boundary).unwrap().is_outage, is_down);
        }
    }

    #[test]
    fn reset_gives_no_sample() {
        assert_eq!(sample_counts([500, 600, 100, 200], |_| {}), None);
        let rising = [1, 2, 3, 4];
        assert_eq!(sample_counts(rising, |reading| reading.uptime_ticks = 20_000), None);
        assert_eq!(
            sample_counts(rising, |reading| reading.discontinuity_ticks = Some(9)),
            None
        );
    }

    #[test]
    fn outage_needs_equal_counters_outside_the_interval_and_the_confirmed_name() {
        assert!(sample_counts([5; 4], |_| {}).unwrap().is_outage);
        assert!(!sample_counts([4, 5, 5, 5], |_| {}).unwrap().is_outage);
        assert!(!sample_counts([5, 5, 5, 6], |_| {}).unwrap().is_outage);
        let rename_interface = |reading: &mut Reading| reading.has_confirmed_name = false;
        assert!(!sample_counts([5; 4], rename_interface).unwrap().is_outage);
    }
}
