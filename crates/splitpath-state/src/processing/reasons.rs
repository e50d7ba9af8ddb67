//! The reasons and notes of versions with withdrawn or unjoined records. Published versions are searched for this wording.

use splitpath_record::time::format_time;
use std::collections::BTreeSet;
use std::ops::Range;

/// These can follow the reasons of a version's withdrawals.
pub const EXPIRED_REASON: &str = "late records past retention, not joined";
pub const MARKS_REASON: &str = "input quality changed";
pub const EXPIRED_NOTE: &str = "Some records arrived after the log of their time had been deleted, and could not be joined with it. \
                            They were joined only with the records that arrived with them.";
pub const NEIGHBOUR_NOTE: &str =
    "Records of an adjacent hour arrived or were withdrawn past retention, so this one could not be joined again.";
pub const MASK_NOTE: &str =
    "Records were withdrawn past retention, so other records keep the labels that they got from them.";
/// Every release begins its [`EXPIRED_NOTE`] like this.
const EXPIRED_NOTE_PREFIX: &str = "Some records arrived after the log of their time had been deleted";
const MOVE_SEPARATOR: &str = " were moved to tap ";

/// Whether `note` states that flows of its hour lack a record, or keep the label of a withdrawn one.
pub fn is_unjoined_note(note: &str) -> bool {
    note.starts_with(EXPIRED_NOTE_PREFIX) || [NEIGHBOUR_NOTE, MASK_NOTE].contains(&note)
}

pub(super) fn format_withdrawal_reason(operator_reason: &str) -> String {
    format!("records withdrawn: {operator_reason}")
}

pub(super) fn format_move_reason(operator_reason: &str) -> String {
    format!("records moved: {operator_reason}")
}

fn format_note_prefix(tap_name: &str) -> String {
    format!("Records of tap {tap_name} from ")
}

pub fn format_withdrawal_note(tap_name: &str, time_ms: &Range<u64>, operator_reason: &str) -> String {
    let [from, to] = [time_ms.start, time_ms.end].map(format_time);
    format!(
        "{}{from} to {to} were withdrawn: {operator_reason}",
        format_note_prefix(tap_name)
    )
}

pub fn format_move_note(
    [source, destination]: [&str; 2],
    is_reversed: bool,
    time_ms: &Range<u64>,
    operator_reason: &str,
) -> String {
    let [from, to] = [time_ms.start, time_ms.end].map(format_time);
    let reversal = if is_reversed {
        " with their direction reversed"
    } else {
        ""
    };
    format!(
        "{}{from} to {to}{MOVE_SEPARATOR}{destination}{reversal}: {operator_reason}",
        format_note_prefix(source)
    )
}

/// Returns the reason of the withdrawal or move that `note` describes, if that has changed the records of `tap_name`.
fn find_tap_reason(note: &str, tap_name: &str) -> Option<String> {
    let is_source = note.starts_with(&format_note_prefix(tap_name));
    let (subject, operator_reason) = note.split_once(": ")?;
    match subject.split_once(MOVE_SEPARATOR) {
        Some((_, destination)) => {
            (is_source || destination.split(' ').next() == Some(tap_name)).then(|| format_move_reason(operator_reason))
        }
        None => is_source.then(|| format_withdrawal_reason(operator_reason)),
    }
}

/// Returns the parts of a version's `reason` without the withdrawals of other taps, which its `notes` tell apart.
pub fn select_tap_reasons(reason: &str, notes: &[String], tap_name: &str) -> BTreeSet<String> {
    let terminated_reason = format!("{reason}, ");
    let find_reason =
        |note: &String| find_tap_reason(note, tap_name).filter(|part| terminated_reason.contains(&format!("{part}, ")));
    let mut parts = BTreeSet::from_iter(notes.iter().filter_map(find_reason));
    let suffixes = [EXPIRED_REASON, MARKS_REASON].into_iter();
    parts.extend(
        suffixes
            .filter(|suffix| reason.ends_with(&format!(", {suffix}")))
            .map(str::to_owned),
    );
    if parts.is_empty() {
        parts.insert(reason.to_owned());
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tap_reasons_omit_other_taps_and_earlier_versions() {
        let notes = [("a", "ticket"), ("a", "ticket 1, part 2"), ("b", "ticket 3")]
            .map(|(tap_name, reason)| format_withdrawal_note(tap_name, &(0..1), reason));
        let reason = "records withdrawn: ticket 3, records withdrawn: ticket 1, part 2, input quality changed";
        let select_reasons = |reason, tap_name| Vec::from_iter(select_tap_reasons(reason, &notes, tap_name));
        assert_eq!(
            select_reasons(reason, "a"),
            [MARKS_REASON, "records withdrawn: ticket 1, part 2"]
        );
        assert_eq!(select_reasons(reason, "c"), [MARKS_REASON]);
        let move_notes = [format_move_note(["a", "b"], true, &(0..1), "ticket: 4")];
        for (tap_name, expected_count) in [("a", 2), ("b", 2), ("c", 1)] {
            let reasons = select_tap_reasons("records moved: ticket: 4, input quality changed", &move_notes, tap_name);
            assert_eq!(reasons.len(), expected_count, "tap {tap_name}");
        }
        assert_eq!(select_reasons("late records", "a"), ["late records"]);
    }
}
