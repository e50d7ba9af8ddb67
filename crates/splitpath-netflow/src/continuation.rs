//! Removes from an interim record what earlier records of its half already stated: counters, start and SYN.

use crate::counters::CounterKind;
use crate::element::Target;
use crate::interim::{DeltaState, HalfKey, InterimTable, OpenHalf, TotalState, hash_half};
use crate::profile::{ExporterProfile, MAX_SHORT_RECORD_MS, Warning};
use crate::template::Values;
use splitpath_record::tcp_flags::{FIN, RST, SYN};
use splitpath_record::time::{DAY_MS, HOUR_MS};
use splitpath_record::{MAX_RECORD_DURATION_MS, Record, protocol};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A record that starts later than this after an interim record does not continue it.
const MAX_CONTINUATION_GAP_MS: u64 = 60_000;
/// A shorter record without an end reason was not cut by an active timeout.
const MIN_ACTIVE_TIMEOUT_MS: u64 = 1000;
/// The longest active timeout of routers.
const MAX_ACTIVE_TIMEOUT_MS: u64 = HOUR_MS;
/// Exceeds the default active timeout of softflowd and pmacct.
const MAX_PROBE_RECORD_MS: u64 = 8 * DAY_MS;
/// Times that are derived from a header in whole seconds vary by less than this.
const HEADER_JITTER_MS: u64 = 1000;
/// Values of element 136 (flowEndReason).
const ACTIVE_TIMEOUT_REASON: u64 = 2;
const END_OF_FLOW_REASON: u64 = 3;

/// What the exporter says about a record, besides its columns.
pub(crate) struct Continuation<'a> {
    pub values: &'a Values<'a>,
    /// Separates the flows of different exporters.
    pub exporter_hash: u64,
    pub stated_start: Option<u64>,
    /// A repeated `stated_start` may differ by up to `HEADER_JITTER_MS`.
    pub has_jitter: bool,
    pub counter_kind: CounterKind,
    pub active_timeout_ms: Option<u64>,
}

