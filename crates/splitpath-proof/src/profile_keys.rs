//! The keys of an exporter's profile, and their values as text.

use anyhow::{Context, Result, anyhow, bail, ensure};
use splitpath_record::time::parse_duration_ms;
use splitpath_record::{ExporterProfile, MAX_RECORD_DURATION_MS};
use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::net::IpAddr;
use std::str::FromStr;
use strum::VariantArray;
use toml::Value;

const KEY_LIST: &str = "addresses, domains, numbering, active_timeout, export_delay, sampling_interval, counters, \
                        meter, meter_in, meter_out, meter_in_ipv4, meter_in_ipv6, meter_out_ipv4, meter_out_ipv6, \
                        template_ids, file_period, is_continuous, has_start_jitter, is_one_way, omits_creation_events";
/// Indexed like [`ExporterProfile::meters`].
pub(crate) const METER_KEYS: [[&str; 2]; 2] =
    [["meter_in_ipv4", "meter_in_ipv6"], ["meter_out_ipv4", "meter_out_ipv6"]];

/// One key of a profile with its value.
#[derive(Clone, Debug, PartialEq)]
pub struct Setting {
    pub(crate) key: String,
    pub(crate) value: Value,
}

impl Setting {
    pub(crate) fn new(key: &str, value: impl Into<Value>) -> Self {
        Self {
            key: key.to_owned(),
            value: value.into(),
        }
    }

    pub(crate) fn apply_to(&self, profile: &mut ExporterProfile) -> Result<()> {
        let Self { key, value } = self;
        let mut meters = Vec::from_iter(
            (METER_KEYS.as_flattened().iter().zip(profile.meters.as_flattened_mut()))
                .filter(|(name, _)| *name == key || name.starts_with(&format!("{key}_")))
                .map(|(_, meter)| meter),
        );
        match key.as_str() {
            _ if !meters.is_empty() => parse_choice(value).map(|choice| {
                meters.iter_mut().for_each(|meter| **meter = Some(choice));
            }),
            "addresses" => parse_list(value, parse_address).map(|list| profile.addresses = list),
            "domains" => parse_list(value, |item| parse_integer(item, 0)).map(|list| profile.domains = list),
            "numbering" => parse_choice(value).map(|choice| profile.numbering = Some(choice)),
            "active_timeout" => parse_duration(value).map(|time_ms| profile.active_timeout_ms = Some(time_ms)),
            "export_delay" => parse_duration(value).map(|time_ms| profile.export_delay_ms = Some(time_ms)),
            "sampling_interval" => parse_integer(value, 1).map(|interval| profile.sampling_interval = Some(interval)),
            "counters" => parse_choice(value).map(|choice| profile.counters = Some(choice)),
            "template_ids" => parse_choice(value).map(|choice| profile.template_ids = Some(choice)),
            "file_period" => parse_duration(value).map(|time_ms| profile.file_period_ms = Some(time_ms)),
            "is_continuous" => parse_flag(value).map(|flag| profile.is_continuous = Some(flag)),
            "has_start_jitter" => parse_flag(value).map(|flag| profile.has_start_jitter = Some(flag)),
            "omits_creation_events" => parse_flag(value).map(|flag| profile.omits_creation_events = Some(flag)),
            "is_one_way" => parse_flag(value).map(|flag| profile.is_one_way = Some(flag)),
            _ => bail!("unknown key {key:?}; expected one of {KEY_LIST}"),
        }
        .with_context(|| format!("invalid {key}"))
    }
}

/// Parses `KEY=VALUE`. A string needs no quotes.
impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
        let value = value.trim();
        let setting = Self::new(key.trim(), value.parse().unwrap_or_else(|_| Value::from(value)));
        (setting.apply_to(&mut ExporterProfile::default())).map_err(|error| anyhow!("{error:#}"))?;
        Ok(setting)
    }
}

/// Inverse of `from_str`.
impl Display for Setting {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.value {
            Value::String(text) => write!(formatter, "{}={text}", self.key),
            value => write!(formatter, "{}={value}", self.key),
        }
    }
}

