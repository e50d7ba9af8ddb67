//! The periods in which reports wait for a tap: operators add, retire and restore taps.

use super::Rejection;
use super::streams::{StreamsState, Tap};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, MAX_TIME_MS, align_down, format_time};

const MAX_CHANGE_COUNT: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TapChangeKind {
    Added,
    Retired,
    Restored,
}

/// Takes effect at the event time `time_ms`, and replaces the tap's previous change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapChange {
    pub kind: TapChangeKind,
    pub time_ms: u64,
}

impl std::fmt::Display for TapChange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let time = format_time(self.time_ms);
        match self.kind {
            TapChangeKind::Added => write!(formatter, "added from {time}"),
            TapChangeKind::Retired if self.time_ms == 0 => write!(formatter, "retired before its first watermark"),
            TapChangeKind::Retired => write!(formatter, "retired at {time}"),
            TapChangeKind::Restored => write!(formatter, "restored from {time}"),
        }
    }
}

impl Tap {
    pub fn get_retirement_ms(&self) -> Option<u64> {
        self.changes
            .last()
            .filter(|change| change.kind == TapChangeKind::Retired)
            .map(|change| change.time_ms)
    }

    /// Returns the event time from which reports wait for this tap, or `None` if it has reached its retirement.
    pub fn get_awaited_from_ms(&self, saved_watermark_ms: u64) -> Option<u64> {
        match self.get_retirement_ms() {
            Some(retirement_ms) => (saved_watermark_ms < retirement_ms).then_some(saved_watermark_ms),
            None => Some(
                self.changes
                    .last()
                    .map_or(0, |change| change.time_ms)
                    .max(saved_watermark_ms),
            ),
        }
    }

    /// Returns a sentence for each change within the hour, and for each retirement that lasts into it.
    pub fn list_hour_notes(&self, hour_start_ms: u64) -> impl Iterator<Item = String> {
        self.changes.iter().enumerate().filter_map(move |(index, change)| {
            let note = format!("tap {} was {change}", self.name);
            if change.kind != TapChangeKind::Retired {
                return (align_down(change.time_ms, HOUR_MS) == hour_start_ms).then_some(note);
            }
            let ends_later = |next: &TapChange| next.kind == TapChangeKind::Restored && next.time_ms > hour_start_ms;
            (change.time_ms < hour_start_ms + HOUR_MS && self.changes.get(index + 1).is_none_or(ends_later))
                .then(|| note + ", so this hour does not wait for its later records")
        })
    }
}

/// Makes `change` element `change_index` of the changes of the tap `name`.
pub(super) fn change_tap(
    state: &mut StreamsState,
    name: &str,
    change_index: usize,
    change: TapChange,
) -> Result<(), Rejection> {
    let is_new = state.find_tap(name).is_none();
    let tap_id = if change.kind == TapChangeKind::Added {
        state.register_tap(name)
    } else {
        state.require_tap(name)
    }?;
    let tap = state.get_tap_mut(tap_id)?;
    if tap.changes.get(change_index) == Some(&change) {
        return Ok(());
    }
    let cause = match change.kind {
        TapChangeKind::Added if !is_new => "is already registered".to_owned(),
        TapChangeKind::Restored if tap.get_retirement_ms().is_none() => "is not retired".to_owned(),
        _ if change_index != tap.changes.len() => "was changed by a concurrent command".to_owned(),
        _ if change_index >= MAX_CHANGE_COUNT => format!("has reached the limit of {MAX_CHANGE_COUNT} changes"),
        _ if change.time_ms > MAX_TIME_MS => format!("cannot be {change}, which is after {}", format_time(MAX_TIME_MS)),
        _ => {
            tap.changes.push(change);
            return Ok(());
        }
    };
    Err(Rejection::Invalid(format!("tap {name:?} {cause}")))
}

#[cfg(test)]
mod tests {
    use super::TapChangeKind::*;
    use super::*;

    fn apply_change(state: &mut StreamsState, index: usize, kind: TapChangeKind, hour: u64) -> Result<(), Rejection> {
        change_tap(
            state,
            "link",
            index,
            TapChange {
                kind,
                time_ms: hour * HOUR_MS,
            },
        )
    }

    #[test]
    fn reports_wait_for_a_tap_only_while_it_is_active() {
        let mut state = StreamsState::default();
        apply_change(&mut state, 0, Added, 2).unwrap();
        assert_eq!(state.taps[&0].get_awaited_from_ms(0), Some(2 * HOUR_MS));
        apply_change(&mut state, 1, Retired, 4).unwrap();
        assert_eq!(state.taps[&0].get_awaited_from_ms(3 * HOUR_MS), Some(3 * HOUR_MS));
        assert_eq!(state.taps[&0].get_awaited_from_ms(4 * HOUR_MS), None);
        apply_change(&mut state, 2, Restored, 6).unwrap();
        assert_eq!(state.taps[&0].get_awaited_from_ms(4 * HOUR_MS), Some(6 * HOUR_MS));
        let note_counts: Vec<_> = (1..8)
            .map(|hour| state.taps[&0].list_hour_notes(hour * HOUR_MS).count())
            .collect();
        assert_eq!(note_counts, [0, 1, 0, 1, 1, 1, 0]);
    }

    #[test]
    fn a_repeated_command_has_no_effect_and_a_conflicting_one_is_rejected() {
        let mut state = StreamsState::default();
        assert!(
            apply_change(&mut state, 0, Retired, 1)
                .unwrap_err()
                .to_string()
                .contains("unknown tap")
        );
        for (index, kind, hour) in [
            (0, Added, 1),
            (1, Retired, 2),
            (2, Restored, 3),
            (1, Retired, 2),
            (0, Added, 1),
        ] {
            apply_change(&mut state, index, kind, hour).unwrap();
        }
        assert_eq!(state.taps[&0].changes.len(), 3);
        assert!(
            apply_change(&mut state, 3, Added, 4)
                .unwrap_err()
                .to_string()
                .contains("already registered")
        );
        assert!(
            apply_change(&mut state, 3, Restored, 4)
                .unwrap_err()
                .to_string()
                .contains("not retired")
        );
        assert!(
            apply_change(&mut state, 2, Retired, 4)
                .unwrap_err()
                .to_string()
                .contains("concurrent")
        );
    }
}
