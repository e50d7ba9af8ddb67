//! What the commands that edit the link settings print and check before they store a change.

use anyhow::{Result, ensure};
use splitpath_control::ControlClient;
use splitpath_proof::{FileOrigin, ValueChange, has_enclosed_profile, list_value_changes};
use splitpath_record::{ALL_TIME_MS, LinkSettings};
use splitpath_report::EffectivePeriod;
use splitpath_state::ClusterState;
use std::sync::Arc;

pub fn print_changes(changes: &[ValueChange]) {
    for change in changes {
        let period = EffectivePeriod::from(change.time_ms.clone());
        eprintln!("Change of {}, {period}: {}", change.subject, change.format_values());
    }
}

/// Fails if a tap of 0.5.0, which `state` may still have, would misread the profiles of `changed`.
pub fn check_profile_support(state: &ClusterState, changed: &LinkSettings) -> Result<()> {
    for (link, exporters) in changed.exporters.iter().filter(|_| state.cluster_version < 6) {
        ensure!(
            !(exporters.profiles.iter_periods(ALL_TIME_MS)).any(|(_, profiles)| has_enclosed_profile(profiles)),
            "link {link:?} would have a profile for a part of another's addresses or domains, which needs cluster version 6; \
             run `splitpath nodes finish-upgrade` first, or give each part a profile of its own with `exporters set FILE`"
        );
    }
    Ok(())
}

/// The link settings from which a file was printed, if it says so.
pub struct ExportedSettings(Option<(FileOrigin, Arc<LinkSettings>)>);

impl ExportedSettings {
    pub async fn fetch_for_file(client: &ControlClient, text: &str) -> Result<Self> {
        let Some(origin) = FileOrigin::parse_header(text) else {
            return Ok(Self(None));
        };
        let state = client.fetch_state().await?;
        let settings = match state.links.find_version(origin.version) {
            None if state.cluster_version >= 6 => {
                splitpath_archive::fetch_links_version(client, origin.version).await?
            }
            settings => settings,
        };
        Ok(Self(settings.map(|settings| (origin, settings))))
    }

    /// Fails if the file, which turns `current` into `changed`, undoes a change that has followed its export.
    pub fn check_file(&self, current: &LinkSettings, changed: &LinkSettings, now_ms: u64) -> Result<()> {
        let Some((origin, exported)) = &self.0 else {
            return Ok(());
        };
        origin.check_changes(exported, &list_value_changes(current, changed), now_ms)
    }
}
