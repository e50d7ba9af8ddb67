//! What a change of contracts or bills does, as it is shown before and after it is stored.

use std::fmt::Debug;

use serde::{Deserialize, Serialize};
use splitpath_report::DateParameters;
use splitpath_state::ClusterState;
use utoipa::ToSchema;

use super::bill::compute_short_digest;
use super::contract::DatedContract;
use super::store::BillingDocument;
use crate::money::Amount;

/// The effect on one period of one link or group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BillEffect {
    pub link: String,
    pub month: String,
    /// Null for a draft.
    pub bill_number: Option<u64>,
    /// The adjustment that is issued, or that becomes pending.
    pub adjustment_number: Option<u64>,
    pub old_total: Option<Amount>,
    pub old_currency: Option<String>,
    pub new_total: Option<Amount>,
    pub new_currency: Option<String>,
    /// Why the period cannot be issued.
    pub error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BillingOutcome {
    /// What is done.
    pub message: String,
    /// True if nothing was stored.
    pub is_dry_run: bool,
    /// As `expected_digest`, this makes the same request fail unless it still has this effect.
    pub digest: String,
    pub effects: Vec<BillEffect>,
    pub warnings: Vec<String>,
    /// The periods of a changed contract, after the change.
    pub contracts: Vec<DatedContract>,
}

impl BillingOutcome {
    /// Makes the digest of a [`LinkChangeQuery`](super::LinkChangeQuery) valid only for the same `change` and `dates`.
    /// The query cannot do that: without a `from`, the settings that it gets depend on the time.
    pub fn bind_digest(&mut self, state: &ClusterState, change: &dyn Debug, dates: &DateParameters) {
        self.extend_digest(state, &(format!("{change:?}"), dates));
    }

    /// Adds `input` to the digest, unless a node of 0.5.0 may have to compute the same one.
    pub(super) fn extend_digest(&mut self, state: &ClusterState, input: &impl Serialize) {
        if state.cluster_version >= 6 {
            self.digest = compute_short_digest(&(&self.digest, input));
        }
    }

    /// Drafts follow the traffic and the clock, so only these effects belong in a digest.
    pub(super) fn list_issued_effects(&self) -> Vec<&BillEffect> {
        Vec::from_iter(self.effects.iter().filter(|effect| effect.bill_number.is_some()))
    }
}

/// An outcome, and the documents that make it true.
pub(super) struct ActionPlan {
    pub outcome: BillingOutcome,
    pub documents: Vec<BillingDocument>,
}
