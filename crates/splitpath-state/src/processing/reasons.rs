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
const NOTE_SEPARATOR: &str = " were withdrawn: ";

/// Whether `note` states that flows of its hour lack a record, or keep the label of a withdrawn one.
pub fn is_unjoined_note(note: &str) -> bool {
    note.starts_with(EXPIRED_NOTE_PREFIX) || [NEIGHBOUR_NOTE, MASK_NOTE].contains(&note)
}

pub(super) fn format_withdrawal_reason(operator_reason: &str) -> String {
    format!("records withdrawn: {operator_reason}")
}

fn format_note_prefix(tap_name: &str) -> String {
    format!("Records of tap {tap_name} from ")
}

pub fn format_withdrawal_note(tap_name: &str, time_ms: &Range<u64>, operator_reason: &str) -> String {
    let [from, to] = [time_ms.start, time_ms.end].map(format_time);
    format!(
        "{}{from} to {to}{NOTE_SEPARATOR}{operator_reason}",
        format_note_prefix(tap_name)
    )
}

/// Returns the parts of a version's `reason` without the withdrawals of other taps, which its `notes` tell apart.
pub fn select_tap_reasons(reason: &str, notes: &[String], tap_name: &str) -> BTreeSet<String> {
    let terminated_reason = format!("{reason}, ");
    let find_reason = |note: &String| {
        let (_, operator_reason) = note
            .strip_prefix(&format_note_prefix(tap_name))?
            .split_once(NOTE_SEPARATOR)?;
        Some(format_withdrawal_reason(operator_reason)).filter(|part| terminated_reason.contains(&format!("{part}, ")))
    };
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
        assert_eq!(select_reasons("late records", "a"), ["late records"]);
    }
}
