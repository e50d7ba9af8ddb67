//! Enumerates the records of one tap in one period.

use crate::GroundTruth;
use crate::catalog::OVERLOAD_LABEL;
use crate::connection::{Arrival, CLIENT, SERVER, SyntheticConnection};
use crate::load_curve::LoadStep;
use crate::population::{Population, Routing};
use crate::random::Random;
use crate::trace::Trace;
use crate::truth::TruthAccumulator;
use splitpath_record::Record;
use std::ops::Range;

const ARRIVAL_GROUP_SIZE: usize = 64;

impl Trace {
    /// Calls `emit_record` with a tap's records for `period_ms`, which counts from the start of the trace.
    ///
    /// Periods that partition `0..duration_ms` give every record once, in no particular order. No record starts before
    /// its period; one may start after it by the clock skew and a round trip.
    pub fn generate_records(&self, tap_index: usize, period_ms: Range<u64>, emit_record: impl FnMut(&Record)) {
        self.generate_and_count(tap_index, period_ms, None, separate_halves(emit_record));
    }

    /// Returns a tap's share of the ground truth. The shares of all taps add up to the expected report.
    pub fn compute_tap_truth(&self, tap_index: usize) -> GroundTruth {
        self.complete_truth(tap_index, 0, &mut TruthAccumulator::new(self))
    }

    /// Returns the ground truth of all taps.
    pub fn compute_truth(&self) -> GroundTruth {
        (0..self.settings.tap_count)
            .map(|tap_index| self.compute_tap_truth(tap_index))
            .sum()
    }

    /// Adds the period from `counted_ms` to the end of the trace to `truth`, and returns the result.
    pub(crate) fn complete_truth(
        &self,
        tap_index: usize,
        counted_ms: u64,
        truth: &mut TruthAccumulator,
    ) -> GroundTruth {
        self.generate_and_count(tap_index, counted_ms..self.settings.duration_ms, Some(truth), |_, _| {});
        truth.to_ground_truth(&self.catalog.labels, &self.tap_names()[tap_index])
    }

    pub(crate) fn generate_and_count(
        &self,
        tap_index: usize,
        period_ms: Range<u64>,
        truth: Option<&mut TruthAccumulator>,
        emit_halves: impl FnMut(&Record, Option<&Record>),
    ) {
        let period_ms = intersect_periods(&period_ms, &(0..self.settings.get_active_span_ms()));
        let failing_link = self.topology.failing_link();
        let failure_ms = &self.topology.failure_period_ms;
        let mut exporter = RecordEmitter {
            trace: self,
            tap_index,
            truth,
            emit_halves,
            arrivals: Vec::new(),
        };
        if tap_index == failing_link {
            exporter.export_link(tap_index, intersect_periods(&period_ms, &(0..failure_ms.start)));
            exporter.export_link(tap_index, intersect_periods(&period_ms, &(failure_ms.end..u64::MAX)));
        } else {
            exporter.export_link(tap_index, period_ms.clone());
        }
        if tap_index == 0 {
            exporter.export_link(failing_link, intersect_periods(&period_ms, failure_ms));
            if self.settings.hot_key_share > 0.0 {
                exporter.export_tunnels(period_ms);
            }
        }
    }
}

pub(crate) fn separate_halves(mut emit_record: impl FnMut(&Record)) -> impl FnMut(&Record, Option<&Record>) {
    #[inline(always)]
    move |record, reply| {
        emit_record(record);
        reply.map(&mut emit_record);
    }
}

fn intersect_periods(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}

struct RecordEmitter<'a, F> {
    trace: &'a Trace,
    tap_index: usize,
    truth: Option<&'a mut TruthAccumulator>,
    /// Gets a record, and that of the server half if the tap sees both.
    emit_halves: F,
    /// An empty buffer.
    arrivals: Vec<Arrival>,
}

