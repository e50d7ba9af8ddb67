//! Access to the control state for taps and the command line.
#![allow(unused)]

use crate::{ClusterState, Command, ControlError};
use splitpath_runtime::{Environment, Rpc, RpcError};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone)]
pub struct ControlClient {}

impl ControlClient {
    pub fn new(environment: Environment, addresses: Vec<String>) -> Self {
        todo!()
    }
    pub fn environment(&self) -> &Environment {
        todo!()
    }
    /// Returns a state with every command committed before this call, without secrets. Retries for up to 10 s.
    pub async fn fetch_state(&self) -> Result<Arc<ClusterState>, ControlError> {
        todo!()
    }
    /// Commits `command`, retrying for up to 10 s.
    pub async fn propose(&self, command: Command) -> Result<(), ControlError> {
        todo!()
    }
    /// Tries each known node once, with `timeout` for each, and returns the first successful response.
    pub async fn call_any<R: Rpc>(&self, request: &R, timeout: Duration) -> Result<R::Response, RpcError> {
        todo!()
    }
    /// Like `call_any`, and also returns the body of the response.
    pub async fn call_any_with_body<R: Rpc>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<(R::Response, bytes::Bytes), RpcError> {
        todo!()
    }
}
