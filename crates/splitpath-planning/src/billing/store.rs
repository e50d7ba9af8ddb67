//! Contracts and issued bills, as versioned documents of the archive.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_archive::Archive;
use splitpath_report::{DecodeError, Versioned, decode_body, decode_versioned, encode_versioned};
use splitpath_state::ClusterState;
use splitpath_state::billing::BILLING_KEY_PREFIX;

use super::bill::IssuedBill;
use super::contract::Contract;
use super::contract_history::ContractHistory;
use super::legacy::{ContractsV1, IssuedBillV1, LEGACY_BILLING_FORMAT_VERSION};

const BILLING_FORMAT_VERSION: u8 = 2;
/// A link's own document replaces its entry in this one.
const LEGACY_CONTRACTS_KEY: &str = "contracts";
const CONTRACT_KEY_PREFIX: &str = "contract/";
const BILL_KEY_PREFIX: &str = "bill/";
const DISTORTION_KEY_PREFIX: &str = "distortion/";
const LAST_NUMBER_KEY: &str = "last-bill-number";

/// A key and its new content.
pub(super) type BillingDocument = (String, Bytes);

/// The bills of one link and month, oldest first. All but the last are void.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PeriodBills(pub Vec<IssuedBill>);

#[derive(Serialize, Deserialize)]
struct LastBillNumber(u64);

/// How the saved records had distorted the rates of one issue. Later corrections can remove those records.
#[derive(Serialize, Deserialize)]
struct AcceptedDistortion(String);

impl Versioned for AcceptedDistortion {
    const FORMAT_VERSION: u8 = BILLING_FORMAT_VERSION;
}

impl Versioned for ContractHistory {
    const FORMAT_VERSION: u8 = BILLING_FORMAT_VERSION;
}

impl Versioned for LastBillNumber {
    const FORMAT_VERSION: u8 = BILLING_FORMAT_VERSION;
}

impl Versioned for PeriodBills {
    const FORMAT_VERSION: u8 = BILLING_FORMAT_VERSION;

    fn decode_legacy(version: u8, body: &[u8]) -> Result<Self, DecodeError> {
        match version {
            LEGACY_BILLING_FORMAT_VERSION => Ok(Self(vec![decode_body::<IssuedBillV1>(body)?.into()])),
            _ => Err(DecodeError::UnsupportedVersion(version)),
        }
    }
}

impl PeriodBills {
    /// Returns the bill that is not void.
    pub fn find_valid_bill(&self) -> Option<&IssuedBill> {
        self.0.last().filter(|bill| bill.voiding.is_none())
    }

    pub fn to_document(&self) -> BillingDocument {
        (
            format_bill_key(&self.0[0].link, &self.0[0].month),
            encode_versioned(self).into(),
        )
    }
}

pub(super) fn build_contract_document(link: &str, history: &ContractHistory) -> BillingDocument {
    (format!("{CONTRACT_KEY_PREFIX}{link}"), encode_versioned(history).into())
}

fn format_distortion_key(bill_number: u64, adjustment_number: u64) -> String {
    format!("{DISTORTION_KEY_PREFIX}{bill_number}/{adjustment_number}")
}

/// Stores `cause` for the last issue of `bill`.
pub(super) fn build_distortion_document(bill: &IssuedBill, cause: String) -> BillingDocument {
    (
        format_distortion_key(bill.number, bill.get_last_issue().adjustment_number),
        encode_versioned(&AcceptedDistortion(cause)).into(),
    )
}

pub(super) fn build_last_number_document(number: u64) -> BillingDocument {
    (
        LAST_NUMBER_KEY.to_owned(),
        encode_versioned(&LastBillNumber(number)).into(),
    )
}

/// Reads the documents as of one cluster state.
#[derive(Clone, Copy)]
pub(crate) struct BillingStore<'a> {
    pub archive: &'a Archive,
    pub state: &'a ClusterState,
}

