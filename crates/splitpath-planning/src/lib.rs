//! Contracts, bills, disputes, capacity trends and comparisons of periods.
//!
//! Everything here is computed on request from published hours, so it adds no work per flow. Each result is one query
//! that a node answers, for the command line and the HTTP API alike.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod billing;
pub mod capacity;
pub mod comparison;
pub mod dispute;
mod money;
mod output;
mod trend;

use splitpath_archive::{Archive, register_query};
use splitpath_runtime::Router;

pub use money::Amount;
pub use trend::GrowthModel;

pub fn register_handlers(archive: &Archive, router: &Router) {
    register_query::<billing::ContractListQuery>(archive, router);
    register_query::<billing::BillListQuery>(archive, router);
    register_query::<billing::BillQuery>(archive, router);
    register_query::<billing::AnnotatedStatementQuery>(archive, router);
    register_query::<billing::LinkChangeQuery>(archive, router);
    register_query::<billing::ContractedLinksQuery>(archive, router);
    register_query::<billing::CoveringBillQuery>(archive, router);
    register_query::<billing::SavingsQuery>(archive, router);
    register_query::<dispute::DisputeQuery>(archive, router);
    register_query::<capacity::CapacityQuery>(archive, router);
    register_query::<comparison::ComparisonQuery>(archive, router);
    let handle = archive.clone();
    let serve_request = move |request: billing::BillingRequest| {
        let archive = handle.clone();
        async move { billing::separate_query_error(request.serve_remote_copy(&archive).await) }
    };
    (archive.get_control()).register_request_handler(router, |request| request.request_id, serve_request);
}
