//! Rule parsing and indexed rule matching.
//!
//! A rule with a name, a regular expression or a prefix is found through that condition's index, so the cost per flow
//! does not depend on the number of such rules. The conditions on ports and protocols are precomputed bit sets.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod attribute_index;
mod class;
mod classifier;
mod default_rules;
mod index_list;
mod lint;
mod name_match;
mod network_index;
mod network_list;
mod parser;
mod range_index;
mod range_tree;
mod regex_index;
mod rule_set;
mod server_as;
mod suffix_index;

pub use attribute_index::HalfMatch;
pub use class::{
    Class, ClassIndex, ONE_SIDED_CLASS, ONE_SIDED_LABEL, OTHER_CLASS, OTHER_LABEL, OVERLOAD_CLASS, OVERLOAD_LABEL,
};
pub use classifier::{Classifier, Features, MatchedFeatures};
pub use default_rules::DEFAULT_RULES;
pub use lint::list_rule_warnings;
pub use name_match::NameMatch;
pub use network_index::NetworkIndex;
pub use network_list::{
    MAX_ENCODED_NETWORK_BYTES, MAX_NETWORK_NAME_BYTES, MAX_PREFIX_COUNT, NetworkList, NetworkNames,
    decode_network_names,
};
pub use rule_set::{RuleError, RuleSet};
pub use suffix_index::NameWindow;

/// The position of a rule in its file, from 0. The lowest matching index wins.
type RuleIndex = u16;
