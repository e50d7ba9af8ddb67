//! The members, and the commands that change them.

use super::assignment;
use super::profile::NodeProfile;
use crate::Rejection;
use serde::{Deserialize, Serialize};
use splitpath_record::{NodeId, PartitionSet};
use std::collections::{BTreeMap, BTreeSet};

pub const MAX_MEMBER_COUNT: usize = 2048;
/// Why the cluster refuses a removed node. It ends the last error of that node.
pub const REMOVED_NODE_CAUSE: &str = "an operator has removed it; to add it again, empty its data directory";
const MAX_NAME_BYTES: usize = 255;
/// However slow it is and however busy its taps are, an owner keeps the weight of its cores divided by this.
const MIN_WEIGHT_DIVISOR: usize = 4;

/// A running node, as it describes itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub id: NodeId,
    pub name: String,
    pub address: String,
    pub profile: NodeProfile,
}

/// The result of the leader's failure detector.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberStatus {
    #[default]
    Up,
    Down,
}

/// The operator's choice of voters. Members are chosen in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VoterPriority {
    Preferred,
    #[default]
    Normal,
    Avoided,
    /// The node is about to be removed, and must not vote.
    Excluded,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// After a disk is replaced, a node with another id answers at this address. It is empty from when another member
    /// takes it, or a backup is restored, until this one registers again.
    pub address: String,
    pub profile: NodeProfile,
    pub status: MemberStatus,
    /// The node serves what it holds, but takes no partitions or new data.
    pub is_draining: bool,
    /// How often the node was marked as down since it was last stable.
    pub recent_failure_count: u8,
    /// The node has returned from repeated failures, and takes no partitions until it has stayed up for a while.
    pub is_suppressed: bool,
    pub voter_priority: VoterPriority,
}

impl Member {
    pub fn is_up(&self) -> bool {
        self.status == MemberStatus::Up
    }

    pub fn serves_data(&self) -> bool {
        self.is_up() && !self.profile.is_vote_only
    }

