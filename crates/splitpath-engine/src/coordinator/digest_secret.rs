//! Gives the cluster the secret under which owners store live flows.

use super::Coordinator;
use splitpath_state::Command;

/// 0.4.0 can read neither the secret nor the checkpoints that depend on it.
const MIN_CLUSTER_VERSION: splitpath_record::ClusterVersion = 5;

impl Coordinator {
    /// Commits a random secret, unless the cluster has one or its version allows none.
    pub(super) async fn create_digest_secret(&self) {
        let services = &self.services;
        let state = services.control.get_state();
        if state.cluster_version < MIN_CLUSTER_VERSION || state.settings.digest_secret.is_some() {
            return;
        }
        drop(state);
        let [low, high] = [(); 2].map(|()| u128::from(services.environment.host.generate_random()));
        let command = Command::SetDigestSecret((high << u64::BITS | low).to_le_bytes());
        let propose = async || Ok(services.control.propose(command.clone()).await?);
        services
            .retry_until_success("creating the digest secret".into(), propose)
            .await;
    }

    pub(super) async fn create_digest_secret_after_upgrade(&self) {
        let mut states = self.services.control.subscribe();
        drop(
            states
                .wait_for(|state| state.cluster_version >= MIN_CLUSTER_VERSION)
                .await,
        );
        self.create_digest_secret().await;
    }
}