impl Continuation<'_> {
    #[inline(always)]
    pub fn convert_to_delta(&self, record: &mut Record, table: &mut InterimTable, profile: &mut ExporterProfile) {
        if self.counter_kind != CounterKind::Delta {
            return self.subtract_counted(record, table, profile);
        }
        let is_short = record.end_ms - record.start_ms < MIN_ACTIVE_TIMEOUT_MS;
        let end_reason = self.values.get_integer(Target::EndReason).unwrap_or(0);
        let is_cut = end_reason == ACTIVE_TIMEOUT_REASON;
        // Such a record has no earlier start or SYN to lose, and neither opens nor closes an entry.
        if is_short && !is_cut && (record.tcp_flags & (SYN | FIN | RST) == 0 || table.deltas.is_empty()) {
            return;
        }
        let may_continue = is_cut || end_reason == 0 && !is_short && record.tcp_flags & (FIN | RST) == 0;
        self.continue_delta(record, may_continue.then_some(DeltaState { is_cut }), table, profile);
    }

    /// `next_state` is `None` if `record` is the last of its half.
    fn continue_delta(
        &self,
        record: &mut Record,
        next_state: Option<DeltaState>,
        table: &mut InterimTable,
        profile: &mut ExporterProfile,
    ) {
        let key = self.extend_key(self.hash_half(record), record, 0);
        let mut end_ms = record.end_ms;
        match table.deltas.remove_half(key) {
            // The same packets, metered at another point.
            Some(previous) if self.repeats_start(&previous) && self.is_same_time(previous.end_ms, end_ms) => {}
            Some(previous) if self.repeats_start(&previous) => {
                profile.has_repeated_starts |= self.stated_start.is_some();
                record.tcp_flags &= !SYN;
                if previous.end_ms < end_ms {
                    self.move_start(record, previous.end_ms);
                    self.limit_to_active_timeout(record);
                } else if !self.limit_to_active_timeout(record) {
                    // A later record has overtaken this one, and its time is already spread over both.
                    limit_unknown_duration(record, profile);
                }
                end_ms = end_ms.max(previous.end_ms);
            }
            Some(previous) if record.start_ms.abs_diff(previous.end_ms) <= MAX_CONTINUATION_GAP_MS => {
                profile.has_new_starts |= previous.state.is_cut;
                record.tcp_flags &= !SYN;
            }
            _ if self.limit_to_active_timeout(record) => {}
            _ => {
                let may_repeat_start = profile.has_repeated_starts
                    || !profile.has_new_starts && next_state.is_some_and(|state| state.is_cut);
                if may_repeat_start && record.start_ms < profile.complete_since_ms.max(table.evicted_until_ms) {
                    limit_unknown_duration(record, profile);
                }
            }
        }
        if record.end_ms - record.start_ms > MAX_RECORD_DURATION_MS {
            limit_unknown_duration(record, profile);
        }
        if let Some(state) = next_state {
            table.deltas.insert_half(key, OpenHalf { stated_start: self.stated_start, end_ms, state });
        }
    }

    fn subtract_counted(&self, record: &mut Record, table: &mut InterimTable, profile: &mut ExporterProfile) {
        let half_hash = self.hash_half(record);
        // With the start in the key, overlapping or reordered flows on one key keep their own totals.
        let key = self.extend_key(half_hash, record, self.stated_start.filter(|_| !self.has_jitter).unwrap_or(0));
        let stated = [record.byte_count, record.packet_count];
        let previous = (table.totals.remove_half(key).or_else(|| table.converted_totals.remove_half(half_hash)))
            .filter(|previous| self.repeats_start(previous))
            // Without a start, only smaller totals show that a new flow has begun.
            .filter(|previous| {
                self.stated_start.is_some()
                    || self.counter_kind != CounterKind::Total
                    || previous.state.counted[0] <= stated[0]
            });
        let new_state =
            TotalState { lacks_history: record.start_ms <= table.evicted_until_ms, ..TotalState::default() };
        let TotalState { counted, is_final, lacks_history } = previous.map_or(new_state, |previous| previous.state);
        profile.has_updates |= self.counter_kind == CounterKind::Update;
        let deltas = [0, 1].map(|index| match self.counter_kind {
            _ if is_final => 0,
            CounterKind::Update => stated[index],
            // The updates have counted the connection, and what they sum to is no longer known.
            CounterKind::Teardown if lacks_history && profile.has_updates => 0,
            // A 4-byte total wraps, while the sum of its updates does not.
            CounterKind::Teardown if counted[index] >> 32 > 0 && stated[index] >> 32 == 0 => {
                u64::try_from(stated[index].wrapping_sub(counted[index]) as i32).unwrap_or(0)
            }
            // Smaller totals are those of a reordered record.
            _ => stated[index].saturating_sub(counted[index]),
        });
        [record.byte_count, record.packet_count] = deltas;

        let end_ms = previous.map_or(0, |previous| previous.end_ms).max(record.end_ms);
        // The entry outlives the last record of a long flow, which may have overtaken an interim one.
        let is_only_record = self.values.get_integer(Target::EndReason) == Some(END_OF_FLOW_REASON)
            && (self.stated_start.is_none() || record.end_ms - record.start_ms < MIN_ACTIVE_TIMEOUT_MS);
        if !is_only_record {
            let state = TotalState {
                counted: [0, 1].map(|index| counted[index].saturating_add(deltas[index])),
                is_final: is_final || self.counter_kind == CounterKind::Teardown,
                lacks_history,
            };
            let (totals, key) = match self.values.template.definition.is_converted {
                true => (&mut table.converted_totals, half_hash),
                false => (&mut table.totals, key),
            };
            totals.insert_half(key, OpenHalf { stated_start: self.stated_start, end_ms, state });
        }
        match previous {
            Some(previous) => {
                record.tcp_flags &= !SYN;
                self.move_start(record, previous.end_ms.min(record.end_ms));
            }
            None if self.counter_kind == CounterKind::Update => {
                record.start_ms = record.start_ms.max(record.end_ms - MAX_ACTIVE_TIMEOUT_MS);
            }
            None => record.is_estimate |= lacks_history,
        }
        if record.end_ms - record.start_ms > MAX_RECORD_DURATION_MS {
            (record.start_ms, record.is_estimate) = (record.end_ms - MAX_RECORD_DURATION_MS, true);
        }
    }

    /// A start in uptime is replaced even if it is later, because it wraps after 49.7 days.
    fn move_start(&self, record: &mut Record, previous_end_ms: u64) {
        record.start_ms = if self.values.template.has_target(Target::StartUptime) {
            previous_end_ms
        } else {
            previous_end_ms.max(record.start_ms)
        };
    }

    /// A delta covers one active timeout at most. Returns false if that is unknown.
    fn limit_to_active_timeout(&self, record: &mut Record) -> bool {
        let Some(timeout_ms) = self.active_timeout_ms else { return false };
        // Exporters scan their caches periodically, so they overrun the timeout a little.
        if record.end_ms - record.start_ms > timeout_ms * 3 / 2 + 10_000 {
            record.start_ms = record.end_ms - timeout_ms;
        }
        true
    }

    fn is_same_time(&self, left: u64, right: u64) -> bool {
        left == right || self.has_jitter && left.abs_diff(right) < HEADER_JITTER_MS
    }

    fn repeats_start<T>(&self, previous: &OpenHalf<T>) -> bool {
        match (previous.stated_start, self.stated_start) {
            (Some(left), Some(right)) => self.is_same_time(left, right),
            (left, right) => left == right,
        }
    }

    /// A router meters a flow once for each interface that it enters.
    #[inline]
    fn hash_half(&self, record: &Record) -> HalfKey {
        hash_half(
            record,
            self.exporter_hash.wrapping_add(self.values.get_integer(Target::IngressInterface).unwrap_or(0)),
        )
    }

    /// Adds `start` and the other fields by which exporters keep flows apart to `key`. Zeros leave it unchanged.
    #[inline]
    fn extend_key(&self, key: HalfKey, record: &Record, start: u64) -> HalfKey {
        let get_value = |target| self.values.get_integer(target).unwrap_or(0);
        let direction = get_value(Target::MeteringPoint) | get_value(Target::Direction);
        // On ingress, the egress interface is no key: it changes with the route.
        let egress_interface = if direction == 1 { get_value(Target::EgressInterface) } else { 0 };
        // Exporters put the ICMP type or the IPsec SPI in the ports.
        let pseudo_ports = match protocol::has_ports(record.protocol) {
            true => 0,
            false => get_value(Target::SourcePort) << 16 | get_value(Target::DestinationPort),
        };
        let words = [start, egress_interface << 32 | pseudo_ports, get_value(Target::IngressVlan) << 8 | direction];
        let mut hash = key[0];
        if words != [0; 3] {
            hash = xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), hash);
        }
        if self.values.template.has_target(Target::OtherKey) {
            hash = self.values.iter_fields(Target::OtherKey).fold(hash, |hash, field| xxh3_64_with_seed(field, hash));
        }
        [hash, key[1]]
    }
}

/// Marks a delta that may cover only the end of its stated duration. It is shortened only if that duration is
/// implausible, because shortening a true duration would invent a peak rate.
#[cold]
fn limit_unknown_duration(record: &mut Record, profile: &mut ExporterProfile) {
    let duration_ms = record.end_ms - record.start_ms;
    if duration_ms > MAX_SHORT_RECORD_MS {
        record.is_estimate = true;
        profile.raise_warning(Warning::UnknownDuration);
    }
    if profile.has_repeated_starts || duration_ms > MAX_PROBE_RECORD_MS {
        record.start_ms = record.end_ms - duration_ms.min(MAX_ACTIVE_TIMEOUT_MS);
    }
}
