//! Templates, and the field values of the records that they describe.

use crate::ExporterOptions;
use crate::element::{Element, Target, VARIABLE_LENGTH};
use crate::message::is_padding;
use anyhow::{Result, ensure};
use bytes::Buf;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const ENTERPRISE_BIT: u16 = 0x8000;
const V9_INTERFACE_SCOPE: u16 = 2;
const MAX_FIELD_COUNT: u16 = 512;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Field {
    target: Target,
    length: u16,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Template {
    fields: Vec<Field>,
    /// One bit for each [`Target`] that has a field.
    target_mask: u64,
    /// Fewer bytes than this at the end of a set are padding. At least 1.
    pub min_record_length: usize,
    /// The records describe the exporter and are not flows.
    pub is_options: bool,
}

impl Template {
    fn new(fields: Vec<Field>, is_options: bool) -> Self {
        let target_mask = fields.iter().fold(0, |mask, field| mask | 1 << field.target as u32);
        let get_min_length =
            |field: &Field| if field.length == VARIABLE_LENGTH { 1 } else { usize::from(field.length) };
        Self { target_mask, min_record_length: fields.iter().map(get_min_length).sum(), is_options, fields }
    }

    /// Returns the fixed layout of NetFlow v5.
    pub fn create_v5() -> Self {
        use Target::*;
        #[rustfmt::skip]
        let layout = [
            (SourceAddress, 4), (DestinationAddress, 4), (Ignore, 4), (IngressInterface, 2), (EgressInterface, 2),
            (Packets, 4), (Bytes, 4), (StartUptime, 4),
            (EndUptime, 4), (SourcePort, 2), (DestinationPort, 2), (Ignore, 1), (TcpFlags, 1), (Protocol, 1), (Ignore, 9),
        ];
        Self::new(layout.map(|(target, length)| Field { target, length }).into(), false)
    }

    /// Removes the part of a template record after its id from `set`. Returns `None` for a withdrawal.
    pub fn parse(set: &mut &[u8], is_ipfix: bool, is_options: bool, options: &ExporterOptions) -> Result<Option<Self>> {
        let mut field_count = set.try_get_u16()?;
        // NetFlow v9 states the lengths of both parts in bytes, and its scope fields have their own numbering.
        let mut v9_scope_count = 0;
        if is_options && !is_ipfix {
            v9_scope_count = field_count / 4;
            field_count = v9_scope_count + set.try_get_u16()? / 4;
        } else if is_options && field_count > 0 {
            set.try_get_u16()?;
        }
        if field_count == 0 {
            return Ok(None);
        }
        ensure!(field_count <= MAX_FIELD_COUNT, "it has {field_count} fields; the limit is {MAX_FIELD_COUNT}");
        let mut fields = Vec::new();
        for index in 0..field_count {
            let (id, length) = (set.try_get_u16()?, set.try_get_u16()?);
            let target = match id {
                V9_INTERFACE_SCOPE if index < v9_scope_count => Target::IngressInterface,
                _ if index < v9_scope_count => Target::Ignore,
                ENTERPRISE_BIT.. if is_ipfix => {
                    options.find_target(Element { enterprise: set.try_get_u32()?, id: id - ENTERPRISE_BIT })
                }
                _ => options.find_target(Element { enterprise: 0, id }),
            };
            let target = if target.accepts_length(length) { target } else { Target::Ignore };
            fields.extend((length > 0).then_some(Field { target, length }));
        }
        ensure!(!fields.is_empty(), "all of its fields have length 0");
        Ok(Some(Self::new(fields, is_options)))
    }

    #[inline]
    pub fn has_target(&self, target: Target) -> bool {
        self.target_mask >> target as u32 & 1 == 1
    }
}

/// The fields of one data record, by target.
pub(crate) struct Values<'a> {
    pub template: &'a Template,
    integers: [u64; Target::COUNT],
    byte_strings: [&'a [u8]; Target::BYTE_STRING_COUNT],
}

impl<'a> Values<'a> {
    pub fn new(template: &'a Template) -> Self {
        Self { template, integers: [0; _], byte_strings: [&[]; _] }
    }

    /// Reads the record at the front of `set`, and returns the rest. Returns `None` if the record is truncated.
    ///
    /// Of several fields with one target, flags are combined, and otherwise the first that is not zero applies.
    #[inline]
    pub fn read_record(&mut self, mut set: &'a [u8]) -> Option<&'a [u8]> {
        *self = Self::new(self.template);
        for &Field { target, mut length } in &self.template.fields {
            if length == VARIABLE_LENGTH {
                length = match set.try_get_u8().ok()? {
                    u8::MAX => set.try_get_u16().ok()?,
                    short_length => short_length.into(),
                };
            }
            let first_word = set.first_chunk().map(|word| u64::from_be_bytes(*word));
            let value = set.split_off(..usize::from(length))?;
            let integer = &mut self.integers[target as usize];
            let read_integer = || match first_word {
                // `accepts_length` limits an integer to 8 bytes.
                Some(word) => word >> (u64::BITS - 8 * u32::from(length)),
                None => value.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)),
            };
            match (target, self.byte_strings.get_mut(target as usize)) {
                (_, Some(byte_string)) if is_padding(byte_string) && !value.is_empty() => *byte_string = value,
                (Target::Ignore, _) | (_, Some(_)) => {}
                (Target::ApplicationId, _) => *integer = xxh3_64(value),
                (Target::TcpFlags | Target::ReverseTcpFlags, _) => *integer |= read_integer(),
                _ if *integer == 0 => *integer = read_integer(),
                _ => {}
            }
        }
        Some(set)
    }

    /// Returns `None` if the template has no such field. An application id is returned as a hash.
    #[inline]
    pub fn get_integer(&self, target: Target) -> Option<u64> {
        self.template.has_target(target).then(|| self.integers[target as usize])
    }

    /// Returns an empty slice if the template has no such field.
    #[inline]
    pub fn get_bytes(&self, target: Target) -> &'a [u8] {
        self.byte_strings[target as usize]
    }
}
