//! The terms under which a link or group is billed.

use rust_decimal::Decimal;
use serde::{Deserialize, Serialize};
use splitpath_record::{ALL_TIME_MS, Timeline};
use splitpath_report::EffectivePeriod;
use splitpath_report::output::parse_rate;
use splitpath_report::range::{DirectionRule, MissingRule, Percentile, QueryError, find_time_zone};
use utoipa::ToSchema;

use crate::money::{Amount, find_decimal_count};

const MAX_TIER_COUNT: usize = 16;
const MAX_FRAMING_BYTES: u16 = 200;
/// With [`MAX_RATE`], this keeps every product within the 28 digits of a decimal.
const MAX_PRICE: u64 = 1_000_000_000;
const MAX_RATE: u64 = 1_000_000_000_000_000;

/// The terms of one link or group over time.
pub(crate) type Contract = Timeline<Option<ContractTerms>>;

/// The price of the part of the billable rate that is above a threshold, up to the next tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PriceTier {
    pub above_bits_per_second: u64,
    pub price: Amount,
}

/// Prices are per Mbit/s and month.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContractTerms {
    pub currency: String,
    /// Charged even if the billable rate is lower.
    pub commit_bits_per_second: u64,
    /// Applies to the commit, and to the rate between the commit and the first tier.
    pub price: Amount,
    /// In ascending order.
    pub tiers: Vec<PriceTier>,
    pub billing_day: u8,
    pub billing_zone: String,
    pub direction_rule: DirectionRule,
    pub percentile: Amount,
    pub framing_bytes: u16,
    pub missing: MissingRule,
    /// The highest permitted ratio of the busier direction's bytes to the other's.
    pub max_ratio: Option<Amount>,
}

impl Default for ContractTerms {
    fn default() -> Self {
        Self {
            currency: String::new(),
            commit_bits_per_second: 0,
            price: Amount::default(),
            tiers: Vec::new(),
            billing_day: 1,
            billing_zone: "UTC".to_owned(),
            direction_rule: DirectionRule::default(),
            percentile: Amount(95.into()),
            framing_bytes: 0,
            missing: MissingRule::default(),
            max_ratio: None,
        }
    }
}

impl ContractTerms {
    pub(crate) fn get_percentile(&self) -> Percentile {
        Percentile(
            (self.percentile.0 * Decimal::ONE_HUNDRED)
                .try_into()
                .expect("the percentile is at most 100"),
        )
    }

    fn check_values(&self) -> Result<(), QueryError> {
        find_time_zone(Some(&self.billing_zone))?;
        let base = PriceTier {
            above_bits_per_second: self.commit_bits_per_second,
            price: self.price,
        };
        let tiers = || self.tiers.iter().chain([&base]);
        let percentile = self.percentile.0;
        let cause = if let Some(tier) = tiers().find(|tier| !(Decimal::ZERO..=MAX_PRICE.into()).contains(&tier.price.0))
        {
            format!("a price must be 0 to {MAX_PRICE}, got {}", tier.price)
        } else if let Some(tier) = tiers().find(|tier| tier.above_bits_per_second > MAX_RATE) {
            format!(
                "a commit or tier must be at most {MAX_RATE} bit/s, got {}",
                tier.above_bits_per_second
            )
        } else if self.tiers.len() > MAX_TIER_COUNT {
            format!("{} tiers exceed the limit of {MAX_TIER_COUNT}", self.tiers.len())
        } else if !self
            .tiers
            .is_sorted_by(|left, right| left.above_bits_per_second < right.above_bits_per_second)
        {
            "two tiers start at the same rate".to_owned()
        } else if !(1..=31).contains(&self.billing_day) {
            format!("billing_day must be 1 to 31, got {}", self.billing_day)
        } else if !(Decimal::from(50)..=Decimal::ONE_HUNDRED).contains(&percentile)
            || percentile.normalize().scale() > 2
        {
            format!("percentile must be 50 to 100 with at most two decimals, got {percentile}")
        } else if self.framing_bytes > MAX_FRAMING_BYTES {
            format!(
                "framing_bytes must be at most {MAX_FRAMING_BYTES}, got {}",
                self.framing_bytes
            )
        } else if let Some(ratio) = self
            .max_ratio
            .filter(|ratio| !(Decimal::ONE..=Decimal::ONE_THOUSAND).contains(&ratio.0))
        {
            format!("max_ratio must be 1 to 1000, or 0 for no limit, got {ratio}")
        } else {
            return Ok(());
        };
        Err(QueryError(cause))
    }
}

