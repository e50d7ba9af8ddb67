//! Renderings of the range and versions behind a report.

use super::hours::describe_source_quality;
use super::{Sheet, Value, format_count, format_line, format_quantity, format_variant};
use crate::range::Coverage;
use crate::units::shorten_time;
use splitpath_record::Digest;

/// A terminal names this many corrected hours.
const TEXT_CORRECTION_COUNT: usize = 10;
const TEXT_GAP_COUNT: usize = 3;

impl Coverage {
    pub fn format_period(&self) -> String {
        format!("{} to {} ({})", self.from, self.to, self.time_zone)
    }

    /// Names the versions, what is missing, and how to reproduce the result.
    pub fn format_footer(&self) -> String {
        let mut options = format!("--as-of {} --links-version {}", self.as_of, self.links_version);
        // An hour that closes without records has no publication number before cluster version 4.
        options.extend(
            self.unpublished_hours
                .first()
                .map(|hour| format!(" --unpublished-from {hour}")),
        );
        format!(
            "{}Reproduce this range with {options}.\n{}",
            self.format_versions(),
            self.format_warnings()
        )
    }

    pub fn format_versions(&self) -> String {
        let corrected: Vec<_> = self.versions.iter().filter(|reference| reference.version > 1).collect();
        let mut parts = vec![format_quantity((self.versions.len() - corrected.len()) as u64, "hour") + " at version 1"];
        let named = corrected.iter().take(TEXT_CORRECTION_COUNT);
        parts.extend(named.map(|reference| format!("{} at version {}", reference.hour, reference.version)));
        if corrected.len() > TEXT_CORRECTION_COUNT {
            parts.push(format_quantity(
                (corrected.len() - TEXT_CORRECTION_COUNT) as u64,
                "more corrected hour",
            ));
        }
        format!("Versions used: {}.\n", parts.join(", "))
    }

    /// One line for each gap, defect or note.
    pub fn format_warnings(&self) -> String {
        self.list_warnings()
            .iter()
            .map(|warning| format_line(warning))
            .collect()
    }

    /// The columns that a CSV file repeats on every row.
    pub fn list_provenance(&self) -> Vec<(&'static str, Value)> {
        let digests: String = self
            .versions
            .iter()
            .map(|reference| reference.digest.as_str())
            .collect();
        vec![
            ("as_of", Value::Count(self.as_of.into())),
            ("links_version", Value::Count(self.links_version.into())),
            (
                "unpublished_from",
                self.unpublished_hours.first().map_or(Value::Empty, Value::from),
            ),
            ("is_estimate", Value::from(self.is_estimate.to_string())),
            ("is_complete", Value::from(self.is_complete.to_string())),
            ("measured_sample_count", Value::Count(self.measured_sample_count.into())),
            ("partial_sample_count", Value::Count(self.partial_sample_count.into())),
            (
                "unmeasured_sample_count",
                Value::Count(self.unmeasured_sample_count.into()),
            ),
            ("from", Value::from(&self.from)),
            ("to", Value::from(&self.to)),
            ("time_zone", Value::from(&self.time_zone)),
            (
                "versions_digest",
                Value::from(Digest::from_content(digests.as_bytes()).to_string()),
            ),
        ]
    }

    /// The range, the zone and the publication number, for a file name.
    pub fn list_name_parts(&self) -> Vec<String> {
        let zone = Some(self.time_zone.clone()).filter(|zone| zone != "UTC");
        [shorten_time(&self.from), shorten_time(&self.to)]
            .into_iter()
            .chain(zone)
            .chain([format!("as-of-{}", self.as_of)])
            .collect()
    }

    /// The `Summary` sheet, which starts with `properties`, and the `Versions` and `Gaps` sheets.
    pub fn build_sheets(&self, properties: Vec<(&str, Value)>) -> [Sheet; 3] {
        let properties = properties.into_iter().chain(self.list_provenance()).chain(
            self.list_warnings()
                .into_iter()
                .map(|warning| ("note", Value::from(warning))),
        );
        let published = self.versions.iter().map(|reference| {
            vec![
                Value::from(&reference.hour),
                Value::Count(reference.version.into()),
                Value::from(&reference.digest),
            ]
        });
        let unpublished = self
            .unpublished_hours
            .iter()
            .map(|hour| vec![Value::from(hour), Value::from("unpublished"), Value::Empty]);
        let gaps = self.gaps.iter().map(|gap| {
            [&gap.link, &gap.from, &gap.to, &format_variant(&gap.coverage)]
                .map(Value::from)
                .into()
        });
        [
            Sheet::new(
                "Summary",
                &["property", "value"],
                properties.map(|(name, value)| vec![name.into(), value]),
            ),
            Sheet::new("Versions", &["hour", "version", "digest"], published.chain(unpublished)),
            Sheet::new("Gaps", &["link", "from", "to", "coverage"], gaps),
        ]
    }

    /// Counts the partial and unmeasured intervals, and names the first ones with their links.
    pub fn describe_gaps(&self) -> Option<String> {
        (!self.gaps.is_empty()).then(|| {
            let [measured, partial, unmeasured] = [
                self.measured_sample_count,
                self.partial_sample_count,
                self.unmeasured_sample_count,
            ]
            .map(|count| format_count(count.into()));
            let gaps = self.gaps.iter().take(TEXT_GAP_COUNT);
            let gaps = gaps.map(|gap| {
                format!(
                    "{} is {} from {} to {}",
                    gap.link,
                    format_variant(&gap.coverage),
                    gap.from,
                    gap.to
                )
            });
            let remainder = (self.gaps.len() > TEXT_GAP_COUNT).then(|| "the table `gaps` has the others".to_owned());
            format!(
                "INCOMPLETE: the links' 5-minute intervals: {measured} measured, {partial} partial, {unmeasured} unmeasured. {}.",
                Vec::from_iter(gaps.chain(remainder)).join("; ")
            )
        })
    }

    fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if let Some(first_hour) = self.unpublished_hours.first() {
            let hours = format_quantity(self.unpublished_hours.len() as u64, "hour");
            warnings.push(format!("INCOMPLETE: not yet published from {first_hour} on ({hours})."));
        }
        warnings.extend(self.describe_gaps());
        warnings.extend(describe_source_quality(&self.source_quality).map(|quality| format!("Sources: {quality}.")));
        warnings.extend(self.notes.iter().map(|note| format!("Note: {note}")));
        warnings
    }
}
