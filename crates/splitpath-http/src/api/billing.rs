//! Contracts and bills.

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use splitpath_planning::billing::{
    Bill, BillList, BillListQuery, BillOptions, BillQuery, BillingAction, ContractChange, ContractList,
    ContractListQuery, IssueOptions,
};
use splitpath_report::DateParameters;
use utoipa::{IntoParams, ToSchema};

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

#[derive(Serialize, ToSchema)]
pub struct ActionResponse {
    /// What was done.
    message: String,
}

async fn run_action(state: &HttpState, action: BillingAction) -> Result<Json<ActionResponse>, ApiError> {
    Ok(Json(ActionResponse {
        message: action.run_on(&state.node.archive).await?,
    }))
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
        .build_response("contracts", state.node.archive.run_query(query).await?)
        .await
}

/// Create a contract, or change some of its terms
///
/// This needs an admin credential.
#[utoipa::path(put, path = "/api/v1/contracts/{link}", params(ContractPath, DateParameters), request_body = ContractChange,
    responses((status = OK, body = ActionResponse), ApiError))]
pub async fn put_contract(
    State(state): State<HttpState>,
    Path(ContractPath { link }): Path<ContractPath>,
    Query(dates): Query<DateParameters>,
    JsonBody(change): JsonBody<ContractChange>,
) -> Result<Json<ActionResponse>, ApiError> {
    run_action(
        &state,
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
#[utoipa::path(delete, path = "/api/v1/contracts/{link}", params(ContractPath, DateParameters),
    responses((status = OK, body = ActionResponse), ApiError))]
pub async fn end_contract(
    State(state): State<HttpState>,
    Path(ContractPath { link }): Path<ContractPath>,
    Query(dates): Query<DateParameters>,
) -> Result<Json<ActionResponse>, ApiError> {
    run_action(&state, BillingAction::EndContract { link, dates }).await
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
        .build_response("bills", state.node.archive.run_query(BillListQuery(query)).await?)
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
            "bill",
            state.node.archive.run_query(BillQuery { link, month, options }).await?,
        )
        .await
}

/// Issue a period's bill or, if it is issued, its pending adjustment
///
/// This needs an admin credential.
#[utoipa::path(post, path = "/api/v1/bills/{link}/{month}", params(BillPath), request_body = IssueOptions,
    responses((status = OK, body = ActionResponse), ApiError))]
pub async fn issue_bill(
    State(state): State<HttpState>,
    Path(BillPath { link, month }): Path<BillPath>,
    JsonBody(options): JsonBody<IssueOptions>,
) -> Result<Json<ActionResponse>, ApiError> {
    run_action(&state, BillingAction::IssueBill { link, month, options }).await
}
