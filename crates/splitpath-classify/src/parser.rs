//! Parses and validates the TOML text of a rules file.

use anyhow::{Context, Result, anyhow, bail, ensure};
use ipnet::IpNet;
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind};
use serde::Deserialize;
use splitpath_record::{Evidence, MAX_SERVER_NAME_BYTES, parse_as_number, protocol, trim_server_name};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use toml::{Spanned, Table, Value};

const MAX_TEXT_BYTES: usize = 4 << 20;
const MAX_RULE_COUNT: usize = 20_000;
const MAX_LABEL_BYTES: usize = 128;
const MAX_PATTERN_BYTES: usize = 4096;
const KEYS: &str = "label, application, server_name, server_name_regex, server_prefix, server_as, server_port, \
                    protocol, client_protocol, server_protocol, content_type, min_download_percent, \
                    max_download_percent, min_bytes";
/// Download shares are integers in this unit, so that comparisons are exact.
const PARTS_PER_MILLION: u32 = 1_000_000;

/// A normalised rule. An empty list is an absent condition.
#[derive(Default)]
pub(crate) struct RuleDefinition {
    /// The rule's number, label and line, for error messages.
    pub description: String,
    pub label: String,
    pub application: Option<String>,
    /// A condition was written as `[]`, so the rule matches nothing.
    pub has_empty_list: bool,
    pub server_names: Vec<Vec<u8>>,
    /// Valid for [`parse_pattern`]. They are kept as text, because a parsed Unicode class takes kilobytes.
    pub server_name_patterns: Vec<String>,
    pub server_prefixes: Vec<IpNet>,
    pub server_as_numbers: Vec<u32>,
    pub server_ports: Vec<RangeInclusive<u16>>,
    pub protocols: Vec<RangeInclusive<u16>>,
    pub client_protocols: Vec<Vec<u8>>,
    pub server_protocols: Vec<Vec<u8>>,
    pub content_types: Vec<Vec<u8>>,
    pub volume: Option<VolumeCondition>,
}

impl RuleDefinition {
    /// A rule with a volume is a guess, unless it also knows the server by name or by address.
    pub fn get_evidence(&self) -> Evidence {
        let has_payload_protocol =
            !(self.client_protocols.is_empty() && self.server_protocols.is_empty() && self.content_types.is_empty());
        let candidates = [
            (
                !self.server_names.is_empty() || !self.server_name_patterns.is_empty(),
                Evidence::ServerName,
            ),
            (!self.server_prefixes.is_empty(), Evidence::Network),
            (self.volume.is_some(), Evidence::Volume),
            (has_payload_protocol, Evidence::Protocol),
            (!self.server_ports.is_empty(), Evidence::Port),
            (!self.protocols.is_empty(), Evidence::Protocol),
        ];
        (candidates.into_iter().find(|(is_present, _)| *is_present)).map_or(Evidence::None, |(_, evidence)| evidence)
    }
}

/// The three conditions on the bytes of a flow's first join window.
#[derive(Clone, Copy)]
pub(crate) struct VolumeCondition {
    min_download_ppm: u32,
    max_download_ppm: u32,
    min_bytes: u64,
}

impl Default for VolumeCondition {
    fn default() -> Self {
        Self {
            min_download_ppm: 0,
            max_download_ppm: PARTS_PER_MILLION,
            min_bytes: 0,
        }
    }
}