/// Returns the settings that turn an empty profile into `profile`.
pub(crate) fn list_settings(profile: &ExporterProfile) -> Vec<Setting> {
    fn format_choice(choice: Option<impl Display>) -> Option<Value> {
        choice.map(|choice| choice.to_string().into())
    }
    let format_list = |items: Vec<Value>| (!items.is_empty()).then(|| items.into());
    let addresses = profile.addresses.iter().map(|address| address.to_string().into());
    let mut values = vec![
        ("addresses", format_list(addresses.collect())),
        (
            "domains",
            format_list(profile.domains.iter().map(|&domain| domain.into()).collect()),
        ),
        ("numbering", format_choice(profile.numbering)),
        ("active_timeout", profile.active_timeout_ms.map(format_duration)),
        ("export_delay", profile.export_delay_ms.map(format_duration)),
        ("sampling_interval", profile.sampling_interval.map(Value::from)),
        ("counters", format_choice(profile.counters)),
        ("template_ids", format_choice(profile.template_ids)),
        ("file_period", profile.file_period_ms.map(format_duration)),
        ("is_continuous", profile.is_continuous.map(Value::from)),
        ("has_start_jitter", profile.has_start_jitter.map(Value::from)),
        ("is_one_way", profile.is_one_way.map(Value::from)),
        ("omits_creation_events", profile.omits_creation_events.map(Value::from)),
    ];
    let meters = profile.meters.as_flattened();
    if meters.iter().all(|meter| *meter == meters[0]) {
        values.push(("meter", format_choice(meters[0])));
    } else {
        values.extend((METER_KEYS.as_flattened().iter().zip(meters)).map(|(key, meter)| (*key, format_choice(*meter))));
    }
    (values.into_iter())
        .filter_map(|(key, value)| Some(Setting::new(key, value?)))
        .collect()
}

/// The declared keys of a profile, with one for each of its meters.
pub(crate) type ProfileValues = BTreeMap<String, Value>;

/// Whether `key` says which streams a profile describes.
pub(crate) fn is_selector_key(key: &str) -> bool {
    matches!(key, "addresses" | "domains")
}

pub(crate) fn list_values(profile: &ExporterProfile) -> ProfileValues {
    let mut values = ProfileValues::from_iter(
        list_settings(profile)
            .into_iter()
            .map(|Setting { key, value }| (key, value)),
    );
    if let Some(value) = values.remove("meter") {
        values.extend((METER_KEYS.as_flattened().iter()).map(|&key| (key.to_owned(), value.clone())));
    }
    values
}

/// Inverse of [`list_values`].
pub(crate) fn build_profile(values: ProfileValues) -> Result<ExporterProfile> {
    let mut profile = ExporterProfile::default();
    (values.into_iter()).try_for_each(|(key, value)| Setting { key, value }.apply_to(&mut profile))?;
    Ok(profile)
}

pub(crate) fn format_duration(duration_ms: u64) -> Value {
    match duration_ms % 1000 {
        0 => format!("{}s", duration_ms / 1000),
        _ => format!("{duration_ms}ms"),
    }
    .into()
}

fn parse_choice<T: Copy + Display + VariantArray>(value: &Value) -> Result<T> {
    let names = Vec::from_iter(T::VARIANTS.iter().map(T::to_string));
    let index = names.iter().position(|name| Some(name.as_str()) == value.as_str());
    (index.map(|index| T::VARIANTS[index])).with_context(|| format!("expected one of {names:?}, got {value}"))
}

fn parse_list<T, C: FromIterator<T>>(value: &Value, parse_item: impl Fn(&Value) -> Result<T>) -> Result<C> {
    let items = value
        .as_array()
        .with_context(|| format!("expected a list, got {value}"))?;
    items.iter().map(parse_item).collect()
}

fn parse_address(value: &Value) -> Result<IpAddr> {
    let address = value.as_str().and_then(|text| text.parse::<IpAddr>().ok());
    (address.map(|address| address.to_canonical())).with_context(|| format!("expected an IP address, got {value}"))
}

fn parse_integer(value: &Value, min_value: u32) -> Result<u32> {
    (value.as_integer().and_then(|integer| u32::try_from(integer).ok()))
        .filter(|&integer| integer >= min_value)
        .with_context(|| format!("expected an integer from {min_value} to {}, got {value}", u32::MAX))
}

fn parse_flag(value: &Value) -> Result<bool> {
    value
        .as_bool()
        .with_context(|| format!("expected true or false, got {value}"))
}

/// An integer is in seconds.
fn parse_duration(value: &Value) -> Result<u64> {
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let duration_ms = parse_duration_ms(&text).unwrap_or(0);
    ensure!(
        (1..=MAX_RECORD_DURATION_MS).contains(&duration_ms),
        "expected a duration from 1ms to 31d, such as \"60s\" or \"5m\", got {value}"
    );
    Ok(duration_ms)
}
