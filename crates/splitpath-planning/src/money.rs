//! Decimal amounts and currencies.

use std::fmt;
use std::str::FromStr;

use rust_decimal::{Decimal, RoundingStrategy};
use serde::{Deserialize, Deserializer, Serialize};
use splitpath_report::output::Value;
use splitpath_report::range::QueryError;

/// An exact decimal number. JSON output has it as a string, and JSON input may also have it as a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, utoipa::ToSchema)]
#[schema(value_type = String, example = "1250.50")]
pub struct Amount(pub Decimal);

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Deserialize::deserialize(deserializer).map(Self),
            false => String::deserialize(deserializer)?
                .parse()
                .map_err(serde::de::Error::custom),
        }
    }
}

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Decimal::from_str_exact(text.trim())
            .map(Self)
            .map_err(|_| format!("{text:?} is not a decimal number such as 0.25"))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Amount {
    pub(crate) fn to_value(self) -> Value {
        Value::Decimal(self.to_string())
    }
}

/// Returns the number of decimals of the ISO 4217 `currency`.
pub(crate) fn find_decimal_count(currency: &str) -> Result<u32, QueryError> {
    let decimal_count = iso_currency::Currency::from_code(currency).and_then(iso_currency::Currency::exponent);
    decimal_count
        .map(u32::from)
        .ok_or_else(|| QueryError(format!("currency {currency:?} is not an ISO 4217 code such as USD")))
}

/// Rounds half away from zero, and keeps trailing zeros.
pub(crate) fn round_amount(value: Decimal, decimal_count: u32) -> Amount {
    let mut rounded = value.round_dp_with_strategy(decimal_count, RoundingStrategy::MidpointAwayFromZero);
    rounded.rescale(decimal_count);
    Amount(rounded)
}
