//! The result of classification, and the classes that every rule set has.

use splitpath_record::Evidence;

/// An index into [`RuleSet::classes`].
pub type ClassIndex = u16;

/// The class of a flow that matches no rule. Every rule set has it at this index.
pub const OTHER_CLASS: ClassIndex = 0;

/// The class of a flow with one side only. Every rule set has it at this index.
pub const ONE_SIDED_CLASS: ClassIndex = 1;

/// The class of a bypassed or shed flow. Every rule set has it at this index.
pub const OVERLOAD_CLASS: ClassIndex = 2;
pub const OTHER_LABEL: &str = "other";
pub const ONE_SIDED_LABEL: &str = "unclassified-one-sided";
pub const OVERLOAD_LABEL: &str = "unclassified-overload";

/// A report row, its drill-down, and what decided them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Class {
    pub label: String,
    pub application: String,
    pub evidence: Evidence,
}
