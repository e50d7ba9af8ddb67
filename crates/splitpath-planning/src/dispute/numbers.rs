//! Parses numbers as spreadsheets of different locales write them.

use anyhow::{Result, bail};

const MISSING_VALUES: &[&str] = &["", "-", "--", "u", "nan", "-nan", "na", "n/a", "#n/a", "null", "none"];
const DIGIT_GROUP_SPACES: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '_'];

pub(super) fn is_missing_value(text: &str) -> bool {
    MISSING_VALUES.iter().any(|missing| text.eq_ignore_ascii_case(missing))
}

/// Returns `text` without digit grouping and with a decimal point, or `None` if it cannot have `decimal_separator`.
pub(super) fn normalize_number(text: &str, decimal_separator: char) -> Option<String> {
    let text = text.replace(DIGIT_GROUP_SPACES, "");
    let group_separator = if decimal_separator == '.' { ',' } else { '.' };
    let (integer, fraction) = text.split_once(decimal_separator).unwrap_or((&text, ""));
    let mut groups = integer
        .trim_end_matches(|character: char| !character.is_ascii_digit())
        .split(group_separator);
    let first_group = groups.next()?;
    let is_grouped_correctly =
        groups.all(|group| group.len() == 3 && (1..=3).contains(&first_group.len()) && first_group != "0");
    (is_grouped_correctly && !fraction.contains(['.', ',']))
        .then(|| text.replace(group_separator, "").replace(decimal_separator, "."))
}

/// Returns the decimal separator that fits all `cells`, each with its row number. If both do, and give different
/// values, `implied` decides where every such value has it.
pub(super) fn find_decimal_separator<'a>(
    cells: impl Iterator<Item = (u64, &'a str)> + Clone,
    implied: Option<char>,
) -> Result<char> {
    let find_unparsable = |separator| {
        cells
            .clone()
            .find(|(_, text)| normalize_number(text, separator).is_none())
    };
    match (find_unparsable('.'), find_unparsable(',')) {
        (None, Some(_)) => Ok('.'),
        (Some(_), None) => Ok(','),
        (Some((row, text)), Some((other_row, other))) => {
            bail!("row {row} has {text:?} and row {other_row} has {other:?}, which do not share a decimal separator")
        }
        (None, None) => match cells
            .clone()
            .find(|(_, text)| text.contains(['.', ',']) && implied.is_none_or(|implied| !text.contains(implied)))
        {
            Some((row, text)) => bail!(
                "row {row}: {text:?} can have a decimal separator or a thousands separator; save the file as xlsx, or \
                 with commas between fields and a decimal point"
            ),
            None => Ok('.'),
        },
    }
}