/// The terms to change. The others keep their values, at all times.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args, Serialize, Deserialize, ToSchema)]
#[command(next_help_heading = "Terms (an omitted one stays as it is)", about = None, long_about = None)]
#[serde(deny_unknown_fields)]
pub struct ContractChange {
    /// An ISO 4217 code, such as USD. A new contract needs it
    #[arg(long, value_name = "CODE")]
    pub currency: Option<String>,
    /// The rate that is charged in any case, such as 100G. At first 0
    #[arg(long = "commit", value_name = "RATE", value_parser = parse_rate)]
    pub commit_bits_per_second: Option<u64>,
    /// The price per Mbit/s and month, up to the first tier. A new contract needs it
    #[arg(long)]
    pub price: Option<Amount>,
    /// The prices above some rates, such as 100G=0.30,150G=0.25, or none
    #[arg(long, value_name = "RATE=PRICE,...", value_parser = parse_tiers)]
    pub tiers: Option<std::vec::Vec<PriceTier>>,
    /// The day of the month on which a period starts, or the last day of a shorter month. At first 1
    #[arg(long, value_name = "DAY")]
    pub billing_day: Option<u8>,
    /// IANA name of the zone in which that day starts. At first UTC
    #[arg(long, value_name = "ZONE")]
    pub billing_zone: Option<String>,
    /// How the directions combine into the billable rate. At first max
    #[arg(long, value_name = "RULE")]
    pub direction_rule: Option<DirectionRule>,
    /// At first 95
    #[arg(long, value_name = "PERCENT", value_parser = |text: &str| text.trim_end_matches('%').parse::<Amount>())]
    pub percentile: Option<Amount>,
    /// Bytes to add to each packet: 18 for an Ethernet header and checksum, 38 with preamble and gap. At first 0
    #[arg(long, value_name = "BYTES")]
    pub framing_bytes: Option<u16>,
    /// How the percentile treats intervals without records. At first exclude
    #[arg(long, value_name = "RULE")]
    pub missing: Option<MissingRule>,
    /// The peering limit on the ratio of the busier direction's bytes to the other's, such as 2. 0 removes it
    #[arg(long, value_name = "RATIO", value_parser = |text: &str| text.trim_end_matches(":1").parse::<Amount>())]
    pub max_ratio: Option<Amount>,
}

/// Accesses one field of a [`ContractChange`].
pub(super) struct Term {
    pub name: &'static str,
    pub is_set: fn(&ContractChange) -> bool,
    pub is_equal: fn(&ContractChange, &ContractChange) -> bool,
    pub copy_value: fn(target: &mut ContractChange, source: &ContractChange),
}

macro_rules! define_terms {
    ($($field:ident: $name:literal),*) => {
        &[$(Term {
            name: $name,
            is_set: |change| change.$field.is_some(),
            is_equal: |left, right| left.$field == right.$field,
            copy_value: |target, source| target.$field.clone_from(&source.$field),
        }),*]
    };
}

pub(super) const TERMS: &[Term] = define_terms! {
    currency: "currency",
    commit_bits_per_second: "commit",
    price: "price",
    tiers: "tiers",
    billing_day: "billing day",
    billing_zone: "billing zone",
    direction_rule: "direction rule",
    percentile: "percentile",
    framing_bytes: "framing bytes",
    missing: "rule for unmeasured intervals",
    max_ratio: "ratio limit"
};