impl<F: FnMut(&Record, Option<&Record>)> RecordEmitter<'_, F> {
    /// Exports the keepalive traffic that makes each hot key one flow, however its bursts are spaced.
    fn export_tunnels(&mut self, period_ms: Range<u64>) {
        let settings = &self.trace.settings;
        let first_export_ms = period_ms.start.next_multiple_of(settings.export_timeout_ms);
        for elapsed_ms in (first_export_ms..period_ms.end).step_by(settings.export_timeout_ms as usize) {
            for key_index in 0..settings.hot_key_count {
                let tunnel =
                    SyntheticConnection::create_tunnel(self.trace, key_index, settings.get_active_span_ms() - 1, 0);
                self.export_halves(&tunnel, [true; 2], elapsed_ms);
            }
        }
    }

    fn export_link(&mut self, link: usize, period_ms: Range<u64>) {
        if period_ms.is_empty() {
            return;
        }
        let trace = self.trace;
        for population in &trace.populations {
            let elapsed_limit_ms =
                (population.duration_ms.end() + 1).min(period_ms.end.saturating_sub(population.delay_ms));
            for elapsed_ms in (0..elapsed_limit_ms).step_by(trace.settings.export_timeout_ms as usize) {
                let age_ms = population.delay_ms + elapsed_ms;
                let arrival_period_ms = period_ms.start.saturating_sub(age_ms)..period_ms.end - age_ms;
                for step in trace.load_curve.find_steps(&arrival_period_ms) {
                    let arrival_period_ms = intersect_periods(&arrival_period_ms, &step.period_ms);
                    if !arrival_period_ms.is_empty() {
                        self.export_arrivals(link, population, step, arrival_period_ms, elapsed_ms);
                    }
                }
            }
        }
    }

    /// Exports the records that begin `elapsed_ms` into the connections whose keys arrive in `period_ms`.
    fn export_arrivals(
        &mut self,
        link: usize,
        population: &Population,
        step: &LoadStep,
        period_ms: Range<u64>,
        elapsed_ms: u64,
    ) {
        let Trace { topology, settings, .. } = self.trace;
        let slot_count = topology.slot_count();
        let round_ms = slot_count as f64 * 1000.0 / (settings.flows_per_second * population.share);
        // The margin covers rounding; `period_ms` decides below.
        const MARGIN_MS: f64 = 0.001;
        let first_round = ((step.get_cumulative_load(period_ms.start) - MARGIN_MS) / round_ms) as u64;
        let last_round = ((step.get_cumulative_load(period_ms.end) + MARGIN_MS) / round_ms) as u64;
        let is_split = population.routing == Routing::Split;
        let visible_half_sets: &[[bool; 2]] = if is_split {
            &[[true, false], [false, true]]
        } else {
            &[[true; 2]]
        };
        let slots = &topology.slots_by_link[link];
        for &visible_halves in visible_half_sets {
            // An arrival time is a long chain of floating-point operations. In a loop of their own, the chains overlap.
            let mut arrivals = std::mem::take(&mut self.arrivals);
            for round in first_round..last_round + 1 {
                let rotation = if is_split {
                    topology.draw_rotation(Random::new(!population.key_seed, round))
                } else {
                    0
                };
                for slot in slots.clone() {
                    let slot = if visible_halves[CLIENT] {
                        slot
                    } else {
                        topology.rotate_slot(slot, slot_count - rotation)
                    };
                    let index = round * slot_count + slot;
                    let mut key_random = Random::new(population.key_seed, index);
                    let arrival_ms = step.find_time_ms((round as f64 + key_random.draw_fraction()) * round_ms);
                    let Some(arrival_ms) = arrival_ms.filter(|time_ms| period_ms.contains(time_ms)) else {
                        continue;
                    };
                    let get_link = |slot: u64| topology.link_by_slot[slot as usize];
                    let links = [get_link(slot), get_link(topology.rotate_slot(slot, rotation))];
                    arrivals.push(Arrival {
                        index,
                        start_ms: arrival_ms + population.delay_ms,
                        links,
                        key_random,
                    });
                }
                if arrivals.len() >= ARRIVAL_GROUP_SIZE || round == last_round {
                    self.export_connections(population, arrivals.drain(..), visible_halves, elapsed_ms);
                }
            }
            self.arrivals = arrivals;
        }
    }

    #[inline(never)]
    fn export_connections(
        &mut self,
        population: &Population,
        arrivals: impl Iterator<Item = Arrival>,
        visible_halves: [bool; 2],
        elapsed_ms: u64,
    ) {
        let mut name_buffer = [0; _];
        for arrival in arrivals {
            if let Some(connection) =
                SyntheticConnection::simulate(self.trace, population, arrival, elapsed_ms, &mut name_buffer)
            {
                self.export_halves(&connection, visible_halves, elapsed_ms);
            }
        }
    }

    #[inline(always)]
    fn export_halves(&mut self, connection: &SyntheticConnection, visible_halves: [bool; 2], elapsed_ms: u64) {
        // With a constant half, the connection's arrays stay in registers.
        let is_exported = |half: usize| visible_halves[half] && connection.has_half[half];
        let request = is_exported(CLIENT).then(|| self.count_half::<CLIENT>(connection, elapsed_ms));
        let reply = is_exported(SERVER).then(|| self.count_half::<SERVER>(connection, elapsed_ms));
        match (&request, &reply) {
            (Some(request), reply) => (self.emit_halves)(request, reply.as_ref()),
            (None, Some(reply)) => (self.emit_halves)(reply, None),
            (None, None) => {}
        }
    }

    /// Returns the record of one half, after adding it to the ground truth.
    #[inline(always)]
    fn count_half<'a, const HALF: usize>(
        &mut self,
        connection: &SyntheticConnection<'a>,
        elapsed_ms: u64,
    ) -> Record<'a> {
        let Trace { topology, settings, .. } = self.trace;
        let origin_ms = settings.start_ms + topology.clock_offsets_ms[self.tap_index];
        let record = connection.export_record(HALF, elapsed_ms, settings, origin_ms);
        let Some(truth) = &mut self.truth else { return record };
        truth.add_record(connection.label, &record);
        truth.add_network_bytes(connection.as_number, record.byte_count);
        let other_tap = topology.find_tap(connection.links[1 - HALF], connection.start_ms + elapsed_ms);
        if other_tap != self.tap_index {
            let is_mislabelled = connection.label != OVERLOAD_LABEL && !connection.is_half_sufficient(HALF);
            truth.add_split_bytes(record.byte_count, is_mislabelled);
        }
        // The tap of the client half counts a two-way flow, at the earlier half's start on its own tap's clock.
        if elapsed_ms == 0 && !connection.has_half[1 - HALF] {
            truth.add_flow(connection.label, record.start_ms);
        } else if elapsed_ms == 0 && HALF == CLIENT && connection.is_new_flow {
            let reply_ms = connection.start_ms + connection.delays_ms[SERVER] + topology.clock_offsets_ms[other_tap];
            truth.add_flow(connection.label, record.start_ms.min(settings.start_ms + reply_ms));
        }
        record
    }
}
