//! Explains findings to an operator, each with the command that settles it.

use crate::doubts::get_domain;
use crate::profile_keys::{METER_KEYS, format_duration};
use crate::run::Ending;
use crate::{Amendment, Cause, Finding, LinkProof, Setting, StreamPattern};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS, MIN_TIME_MS, align_down, format_time};
use splitpath_record::{
    ALL_TIME_MS, Assumption, CounterKind, ExportStream, LinkExporters, Meter, Numbering, SequenceSet,
};
use splitpath_record::{BOUNDARY_TOLERANCE_MS, quote_argument};
use std::ops::Range;

/// One cause of partial intervals, as `status` shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnprovenInput {
    /// A stable name, such as `gap` or `meter`.
    pub cause: String,
    /// As `exporters retire` takes it. Empty for rows that name no exporter.
    pub exporter: String,
    /// The bounds of the marked intervals. `None` if there is none.
    pub from: Option<String>,
    pub to: Option<String>,
    /// Says when `command` is right, and what to do otherwise.
    pub description: String,
    pub command: String,
}

impl UnprovenInput {
    pub fn is_silence(&self) -> bool {
        matches!(self.cause.as_str(), "silence" | "late_start")
    }

    /// Whether further input will be partial too, until an operator acts.
    pub fn is_ongoing(&self) -> bool {
        !["gap", "restart", "overlap", "withdrawn", "duplicate", "cold", "mapping"].contains(&self.cause.as_str())
            && (self.cause != "late_start" || self.to.is_none())
    }
}

impl std::fmt::Display for UnprovenInput {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("intervals")?;
        self.from
            .iter()
            .try_for_each(|time| write!(formatter, " from {time}"))?;
        self.to.iter().try_for_each(|time| write!(formatter, " to {time}"))?;
        write!(formatter, " are partial: {}: `{}`", self.description, self.command)
    }
}

/// Returns the name of `assumption`, and what the decoder has assumed.
fn describe_assumption(assumption: Assumption) -> (&'static str, String) {
    let (name, text) = match assumption {
        Assumption::Meter { .. } => (
            "meter",
            "may meter the link's packets twice, and one reading was chosen",
        ),
        Assumption::SamplingInterval(interval) | Assumption::AppliedInterval { interval, .. } => {
            return (
                "sampling_interval",
                format!("was read with the unconfirmed sampling interval {interval}"),
            );
        }
        Assumption::Counters(kind) => {
            return ("counters", format!("has ambiguous counters, which were read as {kind}"));
        }
        Assumption::MinActiveTimeout { .. } => {
            ("active_timeout", "has running totals, and announces no active timeout")
        }
        Assumption::MinExportDelay { .. } => (
            "export_delay",
            "has records that were taken for late ones, not for those of a wrong clock",
        ),
        Assumption::LongRecord { seconds } => {
            return (
                "long_record",
                format!("has records of at least {seconds} s, which its declared active_timeout rules out"),
            );
        }
        Assumption::UnknownBootTime => ("boot_time", "states uptimes without a boot time"),
        Assumption::Unnumbered => ("numbering", "has sequence numbers that cannot show a loss"),
        Assumption::Cold => (
            "cold",
            "has records that depend on messages which their decoder had not read",
        ),
        Assumption::AppliedMapping { .. } | Assumption::OutdatedMapping => (
            "mapping",
            "was read with other interfaces than the stored ones of its time, because its tap had not learnt of them",
        ),
        Assumption::StartJitter => (
            "has_start_jitter",
            "has rows that were taken for one flow although their starts differ",
        ),
        Assumption::CompleteRun => (
            "is_continuous",
            "has a piped run that may lack its last rows, because no later run has repeated its end",
        ),
        Assumption::OneWay => ("is_one_way", "has rows that would not show reverse counters or events"),
        Assumption::NoCreationEvents => (
            "omits_creation_events",
            "has teardowns without a creation event, which may include updates that were never sent",
        ),
    };
    (name, text.to_owned())
}

/// Whether every greater value confirms `assumption` too.
pub(crate) fn is_minimum(assumption: Assumption) -> bool {
    matches!(
        assumption,
        Assumption::MinActiveTimeout { .. } | Assumption::MinExportDelay { .. }
    )
}

