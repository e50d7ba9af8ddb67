//! The request that changes contracts or bills: it is planned, compared with what the client saw, and stored.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, QuerySize, StalledReadError};
use splitpath_control::{ControlClient, ControlError, RequestKey};
use splitpath_report::DateParameters;
use splitpath_report::range::QueryError;
use splitpath_runtime::{Access, Lane, Rpc};
use splitpath_state::billing::BillingWrite;
use splitpath_state::{ClusterState, Command, Rejection, RequestId, RequestTopic};
use utoipa::IntoParams;

use super::contract::ContractChange;
use super::issuing::{IssueOptions, VoidOptions};
use super::outcome::{ActionPlan, BillingOutcome};
use super::store::BillingStore;

const ACTION_TIMEOUT: Duration = Duration::from_secs(120);
/// If a read waits this long for the disk before the action is proposed, another node runs the action.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A change of the contracts or bills.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BillingAction {
    SetContract {
        link: String,
        dates: DateParameters,
        change: Box<ContractChange>,
    },
    EndContract {
        link: String,
        dates: DateParameters,
    },
    /// Issues the bill or, if it is issued, its pending adjustment.
    IssueBill {
        link: String,
        month: String,
        options: IssueOptions,
    },
    /// Does the same for every contract of the period, and skips those that cannot be issued.
    IssueAllBills {
        month: String,
        options: IssueOptions,
    },
    VoidBill {
        link: String,
        month: String,
        options: VoidOptions,
    },
}

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Confirmation", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct Confirmation {
    /// Show the effect and its digest, and store nothing
    #[arg(long)]
    #[serde(default)]
    pub dry_run: bool,
    /// The digest of the draft or dry run that you saw. If the effect would now differ, nothing is stored
    #[arg(long, value_name = "DIGEST")]
    pub expected_digest: Option<String>,
}