impl BillingStore<'_> {
    /// By link or group.
    pub(super) async fn list_contracts(self) -> Result<BTreeMap<String, Contract>> {
        let mut contracts = self.read_legacy_contracts().await?;
        let histories = self.read_documents::<ContractHistory>(CONTRACT_KEY_PREFIX).await?;
        contracts.extend(
            histories
                .into_iter()
                .map(|(link, history)| (link, history.to_contract())),
        );
        contracts.retain(|_, contract| !contract.is_empty());
        Ok(contracts)
    }

    pub(crate) async fn read_contract(self, link: &str) -> Result<Contract> {
        Ok(self.read_contract_history(link).await?.to_contract())
    }

    pub(super) async fn read_contract_history(self, link: &str) -> Result<ContractHistory> {
        if let Some(history) = self.read_document(&format!("{CONTRACT_KEY_PREFIX}{link}")).await? {
            return Ok(history);
        }
        let contracts = self.read_legacy_contracts().await?;
        Ok(contracts
            .get(link)
            .map(ContractHistory::from_contract)
            .unwrap_or_default())
    }

    pub(super) async fn read_period_bills(self, link: &str, month: &str) -> Result<PeriodBills> {
        Ok(self
            .read_document(&format_bill_key(link, month))
            .await?
            .unwrap_or_default())
    }

    /// Returns the bills of `link`, or of all links, by number. The void ones are included.
    pub(super) async fn list_bills(self, link: Option<&str>) -> Result<Vec<IssuedBill>> {
        let mut bills = Vec::new();
        if let Some(link) = link {
            let prefix = format!("{BILLING_KEY_PREFIX}{BILL_KEY_PREFIX}");
            for key in self.archive.list_document_keys(self.state, &prefix).await? {
                if let Some((month, _)) = key[prefix.len()..].split_once('/').filter(|&(_, name)| name == link) {
                    bills.extend(self.read_period_bills(link, month).await?.0);
                }
            }
        } else {
            let periods = self.read_documents::<PeriodBills>(BILL_KEY_PREFIX).await?;
            bills.extend(periods.into_iter().flat_map(|(_, period)| period.0));
        }
        bills.sort_by_key(|bill| bill.number);
        Ok(bills)
    }

    /// Returns the links and groups that have a valid bill for `month`.
    pub(super) async fn list_billed_links(self, month: &str) -> Result<Vec<String>> {
        let periods = self
            .read_documents::<PeriodBills>(&format_bill_key("", month))
            .await?
            .into_iter();
        Ok(periods
            .filter_map(|(link, bills)| bills.find_valid_bill().map(|_| link))
            .collect())
    }

    pub(super) async fn read_last_bill_number(self) -> Result<u64> {
        match self.read_document(LAST_NUMBER_KEY).await? {
            Some(LastBillNumber(number)) => Ok(number),
            None => Ok(self.list_bills(None).await?.last().map_or(0, |bill| bill.number)),
        }
    }

    /// Returns the number of the bill or adjustment after `last_number`.
    pub(super) fn compute_next_number(self, last_number: u64) -> u64 {
        self.state.restores.raise_number(last_number + 1)
    }

    async fn read_legacy_contracts(self) -> Result<BTreeMap<String, Contract>> {
        Ok(self
            .read_document::<ContractsV1>(LEGACY_CONTRACTS_KEY)
            .await?
            .unwrap_or_default()
            .0)
    }

    pub(super) async fn read_distortion(self, bill_number: u64, adjustment_number: u64) -> Result<Option<String>> {
        let document = (self.read_document(&format_distortion_key(bill_number, adjustment_number))).await?;
        Ok(document.map(|AcceptedDistortion(cause)| cause))
    }

    async fn read_document<T: Versioned>(self, key: &str) -> Result<Option<T>> {
        let content = self
            .archive
            .read_document(self.state, &format!("{BILLING_KEY_PREFIX}{key}"))
            .await?;
        Ok(content.map(|content| decode_versioned(&content)).transpose()?)
    }

    /// Returns each document whose key starts with `prefix`, with the rest of its key.
    async fn read_documents<T: Versioned + Send + 'static>(self, prefix: &str) -> Result<Vec<(String, T)>> {
        let prefix = format!("{BILLING_KEY_PREFIX}{prefix}");
        let documents = self.archive.read_documents(self.state, &prefix).await?.into_iter();
        let documents =
            documents.map(move |(key, content)| Ok((key[prefix.len()..].to_owned(), decode_versioned(&content)?)));
        self.archive.run_blocking(|| documents.collect()).await
    }
}

fn format_bill_key(link: &str, month: &str) -> String {
    format!("{BILL_KEY_PREFIX}{month}/{link}")
}
