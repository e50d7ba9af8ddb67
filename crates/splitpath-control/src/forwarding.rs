//! Passes a client's requests on to the leader, if the client reaches only other nodes.

use crate::leader::diagnostics::{DiagnosticsReport, ListDiagnostics};
use crate::leader::handlers::{audit_command, authorize_command, create_redirection};
use crate::protocol::{LeaderResult, ListVoters, Propose, ReadLinksDigest, ReadMembership, ReadState};
use crate::service::ControlService;
use serde::{Deserialize, Serialize};
use splitpath_runtime::{Access, Authorize, Lane, Peer, Request, Router, Rpc};
use splitpath_state::Command;
use splitpath_state::credentials::CredentialsCommand;
use splitpath_state::processing::ProcessingCommand;
use std::sync::Arc;
use std::time::Duration;

/// Asks a node to send the request to the leader. The methods from this offset on are reserved for that.
#[derive(Serialize, Deserialize)]
pub struct Forwarded<R>(pub R);

const METHOD_OFFSET: u16 = 30_000;

impl<R: Rpc> Rpc for Forwarded<R> {
    const METHOD: u16 = METHOD_OFFSET + R::METHOD;
    const LANE: Lane = R::LANE;
    const ACCESS: Access = R::ACCESS;
    type Response = R::Response;
}

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    register_handler(service, router, |_, _, _: &ReadState| true);
    register_handler(service, router, |_, _, _: &ReadMembership| true);
    register_handler(service, router, |_, _, _: &ReadLinksDigest| true);
    register_handler(service, router, |_, _, _: &ListVoters| true);
    register_handler(service, router, |_, _, _: &ListDiagnostics| true);
    register_handler(service, router, |_, peer, report: &DiagnosticsReport| {
        peer.authorize_tap(&report.tap).is_ok()
    });
    register_handler(service, router, |service, peer, Propose(command)| {
        let state = service.state.borrow().clone();
        let is_allowed = tolerates_delay(command) && authorize_command(peer, command, &state).is_ok();
        if is_allowed {
            audit_command(service, &state, peer, command);
        }
        is_allowed
    });
}

/// Returns whether `command` cannot undo a later one. A node that is paused can forward it at any later time.
fn tolerates_delay(command: &Command) -> bool {
    match command {
        Command::Streams(command) => command.get_authorized_tap().is_some(),
        Command::Request(_)
        | Command::Credentials(CredentialsCommand::Revoke { .. })
        | Command::Processing(
            ProcessingCommand::DiscardDryRun { .. } | ProcessingCommand::CancelCorrectionInSteps { .. },
        ) => true,
        _ => false,
    }
}

/// The leader sees this node's credential, so `is_allowed` must make its checks and audit entries. Other requests are
/// redirected to it.
fn register_handler<T: Send, R: Rpc<Response = LeaderResult<T>>>(
    service: &Arc<ControlService>,
    router: &Router,
    is_allowed: fn(&ControlService, &Peer, &R) -> bool,
) {
    service.register_handler(router, move |service, request: Request<Forwarded<R>>| async move {
        let Forwarded(header) = request.header;
        // Without a leader, this node may not know of a revocation.
        if service.leader.borrow().is_none() || !is_allowed(&service, &request.peer, &header) {
            return Ok(Err(create_redirection(&service)));
        }
        let result = service.locator.call_leader(&header, Duration::ZERO).await;
        Ok(result.map_err(|_| create_redirection(&service)))
    });
}