impl Confirmation {
    /// Fails if `expected_digest` is given, and is not that of `outcome`.
    pub fn check_digest(&self, BillingOutcome { digest, .. }: &BillingOutcome) -> Result<(), QueryError> {
        match &self.expected_digest {
            Some(expected) if expected != digest => Err(QueryError(format!(
                "the terms or the data have changed since you saw them (digest {digest}, expected {expected}), so \
                 nothing was stored: check them again"
            ))),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BillingRequest {
    pub action: BillingAction,
    pub confirmation: Confirmation,
    /// Set by `send_to` and `run_on`.
    pub request_id: Option<RequestId>,
    /// A change of a contract fails with an [`OutdatedVersionError`] unless the contract has this version.
    #[serde(with = "splitpath_record::since_v5")]
    pub expected_contract_version: Option<String>,
}

/// The client has based its change on a version that is no longer current.
#[derive(Debug)]
pub struct OutdatedVersionError(pub(super) String);

impl std::fmt::Display for OutdatedVersionError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for OutdatedVersionError {}

impl Rpc for BillingRequest {
    const METHOD: u16 = 1500;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Admin;
    type Response = Result<BillingOutcome, QueryError>;

    fn describe_action(&self) -> String {
        let Self {
            action, confirmation, ..
        } = self;
        format!("BillingRequest {{ action: {action:?}, confirmation: {confirmation:?} }}")
    }
}

impl From<BillingAction> for BillingRequest {
    fn from(action: BillingAction) -> Self {
        Self {
            action,
            confirmation: Confirmation::default(),
            request_id: None,
            expected_contract_version: None,
        }
    }
}

impl BillingRequest {
    /// Makes any node run this request.
    pub async fn send_to(&self, client: &ControlClient) -> Result<BillingOutcome> {
        splitpath_archive::find_responsive_node(client).await?;
        self.run_once(client, None, |request| async move {
            Ok(client.call_any(&request, ACTION_TIMEOUT).await??)
        })
        .await
    }

    /// Runs this request on the node of `archive`, or on a peer if its disk hangs. An invalid request fails with a
    /// [`QueryError`]. A repetition with the same `nonce` returns the first outcome, or else only says that it succeeded.
    pub async fn run_on(
        &self,
        client: &ControlClient,
        archive: &Archive,
        nonce: Option<u64>,
    ) -> Result<BillingOutcome> {
        self.run_once(client, nonce, |request| async move {
            match request.serve_copy(archive).await {
                Err(error) if error.is::<StalledReadError>() => {
                    let peers = archive.create_peer_client();
                    Ok(peers.call_any(&request, ACTION_TIMEOUT).await.context(error)??)
                }
                result => result,
            }
        })
        .await
    }

    /// Passes this request to `send_copy`, with an id unless it is a dry run.
    async fn run_once<F: Future<Output = Result<BillingOutcome>>>(
        &self,
        client: &ControlClient,
        nonce: Option<u64>,
        send_copy: impl Fn(Self) -> F,
    ) -> Result<BillingOutcome> {
        let send_request = |request_id| {
            send_copy(Self {
                request_id,
                ..self.clone()
            })
        };
        if self.confirmation.dry_run {
            return send_request(None).await;
        }
        let key = nonce.map(RequestKey::Nonce);
        let result = client.run_keyed_request(RequestTopic::Billing, key, send_request).await;
        // The state keeps a request for longer than its response.
        if let (Err(_), Some(key)) = (&result, key)
            && (client.fetch_state().await).is_ok_and(|state| key.is_applied(&state, RequestTopic::Billing))
        {
            return Ok(BillingOutcome {
                message: "Saved.".to_owned(),
                warnings: vec!["This repeats an earlier request, whose effects are no longer kept.".to_owned()],
                ..BillingOutcome::default()
            });
        }
        result
    }

    /// Serves a copy from a client. A rejection is a response, since after an error the client would ask every node.
    pub(crate) async fn serve_remote_copy(&self, archive: &Archive) -> Result<BillingOutcome> {
        self.serve_copy(archive).await.map_err(|error| {
            let is_rejection = error.is::<Rejection>()
                || error.is::<OutdatedVersionError>()
                || matches!(error.downcast_ref(), Some(ControlError::Rejected(_)));
            if is_rejection {
                QueryError(error.to_string()).into()
            } else {
                error
            }
        })
    }

    /// Plans and stores this request, unless another copy of it is stored.
    ///
    /// After a conflict, the client repeats the request.
    async fn serve_copy(&self, archive: &Archive) -> Result<BillingOutcome> {
        let acquire_permit = archive.query_budget.acquire_permit(QuerySize::Large);
        let _permit = archive.run_with_read_timeout(READ_TIMEOUT, acquire_permit).await?;
        if matches!(
            self.action,
            BillingAction::IssueBill { .. } | BillingAction::IssueAllBills { .. }
        ) {
            archive.plan_late_batches(READ_TIMEOUT).await?;
        }
        let state = archive.synchronize_pending_changes().await?;
        self.store_action(archive, &state).await
    }

    async fn store_action(&self, archive: &Archive, state: &ClusterState) -> Result<BillingOutcome> {
        if let Some(outcome) = state.requests.find_response(self.request_id)? {
            return Ok(outcome);
        }
        let plan_action = self.plan_action(BillingStore { archive, state });
        let ActionPlan {
            mut outcome,
            mut documents,
        } = archive.run_with_read_timeout(READ_TIMEOUT, plan_action).await?;
        self.confirmation.check_digest(&outcome)?;
        outcome.is_dry_run = self.confirmation.dry_run;
        let command = match documents.pop() {
            _ if outcome.is_dry_run => return Ok(outcome),
            Some((key, content)) => Command::WriteBilling(BillingWrite {
                expected_version: state.billing.version,
                key,
                content,
                more_documents: documents,
            }),
            // A repetition must not act on a later bill.
            None => state.create_empty_command(),
        };
        Ok(archive
            .get_control()
            .propose_request(self.request_id, command, outcome)
            .await?)
    }

    async fn plan_action(&self, store: BillingStore<'_>) -> Result<ActionPlan> {
        let is_dry_run = self.confirmation.dry_run;
        if let BillingAction::SetContract { link, .. } | BillingAction::EndContract { link, .. } = &self.action
            && let Some(expected_version) = &self.expected_contract_version
        {
            store.check_contract_version(link, expected_version).await?;
        }
        match &self.action {
            BillingAction::SetContract { link, dates, change } => {
                store.plan_contract_change(link, dates, Some(change)).await
            }
            BillingAction::EndContract { link, dates } => store.plan_contract_change(link, dates, None).await,
            BillingAction::IssueBill { link, month, options } => {
                store.plan_issue(link, month, options, is_dry_run).await
            }
            BillingAction::IssueAllBills { month, options } => store.plan_all_issues(month, options, is_dry_run).await,
            BillingAction::VoidBill { link, month, options } => {
                store.plan_voiding(link, month, options, is_dry_run).await
            }
        }
    }
}