impl ContractChange {
    /// Returns the change that names the terms in which `new` differs from `old`, or all without `old`.
    pub(super) fn from_difference(old: Option<&ContractTerms>, new: &ContractTerms) -> Self {
        let mut change = Self {
            currency: Some(new.currency.clone()),
            commit_bits_per_second: Some(new.commit_bits_per_second),
            price: Some(new.price),
            tiers: Some(new.tiers.clone()),
            billing_day: Some(new.billing_day),
            billing_zone: Some(new.billing_zone.clone()),
            direction_rule: Some(new.direction_rule),
            percentile: Some(new.percentile),
            framing_bytes: Some(new.framing_bytes),
            missing: Some(new.missing),
            max_ratio: Some(new.max_ratio.unwrap_or_default()),
        };
        let old = old.map(|old| Self::from_difference(None, old)).unwrap_or_default();
        for term in TERMS {
            if (term.is_equal)(&old, &change) {
                (term.copy_value)(&mut change, &Self::default());
            }
        }
        change
    }

    pub(super) fn copy_named_terms(&mut self, source: &Self) {
        for term in TERMS.iter().filter(|term| (term.is_set)(source)) {
            (term.copy_value)(self, source);
        }
    }

    /// No term's limits depend on another term, so a change is valid on its own.
    pub(super) fn check_values(&self) -> Result<(), QueryError> {
        if *self == Self::default() {
            return Err(QueryError("the change names no term".to_owned()));
        }
        let terms = self.clone().apply_to(ContractTerms::default());
        if self.currency.is_some() {
            find_decimal_count(&terms.currency)?;
        }
        terms.check_values()
    }

    pub(super) fn apply_to(self, previous: ContractTerms) -> ContractTerms {
        let mut terms = ContractTerms {
            currency: self
                .currency
                .map_or(previous.currency, |code| code.trim().to_ascii_uppercase()),
            commit_bits_per_second: self.commit_bits_per_second.unwrap_or(previous.commit_bits_per_second),
            price: self.price.unwrap_or(previous.price),
            tiers: self.tiers.unwrap_or(previous.tiers),
            billing_day: self.billing_day.unwrap_or(previous.billing_day),
            billing_zone: self.billing_zone.unwrap_or(previous.billing_zone),
            direction_rule: self.direction_rule.unwrap_or(previous.direction_rule),
            percentile: self.percentile.unwrap_or(previous.percentile),
            framing_bytes: self.framing_bytes.unwrap_or(previous.framing_bytes),
            missing: self.missing.unwrap_or(previous.missing),
            max_ratio: self.max_ratio.or(previous.max_ratio).filter(|ratio| !ratio.0.is_zero()),
        };
        terms.tiers.sort_by_key(|tier| tier.above_bits_per_second);
        terms
    }
}

fn parse_tiers(text: &str) -> Result<Vec<PriceTier>, String> {
    let parse_tier = |tier: &str| {
        let (rate, price) = tier
            .split_once('=')
            .ok_or_else(|| format!("{tier:?} is not a tier such as 100G=0.30"))?;
        Ok(PriceTier {
            above_bits_per_second: parse_rate(rate)?,
            price: price.parse()?,
        })
    };
    if text.eq_ignore_ascii_case("none") {
        Ok(Vec::new())
    } else {
        text.split(',').map(parse_tier).collect()
    }
}

/// The terms of one link or group in one period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DatedContract {
    pub link: String,
    pub period: EffectivePeriod,
    pub terms: ContractTerms,
}

impl DatedContract {
    pub(super) fn list_periods(link: &str, contract: &Contract) -> Vec<Self> {
        let periods = contract.iter_periods(ALL_TIME_MS).filter_map(|(time_ms, terms)| {
            Some(Self {
                link: link.to_owned(),
                period: time_ms.into(),
                terms: terms.clone()?,
            })
        });
        periods.collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContractList {
    /// By link and time.
    pub contracts: Vec<DatedContract>,
    /// Names the links that are billed under several contracts at one time.
    #[serde(with = "splitpath_record::since_v3")]
    pub warnings: Vec<String>,
    /// With `link`: identifies the present state of its contract, or the absence of one. It is the `expected_version`
    /// of a change.
    #[serde(with = "splitpath_record::since_v5")]
    pub version: Option<String>,
}
