//! Termination signals.

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// Installs handlers for SIGINT and SIGTERM now, and returns a future that completes at the first signal.
pub fn wait_for_termination() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Runs `work`, or cancels it and fails at a termination signal, so that the caller can clean up.
pub async fn run_interruptible<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let termination = wait_for_termination()?;
    tokio::select! {
        // `work` may itself end at the signal, which is then not an error.
        biased;
        result = work => result,
        () = termination => bail!("interrupted"),
    }
}
