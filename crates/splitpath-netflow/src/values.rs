//! The records of a data set, and the values of their fields.

use crate::element::{Target, TargetSet, VARIABLE_LENGTH};
use crate::message::{MAX_SET_BYTES, is_padding};
use crate::template::{FieldLocation, MAX_FIELD_COUNT, Template};
use bytes::Buf;
use splitpath_record::Address;
use std::cell::{Cell, RefCell};

/// The bytes before and after a set, so that a load of a fixed width at any 16-bit offset needs no bounds check.
pub(crate) const MARGIN_BYTES: usize = 48;
const SPAN_WINDOW_LENGTH: usize = (MAX_FIELD_COUNT as usize + 1).next_power_of_two();
/// A record has one span, and one more for each field that takes at least a byte.
const MAX_SPAN_COUNT: usize = 2 * MAX_SET_BYTES + SPAN_WINDOW_LENGTH;

type PaddedSet = [u8; MAX_SET_BYTES + 2 * MARGIN_BYTES];
/// Begins with the start and end offsets of one record's spans. See `FieldLocation`.
type SpanWindow = [Cell<[u16; 2]>; SPAN_WINDOW_LENGTH];

/// Only the pages that the largest set has used take memory.
struct SetBuffers {
    content: Vec<u8>,
    spans: Vec<[u16; 2]>,
    text: Vec<u8>,
}

thread_local! {
    static SET_BUFFERS: RefCell<SetBuffers> = RefCell::new(SetBuffers {
        content: vec![0; size_of::<PaddedSet>()],
        spans: vec![[0; 2]; MAX_SPAN_COUNT],
        text: vec![0; 2 * MAX_SET_BYTES],
    });
}

/// Calls `read_records` with a reader of `set`, which has at most `MAX_SET_BYTES`.
#[inline]
pub(crate) fn read_set<T>(template: &Template, set: &[u8], read_records: impl FnOnce(SetReader) -> T) -> T {
    SET_BUFFERS.with_borrow_mut(|SetBuffers { content, spans, text }| {
        content[MARGIN_BYTES..][..MAX_SET_BYTES][..set.len()].copy_from_slice(set);
        read_records(SetReader {
            layout: SetLayout {
                template,
                content: content.first_chunk().expect("the lengths are equal"),
                spans: Cell::from_mut(&mut spans[..]).as_slice_of_cells(),
            },
            length: set.len(),
            offset: 0,
            span_count: 0,
            free_text: text,
        })
    })
}

/// A set, with the spans of the records that are read.
#[derive(Clone, Copy)]
pub(crate) struct SetLayout<'a> {
    pub template: &'a Template,
    content: &'a PaddedSet,
    spans: &'a [Cell<[u16; 2]>],
}

impl<'a> SetLayout<'a> {
    /// Returns the record with the given `Values::first_span_index`.
    #[inline(always)]
    pub fn get_values(self, first_span_index: usize) -> Values<'a> {
        let Self {
            template,
            content,
            spans,
        } = self;
        let spans = spans[first_span_index..]
            .first_chunk()
            .expect("a window follows every record's first span");
        Values {
            template,
            targets: template.targets,
            repeatable_targets: template.targets,
            first_span_index,
            content,
            spans,
        }
    }
}

pub(crate) struct SetReader<'a> {
    pub layout: SetLayout<'a>,
    length: usize,
    offset: usize,
    span_count: usize,
    /// Space for two copies of every field, one for each half.
    pub free_text: &'a mut [u8],
}

impl<'a> SetReader<'a> {
    /// Returns `None` at the end of the set, or if the record is truncated.
    #[inline(always)]
    pub fn read_record(&mut self) -> Option<Values<'a>> {
        let (values, mut offset) = (self.layout.get_values(self.span_count), self.offset);
        values.spans[0].set([offset as u16; 2]);
        for (index, fixed_length) in values.template.fixed_lengths.iter().enumerate() {
            // Beyond the set, the lengths are arbitrary, and `offset` stays beyond it.
            let prefix = &values.content[MARGIN_BYTES + usize::from((offset + fixed_length) as u16)..][..3];
            let (mut start, mut length) = (offset + fixed_length + 1, u16::from(prefix[0]));
            if length == 255 {
                std::hint::cold_path();
                (start, length) = (start + 2, u16::from_be_bytes([prefix[1], prefix[2]]));
            }
            offset = start + usize::from(length);
            values.spans[(index + 1) % SPAN_WINDOW_LENGTH].set([start as u16, offset as u16]);
        }
        offset += values.template.tail_length;
        if offset > self.length {
            return None;
        }
        (self.offset, self.span_count) = (offset, self.span_count + 1 + values.template.fixed_lengths.len());
        Some(values)
    }

    /// Returns the number of bytes after the last record that was read.
    pub fn get_remaining_length(&self) -> usize {
        self.length - self.offset
    }
}

/// One field of one record.
#[derive(Clone, Copy)]
pub(crate) struct FieldValue<'a> {
    content: &'a PaddedSet,
    start: usize,
    end: usize,
    integer_mask: u64,
}

impl<'a> FieldValue<'a> {
    #[inline(always)]
    pub fn as_bytes(self) -> &'a [u8] {
        &self.content[MARGIN_BYTES..][self.start..self.end]
    }

    /// Returns the bytes that begin with the field.
    #[inline(always)]
    pub fn get_window(self) -> &'a [u8; MARGIN_BYTES] {
        self.content[MARGIN_BYTES + self.start..]
            .first_chunk()
            .expect("the margin follows the set")
    }

    /// Returns the `WIDTH` bytes that end with the field.
    #[inline(always)]
    fn load_suffix<const WIDTH: usize>(self) -> [u8; WIDTH] {
        *self.content[..MARGIN_BYTES + self.end]
            .last_chunk()
            .expect("the margin is wider")
    }

    /// `accepts_length` limits an integer to 8 bytes.
    #[inline(always)]
    pub fn to_integer(self) -> u64 {
        u64::from_be_bytes(self.load_suffix()) & self.integer_mask
    }
}

