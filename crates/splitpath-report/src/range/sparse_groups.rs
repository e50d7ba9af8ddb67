//! What a traffic query needs for a sparse dimension: its values, their ranking, and the bounds of inexact rows.

use std::cmp::Reverse;
use std::fmt;
use std::str::FromStr;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::{ObjectBuilder, OneOfBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use crate::{UNKNOWN_VALUE, UNLISTED_VALUE};

/// A network beyond a link. In JSON, it is an integer, `"other"` or `"unknown"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RemoteAs {
    Number(u32),
    /// The networks that have no row of their own.
    Other,
    /// The traffic without a direction, or whose address has no network.
    Unknown,
}

impl RemoteAs {
    pub fn from_value(value: u32) -> Self {
        match value {
            UNKNOWN_VALUE => Self::Unknown,
            UNLISTED_VALUE => Self::Other,
            number => Self::Number(number),
        }
    }

    pub fn to_value(self) -> u32 {
        match self {
            Self::Unknown => UNKNOWN_VALUE,
            Self::Other => UNLISTED_VALUE,
            Self::Number(number) => number,
        }
    }
}

impl fmt::Display for RemoteAs {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Number(number) => number.fmt(formatter),
            Self::Other => formatter.write_str("other"),
            Self::Unknown => formatter.write_str("unknown"),
        }
    }
}

impl FromStr for RemoteAs {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "other" => Ok(Self::Other),
            "unknown" => Ok(Self::Unknown),
            _ => (splitpath_record::parse_as_number(text).map(Self::Number)).map_err(|error| error.to_string()),
        }
    }
}

impl Serialize for RemoteAs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Other | Self::Unknown if serializer.is_human_readable() => serializer.collect_str(self),
            _ => serializer.serialize_u32(self.to_value()),
        }
    }
}

impl<'de> Deserialize<'de> for RemoteAs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return u32::deserialize(deserializer).map(Self::from_value);
        }
        match serde_json::Value::deserialize(deserializer)? {
            serde_json::Value::String(text) => text.parse(),
            value => value.to_string().parse(),
        }
        .map_err(serde::de::Error::custom)
    }
}

impl PartialSchema for RemoteAs {
    fn schema() -> RefOr<Schema> {
        let words = ObjectBuilder::new().schema_type(Type::String);
        let number = ObjectBuilder::new().schema_type(Type::Integer);
        let schema = OneOfBuilder::new()
            .item(number)
            .item(words.enum_values(Some(["other", "unknown"])));
        schema.into()
    }
}

impl ToSchema for RemoteAs {}

/// The true bytes of an inexact row are at least `min_bytes`, and at most `max_bytes`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct ByteBounds {
    pub min_bytes: i128,
    pub max_bytes: i128,
}

/// Which values of a sparse dimension get rows of their own.
pub(super) enum ValueSelection {
    All,
    /// The others are not counted.
    Filtered(u32),
    /// A first pass sums each value's bytes, to find this many of the largest.
    Ranking(usize, FxHashMap<u32, i128>),
    /// The others are counted as `UNLISTED_VALUE`.
    Largest(FxHashSet<u32>),
}

impl ValueSelection {
    /// Returns the value under which a cell with `value` is counted.
    pub fn select_value(&self, value: u32) -> Option<u32> {
        match self {
            Self::Filtered(filter) => Some(value).filter(|value| value == filter),
            Self::Largest(values) if value != UNKNOWN_VALUE && !values.contains(&value) => Some(UNLISTED_VALUE),
            _ => Some(value),
        }
    }

    /// Returns whether there was a ranking.
    pub fn finish_ranking(&mut self) -> bool {
        let Self::Ranking(count, sums) = self else {
            return false;
        };
        let mut ranking = Vec::from_iter(
            sums.drain()
                .filter(|sum| ![UNKNOWN_VALUE, UNLISTED_VALUE].contains(&sum.0)),
        );
        ranking.sort_unstable_by_key(|&(value, byte_count)| (Reverse(byte_count), value));
        *self = Self::Largest(ranking.into_iter().take(*count).map(|(value, _)| value).collect());
        true
    }

    /// Returns the values with rows that are not in `listed_values`.
    pub fn list_missing_values(&self, listed_values: &[u32]) -> Vec<u32> {
        let mut missing = match self {
            Self::Filtered(value) if *value != UNKNOWN_VALUE => FxHashSet::from_iter([*value]),
            Self::Largest(values) => values.clone(),
            _ => return Vec::new(),
        };
        listed_values.iter().for_each(|value| _ = missing.remove(value));
        missing.into_iter().collect()
    }
}
