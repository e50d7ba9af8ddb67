//! Compact flow labels that stay valid when the rules change.

use crate::SlicePolicy;
use splitpath_classify::{
    ClassIndex, Classifier, Features, HalfMatch, MatchedFeatures, NameMatch, ONE_SIDED_LABEL, OVERLOAD_LABEL,
};
use splitpath_record::Attributes;
use splitpath_report::FlowOutcome;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A report row and its application.
pub(crate) type ClassName = (String, String);

/// The classes of one-sided and of overloaded flows, which come first in every table.
const FIXED_CLASS_COUNT: usize = 2;

/// Twice the index of a class in a `ClassTable`, plus 1 if the flow is split or, for the overload class, shed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Label(pub u32);

impl Label {
    pub const ONE_SIDED: Self = Self(0);
    pub const BYPASSED: Self = Self(2);
    pub const SHED: Self = Self(3);

    pub fn class_index(self) -> usize {
        self.0 as usize / 2
    }

    /// Returns this label in another table, given that table's index of each class of this label's table.
    pub fn translate_class(self, class_indexes: &[u32]) -> Option<Self> {
        class_indexes.get(self.class_index()).map(|index| Self(2 * index + self.0 % 2))
    }

    /// Returns the outcome counters to which a flow with this label adds.
    pub fn get_outcomes(self) -> &'static [FlowOutcome] {
        match self {
            Self::ONE_SIDED => &[FlowOutcome::OneSided],
            Self::BYPASSED => &[FlowOutcome::Bypassed],
            Self::SHED => &[FlowOutcome::Shed],
            _ if self.0 % 2 == 1 => &[FlowOutcome::Matched, FlowOutcome::Split],
            _ => &[FlowOutcome::Matched],
        }
    }
}

/// The classes of all rule sets under which a joiner's flows were labelled.
pub(crate) struct ClassTable {
    names: Vec<ClassName>,
    /// Excludes the fixed classes.
    indexes: BTreeMap<ClassName, u32>,
}

impl Default for ClassTable {
    fn default() -> Self {
        let names: [_; FIXED_CLASS_COUNT] = [ONE_SIDED_LABEL, OVERLOAD_LABEL].map(|label| (label.into(), label.into()));
        Self { names: names.into(), indexes: BTreeMap::new() }
    }
}

impl ClassTable {
    pub fn names(&self) -> &[ClassName] {
        &self.names
    }

    pub fn label_count(&self) -> usize {
        2 * self.names.len()
    }

    /// Adds the `names` of another table, and returns their indexes in this one.
    pub fn import_names(&mut self, names: &[ClassName]) -> Vec<u32> {
        let rule_classes = names.iter().skip(FIXED_CLASS_COUNT).map(|name| self.intern_name(name));
        (0..FIXED_CLASS_COUNT as u32).chain(rule_classes).collect()
    }

    fn intern_name(&mut self, name: &ClassName) -> u32 {
        *self.indexes.entry(name.clone()).or_insert_with(|| {
            self.names.push(name.clone());
            self.names.len() as u32 - 1
        })
    }
}

/// Labels two-sided flows under one policy.
pub(crate) struct Labeller {
    classifier: Classifier,
    /// The index in the `ClassTable` of each class of the rule set.
    class_indexes: Vec<u32>,
    is_shed: bool,
}

impl Labeller {
    /// Returns the labeller for one slice under `policy`. It reuses the one in `cache` if the rules are the same.
    pub fn get_or_create<'a>(
        cache: &'a mut Option<Self>,
        policy: &SlicePolicy,
        classes: &mut ClassTable,
    ) -> &'a mut Self {
        cache.take_if(|labeller| !Arc::ptr_eq(labeller.classifier.rule_set(), &policy.rules));
        let labeller = cache.get_or_insert_with(|| Self {
            classifier: Classifier::new(policy.rules.clone()),
            class_indexes: (policy.rules.classes().iter())
                .map(|class| classes.intern_name(&(class.label.clone(), class.application.clone())))
                .collect(),
            is_shed: false,
        });
        labeller.is_shed = policy.is_shed;
        labeller.classifier.release_name_matches();
        labeller
    }

    #[inline(always)]
    pub fn is_shed(&self) -> bool {
        self.is_shed
    }

    pub fn match_half(&self, attributes: &Attributes) -> HalfMatch {
        self.classifier.match_half(attributes.protocol, attributes.app_protocol, attributes.content_type)
    }

    /// While classification is shed, no name is matched.
    #[inline]
    pub fn match_name(&mut self, name: &[u8]) -> NameMatch {
        if self.is_shed { NameMatch::default() } else { self.classifier.match_name(name) }
    }

    /// `name_match` is that of `features.server_name`, if it is known.
    #[inline]
    pub fn classify_flow(&mut self, features: &Features, name_match: Option<NameMatch>, is_split: bool) -> Label {
        let class = match name_match {
            _ if self.is_shed => return Label::SHED,
            Some(name_match) => self.classifier.classify_with_name(features, name_match),
            None => self.classifier.classify(features),
        };
        self.create_label(class, is_split)
    }

    #[inline(always)]
    pub fn classify_matched(&self, features: &MatchedFeatures, is_split: bool) -> Label {
        self.create_label(self.classifier.classify_matched(features), is_split)
    }

    #[inline(always)]
    fn create_label(&self, class: ClassIndex, is_split: bool) -> Label {
        Label(2 * self.class_indexes[usize::from(class)] + u32::from(is_split))
    }
}
