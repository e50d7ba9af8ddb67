//! Link capacities and named groups of links.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_GROUP_COUNT: usize = 1024;
const MAX_GROUP_NAME_BYTES: usize = 255;
const MAX_MEMBER_COUNT: usize = 16_384;
/// 1 Pbit/s, which JavaScript still represents exactly.
const MAX_CAPACITY: u64 = 1_000_000_000_000_000;

/// What planners know about the tapped links. A link has the name of its tap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkSettings {
    /// 0 for a new cluster. Each change has the next number.
    pub version: u32,
    /// Bits per second in each direction, by link.
    pub capacities: BTreeMap<String, u64>,
    /// The links of each group. A link can be in several groups.
    pub groups: BTreeMap<String, BTreeSet<String>>,
}

impl LinkSettings {
    /// Checks the size limits, and that `is_tap` holds for every link name and for no group name.
    pub fn check_names(&self, is_tap: impl Fn(&str) -> bool) -> Result<()> {
        let member_count: usize = self.groups.values().map(BTreeSet::len).sum();
        ensure!(
            self.groups.len() <= MAX_GROUP_COUNT && member_count <= MAX_MEMBER_COUNT,
            "{} groups with {member_count} members exceed the limits of {MAX_GROUP_COUNT} and {MAX_MEMBER_COUNT}",
            self.groups.len()
        );
        for link in self.capacities.keys().chain(self.groups.values().flatten()) {
            ensure!(is_tap(link), "link {link:?} is not a registered tap");
        }
        for (link, capacity) in &self.capacities {
            ensure!(
                (1..=MAX_CAPACITY).contains(capacity),
                "the capacity of link {link:?} must be 1 to {MAX_CAPACITY} bit/s, got {capacity}"
            );
        }
        for (name, links) in &self.groups {
            ensure!(
                (1..=MAX_GROUP_NAME_BYTES).contains(&name.len()),
                "a group name must have 1 to {MAX_GROUP_NAME_BYTES} bytes, got {}",
                name.len()
            );
            ensure!(!is_tap(name), "group {name:?} has the name of a link");
            ensure!(!links.is_empty(), "group {name:?} has no links");
        }
        Ok(())
    }
}
