//! Applies the first command of a cluster.

use super::processing::Checkpoint;
use super::settings::{ClusterSettings, Initialization};
use super::{ClusterState, Rejection};

pub(super) fn initialize_cluster(state: &mut ClusterState, initialization: Initialization) -> Result<(), Rejection> {
    if state.is_initialized() {
        return Err(Rejection::Invalid("the cluster is already initialized".into()));
    }
    let Initialization {
        cluster_id,
        hash_seed,
        config,
        nodes,
        wall_time_ms,
    } = initialization;
    state.processing.live.checkpoints.insert(
        0,
        Checkpoint {
            wall_time_ms,
            ..Checkpoint::default()
        }
        .into(),
    );
    state.processing.rules = super::processing::RulesState::new(&config.rules_text);
    state.settings = ClusterSettings {
        cluster_id,
        hash_seed,
        join: config.join,
        digest_secret: None,
        restored: None,
    };
    state.membership = super::membership::MembershipState::from_nodes(nodes)?;
    for tap in &config.taps {
        state.streams.register_tap(tap)?;
    }
    Ok(())
}