/// One record. A field is loaded only when it is asked for.
///
/// It is passed by value, so that the compiler can remove the code for targets that a caller has excluded.
#[derive(Clone, Copy)]
pub(crate) struct Values<'a> {
    pub template: &'a Template,
    /// Equals the template's.
    pub targets: TargetSet,
    /// Includes the targets of which the template has several fields.
    pub repeatable_targets: TargetSet,
    /// Identifies the record in its set.
    pub first_span_index: usize,
    pub content: &'a PaddedSet,
    pub spans: &'a SpanWindow,
}

impl<'a> Values<'a> {
    #[inline(always)]
    pub fn has_target(self, target: Target) -> bool {
        self.targets.contains(target)
    }

    #[inline(always)]
    fn is_repeated(self, target: Target) -> bool {
        self.repeatable_targets.contains(target) && self.template.locations[target as usize].is_repeated
    }

    /// Returns the offset of the record in its set.
    #[inline(always)]
    pub fn get_offset(self) -> usize {
        self.spans[0].get()[0].into()
    }

    pub fn get_record_content(self) -> &'a [u8] {
        let end = usize::from(self.spans[self.template.fixed_lengths.len()].get()[1]) + self.template.tail_length;
        &self.content[MARGIN_BYTES..][self.get_offset()..end]
    }

    #[inline(always)]
    pub fn get_field(self, location: &FieldLocation) -> FieldValue<'a> {
        let [span_start, span_end] = self.spans[usize::from(location.span_index) % SPAN_WINDOW_LENGTH].get();
        let end = span_end.wrapping_add(location.end_offset);
        let start = if location.length == VARIABLE_LENGTH {
            span_start
        } else {
            end.wrapping_sub(location.length)
        };
        FieldValue {
            content: self.content,
            start: start.into(),
            end: end.into(),
            integer_mask: location.integer_mask,
        }
    }

    #[inline(always)]
    fn iter_locations(self, target: Target) -> impl Iterator<Item = &'a FieldLocation> {
        let first = self
            .has_target(target)
            .then_some(&self.template.locations[target as usize]);
        let others = self
            .template
            .repeated_locations
            .iter()
            .filter(move |entry| entry.0 == target);
        first.into_iter().chain(others.map(|entry| &entry.1))
    }

    /// Returns every field of `target`.
    #[inline(always)]
    pub fn iter_fields(self, target: Target) -> impl Iterator<Item = &'a [u8]> {
        self.iter_locations(target)
            .map(move |location| self.get_field(location).as_bytes())
    }

    /// Of several fields with one target, the first that is not zero applies.
    #[inline(always)]
    pub fn select_location(self, target: Target) -> Option<&'a FieldLocation> {
        let first = self
            .has_target(target)
            .then_some(&self.template.locations[target as usize])?;
        if self.is_repeated(target) {
            return find_nonzero_field(self.template, self.content, self.spans, target).or(Some(first));
        }
        Some(first)
    }

    /// Returns `None` if the template has no such field.
    #[inline(always)]
    pub fn get_integer(self, target: Target) -> Option<u64> {
        Some(self.get_field(self.select_location(target)?).to_integer())
    }

    #[inline(always)]
    pub fn get_or_zero(self, target: Target) -> u64 {
        self.get_integer(target).unwrap_or(0)
    }

    /// Returns the TCP flags of all fields of `target` together.
    #[inline(always)]
    pub fn get_flags(self, target: Target) -> u8 {
        match self.is_repeated(target) {
            true => self
                .iter_fields(target)
                .fold(0, |flags, mut field| flags | field.get_uint(field.len()) as u8),
            false => self.get_or_zero(target) as u8,
        }
    }

    /// Returns an empty slice if the template has no such field.
    #[inline(always)]
    pub fn get_bytes(self, target: Target) -> &'a [u8] {
        self.select_location(target)
            .map_or(&[], |location| self.get_field(location).as_bytes())
    }

    #[inline(always)]
    pub fn get_address(self, target: Target) -> Option<Address> {
        self.get_address_bits(target).map(|bits| Address(bits.to_le_bytes()))
    }

    /// Returns the bytes of an `Address` as a little-endian integer.
    #[inline(always)]
    pub fn get_address_bits(self, target: Target) -> Option<u128> {
        // `accepts_length` limits an address to 4 or 16 bytes.
        let location = self.select_location(target)?;
        Some(match location.length {
            4 => u128::from(u32::from_le_bytes(self.get_field(location).load_suffix())) << 96 | 0xffff << 80,
            _ => u128::from_le_bytes(self.get_field(location).load_suffix()),
        })
    }
}

/// Takes the parts of a `Values`, so that the caller's can stay in registers.
#[inline(never)]
fn find_nonzero_field<'a>(
    template: &'a Template,
    content: &'a PaddedSet,
    spans: &'a SpanWindow,
    target: Target,
) -> Option<&'a FieldLocation> {
    let values = SetLayout {
        template,
        content,
        spans,
    }
    .get_values(0);
    values
        .iter_locations(target)
        .find(|location| !is_padding(values.get_field(location).as_bytes()))
}
