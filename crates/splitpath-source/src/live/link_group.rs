//! Decodes the spool once for all links that are at its end with the same exporter state.
//!
//! Each link starts with its own cursor, because its saved position, handover and state resets are its own. It joins
//! the group once none of those matters any more. Whichever member needs input then decodes it, and queues every
//! member's records. A member that falls far behind is dropped, and continues from its snapshot as after a restart.

use super::group_members::{DecodedStep, GroupMember, MemberOutput};
use super::run_queue::SpareRuns;
use super::spool_cursor::{SharedProgress, SpoolCursor, add_live_evidence};
use super::spool_decoder::SpoolDecoder;
use super::spool_position::SpoolOffset;
use crate::Defects;
use crate::link_decoder::LinkFilter;
use anyhow::Result;
use parking_lot::Mutex;
use splitpath_netflow::CoverageFindings;
use splitpath_record::{BatchBuilder, SourceProgress};
use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// A step ends once one member has this many records, which fit in a batch.
const STEP_RECORD_COUNT: usize = 4096;
/// The same for the records of all members. Each step has a fixed cost for each member.
const MAX_STEP_RECORD_COUNT: usize = 1 << 16;
const MAX_STEP_FRAME_COUNT: usize = 4096;
/// One thread decodes this many steps in a row, so that the decoder's state does not move between cores.
const DECODED_STEP_COUNT: usize = 32;
/// The limits for their records, which grow with the number of members. Those wait meanwhile, and are then woken once.
const DECODED_RECORD_COUNTS: RangeInclusive<usize> = 1 << 16..=1 << 19;
const DECODED_RECORDS_PER_MEMBER: usize = 1 << 13;
/// Bounds the time of a read that finds few records.
const MAX_READ_STEP_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct LinkGroup {
    /// Present while there are members.
    cursor: Option<SpoolCursor>,
    output: MemberOutput,
    /// The senders whose saved sessions no member has brought.
    unsaved_senders: BTreeSet<IpAddr>,
}

impl LinkGroup {
    /// Takes over the decoder of `cursor` and returns a member id, unless its offset or state differs from the group's.
    fn add_member(&mut self, cursor: &mut SpoolCursor) -> Result<Option<u64>> {
        let end = cursor.get_offset();
        while !self.output.get_members().iter().any(GroupMember::is_queue_full) && self.decode_step(Some(end))? {}
        if self
            .cursor
            .as_mut()
            .is_some_and(|shared| shared.get_offset() != end || !cursor.merge_into(shared, &self.unsaved_senders))
        {
            return Ok(None);
        }
        let mut unsaved_senders = cursor.list_unsaved_senders();
        unsaved_senders.retain(|address| self.cursor.is_none() || self.unsaved_senders.contains(address));
        self.unsaved_senders = unsaved_senders;
        let (shared, filter) = cursor.split_decoder()?;
        self.cursor.get_or_insert(shared);
        Ok(Some(self.output.add_member(filter)))
    }

    fn remove_member(&mut self, member_id: u64) {
        self.output.remove_members(|member| member.id == member_id);
        self.cursor.take_if(|_| self.output.get_members().is_empty());
    }

    fn remove_all_members(&mut self) {
        self.output.remove_members(|_| true);
        self.cursor = None;
    }

    /// Returns `None` if the member was dropped.
    pub fn get_member_state(&self, member_id: u64) -> Option<(&SpoolDecoder, &LinkFilter)> {
        Some((
            &self.cursor.as_ref()?.decoder,
            &self.output.find_member(member_id)?.filter,
        ))
    }

    /// Returns none if there is no more synced input, or the member was dropped.
    fn take_steps(
        &mut self,
        member_id: u64,
        may_omit_senders: bool,
        spare_runs: &mut SpareRuns,
    ) -> Result<VecDeque<DecodedStep>> {
        (self.output.find_member_mut(member_id).into_iter())
            .for_each(|member| member.records.add_spare_runs(spare_runs));
        if let Some(filter) =
            (self.output.find_member_mut(member_id)).and_then(|member| member.filter.scope_filter.as_mut())
            && std::mem::replace(&mut filter.may_omit, may_omit_senders) != may_omit_senders
        {
            self.output.reset_recipients();
        }
        if (self.output.find_member(member_id)).is_some_and(|member| member.steps.is_empty()) {
            self.output.remove_members(GroupMember::is_queue_full);
            let max_record_count = (DECODED_RECORDS_PER_MEMBER * self.output.get_members().len())
                .clamp(*DECODED_RECORD_COUNTS.start(), *DECODED_RECORD_COUNTS.end());
            let mut record_count = 0;
            for _ in 0..DECODED_STEP_COUNT {
                if record_count >= max_record_count || !self.decode_step(None)? {
                    break;
                }
                record_count += self.output.count_step_records().0;
            }
        }
        Ok(self
            .output
            .find_member_mut(member_id)
            .map_or_else(VecDeque::new, |member| {
                member.queued_record_count = 0;
                std::mem::take(&mut member.steps)
            }))
    }

