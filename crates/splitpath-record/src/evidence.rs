//! What decided a flow's label.

use serde::{Deserialize, Serialize};

/// The kind of condition that decided a label. Reports store the numbers.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Evidence {
    /// The flow was labelled before cluster version 5.
    #[default]
    Unknown = 0,
    ServerName = 1,
    Protocol = 2,
    Network = 3,
    Port = 4,
    Volume = 5,
    /// No rule with a condition matched, or the flow was not classified.
    None = 6,
}

impl Evidence {
    /// Returns the evidence with the number `value`, or `Unknown`.
    pub fn from_value(value: u32) -> Self {
        use Evidence::*;
        let known = [ServerName, Protocol, Network, Port, Volume, None];
        known
            .into_iter()
            .find(|&evidence| evidence as u32 == value)
            .unwrap_or(Unknown)
    }
}
