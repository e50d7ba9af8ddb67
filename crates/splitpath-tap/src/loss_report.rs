//! Saves the losses that a standby or a poll of the router has found, in a stream beside that of the active tap.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::run::find_tap;
use crate::seal::{find_conflicting_stream, seal_stream};
use crate::{TapConfig, run_tap};
use anyhow::{Result, ensure};
use bytes::Bytes;
use splitpath_control::ControlClient;
use splitpath_record::{BatchBuilder, DatedQuality, SequenceSet, Source, SourceProgress, SourceQuality};
use splitpath_state::streams::StreamKind;
use std::sync::Arc;

/// Saves the `losses` of input that only a standby has received.
pub(crate) async fn save_losses(client: &ControlClient, name: &str, losses: Vec<DatedQuality>) -> Result<()> {
    save_source(
        client,
        name,
        LossSource {
            losses,
            ..<_>::default()
        },
    )
    .await
}

/// Makes `marks_ms` of the link `name` partial.
pub async fn save_marks(client: &ControlClient, name: &str, marks_ms: SequenceSet) -> Result<()> {
    save_source(
        client,
        name,
        LossSource {
            marks_ms,
            ..<_>::default()
        },
    )
    .await
}

/// Fails instead of fencing a running process, such as one that sends files under the same name.
async fn save_source(client: &ControlClient, name: &str, source: LossSource) -> Result<()> {
    let (state, tap) = find_tap(client, name).await?;
    if let Some(stream) = find_conflicting_stream(&state, tap, StreamKind::Supplement) {
        let status = wait_for_writer(client, &state, stream).await;
        ensure!(
            matches!(status, WriterStatus::Silent),
            "another process is sending files as tap {name:?}"
        );
        seal_stream(client, state, stream).await?;
    }
    let config = TapConfig {
        takeover_epoch: Some(0),
        ..TapConfig::new(name)
    };
    run_tap(
        client.environment().clone(),
        client.clone(),
        config,
        Box::new(source),
        Arc::new(|_| {}),
    )
    .await?;
    Ok(())
}

/// Has no records, and leaves the position and the watermark as they are.
#[derive(Default)]
struct LossSource {
    marks_ms: SequenceSet,
    losses: Vec<DatedQuality>,
    position: Bytes,
}

impl Source for LossSource {
    fn resume_from(&mut self, position: &[u8], _watermark_ms: u64) -> Result<()> {
        self.position = Bytes::copy_from_slice(position);
        Ok(())
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, _max_record_count: usize) -> Result<SourceProgress> {
        builder.add_standby_losses(std::mem::take(&mut self.losses));
        for time_ms in std::mem::take(&mut self.marks_ms).ranges() {
            builder.add_quality(time_ms.clone(), SourceQuality::new_mark());
        }
        Ok(SourceProgress {
            position: self.position.clone(),
            is_finished: true,
            ..SourceProgress::default()
        })
    }
}
