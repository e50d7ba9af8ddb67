//! The requests with which an operator changes the rules. Any node serves them.

use crate::networks::format_upgrade_refusal;
use crate::services::Services;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_classify::RuleSet;
use splitpath_control::ControlError;
use splitpath_record::Digest;
use splitpath_record::time::INTERVAL_MS;
use splitpath_report::HourDiff;
use splitpath_runtime::{Access, Lane, Request, Router, Rpc, WorkClass, define_rpc};
use splitpath_state::processing::{
    ProcessingCommand, RuleChange, RuleChangeMode, get_reclassifiable_from_ms, get_rules_at,
};
use splitpath_state::{Command, RequestId};
use std::sync::Arc;

/// Puts rules in force for the flows that start in `from_ms..until_ms`.
#[derive(Serialize, Deserialize)]
pub struct ChangeRules {
    pub text: Arc<str>,
    pub mode: RuleChangeMode,
    /// The default is the next interval for an activation, and otherwise the first retained one.
    pub from_ms: Option<u64>,
    pub until_ms: Option<u64>,
    pub request_id: Option<RequestId>,
}

impl Rpc for ChangeRules {
    const METHOD: u16 = 306;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Admin;
    /// The effective `from_ms`, or the cause of a refusal.
    type Response = Result<u64, String>;

    fn describe_action(&self) -> String {
        let Self {
            text,
            mode,
            from_ms,
            until_ms,
            ..
        } = self;
        let digest = Digest::from_content(text.as_bytes());
        format!("ChangeRules {{ rules: {digest}, mode: {mode:?}, from_ms: {from_ms:?}, until_ms: {until_ms:?} }}")
    }
}

/// Returns the progress or result of the dry run `id`.
#[derive(Serialize, Deserialize)]
pub struct GetDryRun {
    pub id: u64,
    /// The first hour to return. With `None`, the result is never a `Page`.
    pub from_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub enum DryRunResult {
    /// The fraction of the input that has been processed.
    Running(f64),
    /// The published hours that would change.
    Finished(Vec<HourDiff>),
    /// Another dry run, a reclassification or a recovery has replaced it.
    Discarded,
    /// Like `Finished`, for the hours before `next_ms`. The caller requests the others.
    Page { diffs: Vec<HourDiff>, next_ms: u64 },
}

define_rpc!(GetDryRun => DryRunResult, method = 307, lane = Bulk, access = Confidential);

/// Tells the leader that a client has read a page of the dry run, and will request the next.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExtendDryRun;

define_rpc!(ExtendDryRun => (), method = 311, lane = Bulk, access = Node);

/// Returns the text of the rules of the schedule's last period.
#[derive(Serialize, Deserialize)]
pub struct GetRules;

define_rpc!(GetRules => Arc<str>, method = 308, lane = Bulk, access = Confidential);

pub(crate) fn register_handlers(services: &Arc<Services>, router: &Router) {
    crate::networks::register_handler(services.clone(), router);
    let handle = services.clone();
    router.register_handler(move |_: Request<GetRules>| get_rules(handle.clone()));
    let handle = services.clone();
    services.control.register_request_handler(
        router,
        |request: &ChangeRules| request.request_id,
        move |request| change_rules(handle.clone(), request),
    );
}

async fn get_rules(services: Arc<Services>) -> Result<Arc<str>> {
    let state = services.control.fetch_state().await?;
    let rules = &state.processing.rules;
    let sources = rules.get_sources(get_rules_at(&rules.schedule, u64::MAX));
    services.archive.read_rules_text(&state, sources.text).await
}

async fn change_rules(services: Arc<Services>, request: ChangeRules) -> Result<Result<u64, String>> {
    let ChangeRules {
        text,
        mode,
        from_ms,
        until_ms,
        request_id,
    } = request;
    let check_text = move || RuleSet::parse(&text).map(|rules| (text, rules.has_server_as()));
    let (text, has_server_as) = match services.environment.run_blocking(WorkClass::Urgent, check_text).await {
        Ok(checked) => checked,
        Err(error) => return Ok(Err(format!("invalid rules: {error}"))),
    };
    let state = services.control.fetch_state().await?;
    if let Some(response) = state.requests.find_response(request_id).transpose() {
        return Ok(response.map_err(|rejection| rejection.to_string()));
    }
    if has_server_as && state.cluster_version < 5 {
        return Ok(Err(format_upgrade_refusal("rules with server_as")));
    }
    let given = [(Digest::from_content(text.as_bytes()), text.as_bytes().to_vec().into())];
    let from_ms = from_ms.unwrap_or_else(|| match mode {
        RuleChangeMode::Activate => state.processing.live.ready_until_ms.next_multiple_of(INTERVAL_MS),
        RuleChangeMode::Reclassify | RuleChangeMode::DryRun { .. } => get_reclassifiable_from_ms(&state),
    });
    let change = RuleChange {
        change_index: state.processing.rules.change_count,
        mode,
        text,
        from_ms,
        until_ms,
    };
    let command = Command::Processing(ProcessingCommand::ChangeRules(change));
    // Only `server_as` can make valid rules fail with a table.
    if has_server_as
        && let Err(cause) = services
            .check_rule_change(&state, command.clone(), given.into())
            .await?
    {
        return Ok(Err(cause));
    }
    match services.control.propose_request(request_id, command, from_ms).await {
        Ok(from_ms) => Ok(Ok(from_ms)),
        Err(ControlError::Rejected(rejection)) => Ok(Err(rejection.to_string())),
        Err(error) => Err(error.into()),
    }
}
