//! Contracts and issued bills, as versioned documents in the replicated control state.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::Command;
use splitpath_control::state::billing::{BillingState, BillingWrite};
use splitpath_report::{Versioned, decode_versioned, encode_versioned};

use super::bill::IssuedBill;
use super::contract::{Contract, ContractTerms};

const BILLING_FORMAT_VERSION: u8 = 1;
const CONTRACTS_KEY: &str = "contracts";
const BILL_KEY_PREFIX: &str = "bill/";

/// By link or group.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contracts(pub BTreeMap<String, Contract>);

impl Versioned for Contracts {
    const FORMAT_VERSION: u8 = BILLING_FORMAT_VERSION;
}

impl Versioned for IssuedBill {
    const FORMAT_VERSION: u8 = BILLING_FORMAT_VERSION;
}

/// Reads one version of the documents, and prepares writes that fail if it is no longer the newest.
pub(crate) struct BillingStore<'a>(pub &'a BillingState);

impl BillingStore<'_> {
    pub(super) fn read_contracts(&self) -> Result<Contracts> {
        Ok(self.read_document(CONTRACTS_KEY)?.unwrap_or_default())
    }

    pub(crate) fn find_terms(&self, link: &str, time_ms: u64) -> Result<Option<ContractTerms>> {
        Ok(self
            .read_contracts()?
            .0
            .get(link)
            .and_then(|contract| contract.get_value(time_ms)?.clone()))
    }

    pub(super) fn read_bill(&self, link: &str, month: &str) -> Result<Option<IssuedBill>> {
        self.read_document(&format_bill_key(link, month))
    }

    pub(super) fn list_bills(&self) -> Result<Vec<IssuedBill>> {
        let documents = self
            .0
            .documents
            .iter()
            .filter(|(key, _)| key.starts_with(BILL_KEY_PREFIX));
        Ok(documents
            .map(|(_, content)| decode_versioned(content))
            .collect::<Result<_, _>>()?)
    }

    pub(super) fn write_contracts(&self, contracts: &Contracts) -> Command {
        self.write_document(CONTRACTS_KEY.to_owned(), contracts)
    }

    pub(super) fn write_bill(&self, bill: &IssuedBill) -> Command {
        self.write_document(format_bill_key(&bill.link, &bill.month), bill)
    }

    fn read_document<T: Versioned>(&self, key: &str) -> Result<Option<T>> {
        Ok(self
            .0
            .documents
            .get(key)
            .map(|content| decode_versioned(content))
            .transpose()?)
    }

    fn write_document(&self, key: String, value: &impl Versioned) -> Command {
        Command::WriteBilling(BillingWrite {
            expected_version: self.0.version,
            key,
            content: encode_versioned(value).into(),
        })
    }
}

fn format_bill_key(link: &str, month: &str) -> String {
    format!("{BILL_KEY_PREFIX}{month}/{link}")
}
