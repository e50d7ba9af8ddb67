//! Checkpoints of a joiner's live flows and of its input that is not yet joined.
//!
//! A part is a version byte, the joiner's time, its class names and a sequence of sections. A section is its kind,
//! its partitions, a 32-bit length and that many bytes. A compressed part is the version byte 3 and a zstd frame of
//! such a part.

use crate::frame::IndexedFrame;
use crate::key::{PARTITIONS_PER_GROUP, get_index_in_group};
use crate::label::{ClassKey, ClassTable};
use crate::legacy::{filter_run_v2, unpack_run_v1, write_run_v2};
use crate::live_flows::{FlowRun, SHORT_LIFETIME_MS};
use crate::run_section::RunSection;
use crate::spill::{Reservation, SpilledFrame, SpilledRun};
use crate::{HeadRange, HeadVolumes, JoinError, Joiner, KeyHash, append_value, check_version, take_array, take_value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_limits::get_limits;
use splitpath_record::PartitionSet;
use std::borrow::Cow;
use std::collections::VecDeque;

/// Versions 2 and 4 add kinds of sections, and version 5 adds frames whose entries have remote AS numbers. So an older
/// part is also valid as version 5, which only a part with such a frame gets.
const FORMAT_VERSION: u8 = 5;
/// The newest version that 0.5.0 reads.
const DIGEST_VERSION: u8 = 4;
/// What a joiner without a digest secret writes, and 0.4.0 reads.
const KEYED_VERSION: u8 = 2;
const COMPRESSED_VERSION: u8 = 3;
/// Saves about 40%. LZ4 saves only 25%, because flows repeat few strings of four bytes.
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
enum CheckpointSectionKind {
    /// Only in version 1: a run with its fingerprints, offsets and removed flows.
    IndexedRun,
    Frame,
    MeasuredHead,
    /// Only in version 2: the slice and expiry of a run, and its flows with their keys.
    KeyedRun,
    /// A `RunSection`.
    Run,
}

enum SectionContent {
    Run(FlowRun),
    Frame(IndexedFrame),
    MeasuredHead(HeadRange, HeadVolumes),
}

/// The content of a section, before its part is encoded.
enum SectionSource {
    Memory(SectionContent),
    SpilledRun(SpilledRun),
    SpilledFrame(SpilledFrame),
}

impl SectionContent {
    /// Returns about the encoded size.
    fn estimate_bytes(&self, partitions: &PartitionSet) -> usize {
        const MAX_HEADER_BYTES: usize = 64;
        let content_bytes = match self {
            Self::Run(run) => run.memory_bytes(),
            Self::Frame(frame) => {
                let read_count: usize = frame.partitions.iter().map(|(_, entries)| entries.len()).sum();
                frame.encoded.len() * read_count / frame.entry_count()
            }
            Self::MeasuredHead(head, _) => head.key.len() + size_of::<(HeadRange, HeadVolumes)>(),
        };
        MAX_HEADER_BYTES + size_of_val(partitions.ranges()) + content_bytes
    }

    fn write_section(&self, partitions: &PartitionSet, secret_check: Option<u32>, output: &mut Vec<u8>) {
        let kind = match self {
            Self::Run(_) if secret_check.is_none() => CheckpointSectionKind::KeyedRun,
            Self::Run(_) => CheckpointSectionKind::Run,
            Self::Frame(_) => CheckpointSectionKind::Frame,
            Self::MeasuredHead(..) => CheckpointSectionKind::MeasuredHead,
        };
        append_value(output, &(kind, partitions));
        output.extend([0; 4]);
        let content_offset = output.len();
        match self {
            Self::Run(run) => match secret_check {
                Some(secret_check) => RunSection::write_run(run, secret_check, output),
                None => write_run_v2(run, output),
            },
            Self::Frame(frame) => output.extend_from_slice(&frame.encode_read_entries()),
            Self::MeasuredHead(head, volumes) => append_value(output, &(head, volumes)),
        }
        let length = (output.len() - content_offset) as u32;
        output[content_offset - 4..content_offset].copy_from_slice(&length.to_le_bytes());
    }
}

fn take_section<'a>(input: &mut &'a [u8]) -> Option<(CheckpointSectionKind, PartitionSet, &'a [u8])> {
    let (kind, partitions) = take_value(input)?;
    let length = u32::from_le_bytes(take_array(input)?);
    Some((kind, partitions, input.split_off(..length as usize)?))
}

