//! The result of matching one server name against the rules.

use crate::RuleIndex;

pub(crate) const NO_RULE: RuleIndex = RuleIndex::MAX;

/// The first rules whose name conditions hold for one server name, ascending. If it is full, there may be more.
///
/// It is valid for every classifier of the same rules. The default is that of the empty name.
#[derive(Clone, Copy, Debug)]
pub struct NameMatch(pub(crate) [RuleIndex; 4]);

impl Default for NameMatch {
    fn default() -> Self {
        Self([NO_RULE; _])
    }
}

impl NameMatch {
    /// Sorts `rules`, removes repeated ones, and returns the first.
    #[inline]
    pub(crate) fn from_rules(rules: &mut Vec<RuleIndex>) -> Self {
        if rules.len() > 1 {
            rules.sort_unstable();
            rules.dedup();
        }
        Self(std::array::from_fn(|index| {
            rules.get(index).copied().unwrap_or(NO_RULE)
        }))
    }
}
