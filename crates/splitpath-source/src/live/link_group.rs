//! Decodes the spool once for all links that are at its end with the same exporter state.
//!
//! Each link starts with its own cursor, because its saved position, handover and state resets are its own. It joins
//! the group once none of those matters any more. Whichever member needs input then decodes it, and queues every
//! member's records. A member that falls far behind is dropped, and continues from its snapshot as after a restart.

use super::run_queue::RunQueue;
use super::spool_cursor::{SharedProgress, SpoolCursor, add_live_evidence};
use super::spool_decoder::SpoolDecoder;
use super::spool_position::SpoolOffset;
use crate::Defects;
use crate::link_decoder::{LinkFilter, LinkOutput};
use anyhow::Result;
use parking_lot::Mutex;
use splitpath_netflow::{
    CountedPoints, CoverageFindings, ExportDomain, ExportedRun, ExporterNotice, ExporterScope, LastRanges, Observation,
    RecordOutput,
};
use splitpath_record::{
    Address, BatchBuilder, CoverageEvidence, DatedQuality, MessageRange, Record, SourceProgress, StatedAssumption,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

/// The records of one step are still in the L2 cache when they are queued.
const STEP_RECORD_COUNT: usize = 4096;
const MAX_STEP_FRAME_COUNT: usize = 1024;
/// One thread decodes this many steps in a row, so that the decoder's state does not move between cores.
const DECODED_STEP_COUNT: usize = 16;
/// Bounds the time of a read that finds few records.
const MAX_READ_STEP_COUNT: usize = 64;
/// About 40 MB, or two seconds of a busy link.
const MAX_QUEUED_RECORD_COUNT: usize = 1 << 18;
const MAX_QUEUED_STEP_COUNT: usize = 1024;
const MAX_STATED_ADDRESS_COUNT: usize = 4096;

/// What some consecutive frames hold for one link.
struct DecodedStep {
    records: RunQueue,
    defects: Defects,
    coverage: CoverageFindings,
    evidence: CoverageEvidence,
    progress: SharedProgress,
    /// Those after the step. The filter itself can be several steps ahead of the link's position.
    counted_points: CountedPoints,
    /// That after the step.
    scope: ExporterScope,
}

impl DecodedStep {
    /// A listed interface pair or a range takes about as much memory as a record.
    fn count_queued_records(&self) -> usize {
        self.records.len() + self.counted_points.count_pairs() + self.evidence.ranges.len()
    }
}

struct GroupMember {
    filter: LinkFilter,
    /// Those of the step that is being decoded.
    records: RunQueue,
    steps: VecDeque<DecodedStep>,
    queued_record_count: usize,
}

impl GroupMember {
    fn is_queue_full(&self) -> bool {
        self.queued_record_count >= MAX_QUEUED_RECORD_COUNT || self.steps.len() >= MAX_QUEUED_STEP_COUNT
    }
}

#[derive(Default)]
struct MemberOutput {
    members: BTreeMap<u64, GroupMember>,
    record_count: usize,
    /// For each sender, the members that do not ignore it. The messages of an unlisted sender go to all.
    recipients: BTreeMap<IpAddr, Vec<u64>>,
    /// Those of the listed senders, which the other members have not got.
    last_ranges: LastRanges,
    /// The pairs of a sender and another address in its records that all members have seen.
    stated_addresses: BTreeSet<(IpAddr, IpAddr)>,
}

impl MemberOutput {
    fn iter_outputs(&mut self) -> impl Iterator<Item = LinkOutput<'_>> {
        self.members.values_mut().map(|member| LinkOutput {
            filter: &mut member.filter,
            records: &mut member.records,
        })
    }

    /// Calls `visit` for each member that needs the messages of `sender`.
    fn visit_recipients(&mut self, sender: Option<IpAddr>, mut visit: impl FnMut(LinkOutput)) {
        let Some(member_ids) = sender.and_then(|sender| self.recipients.get(&sender)) else {
            return self.iter_outputs().for_each(visit);
        };
        for member_id in member_ids {
            if let Some(GroupMember { filter, records, .. }) = self.members.get_mut(member_id) {
                visit(LinkOutput { filter, records });
            }
        }
    }

    /// Lists the recipients of `sender`, whose latest message all members have got.
    fn list_recipients(&mut self, sender: IpAddr) {
        let member_ids = self.members.iter_mut().filter_map(|(&member_id, member)| {
            let LinkFilter {
                options, scope_filter, ..
            } = &mut member.filter;
            let is_ignored = (scope_filter.as_mut()).is_some_and(|filter| filter.ignores_sender(options, sender));
            (!is_ignored).then_some(member_id)
        });
        self.recipients.insert(sender, member_ids.collect());
    }

    /// Must precede any change after which a member can need another sender.
    fn reset_recipients(&mut self) {
        let last_ranges = std::mem::take(&mut self.last_ranges);
        (self
            .members
            .values_mut()
            .filter_map(|member| member.filter.scope_filter.as_mut()))
        .for_each(|filter| filter.add_ignored_ranges(&last_ranges));
        self.recipients.clear();
    }
}

impl RecordOutput for MemberOutput {
    fn emit_record(&mut self, record: &Record) {
        self.record_count += 1;
        self.iter_outputs().for_each(|mut output| output.emit_record(record));
    }

    fn report_address_change(&mut self, old_address: std::net::IpAddr, new_address: std::net::IpAddr) {
        self.iter_outputs()
            .for_each(|mut output| output.report_address_change(old_address, new_address));
    }

    fn emit_exported_run(&mut self, run: &ExportedRun) {
        self.record_count += run.records.rows.len();
        if let Some((sender, stated)) = run.stream.exporter.zip(run.stated_exporter.map(IpAddr::from))
            && stated != sender
            && !self.stated_addresses.contains(&(sender, stated))
        {
            self.reset_recipients();
            let has_space = self.stated_addresses.len() < MAX_STATED_ADDRESS_COUNT;
            self.stated_addresses.extend(has_space.then_some((sender, stated)));
        }
        self.visit_recipients(run.exporter.and(run.stream.exporter), |mut output| {
            output.emit_exported_run(run)
        });
    }

    fn reject_on_links(
        &mut self,
        halves: &[Observation],
        stated_exporter: Option<Address>,
        rejection: &DatedQuality,
        is_intact: bool,
    ) -> bool {
        // All members have the same mappings.
        self.iter_outputs()
            .all(|mut output| output.reject_on_links(halves, stated_exporter, rejection, is_intact))
    }

    fn finish_message(&mut self, range: &MessageRange, is_complete: bool) {
        self.visit_recipients(range.stream.exporter, |mut output| {
            output.finish_message(range, is_complete)
        });
        match range.stream.exporter {
            Some(sender) if !self.recipients.contains_key(&sender) => self.list_recipients(sender),
            Some(_) if is_complete => self.last_ranges.add_range(range),
            _ => {}
        }
    }

    fn state_assumption(&mut self, stated: StatedAssumption) {
        self.visit_recipients(stated.stream.exporter, |mut output| {
            output.state_assumption(stated.clone())
        });
    }

    fn report_notice(&mut self, domain: ExportDomain, notice: &ExporterNotice) {
        self.visit_recipients(domain.exporter, |mut output| output.report_notice(domain, notice));
    }
}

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
