//! Makes each changing request of an operator take effect at most once, and never after a later one.
//!
//! The requests of a topic are numbered. A client reads the next index before it sends anything, and only one request
//! can use an index. A delayed copy therefore has no effect, however long ago its entry was dropped.

use super::encoding::{decode_with_version, encode_with_version};
use super::{ClusterState, Command, Rejection};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A client can learn its request's outcome until this many later requests of the topic have ended.
const MAX_ENTRY_COUNT: usize = 256;
/// The size of the responses that one topic keeps. Older and larger ones are dropped.
const MAX_RESPONSE_BYTES: usize = 16 << 10;

/// Requests of different topics do not supersede each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RequestTopic {
    Billing,
    Rules,
    Withdrawals,
    /// The commands that the client proposes itself.
    Proposals,
    /// The writes of the document of interface counters, from cluster version 6 on.
    Counters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    topic: RequestTopic,
    /// The number of requests of `topic` that must have preceded this one.
    index: u64,
    /// Equal in all attempts of one command.
    nonce: u64,
}

impl RequestId {
    pub fn has_same_nonce(self, other: Self) -> bool {
        self.nonce == other.nonce
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStatus {
    /// It can still take effect.
    Open,
    Applied,
    /// Its client has ended it without an effect.
    Aborted,
    /// Another request has used its index, so it has no effect.
    Superseded,
    /// It can no longer take effect, and its entry was dropped.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestCommand {
    id: RequestId,
    /// An encoded [`Command`], so that decoding does not recurse. `None` aborts the request.
    command: Option<Bytes>,
    response: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
struct RequestEntry {
    nonce: u64,
    is_applied: bool,
    /// Empty once it is dropped, and in the state that clients see.
    response: Bytes,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct TopicLog {
    next_index: u64,
    /// Newest first.
    entries: VecDeque<RequestEntry>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RequestLog {
    topics: BTreeMap<RequestTopic, Arc<TopicLog>>,
}

impl RequestCommand {
    pub fn create_abort(id: RequestId) -> Command {
        Command::Request(Self {
            id,
            command: None,
            response: Bytes::new(),
        })
    }

    /// `state` may be older than the one from which the client took the index.
    pub fn has_ended(&self, state: &ClusterState) -> bool {
        self.id.index < state.requests.get_next_index(self.id.topic)
    }

    /// Returns `None` for an abort.
    pub fn decode_command(&self) -> Result<Option<Command>, Rejection> {
        match self.command.as_deref().map(decode_with_version).transpose() {
            Ok(Some(Command::Request(_))) => Err(Rejection::Invalid("a request cannot contain a request".into())),
            result => result.map_err(|error| Rejection::Invalid(error.to_string())),
        }
    }
}

impl RequestLog {
    fn get_next_index(&self, topic: RequestTopic) -> u64 {
        self.topics.get(&topic).map_or(0, |log| log.next_index)
    }

    /// Returns the entry of the request that has used the index of `id`.
    fn find_entry(&self, id: RequestId) -> Option<&RequestEntry> {
        let log = self.topics.get(&id.topic)?;
        log.entries
            .get(log.next_index.checked_sub(id.index)?.checked_sub(1)? as usize)
    }

    pub fn get_status(&self, id: RequestId) -> RequestStatus {
        match self.find_entry(id) {
            Some(entry) if entry.nonce != id.nonce => RequestStatus::Superseded,
            Some(entry) if entry.is_applied => RequestStatus::Applied,
            Some(_) => RequestStatus::Aborted,
            None if id.index == self.get_next_index(id.topic) => RequestStatus::Open,
            None => RequestStatus::Unknown,
        }
    }

    /// Returns the id under which the request with `nonce` has taken effect, while its entry is kept.
    pub fn find_applied_request(&self, topic: RequestTopic, nonce: u64) -> Option<RequestId> {
        let log = self.topics.get(&topic)?;
        let age = (log.entries.iter()).position(|entry| entry.nonce == nonce && entry.is_applied)?;
        let index = log.next_index - 1 - age as u64;
        Some(RequestId { topic, index, nonce })
    }

    /// Returns `id` with the next index, if other requests have superseded it and no attempt of it has ended. This spares
    /// the retries of requests that do not depend on each other.
    pub fn renew_id(&self, id: RequestId) -> RequestId {
        let Some(log) = (self.topics.get(&id.topic)).filter(|_| self.get_status(id) == RequestStatus::Superseded)
        else {
            return id;
        };
        let age = log.entries.iter().position(|entry| entry.nonce == id.nonce);
        RequestId {
            index: log.next_index - age.map_or(0, |age| age as u64 + 1),
            ..id
        }
    }

    /// Returns whether the request `id` has taken effect. Fails if it has ended otherwise.
    fn check_applied(&self, id: RequestId) -> Result<bool, Rejection> {
        match self.get_status(id) {
            RequestStatus::Open => Ok(false),
            RequestStatus::Applied => Ok(true),
            _ => Err(Rejection::Invalid("another change was committed concurrently".into())),
        }
    }

    /// Returns the response of the request `id` if it has taken effect, and `None` if it still can.
    pub fn find_response<T: DeserializeOwned>(&self, id: Option<RequestId>) -> Result<Option<T>, Rejection> {
        match id {
            Some(id) if self.check_applied(id)? => self
                .find_entry(id)
                .map(|entry| decode_with_version(&entry.response))
                .transpose()
                .map_err(|_| Rejection::Invalid("the cluster has not kept the response".into())),
            _ => Ok(None),
        }
    }

    /// Responses can contain prices.
    pub(super) fn remove_responses(&mut self) {
        for entry in self.topics.values_mut().flat_map(|log| &mut Arc::make_mut(log).entries) {
            entry.response = Bytes::new();
        }
    }

    fn add_entry(&mut self, topic: RequestTopic, entry: RequestEntry) {
        let log = Arc::make_mut(self.topics.entry(topic).or_default());
        log.next_index += 1;
        log.entries.push_front(entry);
        log.entries.truncate(MAX_ENTRY_COUNT);
        let mut free_bytes = MAX_RESPONSE_BYTES;
        for entry in &mut log.entries {
            if entry.response.len() > free_bytes {
                entry.response = Bytes::new();
            }
            free_bytes -= entry.response.len();
        }
    }
}

impl ClusterState {
    /// Returns the id for a request that starts at this state, or `None` before cluster version 4. `nonce` is random.
    pub fn create_request_id(&self, topic: RequestTopic, nonce: u64) -> RequestId {
        let index = self.requests.get_next_index(topic);
        RequestId { topic, index, nonce }
    }

    /// Returns a command without an effect, with which a request that has nothing to store records its success.
    pub fn create_empty_command(&self) -> Command {
        Command::RaiseClusterVersion(self.cluster_version)
    }

    /// Returns the command that applies `command` as the request `id`, and keeps `response` for its other copies.
    pub fn create_request_command(
        &self,
        id: Option<RequestId>,
        command: Command,
        response: &impl Serialize,
    ) -> Command {
        let Some(id) = id else { return command };
        Command::Request(RequestCommand {
            id,
            command: Some(encode_with_version(self.cluster_version, &command)),
            response: Some(encode_with_version(self.cluster_version, response))
                .filter(|response| response.len() <= MAX_RESPONSE_BYTES)
                .unwrap_or_default(),
        })
    }

    pub(super) fn apply_request(&mut self, request: RequestCommand) -> Result<(), Rejection> {
        if self.requests.check_applied(request.id)? {
            return Ok(());
        }
        if let Some(command) = request.decode_command()? {
            self.dispatch_command(command)?;
        }
        let entry = RequestEntry {
            nonce: request.id.nonce,
            is_applied: request.command.is_some(),
            response: request.response,
        };
        self.requests.add_entry(request.id.topic, entry);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StateScope;
    use crate::billing::BillingWrite;

    fn create_state() -> ClusterState {
        ClusterState {
            version: 1,
            cluster_version: 4,
            ..ClusterState::default()
        }
    }

    fn create_id(state: &ClusterState, nonce: u64) -> RequestId {
        state.create_request_id(RequestTopic::Billing, nonce)
    }

    /// Plans a write from the current state, as a node does for each copy of a request. `text` is also the response.
    fn write_text(state: &mut ClusterState, id: RequestId, text: &str) -> Result<(), Rejection> {
        let write = Command::WriteBilling(BillingWrite {
            expected_version: state.billing.version,
            key: "key".into(),
            content: text.to_owned().into(),
            more_documents: Vec::new(),
        });
        state.apply_command(state.create_request_command(Some(id), write, &text))
    }

    #[test]
    fn delayed_copy_has_no_effect_after_any_number_of_requests() {
        let mut state = create_state();
        let first_id = create_id(&state, 0);
        write_text(&mut state, first_id, "first").unwrap();
        for later_count in 1..2 * MAX_ENTRY_COUNT as u64 {
            let id = create_id(&state, later_count);
            write_text(&mut state, id, "later").unwrap();
            let is_kept = later_count < MAX_ENTRY_COUNT as u64;
            assert_eq!(write_text(&mut state, first_id, "copy").is_ok(), is_kept);
            assert_eq!(state.billing.version, later_count + 1);
            let response = state.requests.find_response::<String>(Some(first_id));
            assert_eq!(response.ok(), is_kept.then(|| Some("first".to_owned())));
        }
        assert_eq!(state.requests.get_status(first_id), RequestStatus::Unknown);
    }

    #[test]
    fn aborted_and_superseded_requests_have_no_effect() {
        let mut state = create_state();
        let ids = [1, 2].map(|nonce| create_id(&state, nonce));
        let other_topic_id = state.create_request_id(RequestTopic::Rules, 3);
        state.apply_command(RequestCommand::create_abort(ids[0])).unwrap();
        let statuses = ids.map(|id| state.requests.get_status(id));
        assert_eq!(statuses, [RequestStatus::Aborted, RequestStatus::Superseded]);
        assert!(ids.iter().all(|&id| write_text(&mut state, id, "text").is_err()));
        assert_eq!(state.requests.get_status(other_topic_id), RequestStatus::Open);
    }

    #[test]
    fn renewed_request_takes_effect_once() {
        let mut state = create_state();
        let [first_id, second_id, aborted_id] = [1, 2, 3].map(|nonce| create_id(&state, nonce));
        write_text(&mut state, first_id, "first").unwrap();
        let abort = RequestCommand::create_abort(create_id(&state, 3));
        state.apply_command(abort).unwrap();
        for (id, is_ok) in [(second_id, true), (second_id, true), (aborted_id, false)] {
            let id = state.requests.renew_id(id);
            assert_eq!(write_text(&mut state, id, "second").is_ok(), is_ok);
            assert_eq!(state.billing.version, 2);
        }
    }

    #[test]
    fn responses_are_bounded_and_hidden_from_clients() {
        let mut state = create_state();
        let ids = [1, 2].map(|nonce| {
            let id = create_id(&state, nonce);
            write_text(&mut state, id, &"x".repeat(MAX_RESPONSE_BYTES / 2)).unwrap();
            id
        });
        let list_kept = |state: &ClusterState| ids.map(|id| state.requests.find_response::<String>(Some(id)).is_ok());
        assert_eq!(list_kept(&state), [false, true]);
        let view = state.into_client_view(&StateScope::Summary);
        assert_eq!(list_kept(&view), [false, false]);
        assert_eq!(ids.map(|id| view.requests.get_status(id)), [RequestStatus::Applied; 2]);
    }
}