/// Returns a smaller form of `part`, which nodes read from cluster version 3 on.
pub fn compress_checkpoint(part: &[u8]) -> Bytes {
    if part.len() > get_limits().max_body_bytes {
        return Bytes::copy_from_slice(part);
    }
    let frame = zstd::bulk::compress(part, COMPRESSION_LEVEL).expect("zstd accepts any input");
    [&[COMPRESSED_VERSION], &frame[..]].concat().into()
}

/// Inverts [`compress_checkpoint`], and returns any other part unchanged.
pub fn decompress_checkpoint(part: &[u8]) -> Result<Cow<'_, [u8]>, JoinError> {
    let [COMPRESSED_VERSION, frame @ ..] = part else {
        return Ok(part.into());
    };
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
    length
        .filter(|&length| length <= get_limits().max_body_bytes as u64)
        .and_then(|length| zstd::bulk::decompress(frame, length as usize).ok())
        .map(Cow::Owned)
        .ok_or(JoinError::InvalidCheckpoint)
}

/// Returns `part` with only the state of those keys in `partitions` that `is_selected` accepts. It restores nothing.
pub fn filter_checkpoint(
    part: &Bytes,
    hash_seed: u64,
    partitions: &PartitionSet,
    is_selected: impl Fn(KeyHash) -> bool,
) -> Result<Bytes, JoinError> {
    let part = match decompress_checkpoint(part)? {
        Cow::Borrowed(_) => part.clone(),
        Cow::Owned(decompressed) => decompressed.into(),
    };
    let mut input = &part[..];
    check_version("checkpoint", &mut input, FORMAT_VERSION)?;
    take_value::<(u64, Vec<ClassKey>)>(&mut input).ok_or(JoinError::InvalidCheckpoint)?;
    let mut output = [&[part[0].max(KEYED_VERSION)], &part[1..part.len() - input.len()]].concat();
    while !input.is_empty() {
        let (mut kind, section_partitions, content) = take_section(&mut input).ok_or(JoinError::InvalidCheckpoint)?;
        let partitions = section_partitions.intersection(partitions);
        let selected = match kind {
            _ if partitions.is_empty() => continue,
            CheckpointSectionKind::IndexedRun => {
                kind = CheckpointSectionKind::KeyedRun;
                unpack_run_v1(content).and_then(|run| filter_run_v2(&run, hash_seed, &is_selected))
            }
            CheckpointSectionKind::KeyedRun => filter_run_v2(content, hash_seed, &is_selected),
            CheckpointSectionKind::Run => RunSection::parse(content).map(|run| run.filter_flows(&is_selected)),
            CheckpointSectionKind::Frame => {
                let frame = IndexedFrame::take_from(&mut part.slice_ref(content), hash_seed)?;
                let selected = frame.select_entries(&partitions, &is_selected);
                Some(
                    selected
                        .map(|frame| frame.encode_read_entries().into())
                        .unwrap_or_default(),
                )
            }
            CheckpointSectionKind::MeasuredHead => take_value::<HeadRange>(&mut &*content).map(|head| {
                if is_selected(head.hash) {
                    content.to_vec()
                } else {
                    Vec::new()
                }
            }),
        };
        let selected = selected.ok_or(JoinError::InvalidCheckpoint)?;
        if !selected.is_empty() {
            append_value(&mut output, &(kind, partitions));
            output.extend((selected.len() as u32).to_le_bytes());
            output.extend(selected);
        }
    }
    Ok(output.into())
}

/// A snapshot that shares its memory with the joiner, and encodes one part at a time.
///
/// Each part comes with the partitions of which it holds some state. Every partition of the joiner is in one or more
/// parts: the last part also lists those without state.
pub struct CheckpointParts {
    time_ms: u64,
    hash_seed: u64,
    secret_check: Option<u32>,
    target_part_bytes: usize,
    classes: ClassTable,
    unlisted_partitions: PartitionSet,
    sections: VecDeque<(PartitionSet, SectionSource)>,
    /// For the copies of the fingerprints.
    _reservation: Option<Reservation>,
}

impl Iterator for CheckpointParts {
    /// After an error, the other parts are incomplete.
    type Item = Result<(PartitionSet, Bytes), JoinError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.encode_next_part().transpose()
    }
}

impl CheckpointParts {
    /// Leaves out the state of the partitions outside `partitions`.
    pub fn retain_partitions(&mut self, partitions: &PartitionSet) {
        self.unlisted_partitions = self.unlisted_partitions.intersection(partitions);
        self.sections.retain_mut(|(section_partitions, _)| {
            *section_partitions = section_partitions.intersection(partitions);
            !section_partitions.is_empty()
        });
    }

