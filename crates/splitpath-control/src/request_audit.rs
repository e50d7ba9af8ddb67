//! Gives an operator's command one audit entry, however many of its [requests](splitpath_state::requests) are superseded.

use crate::Control;
use parking_lot::Mutex;
use splitpath_record::Digest;
use splitpath_runtime::{Request, Router, Rpc};
use splitpath_state::requests::{RequestId, RequestStatus};
use std::collections::VecDeque;
use std::sync::Arc;

/// A command gets a further entry if this many others have arrived since its previous attempt.
const MAX_COMMAND_COUNT: usize = 1024;

/// The latest attempt of each recent command, with the digest of its sender and action. Newest first.
#[derive(Default)]
struct RecentAttempts(VecDeque<(Digest, RequestId)>);

impl RecentAttempts {
    /// Returns the previous attempt of the same command.
    fn replace_attempt(&mut self, digest: Digest, id: RequestId) -> Option<RequestId> {
        let index = (self.0.iter()).position(|known| known.0 == digest && known.1.has_same_nonce(id));
        let previous = index.and_then(|index| self.0.remove(index));
        self.0.push_front((digest, id));
        self.0.truncate(MAX_COMMAND_COUNT);
        previous.map(|(_, id)| id)
    }
}

impl Control {
    /// Registers the handler of an administrator's request whose id `get_id` returns.
    pub fn register_request_handler<R: Rpc, F>(
        &self,
        router: &Router,
        get_id: fn(&R) -> Option<RequestId>,
        handler: impl Fn(R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = anyhow::Result<R::Response>> + Send + 'static,
    {
        let (control, audit_sink, handler) = (self.clone(), router.get_audit_sink(), Arc::new(handler));
        let attempts = Mutex::new(RecentAttempts::default());
        router.register_unaudited_handler(move |Request { peer, header, .. }: Request<R>| {
            let (control, audit_sink, handler) = (control.clone(), audit_sink.clone(), handler.clone());
            let action = header.describe_action();
            let digest = Digest::from_content(format!("{peer:?} {action}").as_bytes());
            let previous = get_id(&header).and_then(|id| attempts.lock().replace_attempt(digest, id));
            async move {
                let is_audited = match previous {
                    Some(id) => (control.fetch_state().await)
                        .is_ok_and(|state| state.requests.get_status(id) == RequestStatus::Superseded),
                    None => false,
                };
                if !is_audited {
                    audit_sink(&peer, &action);
                }
                Ok((handler(header).await?, Vec::new()))
            }
        });
    }
}