    /// Queues a step that ends by `limit` for each member. Returns false if there is no such frame.
    fn decode_step(&mut self, limit: Option<SpoolOffset>) -> Result<bool> {
        let mut defects = Defects::default();
        // A step that has failed is incomplete, so each member must continue with its own cursor.
        let result = self.decode_frames(limit, &mut defects);
        let Some(progress) = result.inspect_err(|_| self.remove_all_members())? else {
            return Ok(false);
        };
        for member in self.output.iter_members_mut() {
            let is_tap_link = member.filter.options.extra_link_name().is_none();
            let defects = Defects {
                quality: defects.quality,
                dated_quality: defects
                    .dated_quality
                    .iter()
                    .cloned()
                    .chain(member.filter.findings.take_qualities())
                    .collect(),
                descriptions: if is_tap_link {
                    std::mem::take(&mut defects.descriptions)
                } else {
                    Vec::new()
                },
            };
            let step = DecodedStep {
                records: member.records.take_records(),
                defects,
                coverage: std::mem::take(&mut member.filter.findings.coverage),
                evidence: member.filter.findings.evidence.finished.take_joined(),
                progress: progress.clone(),
                counted_points: member.filter.selector.list_counted_points(),
                scope: (member.filter.scope_filter.as_ref()).map_or_else(<_>::default, |filter| filter.scope.clone()),
            };
            member.queued_record_count += step.count_queued_records();
            member.steps.push_back(step);
        }
        Ok(true)
    }

    fn decode_frames(&mut self, limit: Option<SpoolOffset>, defects: &mut Defects) -> Result<Option<SharedProgress>> {
        let (Some(cursor), output, mut frame_count) = (&mut self.cursor, &mut self.output, 0) else {
            return Ok(None);
        };
        output.begin_step();
        while let (..MAX_STEP_RECORD_COUNT, ..STEP_RECORD_COUNT) = output.count_step_records()
            && frame_count < MAX_STEP_FRAME_COUNT
            && limit.is_none_or(|limit| cursor.get_offset() < limit)
        {
            let mappings_digest = cursor.decoder.filter.options.get_digest();
            if cursor.decode_shared_frames(limit, output, defects)? {
                frame_count += 1;
                output.finish_entry();
                let options = &cursor.decoder.filter.options;
                if options.get_digest() != mappings_digest {
                    output.set_mappings(options.mappings());
                }
            } else {
                // A snapshot can follow.
                output.flush_input();
                let filters = Vec::from_iter(output.get_members().iter().map(|member| &member.filter));
                if !cursor.find_more_input(false, &filters)? {
                    break;
                }
            }
        }
        Ok((frame_count > 0).then(|| {
            output.flush_input();
            cursor.get_shared_progress()
        }))
    }
}

/// A link's part in the link group. Dropping it leaves the group.
pub(super) struct GroupMembership {
    group: Arc<Mutex<LinkGroup>>,
    pub member_id: u64,
    /// Those that are in no batch yet. The link reads them while another one decodes.
    steps: VecDeque<DecodedStep>,
    spare_runs: SpareRuns,
}

impl Drop for GroupMembership {
    fn drop(&mut self) {
        self.group.lock().remove_member(self.member_id);
    }
}

impl GroupMembership {
    /// Returns `None` if the offset or the state of `cursor` differs from the group's.
    pub fn join_group(group: &Arc<Mutex<LinkGroup>>, cursor: &mut SpoolCursor) -> Result<Option<Self>> {
        let member_id = group.lock().add_member(cursor)?;
        Ok(member_id.map(|member_id| Self {
            group: group.clone(),
            member_id,
            steps: VecDeque::new(),
            spare_runs: SpareRuns::default(),
        }))
    }

    /// Like `SpoolCursor::read_records`. Returns `None`, having read nothing, if the link needs its own cursor again.
    pub fn read_records(
        &mut self,
        cursor: &mut SpoolCursor,
        builder: &mut BatchBuilder,
        max_record_count: usize,
    ) -> Result<Option<SourceProgress>> {
        let group = &self.group;
        let piece_limit = builder.record_count().saturating_add(max_record_count);
        let mut record_count = 0;
        let mut step_count = 0;
        let mut defects = Defects::default();
        let mut may_wait = true;
        let mut coverage = CoverageFindings::default();
        while !builder.is_full(piece_limit) && step_count < MAX_READ_STEP_COUNT {
            if self.steps.is_empty() {
                self.steps =
                    group
                        .lock()
                        .take_steps(self.member_id, cursor.may_omit_senders(), &mut self.spare_runs)?;
            }
            let count = self.steps.front().map_or(0, |step| step.records.len() as u64);
            if let Some(mut step) = self
                .steps
                .pop_front_if(|step| step.records.move_into_batch(builder, &mut self.spare_runs))
            {
                cursor.position.scope = step.scope;
                cursor.apply_shared_progress(step.progress);
                cursor.position.counted_points = step.counted_points;
                add_live_evidence(&mut step.evidence, builder);
                coverage.append_findings(step.coverage);
                defects.quality += step.defects.quality;
                defects.dated_quality.append(&mut step.defects.dated_quality);
                defects.descriptions.append(&mut step.defects.descriptions);
                (record_count, step_count, may_wait) = (record_count + count, step_count + 1, false);
            } else if !self.steps.is_empty() || group.lock().get_member_state(self.member_id).is_none() {
                if step_count == 0 && !builder.is_full(piece_limit) {
                    return Ok(None);
                }
                break;
            } else {
                cursor.wait_for_input(cursor.get_offset(), may_wait);
                if !std::mem::take(&mut may_wait) {
                    break;
                }
            }
        }
        cursor.apply_coverage(coverage, &mut defects);
        cursor.finish_read(builder, record_count, defects).map(Some)
    }
}
