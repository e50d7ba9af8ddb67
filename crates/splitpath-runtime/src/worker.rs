//! Runs one task's blocking work on a thread of its own.

use crate::{Environment, WorkClass, WorkSender};
use tokio::sync::oneshot;

/// Unlike a pool, it keeps the work's data in one core's cache and one heap of the allocator.
#[derive(Clone)]
pub struct Worker {
    environment: Environment,
    thread: Option<WorkSender>,
}

impl Worker {
    pub fn start_thread(environment: Environment, name: &str) -> Self {
        Self {
            thread: environment.host.start_thread(name),
            environment,
        }
    }

    /// Like [`Environment::run_blocking`] with [`WorkClass::Io`].
    pub async fn run_blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Some(thread) = &self.thread else {
            return self.environment.run_blocking(WorkClass::Io, work).await;
        };
        let (sender, receiver) = oneshot::channel();
        _ = thread.send(Box::new(move || drop(sender.send(work()))));
        receiver.await.expect("blocking work panicked")
    }
}
