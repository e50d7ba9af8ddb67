//! Renderings of version lists and diffs.

use super::{Report, Sheet, Value};
use crate::units::shorten_time;
use crate::{Change, HourDiff, VersionFeed, VersionInfo};

const SHORT_DIGEST_LENGTH: usize = 12;
/// A terminal shows this many changes of each kind.
const TEXT_CHANGE_COUNT: usize = 20;
const TEXT_HOUR_COUNT: usize = 5;
const CHANGE_COLUMNS: [&str; 7] = [
    "kind",
    "name",
    "old_bytes",
    "new_bytes",
    "bytes_change",
    "packets_change",
    "flows_change",
];

impl Report for [VersionInfo] {
    fn to_sheets(&self) -> Vec<Sheet> {
        vec![build_version_sheet(self, usize::MAX)]
    }

    fn to_text(&self) -> String {
        build_version_sheet(self, SHORT_DIGEST_LENGTH).to_text()
    }
}

impl Report for VersionFeed {
    fn to_sheets(&self) -> Vec<Sheet> {
        let mut sheet = build_version_sheet(&self.versions, usize::MAX);
        sheet.append_constants([
            ("next_since", Value::Count(self.next_since.into())),
            ("has_more", self.has_more.to_string().into()),
        ]);
        vec![sheet]
    }

    fn to_text(&self) -> String {
        let state = if self.has_more {
            "More versions follow"
        } else {
            "This is up to date"
        };
        format!(
            "{}{state}. Continue with --since {}.\n",
            self.versions.to_text(),
            self.next_since
        )
    }
}

fn build_version_sheet(versions: &[VersionInfo], digest_length: usize) -> Sheet {
    let format_digests = |digests: &[String]| {
        let prefixes: Vec<String> = digests
            .iter()
            .map(|digest| digest.chars().take(digest_length).collect())
            .collect();
        Value::from(prefixes.join(" "))
    };
    let rows = versions.iter().map(|info| {
        vec![
            Value::from(&info.hour),
            Value::Count(info.version.into()),
            Value::Count(info.publication.into()),
            Value::from(&info.reason),
            info.published_at.as_ref().map_or(Value::Empty, Value::from),
            format_digests(&info.rules_digests),
            format_digests(std::slice::from_ref(&info.digest)),
            format_digests(info.previous_digest.as_slice()),
        ]
    });
    let columns = [
        "hour",
        "version",
        "publication",
        "reason",
        "published_at",
        "rules",
        "digest",
        "previous_digest",
    ];
    Sheet::new("Versions", &columns, rows)
}

impl Report for [HourDiff] {
    fn to_sheets(&self) -> Vec<Sheet> {
        let rows = self.iter().flat_map(|diff| {
            let versions = [diff.old_version, diff.new_version].map(|version| Value::Count(version.into()));
            let prefix = [&[Value::from(&diff.hour)], &versions[..]].concat();
            list_change_rows(diff, usize::MAX).map(move |row| [prefix.clone(), row].concat())
        });
        vec![Sheet::new(
            "Changes",
            &[&["hour", "old_version", "new_version"], &CHANGE_COLUMNS[..]].concat(),
            rows,
        )]
    }

    fn to_text(&self) -> String {
        if self.len() < 2 {
            return self.iter().map(format_diff).collect();
        }
        let sum = HourDiff::sum_hours(self);
        let mut hours: Vec<_> = self.iter().collect();
        hours.sort_by_cached_key(|diff| -diff.labels.iter().map(|row| row.change.bytes.abs()).sum::<i128>());
        hours.truncate(TEXT_HOUR_COUNT);
        hours.sort_by_key(|diff| &diff.hour);
        let totals = format_changes(&format!("Total of {} hours", self.len()), &sum);
        let remainder = (self.len() > hours.len())
            .then(|| format!("These {TEXT_HOUR_COUNT} hours change most. The other formats have all hours.\n"));
        Vec::from_iter(
            [totals]
                .into_iter()
                .chain(hours.into_iter().map(format_diff))
                .chain(remainder),
        )
        .join("\n")
    }

    fn list_name_parts(&self) -> Vec<String> {
        let [diff] = self else { return Vec::new() };
        vec![
            shorten_time(&diff.hour),
            format!("version-{}-to-{}", diff.old_version, diff.new_version),
        ]
    }
}

fn format_diff(diff: &HourDiff) -> String {
    format_changes(
        &format!(
            "Hour {}, version {} to {}",
            diff.hour, diff.old_version, diff.new_version
        ),
        diff,
    )
}

fn format_changes(title: &str, diff: &HourDiff) -> String {
    format!(
        "{title}: {} labels, {} applications and {} links changed (at most {TEXT_CHANGE_COUNT} of each are shown)\n{}",
        diff.labels.len(),
        diff.applications.len(),
        diff.links.len(),
        Sheet::new("Changes", &CHANGE_COLUMNS, list_change_rows(diff, TEXT_CHANGE_COUNT)).to_text()
    )
}

fn list_change_rows(diff: &HourDiff, max_count_per_kind: usize) -> impl Iterator<Item = Vec<Value>> {
    let kinds: [(&str, &[Change]); 4] = [
        ("total", std::slice::from_ref(&diff.total)),
        ("label", &diff.labels),
        ("application", &diff.applications),
        ("link", &diff.links),
    ];
    kinds.into_iter().flat_map(move |(kind, changes)| {
        changes
            .iter()
            .take(max_count_per_kind)
            .map(move |Change { name, old, new, change }| {
                let counters = [old.bytes, new.bytes, change.bytes, change.packets, change.flows].map(Value::Count);
                [&[Value::from(kind), Value::from(name)], &counters[..]].concat()
            })
    })
}
