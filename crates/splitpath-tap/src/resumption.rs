//! A live tap that continues after a file command has taken its silence for its end.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::retry::retry_operation;
use crate::run::find_tap;
use crate::seal::find_conflicting_stream;
use crate::{FencedError, TapConfig, TapObserver, TapSummary, run_tap};
use anyhow::{Result, ensure};
use splitpath_control::ControlClient;
use splitpath_record::Source;
use splitpath_runtime::Environment;
use splitpath_state::streams::StreamKind;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Like [`run_tap`], but starts another run after a temporary fence. Each call of `create_source` returns a new reader
/// of the same input.
pub async fn run_resuming_tap(
    environment: Environment,
    client: ControlClient,
    mut config: TapConfig,
    create_source: impl Fn() -> Box<dyn Source>,
    observer: TapObserver,
) -> Result<TapSummary> {
    let mut interrupted_epoch = None;
    loop {
        let run = run_tap(
            environment.clone(),
            client.clone(),
            config.clone(),
            create_source(),
            observer.clone(),
        );
        let error = match run.await {
            Ok(summary) => return Ok(summary),
            Err(error) => error,
        };
        let Some(FencedError(fenced)) = error.downcast_ref() else {
            return Err(error);
        };
        config.takeover_epoch = loop {
            let (state, tap) = retry_operation("resume the tap", None, || find_tap(&client, &config.name)).await?;
            let registration = &state.streams.taps[&tap];
            // If a command has prevented the last run from opening a stream, `fenced` is that command's stream.
            interrupted_epoch = (registration.interrupted_epoch)
                .filter(|&epoch| epoch == fenced.epoch || Some(epoch) == interrupted_epoch);
            if interrupted_epoch.is_none() {
                let mut restores = state.restores.list_forgotten_batches(tap).into_iter();
                ensure!(
                    !restores.any(|(_, batches)| batches.numbers.contains(&(fenced.epoch, u64::MAX))),
                    "stream {fenced} was fenced: the cluster was restored from a backup, or a quorum was forced, and \
                     may lack batches of this run; start the tap again, and it sends what its directory or spool still has"
                );
                return Err(error);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            match find_conflicting_stream(&state, tap, StreamKind::Live) {
                Some(stream) if !matches!(wait_for_writer(&client, &state, stream).await, WriterStatus::Silent) => {}
                _ => break Some(registration.next_epoch),
            }
        };
        tracing::warn!("a file command has sealed stream {fenced} while this tap was silent; the tap continues");
    }
}
