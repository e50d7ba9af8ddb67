//! Issued bills and their adjustments.

use rust_decimal::Decimal;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_record::time::format_time;
use splitpath_report::range::{Coverage, QueryError, SampleRow};
use utoipa::ToSchema;

use super::charges::Charges;
use super::period::BillingBasis;
use crate::money::Amount;

/// The charges of a period at one time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IssuedCharges {
    /// 0 for the bill itself.
    pub adjustment_number: u64,
    pub issued_at_ms: u64,
    pub basis: BillingBasis,
    pub charges: Charges,
}

/// The stored form of a bill. Its elements are only appended, and never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IssuedBill {
    /// Counts the cluster's bills from 1. A restore leaves a gap.
    pub number: u64,
    pub link: String,
    pub month: String,
    /// The bill itself, followed by one element for each adjustment.
    pub issues: Vec<IssuedCharges>,
    pub voiding: Option<Voiding>,
}

/// Why a bill and its adjustments are no longer owed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Voiding {
    pub voided_at: String,
    pub reason: String,
}

/// Consecutive hours in which the samples of the same links changed for the same reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SampleChange {
    pub from: String,
    /// Exclusive.
    pub to: String,
    pub links: Vec<String>,
    /// That of the hours' new versions.
    pub reason: String,
}

/// A change of an issued bill's total.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Adjustment {
    /// Counts the bill's adjustments from 1. A restore leaves a gap.
    pub number: u64,
    /// Null while the adjustment is pending. It can change until it is issued.
    pub issued_at: Option<String>,
    /// What it adds to the bill and its earlier adjustments. Negative for a credit.
    pub amount: Amount,
    pub reason: String,
    /// The whole period's charges after the adjustment.
    pub charges: Charges,
    /// What was published or corrected since the bill or its previous adjustment.
    #[serde(with = "splitpath_record::since_v3")]
    pub sample_changes: Vec<SampleChange>,
}

/// The charges of one link or group in one billing period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bill {
    pub link: String,
    /// The month in which the period starts.
    pub month: String,
    /// Null for a draft, which follows the latest data.
    pub number: Option<u64>,
    pub issued_at: Option<String>,
    /// As issued, without the adjustments.
    pub charges: Charges,
    pub adjustments: Vec<Adjustment>,
    /// The total with the issued adjustments. 0 for a void bill.
    pub adjusted_total: Amount,
    /// Why the latest data and terms cannot be compared with the issued bill.
    pub adjustment_error: Option<String>,
    /// The samples of the bill or of the selected adjustment, with framing, if they were asked for.
    pub samples: Option<Vec<SampleRow>>,
    /// The versions behind those samples.
    pub range: Coverage,
    /// The number of the adjustment that was asked for.
    #[serde(with = "splitpath_record::since_v3")]
    pub selected_adjustment: Option<u64>,
    /// Names the draft or the pending adjustment. Pass it as `expected_digest` to issue exactly that.
    #[serde(with = "splitpath_record::since_v3")]
    pub draft_digest: Option<String>,
    /// Null unless the bill is void.
    #[serde(with = "splitpath_record::since_v3")]
    pub voiding: Option<Voiding>,
    /// The numbers of the period's void bills.
    #[serde(with = "splitpath_record::since_v3")]
    pub void_numbers: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BillSummary {
    pub number: u64,
    pub link: String,
    pub month: String,
    pub issued_at: String,
    pub currency: String,
    /// As issued.
    pub total: Amount,
    /// The number of issued adjustments.
    pub adjustment_count: u64,
    /// 0 for a void bill.
    pub adjusted_total: Amount,
    /// The amount of the adjustment that `bills issue` would add now.
    pub pending_adjustment: Option<Amount>,
    /// That of the last issued charges.
    pub is_complete: bool,
    /// Null unless the bill is void.
    #[serde(with = "splitpath_record::since_v3")]
    pub voiding: Option<Voiding>,
    /// Why the latest data and terms cannot be compared with the issued bill, which may then be wrong.
    #[serde(with = "splitpath_record::since_v4")]
    pub adjustment_error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BillList {
    /// The issued bills, by number.
    pub bills: Vec<BillSummary>,
}

impl IssuedBill {
    pub fn get_last_issue(&self) -> &IssuedCharges {
        self.issues.last().expect("a bill has its first issue")
    }

    /// Returns what is owed.
    pub fn get_adjusted_total(&self) -> Amount {
        let total = self.get_last_issue().charges.total;
        match self.voiding {
            Some(_) => Amount(Decimal::new(0, total.0.scale())),
            None => total,
        }
    }

    pub fn to_summary(&self, pending: Result<Option<Charges>, QueryError>) -> BillSummary {
        let adjustment_error = pending.as_ref().err().map(ToString::to_string);
        let first = &self.issues[0];
        let last = &self.get_last_issue().charges;
        BillSummary {
            number: self.number,
            link: self.link.clone(),
            month: self.month.clone(),
            issued_at: format_time(first.issued_at_ms),
            currency: first.charges.currency.clone(),
            total: first.charges.total,
            adjustment_count: self.issues.len() as u64 - 1,
            adjusted_total: self.get_adjusted_total(),
            pending_adjustment: pending
                .ok()
                .flatten()
                .map(|charges| Amount(charges.total.0 - last.total.0)),
            is_complete: last.is_complete,
            voiding: self.voiding.clone(),
            adjustment_error,
        }
    }
}

/// Returns a digest of `value` that is short enough to type. It is never stored.
pub(super) fn compute_short_digest(value: &impl Serialize) -> String {
    let encoded = postcard::to_vec(value).expect("billing types serialize to memory without errors");
    format!("{:.16}", Digest::from_content(&encoded))
}

/// Names the issue of `charges` after `previous`. A publication that leaves the samples alone leaves this alone too.
pub(super) fn compute_draft_digest(link: &str, previous: Option<&IssuedCharges>, charges: &Charges) -> String {
    let previous = previous.map(|issue| (issue.adjustment_number, issue.charges.total));
    compute_short_digest(&(
        link,
        previous,
        Charges {
            as_of: 0,
            ..charges.clone()
        },
    ))
}

pub(super) fn describe_changes(old: &BillingBasis, new: &BillingBasis, sample_changes: &[SampleChange]) -> String {
    let old_links = &old.links;
    let new_links = &new.links;
    let causes = [
        (
            !sample_changes.is_empty() || old.published_until_ms < new.published_until_ms.min(old.get_billed_ms().end),
            format!("hours were published or corrected after publication {}", old.as_of),
        ),
        (
            (&old.contract, &old.period_ms) != (&new.contract, &new.period_ms),
            "the contract changed".to_owned(),
        ),
        (
            old_links.groups != new_links.groups,
            "the group's members changed".to_owned(),
        ),
        (
            old_links.outages != new_links.outages,
            "the declared outages changed".to_owned(),
        ),
        (
            old.clip_inactive_periods() != new.clip_inactive_periods(),
            "a tap was retired or restored".to_owned(),
        ),
    ];
    let causes = Vec::from_iter(
        causes
            .into_iter()
            .filter_map(|(is_changed, cause)| is_changed.then_some(cause)),
    );
    match causes.is_empty() {
        true => "an earlier release computed another total from the same terms and data".to_owned(),
        false => causes.join("; "),
    }
}
