//! Decodes the spool once for all links that are at one offset with the same exporter state.
//!
//! Each link starts with its own cursor, because its saved position, handover and state resets are its own. It joins
//! the group once none of those matters any more, at the end of the input or in a backlog. Whichever member needs input
//! then decodes it, and queues every member's records. A member that falls far behind is dropped, and continues from its
//! snapshot as after a restart.

use super::POLL_TIMEOUT;
use super::catch_up::{ACTIVITY_TIMEOUT_MS, CatchUpTracker};
use super::group_members::{DecodedStep, GroupMember, MemberOutput};
use super::intake::get_min_backlog_bytes;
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
    catch_up: CatchUpTracker,
}

/// Why a member has got no steps.
#[derive(PartialEq)]
enum Shortage {
    NoInput,
    /// The group waits for other links.
    Waiting,
    Dropped,
}

impl LinkGroup {
    /// Precedes a read of the own `cursor` of one of `link_count` links. Returns the offset at which that read should end,
    /// so that the link can join the group in a backlog.
    pub fn begin_own_read(&mut self, cursor: &SpoolCursor, link_count: usize) -> Option<SpoolOffset> {
        self.catch_up.link_count = link_count;
        self.record_own_read(cursor, true);
        let start = cursor.get_offset();
        let group_offset = self.cursor.as_ref().map(SpoolCursor::get_offset);
        let later_offset = SpoolOffset {
            offset: start.offset + get_min_backlog_bytes() / 4,
            ..start
        };
        (cursor.intake.has_backlog(cursor.reader.end))
            .then(|| group_offset.filter(|&offset| offset > start).unwrap_or(later_offset))
    }

    pub fn record_own_read(&mut self, cursor: &SpoolCursor, is_reading: bool) {
        let (link, now_ms) = (
            cursor.options.get_extra_link_name(),
            cursor.intake.clock.get_monotonic_ms(),
        );
        self.catch_up.record_read(link, cursor.get_offset(), is_reading, now_ms);
    }

    /// Returns whether the group has a backlog, and lets other links join it or read their steps first.
    fn must_wait(&mut self) -> bool {
        let Some(cursor) = &self.cursor else {
            return false;
        };
        let (intake, now_ms) = (&cursor.intake, cursor.intake.clock.get_monotonic_ms());
        let active = (self.output.get_members().iter()).filter(|member| now_ms < member.read_ms + ACTIVITY_TIMEOUT_MS);
        let has_busy_members = active.clone().any(GroupMember::is_queue_full)
            || active.map(|member| member.queued_record_count).sum::<usize>() > *DECODED_RECORD_COUNTS.end();
        // Without threads, no other link reads meanwhile.
        let has_threads = intake.synced.lock().has_writer_thread;
        has_threads
            && intake.has_backlog(cursor.reader.end)
            && self.catch_up.must_wait(cursor.get_offset(), has_busy_members, now_ms)
    }

    /// Takes over the decoder of `cursor` and returns a member id, unless its offset or state differs from the group's.
    fn add_member(&mut self, cursor: &mut SpoolCursor) -> Result<Option<u64>> {
        let (end, is_at_end) = (cursor.get_offset(), cursor.is_at_end());
        // In a backlog, a group that is far behind soon passes the link, and then waits for it.
        let has_space = |members: &[GroupMember]| {
            let queued_count: usize = members.iter().map(|member| member.queued_record_count).sum();
            !members.iter().any(GroupMember::is_queue_full)
                && (is_at_end || queued_count < *DECODED_RECORD_COUNTS.end())
        };
        while has_space(self.output.get_members()) && self.decode_step(Some(end))? {}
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
        self.catch_up.record_join(cursor.options.get_extra_link_name());
        Ok(Some(
            self.output.add_member(filter, cursor.intake.clock.get_monotonic_ms()),
        ))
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

    fn take_steps(
        &mut self,
        member_id: u64,
        cursor: &SpoolCursor,
        spare_runs: &mut SpareRuns,
    ) -> Result<Result<VecDeque<DecodedStep>, Shortage>> {
        let Some(member) = self.output.find_member_mut(member_id) else {
            return Ok(Err(Shortage::Dropped));
        };
        member.records.add_spare_runs(spare_runs);
        let (needs_steps, may_omit) = (member.steps.is_empty(), cursor.may_omit_senders());
        if (member.filter.scope_filter.as_mut())
            .is_some_and(|filter| std::mem::replace(&mut filter.may_omit, may_omit) != may_omit)
        {
            self.output.reset_recipients();
        }
        let is_waiting = needs_steps && self.must_wait();
        if needs_steps && !is_waiting {
            self.decode_steps()?;
        }
        let Some(member) = self.output.find_member_mut(member_id) else {
            return Ok(Err(Shortage::Dropped));
        };
        (member.queued_record_count, member.read_ms) = (0, cursor.intake.clock.get_monotonic_ms());
        let shortage = if is_waiting {
            Shortage::Waiting
        } else {
            Shortage::NoInput
        };
        Ok(Some(std::mem::take(&mut member.steps))
            .filter(|steps| !steps.is_empty())
            .ok_or(shortage))
    }

    fn decode_steps(&mut self) -> Result<()> {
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
        Ok(())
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
            let is_new_run = cursor.get_read_segment().run_id != cursor.get_offset().segment.run_id;
            // A position lists the end of each run.
            if is_new_run && frame_count > 0 {
                break;
            }
            let mappings_digest = cursor.decoder.filter.options.get_digest();
            if cursor.decode_shared_frames(limit, output, defects)? {
                frame_count += 1;
                output.finish_entry();
                let options = &cursor.decoder.filter.options;
                if options.get_digest() != mappings_digest {
                    output.set_mappings(options.mappings());
                }
                if is_new_run {
                    // Only its own cursor can skip a run without the link.
                    output.remove_members(|member| !member.filter.options.has_input());
                    (output.iter_members_mut()).for_each(|member| member.filter.selector.begin_run());
                    if output.get_members().is_empty() {
                        self.cursor = None;
                        return Ok(None);
                    }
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
        let (mut may_wait, mut is_at_restart) = (true, false);
        let mut coverage = CoverageFindings::default();
        while !builder.is_full(piece_limit) && step_count < MAX_READ_STEP_COUNT {
            let mut shortage = None;
            if self.steps.is_empty() {
                match group.lock().take_steps(self.member_id, cursor, &mut self.spare_runs)? {
                    Ok(steps) => self.steps = steps,
                    Err(cause) => shortage = Some(cause),
                }
            }
            let run_id = cursor.get_offset().segment.run_id;
            is_at_restart = (cursor.has_run_records || record_count > 0)
                && (self.steps.front()).is_some_and(|step| step.progress.end.segment.run_id != run_id);
            if is_at_restart {
                break;
            }
            let count = self.steps.front().map_or(0, |step| step.records.len() as u64);
            if let Some(mut step) =
                (self.steps).pop_front_if(|step| step.records.move_into_batch(builder, &mut self.spare_runs))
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
            } else if shortage == Some(Shortage::Waiting) {
                if may_wait {
                    std::thread::sleep(POLL_TIMEOUT);
                }
                break;
            } else if shortage != Some(Shortage::NoInput) {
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
        cursor.has_run_records = !is_at_restart && (cursor.has_run_records || record_count > 0);
        Ok(Some(SourceProgress {
            is_at_restart,
            ..cursor.finish_read(builder, record_count, defects)?
        }))
    }
}
