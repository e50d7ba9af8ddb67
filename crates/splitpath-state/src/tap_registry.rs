//! Adds, retires and restores taps.

use super::Rejection;
use super::streams::StreamsState;
use super::tap_changes::{TapChange, TapChangeKind};
use crate::effect::Effect;
use splitpath_record::ClusterVersion;
use splitpath_record::time::{MAX_TIME_MS, format_time};

const MAX_CHANGE_COUNT: usize = 1000;

/// Makes `change` element `change_index` of the changes of the tap `name`.
pub(super) fn change_tap(
    state: &mut StreamsState,
    name: &str,
    change_index: usize,
    change: TapChange,
    cluster_version: ClusterVersion,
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
    let shortens_retirement = Effect::RetirementSchedules.applies_at(cluster_version)
        && tap.get_inactive_ms().contains(change.time_ms)
        && tap.changes.iter().any(|earlier| earlier.kind == TapChangeKind::Retired);
    let is_later_addition =
        |earlier: &TapChange| earlier.kind == TapChangeKind::Added && change.time_ms < earlier.time_ms;
    let advances_start = Effect::EarlierStarts.applies_at(cluster_version)
        && !tap.changes.is_empty()
        && tap.changes.iter().all(is_later_addition);
    let cause = match change.kind {
        TapChangeKind::Added if !(is_new || advances_start || cluster_version >= 5 && tap.is_pending()) => {
            "is already registered".to_owned()
        }
        TapChangeKind::Restored if tap.get_retirement_ms().is_none() && !shortens_retirement => {
            "is not retired".to_owned()
        }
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
    use splitpath_record::time::HOUR_MS;

    fn apply_change(state: &mut StreamsState, index: usize, kind: TapChangeKind, hour: u64) -> Result<(), Rejection> {
        change_tap(
            state,
            "link",
            index,
            TapChange {
                kind,
                time_ms: hour * HOUR_MS,
            },
            splitpath_record::NEWEST_CLUSTER_VERSION,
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
        assert_eq!(state.taps[&0].get_awaited_from_ms(3 * HOUR_MS), Some(3 * HOUR_MS));
        assert_eq!(state.taps[&0].get_awaited_from_ms(4 * HOUR_MS), Some(6 * HOUR_MS));
        let note_counts: Vec<_> = (1..8)
            .map(|hour| state.taps[&0].list_hour_notes(hour * HOUR_MS).count())
            .collect();
        assert_eq!(note_counts, [0, 1, 0, 1, 1, 1, 0]);
    }

    #[test]
    fn retirement_of_a_tap_without_a_watermark_delays_no_hour_before_its_start() {
        for (retirement_hour, expected_ms) in [(8, Some(5 * HOUR_MS)), (5, None), (3, None)] {
            let mut state = StreamsState::default();
            apply_change(&mut state, 0, Added, 5).unwrap();
            apply_change(&mut state, 1, Retired, retirement_hour).unwrap();
            assert_eq!(state.taps[&0].get_awaited_from_ms(0), expected_ms);
            apply_change(&mut state, 2, Restored, 20).unwrap();
            apply_change(&mut state, 3, Retired, 30).unwrap();
            assert_eq!(
                state.taps[&0].get_awaited_from_ms(0),
                expected_ms.or(Some(20 * HOUR_MS))
            );
            assert_eq!(state.taps[&0].get_awaited_from_ms(8 * HOUR_MS), Some(20 * HOUR_MS));
        }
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
