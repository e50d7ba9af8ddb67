//! Revoked credentials, and the tokens of the HTTP API.

use super::Rejection;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_record::Peer;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MAX_TOKEN_COUNT: usize = 10_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CredentialsState {
    /// The digests of revoked certificates and tokens.
    pub revoked_ids: Arc<BTreeSet<Digest>>,
    /// The holder of each valid token, by the token's digest. The token itself is stored nowhere.
    pub tokens: Arc<BTreeMap<Digest, Peer>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CredentialsCommand {
    AddToken { id: Digest, holder: Peer },
    Revoke { id: Digest },
}

impl CredentialsState {
    pub(crate) fn apply_command(&mut self, command: CredentialsCommand) -> Result<(), Rejection> {
        let Self { revoked_ids, tokens } = self;
        match command {
            CredentialsCommand::AddToken { id, .. } if revoked_ids.contains(&id) => {
                return Err(Rejection::Invalid(format!("token {id} is revoked")));
            }
            CredentialsCommand::AddToken { .. } if tokens.len() >= MAX_TOKEN_COUNT => {
                return Err(Rejection::Invalid(format!(
                    "the cluster has reached its limit of {MAX_TOKEN_COUNT} tokens"
                )));
            }
            CredentialsCommand::AddToken { id, holder } => {
                Arc::make_mut(tokens).insert(id, holder);
            }
            CredentialsCommand::Revoke { id } => {
                Arc::make_mut(tokens).remove(&id);
                Arc::make_mut(revoked_ids).insert(id);
            }
        }
        Ok(())
    }
}
