//! Contracts, the charges that follow from them, and issued bills.

mod actions;
mod bill;
mod charges;
mod contract;
mod evaluation;
mod period;
mod queries;
mod store;

pub use actions::{BillingAction, IssueOptions};
pub use bill::{Adjustment, Bill, BillList, BillSummary};
pub use charges::{ChargeKind, ChargeLine, ChargeSegment, Charges};
pub use contract::{ContractChange, ContractList, ContractTerms, DatedContract, PriceTier};
pub(crate) use evaluation::separate_query_error;
pub use queries::{BillListQuery, BillOptions, BillQuery, ContractListQuery};
pub(crate) use store::BillingStore;
