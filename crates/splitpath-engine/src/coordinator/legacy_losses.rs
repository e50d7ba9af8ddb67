//! Marks the losses of release 0.1.0 whose notes 0.3.0 has moved to the documents, where no command can read them.

use super::Coordinator;
use anyhow::Result;
use splitpath_state::processing::{ProcessingCommand, ReportedLoss};

impl Coordinator {
    /// Returns once they are reported with their taps. That needs cluster version 5.
    pub(super) async fn report_archived_losses(&self) {
        let mut states = self.services.control.subscribe();
        if states.wait_for(|state| state.cluster_version >= 5).await.is_ok() {
            let activity = "reporting the losses of release 0.1.0".to_owned();
            (self
                .services
                .retry_until_success(activity, || self.propose_archived_losses()))
            .await;
        }
    }

    async fn propose_archived_losses(&self) -> Result<()> {
        if self.services.control.get_state().processing.losses.archived_count == 0 {
            return Ok(());
        }
        let state = self.services.archive.synchronize_catalog().await?;
        let reported = self
            .services
            .archive
            .select_losses(&state, |loss| !loss.time_ms.is_empty());
        let notes = reported.values().filter(|loss| loss.taps.is_empty());
        let converted =
            notes.map(|note| ReportedLoss::from_legacy_note(note.time_ms.clone(), note.text.clone(), &state.streams));
        // The taps of a note about totals are all that are registered, and so can grow after its conversion.
        let is_reported = |loss: &ReportedLoss| {
            (reported.values())
                .any(|other| !other.taps.is_empty() && (&other.time_ms, &other.text) == (&loss.time_ms, &loss.text))
        };
        let losses = Vec::from_iter(converted.filter(|loss| !loss.taps.is_empty() && !is_reported(loss)));
        if !losses.is_empty() {
            self.services
                .propose_command(ProcessingCommand::ReportLosses(losses))
                .await??;
        }
        Ok(())
    }
}
