//! The client's and the serving node's side of a [changing request](splitpath_state::requests).

use crate::{Control, ControlClient, ControlError};
use anyhow::{Result, anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitpath_record::Digest;
use splitpath_state::requests::{RequestCommand, RequestId, RequestStatus, RequestTopic};
use splitpath_state::{ClusterState, Command, Rejection};

/// An attempt is repeated only after a request has ended, so this many concurrent requests all get their turn.
const MAX_ATTEMPT_COUNT: usize = 200;
/// A request without a key is refused for this long after an equal one, to within `REPETITION_STEP_MS`.
const REPETITION_WINDOW_MS: u64 = 10 * 60_000;
const REPETITION_STEP_MS: u64 = 10_000;

/// Identifies the repetitions of a request, on any node.
#[derive(Clone, Copy, Debug)]
pub enum RequestKey {
    /// All calls with this nonce are one request.
    Nonce(u64),
    /// The digest of a request whose client has given no key. An equal request within `REPETITION_WINDOW_MS` may be a
    /// retry or a second change, so it is refused.
    Content(u64),
}

impl RequestKey {
    pub fn compute_digest(content: &impl std::fmt::Debug) -> u64 {
        let Digest(digest) = Digest::from_content(format!("{content:?}").as_bytes());
        u64::from_le_bytes(*digest.first_chunk().expect("a digest has at least 8 bytes"))
    }

    /// Returns whether this is the nonce of a request that has taken effect.
    pub fn is_applied(self, state: &ClusterState, topic: RequestTopic) -> bool {
        matches!(self, Self::Nonce(nonce) if state.requests.find_applied_request(topic, nonce).is_some())
    }
}

/// Returns the nonce of a request with the content `digest` at `time_ms`, and those of the equal requests that exclude
/// it. These include later ones, because a retry can overtake the first request.
fn compute_content_nonces(digest: u64, time_ms: u64) -> (u64, Vec<u64>) {
    let compute_nonce = |step: u64| digest.wrapping_add(step);
    let steps = time_ms.saturating_sub(REPETITION_WINDOW_MS) / REPETITION_STEP_MS
        ..=(time_ms + REPETITION_WINDOW_MS) / REPETITION_STEP_MS;
    (
        compute_nonce(time_ms / REPETITION_STEP_MS),
        steps.map(compute_nonce).collect(),
    )
}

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

    /// Like [`Self::run_request`]. `key` decides what a repetition does.
    pub async fn run_keyed_request<T, F: Future<Output = Result<T>>>(
        &self,
        topic: RequestTopic,
        key: Option<RequestKey>,
        send_request: impl Fn(Option<RequestId>) -> F,
    ) -> Result<T> {
        let mut state = self.fetch_state().await?;
        let (nonce, excluding_nonces) = match key {
            None => (self.environment().host.generate_random(), Vec::new()),
            Some(RequestKey::Nonce(nonce)) => (nonce, Vec::new()),
            Some(RequestKey::Content(digest)) => {
                compute_content_nonces(digest, self.fetch_clock().await?.get_time_ms())
            }
        };
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            // The id is from the same state, so a request that ends after this check supersedes the attempt.
            if (excluding_nonces.iter()).any(|&nonce| RequestKey::Nonce(nonce).is_applied(&state, topic)) {
                bail!(Rejection::Invalid(format!(
                    "an equal request was carried out within the last {} minutes, so this one changed nothing. To carry \
                     it out a second time, give it a new idempotency_key",
                    REPETITION_WINDOW_MS / 60_000
                )));
            }
            let applied_id = state.requests.find_applied_request(topic, nonce);
            let id = applied_id.unwrap_or(state.create_request_id(topic, nonce));
            let error = match send_request(Some(id)).await {
                Err(error) => error,
                // On a node of 0.5.0, an action that had nothing to store has left its index to a delayed copy.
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
        self.run_keyed_request(RequestTopic::Proposals, nonce.map(RequestKey::Nonce), send_request)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_requests_exclude_each_other_only_within_the_window() {
        let time_ms = 1_800_000_004_000;
        let (nonce, excluding_nonces) = compute_content_nonces(u64::MAX - 5, time_ms);
        for (offset_ms, is_excluded) in [(0, true), (600_000, true), (610_000, false)] {
            let (later_nonce, later_excluding_nonces) = compute_content_nonces(u64::MAX - 5, time_ms + offset_ms);
            assert_eq!(later_excluding_nonces.contains(&nonce), is_excluded);
            assert_eq!(excluding_nonces.contains(&later_nonce), is_excluded);
        }
    }
}
