//! Converts the elements of collections.

use std::collections::BTreeMap;

pub fn convert_items<Old: Into<New>, New>(items: impl IntoIterator<Item = Old>) -> Vec<New> {
    items.into_iter().map(Into::into).collect()
}

pub fn convert_values<Key: Ord, Old: Into<New>, New>(map: BTreeMap<Key, Old>) -> BTreeMap<Key, New> {
    map.into_iter().map(|(key, value)| (key, value.into())).collect()
}