/// Returns settings that confirm all `assumptions`, or `None` if two of them contradict each other.
pub(crate) fn find_settings(assumptions: &[Assumption]) -> Option<Vec<Setting>> {
    let choose_meter = |compatible: u8| {
        let meters = [Meter::Either, Meter::Ingress, Meter::Egress, Meter::Both];
        (meters.into_iter().find(|meter| compatible & meter.to_bit() != 0)).map(|meter| meter.to_string())
    };
    let mut compatibles = [[u8::MAX; 2]; 2];
    let mut settings = Vec::<Setting>::new();
    let mut assumptions = assumptions.to_vec();
    // The greatest of several minimums comes first.
    assumptions.sort_by(|left, right| right.cmp(left));
    for assumption in assumptions {
        let (setting, is_minimum) = match assumption {
            Assumption::Meter {
                is_outbound,
                is_ipv6,
                compatible,
            } => {
                compatibles[usize::from(is_outbound)][usize::from(is_ipv6)] &= compatible;
                continue;
            }
            Assumption::SamplingInterval(interval) => (Setting::new("sampling_interval", interval), false),
            Assumption::Counters(kind) => (Setting::new("counters", kind.to_string()), false),
            Assumption::MinActiveTimeout { seconds } => {
                // `seconds` is the least timeout that tolerates the longest record, which is shorter than the true one.
                (
                    Setting::new(
                        "active_timeout",
                        format_seconds(seconds.saturating_add(seconds / 2 + 10)),
                    ),
                    true,
                )
            }
            Assumption::LongRecord { seconds } => {
                let timeout = format_seconds(seconds.next_multiple_of(60));
                (Setting::new("active_timeout", timeout), true)
            }
            Assumption::MinExportDelay { seconds } => (Setting::new("export_delay", format_seconds(seconds)), true),
            Assumption::Unnumbered => (Setting::new("numbering", Numbering::None.to_string()), false),
            Assumption::Cold
            | Assumption::AppliedInterval { .. }
            | Assumption::AppliedMapping { .. }
            | Assumption::OutdatedMapping
            | Assumption::UnknownBootTime => return None,
            Assumption::StartJitter => (Setting::new("has_start_jitter", true), false),
            Assumption::CompleteRun => (Setting::new("is_continuous", false), false),
            Assumption::OneWay => (Setting::new("is_one_way", true), false),
            Assumption::NoCreationEvents => (Setting::new("omits_creation_events", true), false),
        };
        match settings.iter().find(|other| other.key == setting.key) {
            None => settings.push(setting),
            Some(other) if is_minimum || *other == setting => {}
            Some(_) => return None,
        }
    }
    let compatibles = compatibles.as_flattened();
    match compatibles.iter().fold(u8::MAX, |all, compatible| all & compatible) {
        u8::MAX => {}
        // A choice that ignores one meter is proposed only where it was made.
        all if all & Meter::Either.to_bit() != 0 => settings.push(Setting::new("meter", choose_meter(all)?)),
        _ => {
            for (key, &compatible) in METER_KEYS
                .as_flattened()
                .iter()
                .zip(compatibles)
                .filter(|(_, bits)| **bits != u8::MAX)
            {
                settings.push(Setting::new(key, choose_meter(compatible)?));
            }
        }
    }
    Some(settings)
}

fn format_seconds(seconds: u32) -> toml::Value {
    format_duration(u64::from(seconds.max(1)) * 1000)
}

/// A command that confirms an assumption.
enum Confirmation {
    /// It also applies to later input.
    Lasting(String),
    /// It applies only to the time of the assumption.
    Limited(String),
    /// None is safe until the current interval has ended.
    Premature,
}

/// Writes the commands for the findings of one link.
struct CommandWriter<'a> {
    link: String,
    exporters: &'a LinkExporters,
    findings: &'a [Finding],
    proof: &'a LinkProof,
    /// The export time of the link's last message or row.
    last_ms: u64,
}

