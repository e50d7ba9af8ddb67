//! Contracts and bills.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use splitpath_planning::billing::{
    Bill, BillList, BillListQuery, BillOptions, BillQuery, BillingAction, BillingOutcome, BillingRequest, Confirmation,
    ContractChange, ContractList, ContractListQuery, IssueOptions, VoidOptions, list_current_bill_months,
};
use splitpath_report::DateParameters;
use utoipa::IntoParams;

use super::conditions::{ContractCondition, RequestKey};
use super::parameters::{JsonBody, Path, Query};
use super::response::OutputParameters;
use crate::HttpState;
use crate::error::ApiError;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct ContractPath {
    /// A link or group
    #[param(example = "link01")]
    link: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct BillPath {
    /// A link or group
    #[param(example = "link01")]
    link: String,
    /// The month in which the billing period starts
    #[param(example = "2027-01")]
    month: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PeriodParameters {
    /// The month in which the billing period starts
    #[param(example = "2027-01")]
    month: String,
}

async fn run_action(
    state: &HttpState,
    confirmation: Confirmation,
    key: RequestKey,
    expected_contract_version: Option<String>,
    action: BillingAction,
) -> Result<Json<BillingOutcome>, ApiError> {
    let nonce = key.compute_nonce(&action);
    let request = BillingRequest {
        action,
        confirmation,
        request_id: None,
        expected_contract_version,
    };
    Ok(Json(request.run_on(&state.client, &state.node.archive, nonce).await?))
}

/// The contracts, with their effective dates
#[utoipa::path(get, path = "/api/v1/contracts", params(ContractListQuery, OutputParameters),
    responses((status = OK, body = ContractList), ApiError))]
pub async fn list_contracts(
    State(state): State<HttpState>,
    Query(query): Query<ContractListQuery>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    output
        .build_response(&state, "contracts", state.node.archive.run_query(query).await?)
        .await
}

/// The month of the bill that the next published hour belongs to, for each link or group with a contract
#[utoipa::path(get, path = "/api/v1/bills/current-months",
    responses((status = OK, body = BTreeMap<String, String>), ApiError))]
pub async fn get_current_bill_months(
    State(state): State<HttpState>,
) -> Result<Json<BTreeMap<String, String>>, ApiError> {
    Ok(Json(list_current_bill_months(&state.node.archive).await?))
}

/// Create a contract, or change some of its terms
///
/// This needs an admin credential.
#[utoipa::path(put, path = "/api/v1/contracts/{link}", params(ContractPath, DateParameters, ContractCondition, Confirmation, RequestKey),
    request_body = ContractChange,
    responses((status = OK, body = BillingOutcome), ApiError))]
pub async fn put_contract(
    State(state): State<HttpState>,
    Path(ContractPath { link }): Path<ContractPath>,
    Query(dates): Query<DateParameters>,
    Query(condition): Query<ContractCondition>,
    Query(confirmation): Query<Confirmation>,
    Query(key): Query<RequestKey>,
    JsonBody(change): JsonBody<ContractChange>,
) -> Result<Json<BillingOutcome>, ApiError> {
    run_action(
        &state,
        confirmation,
        key,
        condition.expected_version,
        BillingAction::SetContract {
            link,
            dates,
            change: change.into(),
        },
    )
    .await
}

/// End a contract
///
/// This needs an admin credential.
#[utoipa::path(delete, path = "/api/v1/contracts/{link}", params(ContractPath, DateParameters, ContractCondition, Confirmation, RequestKey),
    responses((status = OK, body = BillingOutcome), ApiError))]
pub async fn end_contract(
    State(state): State<HttpState>,
    Path(ContractPath { link }): Path<ContractPath>,
    Query(dates): Query<DateParameters>,
    Query(condition): Query<ContractCondition>,
    Query(confirmation): Query<Confirmation>,
    Query(key): Query<RequestKey>,
) -> Result<Json<BillingOutcome>, ApiError> {
    run_action(
        &state,
        confirmation,
        key,
        condition.expected_version,
        BillingAction::EndContract { link, dates },
    )
    .await
}

/// The issued bills, with their pending adjustments
#[utoipa::path(get, path = "/api/v1/bills", params(ContractListQuery, OutputParameters),
    responses((status = OK, body = BillList), ApiError))]
pub async fn list_bills(
    State(state): State<HttpState>,
    Query(query): Query<ContractListQuery>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    output
        .build_response(
            &state,
            "bills",
            state.node.archive.run_query(BillListQuery(query)).await?,
        )
        .await
}

/// A period's issued bill with its adjustments, or else its draft
#[utoipa::path(get, path = "/api/v1/bills/{link}/{month}", params(BillPath, BillOptions, OutputParameters),
    responses((status = OK, body = Bill), ApiError))]
pub async fn get_bill(
    State(state): State<HttpState>,
    Path(BillPath { link, month }): Path<BillPath>,
    Query(mut options): Query<BillOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    options.samples |= output.needs_all_tables();
    output
        .build_response(
            &state,
            "bill",
            state.node.archive.run_query(BillQuery { link, month, options }).await?,
        )
        .await
}

/// Issue a period's bill or, if it is issued, its pending adjustment
///
/// This needs an admin credential.
#[utoipa::path(post, path = "/api/v1/bills/{link}/{month}", params(BillPath, Confirmation, RequestKey),
    request_body = IssueOptions,
    responses((status = OK, body = BillingOutcome), ApiError))]
pub async fn issue_bill(
    State(state): State<HttpState>,
    Path(BillPath { link, month }): Path<BillPath>,
    Query(confirmation): Query<Confirmation>,
    Query(key): Query<RequestKey>,
    JsonBody(options): JsonBody<IssueOptions>,
) -> Result<Json<BillingOutcome>, ApiError> {
    run_action(
        &state,
        confirmation,
        key,
        None,
        BillingAction::IssueBill { link, month, options },
    )
    .await
}

/// Issue the bills and pending adjustments of all contracts for one period
///
/// An effect with an `error` was skipped. This needs an admin credential.
#[utoipa::path(post, path = "/api/v1/bills", params(PeriodParameters, Confirmation, RequestKey), request_body = IssueOptions,
    responses((status = OK, body = BillingOutcome), ApiError))]
pub async fn issue_all_bills(
    State(state): State<HttpState>,
    Query(PeriodParameters { month }): Query<PeriodParameters>,
    Query(confirmation): Query<Confirmation>,
    Query(key): Query<RequestKey>,
    JsonBody(options): JsonBody<IssueOptions>,
) -> Result<Json<BillingOutcome>, ApiError> {
    run_action(
        &state,
        confirmation,
        key,
        None,
        BillingAction::IssueAllBills { month, options },
    )
    .await
}

/// Void a period's bill, which stays on record
///
/// This needs an admin credential.
#[utoipa::path(post, path = "/api/v1/bills/{link}/{month}/void", params(BillPath, Confirmation, RequestKey),
    request_body = VoidOptions, responses((status = OK, body = BillingOutcome), ApiError))]
pub async fn void_bill(
    State(state): State<HttpState>,
    Path(BillPath { link, month }): Path<BillPath>,
    Query(confirmation): Query<Confirmation>,
    Query(key): Query<RequestKey>,
    JsonBody(options): JsonBody<VoidOptions>,
) -> Result<Json<BillingOutcome>, ApiError> {
    run_action(
        &state,
        confirmation,
        key,
        None,
        BillingAction::VoidBill { link, month, options },
    )
    .await
}