    fn load_section(&mut self, source: SectionSource) -> Result<Option<SectionContent>, JoinError> {
        Ok(match source {
            SectionSource::Memory(content) => Some(content),
            SectionSource::SpilledRun(run) => {
                let flows = run.find_flows(&run.partitions, |_| true)?;
                run.load_flows(&flows, &mut self.classes)?.map(SectionContent::Run)
            }
            SectionSource::SpilledFrame(frame) => frame
                .load_frame(&frame.partitions, self.hash_seed)?
                .map(SectionContent::Frame),
        })
    }

    fn encode_next_part(&mut self) -> Result<Option<(PartitionSet, Bytes)>, JoinError> {
        let mut sections = Vec::new();
        let mut part_bytes = 0;
        while let Some((partitions, source)) = self.sections.pop_front_if(|_| part_bytes < self.target_part_bytes) {
            if let Some(content) = self.load_section(source)? {
                part_bytes += content.estimate_bytes(&partitions);
                sections.push((partitions, content));
            }
        }
        let has_remote_as = (sections.iter())
            .any(|(_, content)| matches!(content, SectionContent::Frame(frame) if frame.has_remote_as));
        let mut output = vec![match (has_remote_as, self.secret_check) {
            (true, _) => FORMAT_VERSION,
            (false, Some(_)) => DIGEST_VERSION,
            (false, None) => KEYED_VERSION,
        }];
        append_value(&mut output, &(self.time_ms, self.classes.names()));
        output.reserve_exact(part_bytes);
        sections
            .iter()
            .for_each(|(partitions, content)| content.write_section(partitions, self.secret_check, &mut output));
        let mut listed = if self.sections.is_empty() {
            self.unlisted_partitions.clone()
        } else {
            PartitionSet::default()
        };
        sections
            .iter()
            .for_each(|(partitions, _)| listed = listed.union(partitions));
        self.unlisted_partitions = self.unlisted_partitions.difference(&listed);
        Ok((!listed.is_empty()).then(|| (listed, output.into())))
    }
}

impl Joiner {
    /// A node holds several parts at once, while it loads, encodes, sends and receives them.
    fn get_target_part_bytes(&self) -> usize {
        const PARTS_PER_PASS: usize = 8;
        let page_bytes = get_limits().target_page_bytes;
        let pass_bytes = self.memory.as_ref().map_or(usize::MAX, |memory| memory.pass_bytes);
        (pass_bytes / PARTS_PER_PASS).clamp(page_bytes / 4, page_bytes)
    }

    /// Returns a snapshot of the state. Totals are not part of it.
    pub fn start_checkpoint(&self) -> CheckpointParts {
        let runs = self.live_flows.values().flatten().map(|run| {
            (
                self.partitions.intersection(&run.partitions.clone().into()),
                SectionContent::Run(run.clone()),
            )
        });
        let frames = self
            .divide_frames()
            .into_iter()
            .map(|frame| (frame.owned_partitions.clone(), SectionContent::Frame(frame)));
        let heads = self.measured_heads.0.iter().map(|(head, volumes)| {
            (
                PartitionSet::from_iter([head.hash.partition]),
                SectionContent::MeasuredHead(head.clone(), *volumes),
            )
        });
        let resident = runs.chain(frames).chain(heads);
        let mut sections =
            Vec::from_iter(resident.map(|(partitions, content)| (partitions, SectionSource::Memory(content))));
        for run in self.spilled_runs.values().flatten() {
            sections.push((
                self.partitions.intersection(&run.partitions),
                SectionSource::SpilledRun(run.clone()),
            ));
        }
        for frame in &self.spilled_frames {
            sections.push((
                frame.owned_partitions.clone(),
                SectionSource::SpilledFrame(frame.clone()),
            ));
        }
        // If there are several parts, each gets few partitions. What the joiner frees soonest comes first, because the
        // snapshot keeps it in memory until its part is encoded. A reader accepts any order.
        if self.memory_bytes() + self.count_spilled_bytes() > get_limits().target_page_bytes {
            sections.sort_by_key(|(partitions, source)| {
                let is_long_lived = match source {
                    SectionSource::Memory(SectionContent::Run(run)) => {
                        Some(run.expiry_ms >= self.time_ms + SHORT_LIFETIME_MS)
                    }
                    SectionSource::SpilledRun(_) => Some(true),
                    _ => None,
                };
                let is_spilled = !matches!(source, SectionSource::Memory(_));
                (is_spilled, is_long_lived, partitions.iter().next())
            });
        }
        let copied_bytes = self
            .live_flows
            .values()
            .flatten()
            .map(|run| size_of_val(&run.fingerprints[..]));
        CheckpointParts {
            time_ms: self.time_ms,
            hash_seed: self.hash_seed,
            secret_check: self.identifier.get_secret_check(),
            target_part_bytes: self.get_target_part_bytes(),
            classes: self.classes.clone(),
            _reservation: self
                .memory
                .as_ref()
                .map(|memory| memory.pool.force_reserve(copied_bytes.sum())),
            unlisted_partitions: self.partitions.clone(),
            sections: sections.into(),
        }
    }

