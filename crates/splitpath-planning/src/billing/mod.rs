//! Contracts, the charges that follow from them, and issued bills.

mod action;
mod bill;
mod charges;
mod contract;
mod contract_changes;
mod contract_history;
mod contracted_links;
mod covering_bills;
mod double_billing;
mod effects;
mod evaluation;
mod issuing;
mod legacy;
mod link_changes;
mod outcome;
mod period;
mod queries;
mod schedule;
mod statement;
mod store;

pub use action::{BillingAction, BillingRequest, Confirmation, OutdatedVersionError};
pub use bill::{Adjustment, Bill, BillList, BillSummary, Voiding};
pub use charges::{ChargeKind, ChargeLine, ChargeSegment, Charges};
pub use contract::{ContractChange, ContractList, ContractTerms, DatedContract, PriceTier};
pub use contracted_links::ContractedLinksQuery;
pub use covering_bills::{BillReference, CoveringBillQuery, fetch_covering_bills};
pub(crate) use evaluation::separate_query_error;
pub use issuing::{IssueOptions, VoidOptions};
pub use link_changes::LinkChangeQuery;
pub use outcome::{BillEffect, BillingOutcome};
pub(crate) use period::clip_timeline;
pub use queries::{BillListQuery, BillOptions, BillQuery, ContractListQuery, list_current_bill_months};
pub use statement::AnnotatedStatementQuery;
pub(crate) use statement::{describe_bill_difference, find_covered_period};
pub(crate) use store::BillingStore;