impl CommandWriter<'_> {
    fn format_set(&self, amendment: &Amendment, time_ms: Range<u64>) -> String {
        let mut command = format!("splitpath exporters set --link {}", self.link);
        if amendment.streams != StreamPattern::default() {
            command += &format!(" --exporter {}", amendment.streams);
        }
        for (option, time_ms) in [("from", time_ms.start), ("to", time_ms.end)] {
            if (1..MAX_TIME_MS).contains(&time_ms) {
                command += &format!(" --{option} {}", format_time(time_ms));
            }
        }
        amendment
            .settings
            .iter()
            .fold(command, |command, setting| format!("{command} --value {setting}"))
    }

    fn format_withdrawal(&self, finding: &Finding) -> String {
        let Range { start, end } = finding.marks_ms.ranges().last().cloned().unwrap_or_default();
        let [from, to] = [start, end].map(format_time);
        format!(
            "splitpath records withdraw --tap {} --from {from} --to {to} --reason resend",
            self.link
        )
    }

    /// Returns a pattern that selects `stream`. With `is_exact`, it selects no other stream of the link.
    fn find_pattern(&self, stream: ExportStream, is_exact: bool) -> StreamPattern {
        let pattern = StreamPattern {
            address: stream.exporter,
            domain: None,
        };
        let streams = (self
            .proof
            .runs
            .iter()
            .filter(|run| run.record_time_ms.is_some())
            .map(|run| run.stream))
        .chain(self.findings.iter().map(|finding| finding.stream));
        let has_other_domain = (streams.filter(|other| other.version != 0))
            .any(|other| pattern.matches_stream(other) && other.domain != stream.domain);
        // The profiles of an address can all be those of other domains.
        let is_unlisted = self.exporters.profiles.iter_periods(ALL_TIME_MS).any(|(_, profiles)| {
            let has_profile = |domain| {
                profiles
                    .values()
                    .any(|profile| profile.may_describe(stream.exporter, domain))
            };
            has_profile(None) && !has_profile(get_domain(stream))
        });
        StreamPattern {
            domain: get_domain(stream).filter(|_| is_exact && has_other_domain || is_unlisted),
            ..pattern
        }
    }

    /// Whether the assumption of `finding` can be declared without an end: later input is then read as it would be anyway.
    fn is_lasting(&self, finding: &Finding) -> bool {
        let Cause::Assumption(assumption) = finding.cause else {
            return false;
        };
        let Some(settings) = find_settings(&[assumption]) else {
            return false;
        };
        let Range { start, end } = finding.export_time_ms;
        let is_default = match assumption {
            // A declared rate overrides the announced ones. Only rows announce none.
            Assumption::SamplingInterval(_) => {
                finding.stream.version == 0 && self.last_ms <= end + BOUNDARY_TOLERANCE_MS
            }
            Assumption::Counters(kind) => kind == CounterKind::Deltas,
            Assumption::LongRecord { .. } => false,
            _ => true,
        };
        let is_replaced = self.findings.iter().any(|other| {
            matches!(other.cause, Cause::Assumption(later) if find_settings(&[later]).is_some() && find_settings(&[assumption, later]).is_none())
                && other.stream == finding.stream
                && other.export_time_ms.end > end
        });
        let streams = StreamPattern::from(finding.stream);
        let is_contradicted = Amendment { streams, settings }.replaces_value(&self.exporters.profiles, start..u64::MAX);
        is_minimum(assumption) || is_default && !is_replaced && !is_contradicted
    }

    /// Returns one command for all lasting assumptions about the exporter of `finding`, unless it would replace a value.
    fn format_common_confirmation(&self, finding: &Finding) -> Option<String> {
        let of_exporter = (self.findings.iter()).filter(|other| other.stream.exporter == finding.stream.exporter);
        let group = Vec::from_iter(of_exporter.filter(|other| self.is_lasting(other)));
        let assumptions = Vec::from_iter(group.iter().filter_map(|other| match other.cause {
            Cause::Assumption(assumption) => Some(assumption),
            _ => None,
        }));
        let streams = self.find_pattern(finding.stream, false);
        let create_amendment =
            |assumptions: &[Assumption]| find_settings(assumptions).map(|settings| Amendment { streams, settings });
        let (profiles, amendment) = (&self.exporters.profiles, create_amendment(&assumptions)?);
        let from_ms = group.iter().map(|other| other.export_time_ms.start).min()?;
        let choices = Vec::from_iter(
            assumptions
                .iter()
                .copied()
                .filter(|&assumption| !is_minimum(assumption)),
        );
        if streams.domain.is_some() || create_amendment(&choices)?.replaces_value(profiles, from_ms..u64::MAX) {
            return None;
        }
        let is_dated = amendment.replaces_value(profiles, ALL_TIME_MS)
            || (assumptions.iter()).any(|assumption| matches!(assumption, Assumption::SamplingInterval(_)));
        Some(self.format_set(&amendment, if is_dated { from_ms } else { 0 }..u64::MAX))
    }

    /// Returns the command that confirms `assumption`, that of `finding`, and changes the reading of no later input.
    fn format_confirmation(&self, finding: &Finding, assumption: Assumption) -> Option<Confirmation> {
        let amendment = Amendment {
            streams: self.find_pattern(finding.stream, true),
            settings: find_settings(&[assumption])?,
        };
        let Range { start, end } = finding.export_time_ms;
        if self.is_lasting(finding) {
            let command = self.format_common_confirmation(finding);
            return Some(Confirmation::Lasting(
                command.unwrap_or_else(|| self.format_set(&amendment, start..u64::MAX)),
            ));
        }
        // The bounds of a doubt can enclose time that was read with another value.
        let doubts = self.proof.doubts.list_unconfirmed(self.exporters);
        let own = doubts.filter(|(stream, cause, marks_ms, _)| {
            (*stream, *cause) == (finding.stream, finding.cause) && !marks_ms.is_empty()
        });
        let unconfirmed_ms = SequenceSet::from_iter(own.flat_map(|(.., time_ms)| time_ms.ranges().to_vec()));
        let Range { start, end } = unconfirmed_ms.ranges().first().cloned().unwrap_or(start..end);
        // A live tap would apply the value to the remaining messages of its current interval.
        let live_runs =
            (self.proof.runs.iter()).filter(|run| run.stream == finding.stream && run.ending == Ending::Live);
        let received_ms = live_runs.map(|run| align_down(run.last_ms, INTERVAL_MS)).max();
        Some(match received_ms.map_or(end, |received_ms| received_ms.min(end)) {
            end if start < end => Confirmation::Limited(self.format_set(&amendment, start..end)),
            _ => Confirmation::Premature,
        })
    }

    /// Whether the restarts of `stream` can be those of separately numbered files or runs, and not reboots of a router.
    fn may_be_numbered_per_file(&self, stream: ExportStream) -> bool {
        stream.exporter.is_none()
            || !(self.proof.runs.iter())
                .any(|run| run.stream == stream && (run.has_live_range || run.ending == Ending::Live))
    }

    fn explain_finding(&self, finding: &Finding) -> UnprovenInput {
        let pattern = match finding.cause {
            Cause::LateStart => StreamPattern {
                address: finding.stream.exporter,
                domain: Some(finding.stream.domain),
            },
            _ => StreamPattern::from(finding.stream),
        };
        let retirement = format!("splitpath exporters retire --link {} {pattern}", self.link);
        let Range { start, end } = finding.marks_ms.get_bounds();
        let first_time = format_time(finding.export_time_ms.start);
        let (cause, text, command) = match finding.cause {
            Cause::Gap => (
                "gap",
                "lacks messages. Send the files that have them. If another collector has the same records, withdraw these and send its files. If its numbering is not the standard one, declare that with `splitpath exporters set` first".into(),
                self.format_withdrawal(finding),
            ),
            Cause::Restart if self.may_be_numbered_per_file(finding.stream) => {
                let amendment = Amendment {
                    streams: self.find_pattern(finding.stream, false),
                    settings: vec![Setting::new("numbering", Numbering::PerFile.to_string())],
                };
                // Another declared numbering stays, except in the time of the restarts.
                let time_ms = match amendment.replaces_value(&self.exporters.profiles, ALL_TIME_MS) {
                    true => start..end,
                    false => ALL_TIME_MS,
                };
                let text = "began its sequence numbers again, so messages can be missing. If each file or run is numbered separately, declare that";
                ("restart", text.into(), self.format_set(&amendment, time_ms))
            }
            Cause::Restart => (
                "restart",
                "began its sequence numbers again, as after a reboot, so messages can be missing. If another collector has the records of that time, withdraw these and send its records as text".into(),
                self.format_withdrawal(finding),
            ),
            Cause::Silence => (
                "silence",
                format!("has no message after {first_time}. Send its later input or, if it no longer carries the link, retire it"),
                retirement,
            ),
            Cause::Overlap => (
                "overlap",
                "has two numberings at one time. If they are two routers, declare each with its address; otherwise withdraw the records and send them again".into(),
                self.format_withdrawal(finding),
            ),
            Cause::LateStart => (
                "late_start",
                "is declared, but has no messages of that time. Send them or, if it did not carry the link, retire it".into(),
                format!("{retirement} --at {}", format_time(start.max(MIN_TIME_MS))),
            ),
            Cause::Withdrawn => (
                "withdrawn",
                "has withdrawn messages that were not sent again. Send them or, if they were not this link's, retire it".into(),
                format!("{retirement} --at {}", format_time(finding.export_time_ms.start.max(MIN_TIME_MS))),
            ),
            Cause::Duplicate => (
                "duplicate",
                "has messages that were saved twice. Withdraw the records and send them once".into(),
                self.format_withdrawal(finding),
            ),
            Cause::Assumption(assumption) => {
                let (cause, text) = describe_assumption(assumption);
                let remedy = match assumption {
                    Assumption::LongRecord { .. } => "Set the exporter's active timeout to the declared one. If those records have the right times, confirm their duration; otherwise withdraw them",
                    _ => "If that is right, confirm it; otherwise declare the right value, withdraw the records and send them again",
                };
                match self.format_confirmation(finding, assumption) {
                    Some(Confirmation::Lasting(command)) => (cause, format!("{text}. {remedy}"), command),
                    Some(Confirmation::Limited(command)) => (cause, format!("{text}. {remedy}. This confirms it for that time only"), command),
                    Some(Confirmation::Premature) => (cause, format!("{text}. It can be confirmed once that interval has ended, so look again then"), "splitpath status".to_owned()),
                    None if cause == "mapping" => (cause, format!("{text}. Withdraw the records, and send that time again from files"), self.format_withdrawal(finding)),
                    None => (cause, format!("{text}. Declare its active_timeout with `splitpath exporters set`, withdraw the records, and send their files in order"), self.format_withdrawal(finding)),
                }
            }
        };
        let exporter = pattern.to_string();
        let subject = if exporter.is_empty() {
            "the input".to_owned()
        } else {
            format!("exporter {exporter}")
        };
        UnprovenInput {
            cause: cause.to_owned(),
            from: (start > 0).then(|| format_time(start)),
            to: (end < MAX_TIME_MS).then(|| format_time(end)),
            description: format!("{subject} {text}"),
            exporter,
            command,
        }
    }
}

