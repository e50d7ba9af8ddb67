//! Which members should vote.

use super::members::{Member, MembershipState, VoterPriority};
use splitpath_limits::get_limits;
use splitpath_record::NodeId;
use std::collections::BTreeSet;

pub const MAX_VOTER_COUNT: usize = 5;
/// With fewer zones, one of them always has at least half of the votes.
const MIN_ZONE_COUNT: usize = 3;

type Candidate<'a> = (NodeId, &'a Member);

fn count_in_zone(voters: &[Candidate], member: &Member) -> usize {
    voters
        .iter()
        .filter(|(_, voter)| voter.profile.zone == member.profile.zone)
        .count()
}

impl MembershipState {
    fn is_large(&self) -> bool {
        self.members.len() >= get_limits().large_cluster_member_count
    }

    /// Returns what `dedicated_voters` should be while the voters are `voters`.
    pub fn choose_dedicated_voters(&self, voters: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let can_lead = |node: &NodeId| {
            self.members
                .get(node)
                .is_some_and(|member| !member.profile.is_vote_only)
        };
        voters
            .iter()
            .copied()
            .filter(|node| self.is_large() && can_lead(node))
            .collect()
    }
}

/// Returns the voters that should follow `current`.
///
/// Spreads them over the zones. Within that, it prefers stable nodes, then the operator's choice, then in a large
/// cluster the nodes without a tap, then the current voters. A failed voter stays if there is no spare. So does a
/// draining one, unless the others alone survive as many failures.
pub fn choose_voters(
    membership: &MembershipState,
    current: &BTreeSet<NodeId>,
    has_failed: impl Fn(NodeId) -> bool,
) -> BTreeSet<NodeId> {
    let mut candidates: Vec<Candidate> = membership
        .members
        .iter()
        .map(|(&node, member)| (node, member))
        .collect();
    candidates.retain(|(node, member)| {
        member.voter_priority != VoterPriority::Excluded && (member.is_up() || current.contains(node))
    });
    let mut voters = Vec::new();
    while voters.len() < MAX_VOTER_COUNT && !candidates.is_empty() {
        candidates.select_nth_unstable_by_key(0, |&(node, member)| {
            let preference = (
                member.is_draining,
                member.is_suppressed,
                !member.profile.is_vote_only,
                member.voter_priority,
                membership.is_large() && membership.tap_millicores.contains_key(&node),
            );
            (
                has_failed(node),
                count_in_zone(&voters, member),
                preference,
                !current.contains(&node),
                node,
            )
        });
        voters.push(candidates.remove(0));
    }
    // An even number of voters survives no more failures than one fewer. Two failed voters survive fewer than none.
    while let Some(index) = voters.iter().rposition(|(_, member)| member.is_draining) {
        let failed_count = voters
            .iter()
            .filter(|(node, member)| member.is_draining && has_failed(*node))
            .count();
        let is_needed_in_zone = count_in_zone(&voters, voters[index].1) == 1 && !has_failed(voters[index].0);
        if is_needed_in_zone || voters.len() % 2 == 1 && failed_count < 2 {
            break;
        }
        // Without a failed voter, the others survive one more failure than without a draining one.
        let failed_index = voters.iter().rposition(|(node, _)| has_failed(*node));
        voters.remove(failed_index.filter(|_| !has_failed(voters[index].0)).unwrap_or(index));
    }
    let working_voters = voters.iter().filter(|(node, _)| !has_failed(*node));
    if working_voters
        .map(|(_, member)| &member.profile.zone)
        .collect::<BTreeSet<_>>()
        .len()
        >= MIN_ZONE_COUNT
    {
        while voters
            .iter()
            .any(|(_, member)| 2 * count_in_zone(&voters, member) >= voters.len())
        {
            voters.pop();
        }
    }
    voters.into_iter().map(|(node, _)| node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `zones` has one letter per node, in upper case if the node has failed. Returns the sorted letters of the voters.
    fn choose_zones(zones: &str) -> String {
        let membership = MembershipState::from_zone_letters(&zones.to_lowercase());
        let get_letter = |node: NodeId| char::from(zones.as_bytes()[node as usize]);
        let voters = choose_voters(&membership, &(0..5).collect(), |node| get_letter(node).is_uppercase());
        voters.into_iter().map(get_letter).collect()
    }

    #[test]
    fn no_zone_has_half_of_the_votes_if_there_are_three() {
        for (zones, expected) in [
            ("aaaaaabbbbbbc", "aabbc"),
            ("aabc", "abc"),
            ("aaabc", "abc"),
            ("aaaabbbbC", "aaabb"),
            ("aaaaBBBBc", "aaaac"),
            ("aaaaaa", "aaaaa"),
        ] {
            assert_eq!(choose_zones(zones), expected, "{zones}");
        }
    }
}