    /// Whether new data should be stored on this node.
    pub fn is_active(&self) -> bool {
        self.serves_data() && !self.is_draining
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipState {
    /// Names and addresses are unique. A node that returns with an empty disk replaces its former id.
    pub members: BTreeMap<NodeId, Member>,
    /// Covers every partition exactly once. All owners are up.
    pub assignment: BTreeMap<NodeId, PartitionSet>,
    /// The assignment while all members are up. A node that returns takes these partitions back.
    pub(crate) home_assignment: BTreeMap<NodeId, PartitionSet>,
    /// How often a partition has changed its owner since the cluster was created.
    pub moved_partition_count: u64,
    /// The ids that an operator has removed. They cannot join again.
    pub(crate) removed_nodes: BTreeSet<NodeId>,
    /// The voters of a large cluster. They own no partitions, so whichever becomes the leader has its cores for that.
    #[serde(with = "splitpath_record::since_v3")]
    pub dedicated_voters: BTreeSet<NodeId>,
    /// The thousandths of a core that taps take on each member that has been a tap's home node.
    #[serde(with = "splitpath_record::since_v3")]
    pub tap_millicores: BTreeMap<NodeId, u32>,
    #[serde(with = "splitpath_record::since_v4")]
    pub(crate) last_restore: Option<RestoredLog>,
    /// The time that each slow owner needs for its share, in percent of the median. It divides the owner's weight.
    #[serde(with = "splitpath_record::since_v6")]
    pub slowdown_percents: BTreeMap<NodeId, u16>,
}

/// Tells a Raft log that continues a restored backup from one that the backup would replace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoredLog {
    last_log_index: u64,
    voters: BTreeSet<NodeId>,
    /// The nodes that have registered since the restore. No other node has received entries of the restored cluster.
    joined_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipCommand {
    /// Adds a node or marks it as up. It replaces a member at the same address, or one of the same name that is down.
    Register(NodeDescriptor),
    MarkDown(Vec<NodeId>),
    EndSuppression(NodeId),
    ResetFailureCount(NodeId),
    SetDraining {
        nodes: Vec<NodeId>,
        is_draining: bool,
    },
    /// Removes nodes that are draining or down.
    Remove(Vec<NodeId>),
    ReplaceVoter {
        former: NodeId,
        successor: NodeId,
    },
    /// Drains nodes, and also takes their votes where no other node can replace them.
    PrepareRemoval(Vec<NodeId>),
    SetDedicatedVoters(BTreeSet<NodeId>),
    /// Replaces these entries of [`MembershipState::tap_millicores`].
    SetTapLoads(BTreeMap<NodeId, u32>),
    /// Like `Register` for each node, but skips those that it would reject.
    RegisterAll(Vec<NodeDescriptor>),
    /// Replaces [`MembershipState::slowdown_percents`].
    SetSlowdowns(BTreeMap<NodeId, u16>),
}

impl MembershipState {
    /// Returns the state in which `nodes` are up and own equal shares.
    pub fn from_nodes(nodes: Vec<NodeDescriptor>) -> Result<Self, Rejection> {
        let mut state = Self::default();
        nodes.into_iter().try_for_each(|node| state.register_node(node))?;
        state.update_assignment(false)?;
        Ok(Self {
            moved_partition_count: 0,
            ..state
        })
    }

    /// For tests: returns the state in which node `i`, named `node-i`, is in the zone that letter `i` of `zones` names.
    #[doc(hidden)]
    pub fn from_zone_letters(zones: &str) -> Self {
        let describe_node = |(zone, id): (char, NodeId)| {
            let profile = NodeProfile {
                zone: zone.into(),
                ..NodeProfile::default()
            };
            NodeDescriptor {
                id,
                name: format!("node-{id}"),
                address: format!("host-{id}:1"),
                profile,
            }
        };
        Self::from_nodes(zones.chars().zip(0..).map(describe_node).collect()).expect("the names are valid")
    }

    pub fn get_address(&self, node: NodeId) -> Option<&str> {
        self.members.get(&node).map(|member| member.address.as_str())
    }

    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        self.select_nodes(|member| member.name == name).next()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(Member::is_up)
    }

    /// Whether an outage explains a failed read from `holders`: a further holder can have lost its copy.
    pub fn are_holders_down(&self, holders: &[NodeId]) -> bool {
        holders.iter().filter(|&&node| !self.is_up(node)).count() >= holders.len().min(crate::streams::COPY_COUNT)
    }

    /// Returns the members that are up, in the order of their ids.
    pub fn list_up_members(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        self.members
            .iter()
            .filter(|(_, member)| member.is_up())
            .map(|(&id, member)| (id, member))
    }

    /// Returns the ids of the members that satisfy `predicate`, in ascending order.
    pub fn select_nodes(&self, predicate: impl Fn(&Member) -> bool) -> impl Iterator<Item = NodeId> {
        self.members
            .iter()
            .filter(move |(_, member)| predicate(member))
            .map(|(&id, _)| id)
    }

    pub fn get_zone(&self, node: NodeId) -> Option<&str> {
        self.members.get(&node).map(|member| member.profile.zone.as_str())
    }

    /// Returns the zones of the members that store data, whether they are up or not.
    pub fn list_storage_zones(&self) -> BTreeSet<&str> {
        let profiles = self.members.values().map(|member| &member.profile);
        profiles
            .filter(|profile| !profile.is_vote_only)
            .map(|profile| profile.zone.as_str())
            .collect()
    }

    /// Whether the active ones of `nodes` are in at least two zones.
    pub fn spans_zones(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let mut members = nodes
            .into_iter()
            .filter_map(|node| self.members.get(&node))
            .filter(|member| member.is_active());
        members
            .next()
            .is_some_and(|first| members.any(|member| member.profile.zone != first.profile.zone))
    }

    /// Whether new data can be stored in two zones.
    pub fn has_two_zones(&self) -> bool {
        self.spans_zones(self.members.keys().copied())
    }

    /// Returns false while only one of several zones stores data.
    pub fn can_store_durably(&self) -> bool {
        self.has_two_zones() || self.list_storage_zones().len() < 2
    }

    /// Whether data on `holders` is in two zones, or no second zone is available.
    pub fn has_enough_zones(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        self.spans_zones(holders) || !self.has_two_zones()
    }

    /// Marks all members as down, since a backup says nothing about that. The next registration assigns the partitions.
    pub fn record_restore(&mut self, last_log_index: u64, voters: BTreeSet<NodeId>) {
        for member in self.members.values_mut() {
            member.status = MemberStatus::Down;
        }
        self.last_restore = Some(RestoredLog {
            last_log_index,
            voters,
            joined_nodes: BTreeSet::new(),
        });
    }

    /// Whether the Raft log of `node`, which ends at `last_log_index`, has commands that the last restore has lost.
    pub fn is_newer_than_backup(&self, node: NodeId, last_log_index: u64) -> bool {
        (self.last_restore.as_ref())
            .is_some_and(|restore| last_log_index > restore.last_log_index && !restore.joined_nodes.contains(&node))
    }

    /// If `node` holds data from before the last restore, returns the names of the backup's voters that may still have a
    /// newer state, which needs that data. The restored cluster would delete it.
    pub fn list_awaited_voters(&self, node: NodeId) -> Vec<&str> {
        let restore = self.last_restore.iter();
        let restore =
            restore.filter(|restore| !restore.joined_nodes.contains(&node) && !restore.voters.contains(&node));
        let voters = restore.flat_map(|restore| restore.voters.difference(&restore.joined_nodes));
        voters
            .filter_map(|voter| Some(self.members.get(voter)?.name.as_str()))
            .collect()
    }

    /// Whether registering `node` would change nothing.
    pub fn is_registered(&self, node: &NodeDescriptor) -> bool {
        self.members.get(&node.id).is_some_and(|member| {
            member.is_up()
                && member.name == node.name
                && member.address == node.address
                && member.profile == node.profile
        })
    }

    /// Fails if `node` may not join.
    pub fn check_registration(&self, node: &NodeDescriptor) -> Result<(), Rejection> {
        if [&node.name, &node.address]
            .iter()
            .any(|text| !(1..=MAX_NAME_BYTES).contains(&text.len()))
        {
            return Err(Rejection::Invalid(format!(
                "a node's name and address must have 1 to {MAX_NAME_BYTES} bytes"
            )));
        }
        if node.profile.zone.len() > MAX_NAME_BYTES {
            return Err(Rejection::Invalid(format!(
                "a node's zone must have at most {MAX_NAME_BYTES} bytes"
            )));
        }
        if self.removed_nodes.contains(&node.id) {
            return Err(Rejection::Invalid(REMOVED_NODE_CAUSE.into()));
        }
        match self.members.iter().find(|(_, member)| member.name == node.name) {
            Some((_, member)) if member.is_up() && member.address != node.address => Err(Rejection::Invalid(format!(
                "node name {:?} is in use at {}",
                node.name, member.address
            ))),
            None if self.is_up(node.id) => Err(Rejection::Invalid(format!(
                "the data directory of node {:?} is a copy of that of the running node {:?}",
                node.name, self.members[&node.id].name
            ))),
            None if self.members.len() >= MAX_MEMBER_COUNT => Err(Rejection::Invalid(format!(
                "the cluster already has the maximum of {MAX_MEMBER_COUNT} nodes"
            ))),
            _ => Ok(()),
        }
    }

    /// Like [`Self::change_members`], but a member that loses its address to another member stays, as down. It has
    /// probably moved too, and still has its data.
    pub(crate) fn apply_keeping_displaced_members(&mut self, command: MembershipCommand) -> Result<(), Rejection> {
        let nodes = match &command {
            MembershipCommand::Register(node) => std::slice::from_ref(node),
            MembershipCommand::RegisterAll(nodes) => nodes,
            _ => &[],
        };
        let mut accepted_nodes = Vec::new();
        for node in nodes {
            if self.check_registration(node).is_ok() {
                self.release_address(node);
                accepted_nodes.push(node.clone());
            }
        }
        self.change_members(match command {
            MembershipCommand::RegisterAll(_) => MembershipCommand::RegisterAll(accepted_nodes),
            command => command,
        })
    }

    /// If `node` is a member by its id or name, takes its address from any other member.
    fn release_address(&mut self, node: &NodeDescriptor) {
        if !self.members.contains_key(&node.id) && self.find_node(&node.name).is_none() {
            return;
        }
        for (&id, member) in &mut self.members {
            if member.address == node.address && member.name != node.name && id != node.id {
                member.address.clear();
                member.status = MemberStatus::Down;
            }
        }
    }

    fn register_node(&mut self, node: NodeDescriptor) -> Result<(), Rejection> {
        self.check_registration(&node)?;
        let NodeDescriptor {
            id,
            name,
            address,
            profile,
        } = node;
        let former = self
            .members
            .values()
            .find(|member| member.name == name)
            .cloned()
            .unwrap_or_default();
        if let Some(partitions) = self
            .find_node(&name)
            .and_then(|former_id| self.home_assignment.remove(&former_id))
        {
            self.home_assignment.insert(id, partitions);
        }
        if let Some(restore) = &mut self.last_restore {
            restore.joined_nodes.insert(id);
        }
        self.members
            .retain(|_, member| member.name != name && member.address != address);
        self.members.insert(
            id,
            Member {
                name,
                address,
                profile,
                status: MemberStatus::Up,
                ..former
            },
        );
        Ok(())
    }

    fn get_member_mut(&mut self, node: NodeId) -> Result<&mut Member, Rejection> {
        self.members
            .get_mut(&node)
            .ok_or_else(|| Rejection::Invalid(format!("node {node} is not a member")))
    }

    fn set_draining(&mut self, nodes: Vec<NodeId>, is_draining: bool) -> Result<(), Rejection> {
        for node in nodes {
            let member = self.get_member_mut(node)?;
            member.is_draining = is_draining;
            if !is_draining && member.voter_priority == VoterPriority::Excluded {
                member.voter_priority = VoterPriority::Normal;
            }
        }
        let active_count = self.select_nodes(Member::is_active).count();
        if is_draining && active_count < 2 {
            return Err(Rejection::Invalid(format!(
                "saving needs 2 nodes that are up and not draining, but {active_count} would be left"
            )));
        }
        Ok(())
    }

    fn remove_node(&mut self, node: NodeId) -> Result<(), Rejection> {
        if let Some(member) = self.members.remove(&node).filter(Member::is_active) {
            return Err(Rejection::Invalid(format!(
                "node {:?} is up, and must be drained first",
                member.name
            )));
        }
        self.removed_nodes.insert(node);
        Ok(())
    }

    /// Weighs each owner by its speed and the cores that its taps leave. Weights are equal until every member has stated
    /// its cores.
    fn weigh_owners(&self, owners: impl IntoIterator<Item = NodeId>) -> BTreeMap<NodeId, usize> {
        let is_known = self.members.values().all(|member| member.profile.core_count > 0);
        let get_weight = |node| {
            if is_known {
                let millicores = usize::from(self.members[&node].profile.core_count) * 1000;
                let tap_millicores = self.tap_millicores.get(&node).map_or(0, |&load| load as usize);
                let slowdown_percent = self
                    .slowdown_percents
                    .get(&node)
                    .map_or(100, |&percent| percent.max(100));
                (millicores.saturating_sub(tap_millicores) * 100 / usize::from(slowdown_percent))
                    .max(millicores / MIN_WEIGHT_DIVISOR)
            } else {
                1
            }
        };
        owners.into_iter().map(|node| (node, get_weight(node))).collect()
    }

    /// With `is_frozen`, only the partitions of nodes that can no longer own them move. Returns the moved ones.
    pub(crate) fn update_assignment(&mut self, is_frozen: bool) -> Result<PartitionSet, Rejection> {
        let mut owners = [Member::is_active, Member::serves_data]
            .into_iter()
            .map(|predicate| self.select_nodes(predicate).collect::<BTreeSet<_>>())
            .find(|owners| !owners.is_empty())
            .ok_or_else(|| Rejection::Invalid("no node would be left to own the partitions".into()))?;
        if !owners.is_subset(&self.dedicated_voters) {
            owners = &owners - &self.dedicated_voters;
        }
        let home_owners = self.select_nodes(|member| !member.is_draining && !member.profile.is_vote_only);
        let home_owners = home_owners.filter(|node| !self.dedicated_voters.contains(node));
        let home_owners = self.weigh_owners(home_owners.chain(owners.iter().copied()));
        self.home_assignment = assignment::assign_partitions(&self.home_assignment, &home_owners, &BTreeMap::new());
        // If most nodes have failed repeatedly, the cause is common to them, and the rest could not bear the load.
        let stable_owners = &owners - &self.select_nodes(|member| member.is_suppressed).collect();
        if 2 * stable_owners.len() >= owners.len() {
            owners = stable_owners;
        }
        let mut preferred = &self.home_assignment;
        let remaining_owners = &owners & &self.assignment.keys().copied().collect();
        if is_frozen && 2 * remaining_owners.len() >= owners.len() {
            if remaining_owners.len() == self.assignment.len() {
                return Ok(PartitionSet::default());
            }
            (owners, preferred) = (remaining_owners, &self.assignment);
        }
        let next = assignment::assign_partitions(&self.assignment, &self.weigh_owners(owners), preferred);
        let moved = assignment::list_moved_partitions(&self.assignment, &next);
        self.moved_partition_count += moved.len() as u64;
        self.assignment = next;
        Ok(moved)
    }

    /// A call of [`Self::update_assignment`] must follow.
    pub(crate) fn change_members(&mut self, command: MembershipCommand) -> Result<(), Rejection> {
        match command {
            MembershipCommand::Register(node) => self.register_node(node)?,
            MembershipCommand::RegisterAll(nodes) => nodes.into_iter().for_each(|node| drop(self.register_node(node))),
            MembershipCommand::MarkDown(nodes) => {
                for node in nodes {
                    if let Some(member) = self.members.get_mut(&node).filter(|member| member.is_up()) {
                        member.status = MemberStatus::Down;
                        member.is_suppressed = member.recent_failure_count > 0;
                        member.recent_failure_count = member.recent_failure_count.saturating_add(1);
                    }
                }
            }
            MembershipCommand::EndSuppression(node) => self.get_member_mut(node)?.is_suppressed = false,
            MembershipCommand::ResetFailureCount(node) => self.get_member_mut(node)?.recent_failure_count = 0,
            MembershipCommand::SetDraining { nodes, is_draining } => {
                let had_two_zones = self.has_two_zones();
                self.set_draining(nodes, is_draining)?;
                if had_two_zones && !self.has_two_zones() {
                    return Err(Rejection::Invalid(
                        "all data would move to one zone; stop the nodes instead".into(),
                    ));
                }
            }
            MembershipCommand::PrepareRemoval(nodes) => {
                for &node in &nodes {
                    self.get_member_mut(node)?.voter_priority = VoterPriority::Excluded;
                }
                self.set_draining(nodes, true)?;
            }
            MembershipCommand::Remove(nodes) => nodes.into_iter().try_for_each(|node| self.remove_node(node))?,
            MembershipCommand::SetDedicatedVoters(voters) => self.dedicated_voters = voters,
            MembershipCommand::SetTapLoads(loads) => self.tap_millicores.extend(loads),
            MembershipCommand::SetSlowdowns(percents) => self.slowdown_percents = percents,
            MembershipCommand::ReplaceVoter { former, successor } => {
                // Only the latest former voter is avoided, so that it is the one that the successor displaces.
                for member in self.members.values_mut() {
                    if member.voter_priority == VoterPriority::Avoided {
                        member.voter_priority = VoterPriority::Normal;
                    }
                }
                self.get_member_mut(former)?.voter_priority = VoterPriority::Avoided;
                let member = self.get_member_mut(successor)?;
                if !member.is_up() || member.is_draining || member.is_suppressed {
                    return Err(Rejection::Invalid(format!(
                        "node {:?} is down, draining or flapping",
                        member.name
                    )));
                }
                member.voter_priority = VoterPriority::Preferred;
            }
        }
        self.slowdown_percents.retain(|node, _| self.members.contains_key(node));
        self.dedicated_voters.retain(|node| self.members.contains_key(node));
        self.tap_millicores.retain(|node, _| self.members.contains_key(node));
        Ok(())
    }
}
