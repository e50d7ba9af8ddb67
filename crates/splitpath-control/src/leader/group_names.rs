//! Keeps a new tap from taking the name of a group that is created at the same time, before cluster version 4.
//!
//! The state machine cannot refuse that while nodes of an earlier release apply the same commands.

use splitpath_state::streams::StreamsCommand;
use splitpath_state::{ClusterState, Command, Rejection};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// Exceeds the time from a client's own check of the groups to its last proposal.
const RETENTION: Duration = Duration::from_secs(120);

/// The groups that this node has recently stored as the leader.
#[derive(Default)]
pub struct RecentGroupNames(BTreeMap<String, Instant>);

pub fn changes_link_names(command: &Command) -> bool {
    matches!(
        command,
        Command::SetLinks(_) | Command::ChangeLinks(_) | Command::Streams(StreamsCommand::ChangeTap { .. })
    )
}

impl RecentGroupNames {
    pub fn check_command(&self, state: &ClusterState, command: &Command) -> Result<(), Rejection> {
        match command {
            Command::Streams(StreamsCommand::ChangeTap { name, .. })
                if state.streams.find_tap(name).is_none()
                    && self.0.get(name).is_some_and(|time| time.elapsed() < RETENTION) =>
            {
                Err(Rejection::Invalid(format!(
                    "a group of links named {name:?} was created concurrently"
                )))
            }
            _ => Ok(()),
        }
    }

    /// `command` must have been applied.
    pub fn record_command(&mut self, command: &Command) {
        let changed = match command {
            Command::SetLinks(settings) => {
                self.0.clear();
                settings
            }
            Command::ChangeLinks(change) => &change.difference,
            _ => return,
        };
        self.0
            .retain(|name, time| time.elapsed() < RETENTION && !changed.groups.contains_key(name));
        let groups = changed.groups.iter().filter(|(_, members)| !members.is_empty());
        self.0.extend(groups.map(|(name, _)| (name.clone(), Instant::now())));
    }
}