impl VolumeCondition {
    /// Whether this condition holds wherever `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.min_download_ppm <= other.min_download_ppm
            && other.max_download_ppm <= self.max_download_ppm
            && self.min_bytes <= other.min_bytes
    }

    #[inline]
    pub fn is_satisfied(&self, server_volume: u128, total_volume: u128) -> bool {
        let scale = |volume: u128, factor: u32| volume * u128::from(factor);
        let download = scale(server_volume, PARTS_PER_MILLION);
        (total_volume >= u128::from(self.min_bytes.max(1)))
            & (download >= scale(total_volume, self.min_download_ppm))
            & (download <= scale(total_volume, self.max_download_ppm))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RulesFile {
    #[serde(default)]
    rule: Vec<Spanned<Table>>,
}

pub(crate) fn parse_rules(text: &str) -> Result<Vec<RuleDefinition>> {
    ensure!(
        text.len() <= MAX_TEXT_BYTES,
        "the file has {} bytes; the limit is {MAX_TEXT_BYTES}",
        text.len()
    );
    let tables = toml::from_str::<RulesFile>(text)?.rule;
    ensure!(
        tables.len() <= MAX_RULE_COUNT,
        "the file has {} rules; the limit is {MAX_RULE_COUNT}",
        tables.len()
    );
    let newline_offsets: Vec<usize> = text.match_indices('\n').map(|(offset, _)| offset).collect();
    let parse_table = |(index, table): (usize, &Spanned<Table>)| {
        let line = newline_offsets.partition_point(|&offset| offset < table.span().start) + 1;
        let description = match table.get_ref().get("label").and_then(Value::as_str) {
            Some(label) => format!("rule {} (label {label:?}, line {line})", index + 1),
            None => format!("rule {} (line {line})", index + 1),
        };
        let rule = parse_rule(table.get_ref()).context(description.clone())?;
        Ok(RuleDefinition { description, ..rule })
    };
    tables.iter().enumerate().map(parse_table).collect()
}

fn parse_rule(table: &Table) -> Result<RuleDefinition> {
    let mut rule = RuleDefinition::default();
    for (key, value) in table {
        parse_field(&mut rule, key, value).with_context(|| key.clone())?;
        rule.has_empty_list |= value.as_array().is_some_and(Vec::is_empty);
    }
    ensure!(!rule.label.is_empty(), "the required key `label` is missing");
    ensure!(
        ![crate::ONE_SIDED_LABEL, crate::OVERLOAD_LABEL].contains(&rule.label.as_str()),
        "label: the value is reserved for flows that were not classified"
    );
    ensure!(
        rule.volume
            .is_none_or(|volume| volume.min_download_ppm <= volume.max_download_ppm),
        "min_download_percent is greater than max_download_percent"
    );
    Ok(rule)
}

fn parse_field(rule: &mut RuleDefinition, key: &str, value: &Value) -> Result<()> {
    match key {
        "label" => rule.label = parse_label(value)?,
        "application" => rule.application = Some(parse_label(value)?),
        "server_name" => rule.server_names = parse_list(value, parse_server_name)?,
        "server_name_regex" => rule.server_name_patterns = parse_list(value, check_pattern)?,
        "server_prefix" => rule.server_prefixes = parse_list(value, parse_prefix)?,
        "server_as" => rule.server_as_numbers = parse_list(value, |value| parse_as_number(&format_scalar(value)))?,
        "server_port" => rule.server_ports = parse_list(value, parse_port_range)?,
        "protocol" => rule.protocols = parse_list(value, parse_protocol)?,
        "client_protocol" => rule.client_protocols = parse_list(value, parse_evidence)?,
        "server_protocol" => rule.server_protocols = parse_list(value, parse_evidence)?,
        "content_type" => rule.content_types = parse_list(value, parse_evidence)?,
        "min_download_percent" => rule.volume.get_or_insert_default().min_download_ppm = parse_percent(value)?,
        "max_download_percent" => rule.volume.get_or_insert_default().max_download_ppm = parse_percent(value)?,
        "min_bytes" => {
            rule.volume.get_or_insert_default().min_bytes = (value.as_integer())
                .and_then(|number| u64::try_from(number).ok())
                .with_context(|| format!("expected a non-negative integer, found {value}"))?;
        }
        _ => bail!("unknown key; expected one of {KEYS}"),
    }
    Ok(())
}

/// Parses a list, or a single value as a list of one entry.
fn parse_list<T>(value: &Value, parse_entry: fn(&Value) -> Result<T>) -> Result<Vec<T>> {
    value
        .as_array()
        .map_or(std::slice::from_ref(value), Vec::as_slice)
        .iter()
        .map(parse_entry)
        .collect()
}

fn get_string(value: &Value) -> Result<&str> {
    value
        .as_str()
        .with_context(|| format!("expected a string, found {value}"))
}

/// Returns a string without quotes, or the TOML form of any other value.
fn format_scalar(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

fn parse_label(value: &Value) -> Result<String> {
    let text = get_string(value)?;
    ensure!(
        !text.trim().is_empty() && text.len() <= MAX_LABEL_BYTES && !text.contains(char::is_control),
        "expected 1 to {MAX_LABEL_BYTES} bytes without control characters, found {text:?}"
    );
    Ok(text.to_owned())
}

fn parse_evidence(value: &Value) -> Result<Vec<u8>> {
    Ok(get_string(value)?.as_bytes().to_ascii_lowercase())
}

fn parse_server_name(value: &Value) -> Result<Vec<u8>> {
    let name = trim_server_name(&parse_evidence(value)?).to_vec();
    ensure!(
        (1..=MAX_SERVER_NAME_BYTES).contains(&name.len()),
        "expected a name of 1 to {MAX_SERVER_NAME_BYTES} bytes, found {value}"
    );
    ensure!(
        name[0] != b'.',
        "{value} starts with a dot; a name already matches its subdomains"
    );
    Ok(name)
}

fn check_pattern(value: &Value) -> Result<String> {
    let pattern = get_string(value)?;
    ensure!(
        pattern.len() <= MAX_PATTERN_BYTES,
        "a pattern has {} bytes; the limit is {MAX_PATTERN_BYTES}",
        pattern.len()
    );
    parse_pattern(pattern).map(|_| pattern.to_owned())
}

pub(crate) fn parse_pattern(pattern: &str) -> Result<Hir> {
    Ok(remove_upper_case(
        &regex_syntax::ParserBuilder::new().utf8(false).build().parse(pattern)?,
    ))
}

/// Removes groups, and the letters A to Z from classes. Names are in lower case, so the pattern matches the same
/// names, but a case-insensitive one gains literals by which it can be indexed.
fn remove_upper_case(pattern: &Hir) -> Hir {
    match pattern.kind() {
        HirKind::Class(Class::Unicode(class)) => {
            let mut class = class.clone();
            class.difference(&ClassUnicode::new([ClassUnicodeRange::new('A', 'Z')]));
            Hir::class(Class::Unicode(class))
        }
        HirKind::Capture(capture) => remove_upper_case(&capture.sub),
        HirKind::Repetition(repetition) => Hir::repetition(repetition.with(remove_upper_case(&repetition.sub))),
        HirKind::Concat(parts) => Hir::concat(parts.iter().map(remove_upper_case).collect()),
        HirKind::Alternation(branches) => Hir::alternation(branches.iter().map(remove_upper_case).collect()),
        _ => pattern.clone(),
    }
}

fn parse_prefix(value: &Value) -> Result<IpNet> {
    let text = get_string(value)?;
    text.parse()
        .or_else(|_| text.parse::<IpAddr>().map(IpNet::from))
        .map_err(|_| anyhow!("expected a CIDR prefix such as \"192.0.2.0/24\", found {value}"))
}

fn parse_port_range(value: &Value) -> Result<RangeInclusive<u16>> {
    let text = format_scalar(value);
    let (low, high) = text.split_once('-').unwrap_or((&text, &text));
    match (low.trim().parse(), high.trim().parse()) {
        (Ok(low), Ok(high)) if low <= high => Ok(low..=high),
        _ => bail!("expected a port from 0 to 65535, or \"low-high\" with low <= high, found {value}"),
    }
}

fn parse_protocol(value: &Value) -> Result<RangeInclusive<u16>> {
    let text = format_scalar(value);
    let number = protocol::parse_name(text.as_bytes())
        .or_else(|| text.parse().ok())
        .with_context(|| {
            format!("expected a number from 0 to 255 or tcp, udp, icmp, icmpv6, gre, esp or sctp, found {value}")
        })?;
    Ok(number.into()..=number.into())
}

fn parse_percent(value: &Value) -> Result<u32> {
    match value.as_float().or(value.as_integer().map(|number| number as f64)) {
        Some(percent @ 0.0..=100.0) => Ok((percent / 100.0 * f64::from(PARTS_PER_MILLION)).round() as u32),
        _ => bail!("expected a number from 0 to 100, found {value}"),
    }
}
