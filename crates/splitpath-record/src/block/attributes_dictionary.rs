//! The dictionaries of a block's attributes.

use super::Attributes;
use super::dictionary::Dictionary;
use super::header::PAGED_VERSION;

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

    /// Returns the index of `attributes`.
    pub fn intern_attributes(&mut self, attributes: &Attributes) -> u32 {
        let [protocol, tcp_flags, enumerations] = attributes.get_packed_scalars();
        let (scalars, remote_as) = (
            [protocol, tcp_flags, enumerations, 0],
            attributes.remote_as.to_le_bytes(),
        );
        if attributes.remote_as != 0 && attributes.app_protocol.is_empty() && attributes.content_type.is_empty() {
            return self.combinations.intern_value([scalars, remote_as].as_flattened());
        }
        let app_protocol = self.terms.intern_value(attributes.app_protocol).to_le_bytes();
        let content_type = self.terms.intern_value(attributes.content_type).to_le_bytes();
        let words = [scalars, app_protocol, content_type, remote_as];
        (self.combinations).intern_value(words[..3 + usize::from(attributes.remote_as != 0)].as_flattened())
    }
}

/// Decodes a value of `combinations`: a word of scalars, the indexes of two `terms`, and the remote AS unless that is 0.
/// With a remote AS, two empty terms are omitted. Only in version 5 is the remote AS an attribute.
pub(super) fn decode_attributes<'a>(value: &[u8], terms: &[&'a [u8]], version: u8) -> Option<Attributes<'a>> {
    let (&[scalars @ .., _], words) = value.as_chunks::<4>().0.split_first()?;
    let get_terms = |indexes: [[u8; 4]; 2]| indexes.map(|index| terms.get(u32::from_le_bytes(index) as usize).copied());
    let ([app_protocol, content_type], remote_as) = match (words, version) {
        (&[app_protocol, content_type], _) => (get_terms([app_protocol, content_type]), [0; 4]),
        (&[remote_as], PAGED_VERSION) => ([Some(&[][..]); 2], remote_as),
        (&[app_protocol, content_type, remote_as], PAGED_VERSION) => {
            (get_terms([app_protocol, content_type]), remote_as)
        }
        _ => return None,
    };
    Some(Attributes {
        remote_as: u32::from_le_bytes(remote_as),
        ..Attributes::from_packed(scalars, app_protocol?, content_type?)
    })
}
