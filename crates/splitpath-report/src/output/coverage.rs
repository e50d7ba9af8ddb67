//! Renderings of the range and versions behind a report.

use super::hours::describe_source_quality;
use super::{Sheet, Value, format_line};
use crate::range::Coverage;

/// A terminal names this many corrected hours.
const TEXT_CORRECTION_COUNT: usize = 10;

impl Coverage {
    pub(super) fn format_period(&self) -> String {
        format!("{} to {} ({})", self.from, self.to, self.time_zone)
    }

    /// Names the versions, what is missing, and how to reproduce the result.
    pub(super) fn format_footer(&self) -> String {
        let corrected: Vec<_> = self.versions.iter().filter(|reference| reference.version > 1).collect();
        let mut parts = vec![format!("{} hours at version 1", self.versions.len() - corrected.len())];
        let named = corrected.iter().take(TEXT_CORRECTION_COUNT);
        parts.extend(named.map(|reference| format!("{} at version {}", reference.hour, reference.version)));
        if corrected.len() > TEXT_CORRECTION_COUNT {
            parts.push(format!("{} more corrected hours", corrected.len() - TEXT_CORRECTION_COUNT));
        }
        let warnings: String = self.list_warnings().iter().map(|warning| format_line(warning)).collect();
        format!(
            "Versions used: {}.\nReproduce this range with --as-of {} --links-version {}.\n{warnings}",
            parts.join(", "),
            self.as_of,
            self.links_version
        )
    }

    /// The columns that a CSV file repeats on every row.
    pub(super) fn list_provenance(&self) -> [(&'static str, Value); 4] {
        [
            ("as_of", Value::Count(self.as_of.into())),
            ("links_version", Value::Count(self.links_version.into())),
            ("unpublished_from", self.unpublished_hours.first().map_or(Value::Empty, Value::from)),
            ("is_estimate", Value::from(self.is_estimate.to_string())),
        ]
    }

    /// The `Summary` sheet, which starts with `properties`, and the `Versions` sheet.
    pub(super) fn build_sheets(&self, properties: Vec<(&str, Value)>) -> [Sheet; 2] {
        let range = [("from", &self.from), ("to", &self.to), ("time_zone", &self.time_zone)];
        let properties = properties
            .into_iter()
            .chain(range.map(|(name, text)| (name, Value::from(text))))
            .chain(self.list_provenance())
            .chain(self.list_warnings().into_iter().map(|warning| ("note", Value::from(warning))));
        let published = self.versions.iter().map(|reference| {
            vec![Value::from(&reference.hour), Value::Count(reference.version.into()), Value::from(&reference.digest)]
        });
        let unpublished =
            self.unpublished_hours.iter().map(|hour| vec![Value::from(hour), Value::from("unpublished"), Value::Empty]);
        [
            Sheet::new("Summary", &["property", "value"], properties.map(|(name, value)| vec![name.into(), value])),
            Sheet::new("Versions", &["hour", "version", "digest"], published.chain(unpublished)),
        ]
    }

    fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if let Some(first_hour) = self.unpublished_hours.first() {
            let count = self.unpublished_hours.len();
            warnings.push(format!("INCOMPLETE: the {count} hours from {first_hour} on are not yet published."));
        }
        if self.empty_hour_count > 0 {
            warnings.push(format!("{} hours closed without records and count as zero traffic.", self.empty_hour_count));
        }
        warnings.extend(describe_source_quality(&self.source_quality).map(|quality| format!("Sources: {quality}.")));
        warnings.extend(self.notes.iter().map(|note| format!("Note of {note}")));
        warnings
    }
}
