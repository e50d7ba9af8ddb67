//! The holder of a credential.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The authenticated sender of a request, with the name in its credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Peer {
    Node(String),
    Tap(String),
    Admin(String),
    Reader(String),
    /// A tap process that feeds several links, with their names separated by commas.
    Taps(String),
}

impl Peer {
    pub fn from_role_and_name(role: &str, name: &str) -> anyhow::Result<Self> {
        let constructors = [Self::Node, Self::Tap, Self::Admin, Self::Reader, Self::Taps];
        let peers = constructors.map(|create_peer| create_peer(name.to_owned()));
        let peer = peers.into_iter().find(|peer| peer.to_role_and_name().0 == role);
        peer.ok_or_else(|| anyhow::anyhow!("unknown role {role:?}"))
    }

    /// Returns the identity of the tap `name`, which also feeds `extra_links`.
    pub fn from_tap_links(name: &str, extra_links: &[String]) -> anyhow::Result<Self> {
        if extra_links.is_empty() {
            return Ok(Self::Tap(name.to_owned()));
        }
        let names = [&[name.to_owned()], extra_links].concat();
        anyhow::ensure!(
            names.iter().all(|name| !name.is_empty() && !name.contains(',')),
            "the names of links that share a credential must not be empty or contain a comma, got {names:?}"
        );
        Ok(Self::Taps(names.join(",")))
    }

    /// Returns the links of a tap, the one with its name first.
    pub fn list_tap_links(&self) -> Vec<&str> {
        match self {
            Self::Tap(name) => vec![name],
            Self::Taps(names) => names.split(',').collect(),
            _ => Vec::new(),
        }
    }

    /// Whether this is `other`, or the same tap with further links.
    pub fn includes_peer(&self, other: &Self) -> bool {
        let [links, other_links] = [self, other].map(Self::list_tap_links);
        self == other
            || !links.is_empty()
                && links.first() == other_links.first()
                && other_links.iter().all(|link| links.contains(link))
    }

    pub fn to_role_and_name(&self) -> (&'static str, &str) {
        match self {
            Self::Node(name) => ("node", name),
            Self::Tap(name) => ("tap", name),
            Self::Admin(name) => ("admin", name),
            Self::Reader(name) => ("reader", name),
            Self::Taps(names) => ("taps", names),
        }
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (role, name) = self.to_role_and_name();
        write!(formatter, "{role} {name:?}")
    }
}
