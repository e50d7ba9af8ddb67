//! Handles a change of the links of a watched directory, before any file is read.

use crate::live_tap::TapLink;
use crate::stored_links::LinkAssignment;
use anyhow::{Result, ensure};
use splitpath_control::ControlClient;
use splitpath_source::live::DirectorySource;
use splitpath_tap::{TapConfig, fetch_sibling_exporter_state, is_link_active};
use std::collections::BTreeSet;

/// Fails if `links` lacks an active link of the previous run that no other tap feeds.
/// Gives added links the exporter state of the others.
pub async fn prepare_watched_links(
    client: &ControlClient,
    links: &[TapLink],
    assignment: &LinkAssignment,
    sources: &mut [DirectorySource],
) -> Result<()> {
    let configs = Vec::from_iter(links.iter().map(|link| TapConfig {
        startup_timeout: None,
        ..link.config.clone()
    }));
    let names = BTreeSet::from_iter(configs.iter().map(|config| config.name.clone()));
    let previous = sources[0].read_link_list()?;
    let is_foreign = |name: &String| assignment.as_ref().and_then(|links| links.get(name)) == Some(&false);
    for name in previous.names.difference(&names).filter(|name| !is_foreign(name)) {
        ensure!(
            !is_link_active(client, &configs[0], name).await?,
            "the previous run also sent this directory's files to link {name:?}, which would lose its records; give \
             its --interface again, or, if these files no longer feed that link, retire it or delete {}",
            previous.path.display()
        );
    }
    previous.replace_names(&names);
    let exporter_state = fetch_sibling_exporter_state(client, &configs).await?;
    for source in sources {
        source.set_sibling_exporter_state(exporter_state.clone());
    }
    Ok(())
}
