//! Decodes the spool once for all links that are at its end with the same exporter state.
//!
//! Each link starts with its own cursor, because its saved position, handover and state resets are its own. It joins
//! the group once none of those matters any more. Whichever member needs input then decodes it, and queues every
//! member's records. A member that falls far behind is dropped, and continues from its snapshot as after a restart.

use super::group_members::{DecodedStep, GroupMember, MemberOutput};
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
use std::sync::Arc;

/// The records of one step are still in the L2 cache when they are queued.
const STEP_RECORD_COUNT: usize = 4096;
const MAX_STEP_FRAME_COUNT: usize = 1024;
/// One thread decodes this many steps in a row, so that the decoder's state does not move between cores.
const DECODED_STEP_COUNT: usize = 16;
/// Bounds the time of a read that finds few records.
const MAX_READ_STEP_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct LinkGroup {
    /// Present while there are members.
    cursor: Option<SpoolCursor>,
    output: MemberOutput,
    last_member_id: u64,
    /// The senders whose saved sessions no member has brought.
    unsaved_senders: BTreeSet<IpAddr>,
}

impl LinkGroup {
    /// Takes over the decoder of `cursor` and returns a member id, unless its offset or state differs from the group's.
    fn add_member(&mut self, cursor: &mut SpoolCursor) -> Result<Option<u64>> {
        let end = cursor.get_offset();
        while !self.output.members.values().any(GroupMember::is_queue_full) && self.decode_step(Some(end))? {}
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
        self.last_member_id += 1;
        let member = GroupMember {
            filter,
            records: <_>::default(),
            steps: VecDeque::new(),
            queued_record_count: 0,
        };
        self.output.reset_recipients();
        self.output.stated_addresses.clear();
        self.output.members.insert(self.last_member_id, member);
        Ok(Some(self.last_member_id))
    }

    fn remove_member(&mut self, member_id: u64) {
        self.output.members.remove(&member_id);
        self.cursor.take_if(|_| self.output.members.is_empty());
    }

    /// Returns `None` if the member was dropped.
    pub fn get_member_state(&self, member_id: u64) -> Option<(&SpoolDecoder, &LinkFilter)> {
        Some((
            &self.cursor.as_ref()?.decoder,
            &self.output.members.get(&member_id)?.filter,
        ))
    }

    /// Returns `None` if there is no more synced input, or the member was dropped.
    fn take_step(&mut self, member_id: u64, may_omit_senders: bool) -> Result<Option<DecodedStep>> {
        if let Some(filter) =
            (self.output.members.get_mut(&member_id)).and_then(|member| member.filter.scope_filter.as_mut())
            && std::mem::replace(&mut filter.may_omit, may_omit_senders) != may_omit_senders
        {
            self.output.reset_recipients();
        }
        if self
            .output
            .members
            .get(&member_id)
            .is_some_and(|member| member.steps.is_empty())
        {
            self.output.members.retain(|_, member| !member.is_queue_full());
            for _ in 0..DECODED_STEP_COUNT {
                if !self.decode_step(None)? {
                    break;
                }
            }
        }
        Ok(self.output.members.get_mut(&member_id).and_then(|member| {
            member
                .steps
                .pop_front()
                .inspect(|step| member.queued_record_count -= step.count_queued_records())
        }))
    }

    /// Queues a step that ends by `limit` for each member. Returns false if there is no such frame.
    fn decode_step(&mut self, limit: Option<SpoolOffset>) -> Result<bool> {
        let mut defects = Defects::default();
        // A step that has failed is incomplete, so each member must continue with its own cursor.
        let result = self.decode_frames(limit, &mut defects);
        let Some(progress) = result.inspect_err(|_| (self.cursor, self.output) = <_>::default())? else {
            return Ok(false);
        };
        for member in self.output.members.values_mut() {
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
                records: std::mem::take(&mut member.records),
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
        output.record_count = 0;
        while output.record_count < STEP_RECORD_COUNT
            && frame_count < MAX_STEP_FRAME_COUNT
            && limit.is_none_or(|limit| cursor.get_offset() < limit)
        {
            let mappings_digest = cursor.decoder.filter.options.get_digest();
            if cursor.decode_shared_frames(limit, output, defects)? {
                frame_count += 1;
                let options = &cursor.decoder.filter.options;
                if options.get_digest() != mappings_digest {
                    output.state_applied_mappings();
                    output.reset_recipients();
                    output.stated_addresses.clear();
                    (output.members.values_mut())
                        .for_each(|member| member.filter.options.set_mappings(options.mappings().to_vec()));
                }
            } else if !cursor.find_more_input(
                false,
                &Vec::from_iter(output.members.values().map(|member| &member.filter)),
            )? {
                break;
            }
        }
        output.state_applied_mappings();
        Ok((frame_count > 0).then(|| cursor.get_shared_progress()))
    }
}

/// A link's part in the link group. Dropping it leaves the group.
pub(super) struct GroupMembership {
    group: Arc<Mutex<LinkGroup>>,
    pub member_id: u64,
    /// A step that did not fit in the previous batch.
    next_step: Option<DecodedStep>,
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
            next_step: None,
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
            if self.next_step.is_none() {
                self.next_step = group.lock().take_step(self.member_id, cursor.may_omit_senders())?;
            }
            let count = self.next_step.as_ref().map_or(0, |step| step.records.len() as u64);
            if let Some(mut step) = self.next_step.take_if(|step| step.records.move_into_batch(builder)) {
                cursor.position.scope = step.scope;
                cursor.apply_shared_progress(step.progress);
                cursor.position.counted_points = step.counted_points;
                add_live_evidence(&mut step.evidence, builder);
                coverage.append_findings(step.coverage);
                defects.quality += step.defects.quality;
                defects.dated_quality.append(&mut step.defects.dated_quality);
                defects.descriptions.append(&mut step.defects.descriptions);
                (record_count, step_count, may_wait) = (record_count + count, step_count + 1, false);
            } else if self.next_step.is_some() || group.lock().get_member_state(self.member_id).is_none() {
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
