//! The TOML file of `splitpath exporters set`.

use crate::profile_keys::{Setting, list_settings};
use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use splitpath_record::{ExporterProfile, ExporterProfiles};
use std::collections::{BTreeMap, BTreeSet};
use toml::{Spanned, Value};

const MAX_NAME_BYTES: usize = 128;

pub(crate) type Table<T> = BTreeMap<Spanned<String>, T>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ProfileFile {
    /// The keys are sorted, so `meter` precedes the keys that override it.
    exporter: Option<Table<Table<Value>>>,
}

/// Returns "line N" for the byte `offset` of `text`.
pub(crate) fn describe_line(text: &str, offset: usize) -> String {
    let earlier_line_count = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    format!("line {}", earlier_line_count + 1)
}

pub(crate) fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let line = describe_line(text, error.span().map_or(0, |span| span.start));
        anyhow!("{line}: {}", error.message())
    })
}

/// Parses the tables `[exporter.NAME]`. An error names its line.
pub fn parse_profiles(text: &str) -> Result<ExporterProfiles> {
    let tables = (parse_toml::<ProfileFile>(text)?.exporter)
        .context("line 1: expected a table [exporter.NAME], or an empty [exporter] for none")?;
    parse_profile_tables(text, tables)
}

/// `tables` are a part of `text`.
pub(crate) fn parse_profile_tables(text: &str, tables: Table<Table<Value>>) -> Result<ExporterProfiles> {
    let (mut profiles, mut offsets) = (ExporterProfiles::new(), Vec::new());
    for (name, values) in tables {
        let mut profile = ExporterProfile::default();
        for (key, value) in values {
            (Setting::new(key.get_ref(), value).apply_to(&mut profile))
                .with_context(|| describe_line(text, key.span().start))?;
        }
        offsets.push(name.span().start);
        profiles.insert(name.into_inner(), profile);
    }
    for ((name, profile), offset) in profiles.iter().zip(offsets).rev() {
        check_profile(name, profile, &profiles).with_context(|| describe_line(text, offset))?;
    }
    Ok(profiles)
}

/// Fails if `name` is invalid, or if `profile` and another of `profiles` are the most specific ones for some stream.
pub(crate) fn check_profile(name: &str, profile: &ExporterProfile, profiles: &ExporterProfiles) -> Result<()> {
    /// Returns the common items, unless only one set is empty or they have none.
    fn intersect_sets<T: Ord + Copy>(first: &BTreeSet<T>, second: &BTreeSet<T>) -> Option<BTreeSet<T>> {
        Some(first & second).filter(|common| !common.is_empty() || first.is_empty() && second.is_empty())
    }
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
        "the exporter name {name:?} must have 1 to {MAX_NAME_BYTES} bytes and no control character"
    );
    for (other_name, other) in profiles.iter().filter(|(other_name, _)| *other_name != name) {
        let Some((addresses, domains)) =
            intersect_sets(&profile.addresses, &other.addresses).zip(intersect_sets(&profile.domains, &other.domains))
        else {
            continue;
        };
        let is_intersection = |inner: &ExporterProfile| inner.addresses == addresses && inner.domains == domains;
        ensure!(
            match [profile, other].map(is_intersection) {
                [false, false] => profiles.values().any(is_intersection),
                [is_inner, is_other_inner] => is_inner != is_other_inner,
            },
            "the exporters {other_name:?} and {name:?} describe the same stream; give them different addresses or domains"
        );
    }
    Ok(())
}

pub(crate) fn check_profiles(profiles: &ExporterProfiles) -> Result<()> {
    (profiles.iter()).try_for_each(|(name, profile)| check_profile(name, profile, profiles))
}

/// Whether one of `profiles` encloses another. 0.5.0 applies neither of them to their common streams.
pub fn has_enclosed_profile(profiles: &ExporterProfiles) -> bool {
    (profiles.values()).any(|outer| profiles.values().any(|inner| outer.encloses_profile(inner)))
}

/// Returns the table `[{path_prefix}exporter.NAME]`.
pub(crate) fn format_profile_table(
    path_prefix: &str,
    name: &str,
    profile: &ExporterProfile,
    comments: &[String],
) -> String {
    let comments = comments.iter().map(|comment| format!("# {comment}\n"));
    let settings = (list_settings(profile).into_iter()).map(|Setting { key, value }| format!("{key} = {value}\n"));
    let lines = String::from_iter(comments.chain(settings));
    format!("[{path_prefix}exporter.{}]\n{lines}", Value::from(name))
}

/// Inverse of [`parse_profiles`]. `list_comments` returns the lines that precede an exporter's keys.
pub fn format_profiles(profiles: &ExporterProfiles, list_comments: impl Fn(&str) -> Vec<String>) -> String {
    let tables = (profiles.iter()).map(|(name, profile)| format_profile_table("", name, profile, &list_comments(name)));
    match Vec::from_iter(tables) {
        tables if tables.is_empty() => "[exporter]\n".to_owned(),
        tables => tables.join("\n"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::Meter::*;

    #[test]
    fn every_key_survives_formatting() {
        let text = "\u{feff}[exporter.'edge 1']\r\naddresses = ['::ffff:192.0.2.1']\ndomains = [0, 256]\n\
                    numbering = 'per-file'\nactive_timeout = 60\nexport_delay = '1.5s'\nsampling_interval = 100\n\
                    counters = 'totals'\nmeter_out_ipv6 = 'both'\nmeter_out = 'egress'\nmeter = 'ingress'\n\
                    template_ids = 'shared'\nfile_period = '5m'\nis_continuous = true\nhas_start_jitter = false\n\
                    is_one_way = true\nomits_creation_events = true\n[exporter.other]\nmeter = 'either'";
        let profiles = parse_profiles(text).unwrap();
        let edge = &profiles["edge 1"];
        assert_eq!(edge.addresses, [[192, 0, 2, 1].into()].into());
        assert_eq!(edge.meters, [[Some(Ingress); 2], [Some(Egress), Some(Both)]]);
        let durations_ms = [edge.active_timeout_ms, edge.export_delay_ms, edge.file_period_ms];
        assert_eq!(durations_ms, [60_000, 1500, 300_000].map(Some));
        assert_eq!(list_settings(edge).len(), 17);
        for profiles in [profiles, ExporterProfiles::new()] {
            let formatted = format_profiles(&profiles, |name| vec![name.to_owned()]);
            assert_eq!(parse_profiles(&formatted).unwrap(), profiles);
        }
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (lines, expected) in [
            (
                "sampling_interval = 0",
                "line 3: invalid sampling_interval: expected an integer from 1",
            ),
            ("meter = 'input'", "line 3: invalid meter: expected one of"),
            ("meters = 'ingress'", "line 3: unknown key \"meters\""),
            (
                "addresses = ['192.0.2.0/24']",
                "line 3: invalid addresses: expected an IP address",
            ),
            ("domains = 1", "line 3: invalid domains: expected a list"),
            ("active_timeout = '40d'", "line 3: invalid active_timeout"),
            ("counters = totals", "line 3: "),
            ("domains = [1]\ndomains = [2]", "line 4: duplicate key"),
            (
                "[exporter.b]",
                "line 3: the exporters \"a\" and \"b\" describe the same stream",
            ),
            ("[exporters.b]", "line 3: unknown field `exporters`"),
        ] {
            let error = format!("{:#}", parse_profiles(&format!("\n[exporter.a]\n{lines}")).unwrap_err());
            assert!(error.starts_with(expected), "{error}");
        }
        assert!(parse_profiles("").is_err());
    }
}
