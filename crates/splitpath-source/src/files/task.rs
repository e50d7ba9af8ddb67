//! Work that continues across several calls of a source.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

/// A computation that waits only for [`LedgerRequest`](splitpath_record::LedgerRequest)s. It runs on the source's
/// thread, and never blocks that on the cluster, so the simulator can run it too.
pub(super) struct Task<T>(Pin<Box<dyn Future<Output = T> + Send>>);

impl<T> Task<T> {
    pub fn new(future: impl Future<Output = T> + Send + 'static) -> Self {
        Self(Box::pin(future))
    }

    /// Runs until the result, or the next request.
    pub fn poll_result(&mut self) -> Option<T> {
        match self.0.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => Some(result),
            Poll::Pending => None,
        }
    }
}
