//! The nodes of the cluster, their liveness, and the partitions that they own.

mod assignment;

use super::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{NodeId, PartitionSet};
use std::collections::{BTreeMap, BTreeSet};

pub const MAX_MEMBER_COUNT: usize = 2048;
const MAX_NAME_BYTES: usize = 255;

/// A running node, as it describes itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub id: NodeId,
    pub name: String,
    pub address: String,
}

/// The verdict of the leader's failure detector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberStatus {
    Up,
    Down,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// After a disk is replaced, a node with another id answers at this address.
    pub address: String,
    pub status: MemberStatus,
    /// The operator is about to remove this node: it serves what it holds, but takes no partitions or new data.
    pub is_draining: bool,
}

impl Member {
    pub fn is_up(&self) -> bool {
        self.status == MemberStatus::Up
    }

    /// Whether new data should be stored on this node.
    pub fn is_active(&self) -> bool {
        self.is_up() && !self.is_draining
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipState {
    /// Names and addresses are unique. A node that returns with an empty disk replaces its former id.
    pub members: BTreeMap<NodeId, Member>,
    /// Covers every partition exactly once. All owners are up.
    pub assignment: BTreeMap<NodeId, PartitionSet>,
    /// The assignment while all members are up. A node that returns takes these partitions back.
    home_assignment: BTreeMap<NodeId, PartitionSet>,
    /// How often a partition has changed its owner since the cluster was created.
    pub moved_partition_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipCommand {
    /// Adds a node or marks it as up. It replaces a member at the same address, or one of the same name that is down.
    Register(NodeDescriptor),
    MarkDown(Vec<NodeId>),
}

impl MembershipState {
    /// Returns the state in which `nodes` are up and own equal shares.
    pub fn from_nodes(nodes: Vec<NodeDescriptor>) -> Result<Self, Rejection> {
        let mut state = Self::default();
        nodes.into_iter().try_for_each(|node| state.register_node(node))?;
        state.update_assignment()?;
        Ok(Self { moved_partition_count: 0, ..state })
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

    /// Returns the members that are up, in the order of their ids.
    pub fn list_up_members(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        self.members.iter().filter(|(_, member)| member.is_up()).map(|(&id, member)| (id, member))
    }

    /// Returns the ids of the members that satisfy `predicate`, in ascending order.
    pub fn select_nodes(&self, predicate: impl Fn(&Member) -> bool) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(move |(_, member)| predicate(member)).map(|(&id, _)| id)
    }

    /// Fails if `node` may not join.
    pub(crate) fn check_registration(&self, node: &NodeDescriptor) -> Result<(), Rejection> {
        if [&node.name, &node.address].iter().any(|text| !(1..=MAX_NAME_BYTES).contains(&text.len())) {
            return Err(Rejection(format!("a node's name and address must have 1 to {MAX_NAME_BYTES} bytes")));
        }
        match self.members.iter().find(|(_, member)| member.name == node.name) {
            Some((_, member)) if member.is_up() && member.address != node.address => {
                Err(Rejection(format!("node name {:?} is in use at {}", node.name, member.address)))
            }
            None if self.is_up(node.id) => Err(Rejection(format!(
                "the data directory of node {:?} is a copy of that of the running node {:?}",
                node.name, self.members[&node.id].name
            ))),
            None if self.members.len() >= MAX_MEMBER_COUNT => {
                Err(Rejection(format!("the cluster already has the maximum of {MAX_MEMBER_COUNT} nodes")))
            }
            _ => Ok(()),
        }
    }

    fn register_node(&mut self, node: NodeDescriptor) -> Result<(), Rejection> {
        self.check_registration(&node)?;
        let NodeDescriptor { id, name, address } = node;
        let is_draining = self.members.values().any(|member| member.name == name && member.is_draining);
        if let Some(partitions) = self.find_node(&name).and_then(|former_id| self.home_assignment.remove(&former_id)) {
            self.home_assignment.insert(id, partitions);
        }
        self.members.retain(|_, member| member.name != name && member.address != address);
        self.members.insert(id, Member { name, address, status: MemberStatus::Up, is_draining });
        Ok(())
    }

    fn update_assignment(&mut self) -> Result<(), Rejection> {
        let owners = [Member::is_active, Member::is_up]
            .into_iter()
            .map(|predicate| self.select_nodes(predicate).collect::<BTreeSet<_>>())
            .find(|owners| !owners.is_empty())
            .ok_or_else(|| Rejection("no node would be left to own the partitions".into()))?;
        let home_owners = self.select_nodes(|member| !member.is_draining).chain(owners.iter().copied()).collect();
        self.home_assignment = assignment::assign_partitions(&self.home_assignment, &home_owners, &BTreeMap::new());
        let next = assignment::assign_partitions(&self.assignment, &owners, &self.home_assignment);
        self.moved_partition_count += assignment::count_moved_partitions(&self.assignment, &next) as u64;
        self.assignment = next;
        Ok(())
    }
}

pub(crate) fn apply(state: &mut ClusterState, command: MembershipCommand) -> Result<(), Rejection> {
    let membership = &mut state.membership;
    match command {
        MembershipCommand::Register(node) => membership.register_node(node)?,
        MembershipCommand::MarkDown(nodes) => {
            for node in nodes {
                membership.members.entry(node).and_modify(|member| member.status = MemberStatus::Down);
            }
        }
    }
    membership.update_assignment()
}