    /// Loads the joiner's own partitions from one `part` of a checkpoint that was written at the joiner's time. Each
    /// part is restored at most once. After an error, the joiner must be discarded.
    pub fn restore(&mut self, part: &[u8]) -> Result<(), JoinError> {
        let mut part = &decompress_checkpoint(part)?[..];
        check_version("checkpoint", &mut part, FORMAT_VERSION)?;
        let (actual_ms, class_names): (u64, Vec<ClassKey>) =
            take_value(&mut part).ok_or(JoinError::InvalidCheckpoint)?;
        if actual_ms != self.time_ms {
            return Err(JoinError::TimeMismatch {
                subject: "checkpoint",
                actual_ms,
                expected_ms: self.time_ms,
            });
        }
        let class_indexes = self.classes.import_names(&class_names);
        let joined_until_ms = self.get_joined_until_ms();
        while !part.is_empty() {
            let (kind, partitions, content) = take_section(&mut part).ok_or(JoinError::InvalidCheckpoint)?;
            let partitions = partitions.intersection(&self.partitions);
            match kind {
                _ if partitions.is_empty() => {}
                CheckpointSectionKind::IndexedRun => unpack_run_v1(content)
                    .and_then(|run| self.restore_run_v2(&run, &class_indexes, &partitions))
                    .ok_or(JoinError::InvalidCheckpoint)?,
                CheckpointSectionKind::KeyedRun => self
                    .restore_run_v2(content, &class_indexes, &partitions)
                    .ok_or(JoinError::InvalidCheckpoint)?,
                CheckpointSectionKind::Run => self.restore_run(content, &class_indexes, &partitions)?,
                CheckpointSectionKind::Frame => {
                    let mut frame = IndexedFrame::take_from(&mut Bytes::copy_from_slice(content), self.hash_seed)?;
                    if !(joined_until_ms..self.time_ms).contains(&frame.slice_start_ms) {
                        return Err(JoinError::InvalidCheckpoint);
                    }
                    if frame.retain_partitions(&partitions) {
                        // A new node takes a few partitions from every owner, and must not keep all of their input.
                        self.frames.push(frame.compact_entries(self.hash_seed));
                    }
                }
                CheckpointSectionKind::MeasuredHead => {
                    let measured = take_value::<(HeadRange, _)>(&mut &*content);
                    let measured = measured.filter(|(head, _)| partitions.contains(head.hash.partition));
                    let (head, volumes) = measured.ok_or(JoinError::InvalidCheckpoint)?;
                    self.measured_heads.add_volumes(head, volumes);
                }
            }
        }
        self.limit_memory(0);
        Ok(())
    }

    fn restore_run(
        &mut self,
        content: &[u8],
        class_indexes: &[u32],
        partitions: &PartitionSet,
    ) -> Result<(), JoinError> {
        let section = RunSection::parse(content).filter(|run| run.header.slice_start_ms < self.get_joined_until_ms());
        let section @ RunSection { header, .. } = &section.ok_or(JoinError::InvalidCheckpoint)?;
        if Some(header.secret_check) != self.identifier.get_secret_check() {
            return Err(JoinError::SecretMismatch);
        }
        let is_owned: [_; PARTITIONS_PER_GROUP as usize] =
            std::array::from_fn(|index| partitions.contains(header.group * PARTITIONS_PER_GROUP + index as u16));
        let flows = section.select_flows(|hash| is_owned[get_index_in_group(hash.fingerprint)]);
        self.import_flows(
            header.group,
            header.slice_start_ms..header.expiry_ms,
            flows,
            class_indexes,
        )
        .ok_or(JoinError::InvalidCheckpoint)
    }
}
