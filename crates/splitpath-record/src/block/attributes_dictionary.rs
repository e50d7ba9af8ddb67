//! The dictionaries of a block's attributes.

use super::Attributes;
use super::dictionary::Dictionary;
use crate::Record;

#[derive(Default)]
pub(super) struct AttributesDictionary {
    /// The values of `app_protocol` and `content_type`.
    pub terms: Dictionary,
    pub combinations: Dictionary,
}

impl AttributesDictionary {
    pub fn clear(&mut self) {
        self.terms.clear();
        self.combinations.clear();
    }

    /// Returns the attributes index of `record`.
    pub fn intern_attributes(&mut self, record: &Record) -> u32 {
        let [protocol, tcp_flags, enumerations] = Attributes::pack_scalars(record);
        let app_protocol = self.terms.intern_value(record.app_protocol).to_le_bytes();
        let content_type = self.terms.intern_value(record.content_type).to_le_bytes();
        self.combinations
            .intern_value([[protocol, tcp_flags, enumerations, 0], app_protocol, content_type].as_flattened())
    }
}
