//! The billing documents of format version 1, which release 0.2.0 wrote.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splitpath_report::Versioned;

use super::bill::{IssuedBill, IssuedCharges};
use super::charges::Charges;
use super::contract::Contract;
use super::period::BillingBasis;

pub(super) const LEGACY_BILLING_FORMAT_VERSION: u8 = 1;

/// All contracts, by link or group.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ContractsV1(pub BTreeMap<String, Contract>);

impl Versioned for ContractsV1 {
    const FORMAT_VERSION: u8 = LEGACY_BILLING_FORMAT_VERSION;
}

#[derive(Serialize, Deserialize)]
pub(super) struct IssuedBillV1 {
    number: u64,
    link: String,
    month: String,
    issues: Vec<(u64, BillingBasis, Charges)>,
}

impl From<IssuedBillV1> for IssuedBill {
    fn from(bill: IssuedBillV1) -> Self {
        let issues = (0..)
            .zip(bill.issues)
            .map(|(adjustment_number, (issued_at_ms, basis, charges))| IssuedCharges {
                adjustment_number,
                issued_at_ms,
                basis,
                charges,
            });
        Self {
            number: bill.number,
            link: bill.link,
            month: bill.month,
            issues: issues.collect(),
            voiding: None,
        }
    }
}
