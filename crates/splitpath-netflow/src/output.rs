//! What a collector produces.

use splitpath_record::{Record, SourceQuality};

/// Receives records and defects, in input order.
pub trait Output {
    /// `record` is valid and normalised.
    fn emit_record(&mut self, record: &Record);
    fn report_defect(&mut self, defect: &Defect);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DefectKind {
    RejectedRecord {
        byte_count: Option<u128>,
    },
    /// A set or message with an unknown number of records.
    UndecodableSet,
    SequenceGap,
}

/// Input that could not be counted.
#[derive(Clone, Copy, Debug)]
pub struct Defect<'a> {
    pub kind: DefectKind,
    pub cause: &'a str,
    /// The input bytes, which may hold subscriber addresses.
    pub content: &'a [u8],
}

impl<'a> Defect<'a> {
    pub fn from_undecodable(cause: &'a str, content: &'a [u8]) -> Self {
        Self { kind: DefectKind::UndecodableSet, cause, content }
    }

    pub fn to_quality(&self) -> SourceQuality {
        let none = SourceQuality::default();
        match self.kind {
            DefectKind::RejectedRecord { byte_count } => {
                SourceQuality { rejected_records: 1, rejected_bytes: byte_count.unwrap_or(0), ..none }
            }
            DefectKind::UndecodableSet => SourceQuality { undecodable_sets: 1, ..none },
            DefectKind::SequenceGap => SourceQuality { sequence_gaps: 1, ..none },
        }
    }
}