impl LinkProof {
    /// Explains the `max_count` most recent of `findings`, which are those of `link`.
    pub fn explain_findings(
        &self,
        link: &str,
        exporters: &LinkExporters,
        findings: &[Finding],
        max_count: usize,
    ) -> Vec<UnprovenInput> {
        let doubted_ms = self
            .doubts
            .0
            .values()
            .map(|doubt| doubt.export_time_ms.get_bounds().end);
        let writer = CommandWriter {
            link: quote_argument(link).to_string(),
            exporters,
            findings,
            proof: self,
            last_ms: self
                .runs
                .iter()
                .map(|run| run.last_ms)
                .chain(doubted_ms)
                .max()
                .unwrap_or(0),
        };
        let mut recent = Vec::from_iter(findings);
        recent.sort_by_key(|finding| std::cmp::Reverse(finding.marks_ms.get_bounds().end));
        let mut explanations = Vec::<UnprovenInput>::new();
        for explanation in recent
            .into_iter()
            .take(max_count)
            .map(|finding| writer.explain_finding(finding))
        {
            let is_same = |other: &&mut UnprovenInput| {
                (&other.description, &other.command) == (&explanation.description, &explanation.command)
            };
            match explanations.iter_mut().find(is_same) {
                // The times are in UTC, so their text has their order.
                Some(later) => later.from = later.from.take().min(explanation.from),
                None => explanations.push(explanation),
            }
        }
        explanations
    }
}
