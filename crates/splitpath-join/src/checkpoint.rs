//! Checkpoints of a joiner's live flows and of its input that is not yet joined.
//!
//! A part is a version byte, the joiner's time, its class names and a sequence of sections. A section is a postcard
//! `Section`, a 32-bit length and that many bytes, copied from memory without re-encoding.

use crate::frame::Frame;
use crate::label::ClassName;
use crate::live_flows::FlowRun;
use crate::{JoinError, Joiner, append_value, check_version, take_array, take_value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::PartitionSet;

const FORMAT_VERSION: u8 = 1;
/// A part takes no further section once it has this size.
const TARGET_PART_BYTES: usize = 8 << 20;

#[derive(Serialize, Deserialize)]
enum Section {
    /// The runs of one partition.
    LiveFlows { partition: u16 },
    /// A summary frame, of which only `partitions` are part of the state.
    Frame { partitions: PartitionSet },
}

/// The part of a joiner's state that one section holds.
enum SectionSource<'a> {
    LiveFlows(u16, &'a [FlowRun]),
    Frame(&'a Frame),
}

impl SectionSource<'_> {
    /// Returns an upper bound of the encoded size.
    fn estimate_bytes(&self) -> usize {
        const MAX_HEADER_BYTES: usize = 40;
        match self {
            Self::LiveFlows(_, runs) => runs.iter().map(|run| run.memory_bytes() + MAX_HEADER_BYTES).sum(),
            Self::Frame(frame) => frame.encoded.len() + 4 * frame.partitions.len() + MAX_HEADER_BYTES,
        }
    }

    /// Appends the section to `output`, and its partitions to `partitions`.
    fn write_to(&self, output: &mut Vec<u8>, partitions: &mut Vec<u16>) {
        match *self {
            Self::LiveFlows(partition, runs) => {
                partitions.push(partition);
                write_section(output, &Section::LiveFlows { partition }, |output| {
                    runs.iter().for_each(|run| run.write_to(output))
                });
            }
            Self::Frame(frame) => {
                let frame_partitions = frame.partitions.iter().map(|(partition, _)| *partition);
                partitions.extend(frame_partitions.clone());
                let section = Section::Frame { partitions: frame_partitions.collect() };
                write_section(output, &section, |output| output.extend_from_slice(&frame.encoded));
            }
        }
    }
}

fn write_section(output: &mut Vec<u8>, section: &Section, write_content: impl FnOnce(&mut Vec<u8>)) {
    append_value(output, section);
    output.extend([0; 4]);
    let content_offset = output.len();
    write_content(output);
    let length = (output.len() - content_offset) as u32;
    output[content_offset - 4..content_offset].copy_from_slice(&length.to_le_bytes());
}

fn take_section<'a>(input: &mut &'a [u8]) -> Option<(Section, &'a [u8])> {
    let section = take_value(input)?;
    let length = u32::from_le_bytes(take_array(input)?);
    Some((section, input.split_off(..length as usize)?))
}

impl Joiner {
    /// Returns the state as parts, each with the partitions of which it holds some state. A partition can be in any
    /// number of parts, or in none if it has no state. Totals are not part of a checkpoint.
    pub fn write_checkpoint(&self) -> Vec<(PartitionSet, Bytes)> {
        let live_flows = self.live_flows.iter().map(|(&partition, runs)| SectionSource::LiveFlows(partition, runs));
        let mut sources = live_flows.chain(self.frames.iter().map(SectionSource::Frame)).peekable();
        let mut parts = Vec::new();
        while sources.peek().is_some() {
            let (mut part_sources, mut part_bytes) = (Vec::new(), 0);
            while let Some(source) = sources.next_if(|_| part_bytes < TARGET_PART_BYTES) {
                part_bytes += source.estimate_bytes();
                part_sources.push(source);
            }
            let (mut output, mut partitions) = (vec![FORMAT_VERSION], Vec::new());
            append_value(&mut output, &(self.time_ms, self.classes.names()));
            output.reserve_exact(part_bytes);
            part_sources.iter().for_each(|source| source.write_to(&mut output, &mut partitions));
            parts.push((partitions.into_iter().collect(), output.into()));
        }
        parts
    }

    /// Loads the joiner's own partitions from one `part` of a checkpoint that was written at the joiner's time. Each
    /// part is restored at most once. After an error, the joiner must be discarded.
    pub fn restore(&mut self, mut part: &[u8]) -> Result<(), JoinError> {
        check_version("checkpoint", &mut part, FORMAT_VERSION)?;
        let (actual_ms, class_names): (u64, Vec<ClassName>) =
            take_value(&mut part).ok_or(JoinError::InvalidCheckpoint)?;
        if actual_ms != self.time_ms {
            return Err(JoinError::TimeMismatch { subject: "checkpoint", actual_ms, expected_ms: self.time_ms });
        }
        let class_indexes = self.classes.import_names(&class_names);
        let joined_until_ms = self.get_joined_until_ms();
        while !part.is_empty() {
            let (section, mut content) = take_section(&mut part).ok_or(JoinError::InvalidCheckpoint)?;
            match section {
                Section::LiveFlows { partition } if self.partitions.contains(partition) => {
                    let runs = self.live_flows.entry(partition).or_default();
                    while !content.is_empty() {
                        runs.push(
                            FlowRun::take_from(&mut content, &class_indexes, joined_until_ms)
                                .ok_or(JoinError::InvalidCheckpoint)?,
                        );
                    }
                }
                Section::Frame { partitions } if !self.partitions.is_disjoint(&partitions) => {
                    let mut frame = Frame::take_from(&mut Bytes::copy_from_slice(content), self.hash_seed)?;
                    if !(joined_until_ms..self.time_ms).contains(&frame.slice_start_ms) {
                        return Err(JoinError::InvalidCheckpoint);
                    }
                    if frame.retain_partitions(&self.partitions.intersection(&partitions)) {
                        self.frames.push(frame);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
