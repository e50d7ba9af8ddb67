//! Frozen: members and the assignment of partitions. `None` rejects a command.

use serde::Deserialize;
use splitpath_record::{NodeId, PartitionSet};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

const PARTITION_COUNT: u16 = 4096;
const MAX_MEMBER_COUNT: usize = 2048;
const MAX_NAME_BYTES: usize = 255;

pub type AssignmentV1 = BTreeMap<NodeId, PartitionSet>;

#[derive(Deserialize)]
pub struct NodeDescriptorV1 {
    id: NodeId,
    name: String,
    address: String,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum VoterPriorityV1 {
    Preferred,
    #[default]
    Normal,
    Avoided,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct MemberV1 {
    pub name: String,
    pub address: String,
    pub is_down: bool,
    pub is_draining: bool,
    pub recent_failure_count: u8,
    pub is_suppressed: bool,
    pub voter_priority: VoterPriorityV1,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct MembershipStateV1 {
    pub members: BTreeMap<NodeId, MemberV1>,
    pub assignment: AssignmentV1,
    pub home_assignment: AssignmentV1,
    pub moved_partition_count: u64,
    pub removed_nodes: BTreeSet<NodeId>,
}

#[derive(Deserialize)]
pub enum MembershipCommandV1 {
    Register(NodeDescriptorV1),
    MarkDown(Vec<NodeId>),
    EndSuppression(NodeId),
    ResetFailureCount(NodeId),
    SetDraining { nodes: Vec<NodeId>, is_draining: bool },
    Remove(Vec<NodeId>),
    ReplaceVoter { former: NodeId, successor: NodeId },
}

impl MemberV1 {
    fn is_active(&self) -> bool {
        !self.is_down && !self.is_draining
    }
}

impl MembershipStateV1 {
    pub fn from_nodes(nodes: Vec<NodeDescriptorV1>) -> Option<Self> {
        let mut state = Self::default();
        nodes.into_iter().try_for_each(|node| state.register_node(node))?;
        state.update_assignment().map(|()| Self {
            moved_partition_count: 0,
            ..state
        })
    }

    pub fn apply_command(&mut self, command: MembershipCommandV1) -> Option<()> {
        use MembershipCommandV1::*;
        match command {
            Register(node) => self.register_node(node)?,
            MarkDown(nodes) => {
                for (_, member) in self
                    .members
                    .iter_mut()
                    .filter(|(id, member)| nodes.contains(id) && !member.is_down)
                {
                    (member.is_down, member.is_suppressed) = (true, member.recent_failure_count > 0);
                    member.recent_failure_count = member.recent_failure_count.saturating_add(1);
                }
            }
            EndSuppression(node) => self.members.get_mut(&node)?.is_suppressed = false,
            ResetFailureCount(node) => self.members.get_mut(&node)?.recent_failure_count = 0,
            SetDraining { nodes, is_draining } => {
                for node in nodes {
                    self.members.get_mut(&node)?.is_draining = is_draining;
                }
                if is_draining && self.select_nodes(MemberV1::is_active).len() < 2 {
                    return None;
                }
            }
            Remove(nodes) => {
                if nodes
                    .iter()
                    .filter_map(|node| self.members.remove(node))
                    .any(|member| member.is_active())
                {
                    return None;
                }
                self.removed_nodes.extend(nodes);
            }
            ReplaceVoter { former, successor } => {
                for member in self.members.values_mut() {
                    member.voter_priority = member.voter_priority.min(VoterPriorityV1::Normal);
                }
                self.members.get_mut(&former)?.voter_priority = VoterPriorityV1::Avoided;
                let successor = self
                    .members
                    .get_mut(&successor)
                    .filter(|node| node.is_active() && !node.is_suppressed);
                successor?.voter_priority = VoterPriorityV1::Preferred;
            }
        }
        self.update_assignment()
    }

    fn select_nodes(&self, predicate: impl Fn(&MemberV1) -> bool) -> BTreeSet<NodeId> {
        self.members
            .iter()
            .filter_map(|(&id, member)| predicate(member).then_some(id))
            .collect()
    }

    fn register_node(&mut self, NodeDescriptorV1 { id, name, address }: NodeDescriptorV1) -> Option<()> {
        let former = self.members.iter().find(|(_, member)| member.name == name);
        let has_conflict = match former {
            Some((_, member)) => !member.is_down && member.address != address,
            None => self.members.get(&id).is_some_and(|node| !node.is_down) || self.members.len() >= MAX_MEMBER_COUNT,
        };
        let is_valid = [&name, &address]
            .iter()
            .all(|text| (1..=MAX_NAME_BYTES).contains(&text.len()));
        if has_conflict || !is_valid || self.removed_nodes.contains(&id) {
            return None;
        }
        if let Some(partitions) = former.and_then(|(former_id, _)| self.home_assignment.remove(former_id)) {
            self.home_assignment.insert(id, partitions);
        }
        let former = former.map(|(_, member)| member.clone()).unwrap_or_default();
        self.members
            .retain(|_, member| member.name != name && member.address != address);
        self.members.insert(
            id,
            MemberV1 {
                name,
                address,
                is_down: false,
                ..former
            },
        );
        Some(())
    }

    fn update_assignment(&mut self) -> Option<()> {
        let candidates = [
            self.select_nodes(MemberV1::is_active),
            self.select_nodes(|member| !member.is_down),
        ];
        let owners = candidates.into_iter().find(|owners| !owners.is_empty())?;
        let home_owners = &owners | &self.select_nodes(|member| !member.is_draining);
        self.home_assignment = assign_partitions(&self.home_assignment, home_owners, &BTreeMap::new());
        let stable_owners = &owners - &self.select_nodes(|member| member.is_suppressed);
        let owners = if 2 * stable_owners.len() >= owners.len() {
            stable_owners
        } else {
            owners
        };
        let next = assign_partitions(&self.assignment, owners, &self.home_assignment);
        for (id, share) in &next {
            self.moved_partition_count += share.difference(&get_share(&self.assignment, *id)).len() as u64;
        }
        self.assignment = next;
        Some(())
    }
}

pub fn get_share(assignment: &AssignmentV1, node: NodeId) -> PartitionSet {
    assignment.get(&node).cloned().unwrap_or_default()
}

fn assign_partitions(previous: &AssignmentV1, owners: BTreeSet<NodeId>, home: &AssignmentV1) -> AssignmentV1 {
    let mut unassigned = [true; PARTITION_COUNT as usize];
    let quotient = unassigned.len() / owners.len();
    let remainder = unassigned.len() % owners.len();
    let mut claim_partition = |partition: &u16| std::mem::take(&mut unassigned[usize::from(*partition)]);
    let count_missing = |rank: usize, share: &[u16]| quotient + usize::from(rank < remainder) - share.len();
    let mut shares: Vec<_> = owners.into_iter().map(|id| (id, Vec::new())).collect();
    shares.sort_by_cached_key(|&(id, _)| Reverse([home, previous].map(|source| get_share(source, id).len())));
    for source in [home, previous] {
        for (rank, (id, share)) in shares.iter_mut().enumerate() {
            let mut ranges = get_share(source, *id).ranges().to_vec();
            ranges.sort_by_key(|range| Reverse(range.len()));
            share.extend(
                ranges
                    .into_iter()
                    .flatten()
                    .filter(&mut claim_partition)
                    .take(count_missing(rank, share)),
            );
        }
    }
    for (rank, (id, share)) in shares.iter_mut().enumerate() {
        for range in get_share(previous, *id).ranges() {
            let above = range.end..PARTITION_COUNT;
            let below = (0..range.start).rev();
            share.extend(above.take_while(&mut claim_partition).take(count_missing(rank, share)));
            share.extend(below.take_while(&mut claim_partition).take(count_missing(rank, share)));
        }
    }
    for (rank, (_, share)) in shares.iter_mut().enumerate() {
        share.extend(
            (0..PARTITION_COUNT)
                .filter(&mut claim_partition)
                .take(count_missing(rank, share)),
        );
    }
    shares
        .into_iter()
        .map(|(id, share)| (id, share.into_iter().collect()))
        .collect()
}
