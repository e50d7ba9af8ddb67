//! The client's and the serving node's side of a [changing request](splitpath_state::requests).

use crate::{Control, ControlClient, ControlError};
use anyhow::{Result, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitpath_state::Command;
use splitpath_state::requests::{RequestCommand, RequestId, RequestStatus, RequestTopic};

/// An attempt is repeated only after a request has ended, so this many concurrent requests all get their turn.
const MAX_ATTEMPT_COUNT: usize = 200;

/// It is no [`ControlError::Unavailable`], whose text callers replace by a diagnosis of the quorum.
fn create_unknown_outcome_error(cause: &anyhow::Error) -> anyhow::Error {
    anyhow!("it is unknown whether the change was stored: {cause:#}")
}

impl ControlClient {
    /// Runs a request that takes effect at most once. `send_request` may send copies of it to any number of nodes,
    /// which pass its id to [`Control::propose_request`].
    ///
    /// After an error the request has no effect, then or later, unless the error says otherwise.
    pub async fn run_request<T, F: Future<Output = Result<T>>>(
        &self,
        topic: RequestTopic,
        send_request: impl Fn(Option<RequestId>) -> F,
    ) -> Result<T> {
        self.run_keyed_request(topic, None, send_request).await
    }

    /// Like [`Self::run_request`]. All calls with the same `nonce` are one request, on any node.
    pub async fn run_keyed_request<T, F: Future<Output = Result<T>>>(
        &self,
        topic: RequestTopic,
        nonce: Option<u64>,
        send_request: impl Fn(Option<RequestId>) -> F,
    ) -> Result<T> {
        let mut state = self.fetch_state().await?;
        let nonce = nonce.unwrap_or_else(|| self.environment().host.generate_random());
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let applied_id = state.requests.find_applied_request(topic, nonce);
            let id = applied_id.unwrap_or(state.create_request_id(topic, nonce));
            let error = match send_request(Some(id)).await {
                Err(error) => error,
                // An action that had nothing to store has left its index to a delayed copy.
                Ok(response) if topic == RequestTopic::Billing => {
                    (self.close_request(id).await).map_err(|error| create_unknown_outcome_error(&error.into()))?;
                    return Ok(response);
                }
                result => return result,
            };
            // A node that has not answered may still hold a copy. The abort has no effect if the request has ended.
            if let Err(ControlError::Unavailable(_)) = self.propose(RequestCommand::create_abort(id)).await {
                return Err(create_unknown_outcome_error(&error));
            }
            state = (self.fetch_state().await).map_err(|_| create_unknown_outcome_error(&error))?;
            match state.requests.get_status(id) {
                RequestStatus::Superseded if attempt_count < MAX_ATTEMPT_COUNT => {}
                // It stays open if this client is not authorized to change anything.
                RequestStatus::Superseded | RequestStatus::Aborted | RequestStatus::Open => return Err(error),
                RequestStatus::Unknown => return Err(create_unknown_outcome_error(&error)),
                RequestStatus::Applied => {
                    return send_request(Some(id))
                        .await
                        .map_err(|error| anyhow!("the change was stored, but its response was lost: {error:#}"));
                }
            }
        }
    }

    /// Aborts the request `id` if it is open.
    async fn close_request(&self, id: RequestId) -> Result<(), ControlError> {
        if self.fetch_state().await?.requests.get_status(id) == RequestStatus::Open
            && let Err(error @ ControlError::Unavailable(_)) = self.propose(RequestCommand::create_abort(id)).await
        {
            return Err(error);
        }
        Ok(())
    }

    /// Commits an operator's `command` as a [request](Self::run_request).
    pub async fn propose_once(&self, command: Command) -> Result<()> {
        self.propose_with_nonce(command, None).await
    }

    /// Commits `command` as a [keyed request](Self::run_keyed_request).
    pub async fn propose_with_nonce(&self, command: Command, nonce: Option<u64>) -> Result<()> {
        let command = &command;
        let send_request = |id| async move {
            let command = self.get_cached_state().create_request_command(id, command.clone(), &());
            Ok(self.propose(command).await?)
        };
        self.run_keyed_request(RequestTopic::Proposals, nonce, send_request)
            .await
    }
}

impl Control {
    /// Commits `command` as the request `id`. Returns `response`, or that of the copy that was committed first.
    pub async fn propose_request<T: Serialize + DeserializeOwned>(
        &self,
        id: Option<RequestId>,
        command: Command,
        response: T,
    ) -> Result<T, ControlError> {
        let command = self.get_state().create_request_command(id, command, &response);
        self.propose(command).await?;
        let stored_response = self.get_state().requests.find_response(id);
        Ok(stored_response.ok().flatten().unwrap_or(response))
    }
}
