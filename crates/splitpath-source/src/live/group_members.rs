//! The members of a link group. Each gets its own records, and the messages of the senders that it needs.

use super::message_chain::{MessageChain, MessageContent};
use super::run_queue::RunQueue;
use super::spool_cursor::SharedProgress;
use crate::Defects;
use crate::link_decoder::{LinkFilter, LinkOutput};
use splitpath_netflow::{
    CountedPoints, CoverageFindings, ExportDomain, ExportedRun, ExporterNotice, ExporterScope, InterfaceMapping,
    LastRanges, LinkFindings, LinkOptions, Observation, RecordOutput, RunDivider,
};
use splitpath_record::{
    Address, Assumption, CoverageEvidence, DatedQuality, ExportStream, MessageRange, Record, StatedAssumption,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

/// About 40 MB, or two seconds of a busy link.
const MAX_QUEUED_RECORD_COUNT: usize = 1 << 18;
const MAX_QUEUED_STEP_COUNT: usize = 1024;
const MAX_STATED_ADDRESS_COUNT: usize = 4096;

/// What some consecutive frames hold for one link.
pub(super) struct DecodedStep {
    pub records: RunQueue,
    pub defects: Defects,
    pub coverage: CoverageFindings,
    pub evidence: CoverageEvidence,
    pub progress: SharedProgress,
    /// Those after the step. The filter itself can be several steps ahead of the link's position.
    pub counted_points: CountedPoints,
    /// That after the step.
    pub scope: ExporterScope,
}

impl DecodedStep {
    /// A listed interface pair or a range takes about as much memory as a record.
    pub fn count_queued_records(&self) -> usize {
        self.records.len() + self.counted_points.count_pairs() + self.evidence.ranges.len()
    }
}

pub(super) struct GroupMember {
    pub id: u64,
    pub filter: LinkFilter,
    /// Those of the step that is being decoded.
    pub records: RunQueue,
    pub steps: VecDeque<DecodedStep>,
    pub queued_record_count: usize,
    /// The monotonic time at which its link has last asked for steps.
    pub read_ms: u64,
}

impl GroupMember {
    pub fn is_queue_full(&self) -> bool {
        self.queued_record_count >= MAX_QUEUED_RECORD_COUNT || self.steps.len() >= MAX_QUEUED_STEP_COUNT
    }

    fn get_output(&mut self) -> LinkOutput<'_> {
        LinkOutput {
            filter: &mut self.filter,
            records: &mut self.records,
        }
    }

    fn is_tap_link(&self) -> bool {
        self.filter.options.extra_link_name().is_none()
    }
}

#[derive(Default)]
struct MemberList {
    /// In the order of their ids.
    members: Vec<GroupMember>,
    /// For each sender, the indexes of the extra links that do not ignore it. The messages of an unlisted sender go to all.
    recipients: BTreeMap<IpAddr, Vec<usize>>,
}

impl MemberList {
    /// Calls `visit` with each extra link that needs the messages of `sender`, and its index.
    fn visit_recipients(&mut self, sender: Option<IpAddr>, mut visit: impl FnMut(usize, LinkOutput)) {
        match sender.and_then(|sender| self.recipients.get(&sender)) {
            Some(indexes) => (indexes.iter()).for_each(|&index| visit(index, self.members[index].get_output())),
            None => (self.members.iter_mut().enumerate())
                .filter(|(_, member)| !member.is_tap_link())
                .for_each(|(index, member)| visit(index, member.get_output())),
        }
    }

    /// Lists the recipients of `sender`, whose latest message all members have got.
    fn list_recipients(&mut self, sender: IpAddr) {
        let indexes = self.members.iter_mut().enumerate().filter_map(|(index, member)| {
            let index = (!member.is_tap_link()).then_some(index)?;
            let LinkFilter {
                options, scope_filter, ..
            } = &mut member.filter;
            let is_ignored = (scope_filter.as_mut()).is_some_and(|filter| filter.ignores_sender(options, sender));
            (!is_ignored).then_some(index)
        });
        self.recipients.insert(sender, indexes.collect());
    }
}

/// Gives each member what its own decoder would. The extra links have all of that only after `flush_input`.
#[derive(Default)]
pub(super) struct MemberOutput {
    list: MemberList,
    last_member_id: u64,
    /// That of the link with the tap's name, which gets each run and message at once.
    tap_link_index: Option<usize>,
    divider: RunDivider,
    /// Those of the step that is being decoded.
    record_count: usize,
    /// The most of them that an extra link can have got, besides the rows that `divider` has.
    undivided_count: usize,
    chains: BTreeMap<ExportStream, MessageChain>,
    current_message: MessageContent,
    /// The extra links have got records since the end of the last message, so they must get the next end at once.
    has_emitted_records: bool,
    /// Has the assumptions with their own record times.
    dated_assumptions: CoverageEvidence,
    /// Those of the listed senders, which the other members have not got.
    last_ranges: LastRanges,
    /// The pairs of a sender and another address in its records that all members have seen.
    stated_addresses: BTreeSet<(IpAddr, IpAddr)>,
    /// Collects the `Assumption::AppliedMapping` of all senders, without a digest. `options` has no mappings.
    mapped_input: LinkFindings,
    options: LinkOptions,
}

impl MemberOutput {
    pub fn get_members(&self) -> &[GroupMember] {
        &self.list.members
    }

    pub fn iter_members_mut(&mut self) -> impl Iterator<Item = &mut GroupMember> {
        self.list.members.iter_mut()
    }

    fn find_index(&self, member_id: u64) -> Option<usize> {
        (self.list.members.binary_search_by_key(&member_id, |member| member.id)).ok()
    }

    pub fn find_member(&self, member_id: u64) -> Option<&GroupMember> {
        self.find_index(member_id).map(|index| &self.list.members[index])
    }

    pub fn find_member_mut(&mut self, member_id: u64) -> Option<&mut GroupMember> {
        self.find_index(member_id).map(|index| &mut self.list.members[index])
    }

    /// Returns the id of the new member, which replaces any other of the same link.
    pub fn add_member(&mut self, filter: LinkFilter, now_ms: u64) -> u64 {
        self.last_member_id += 1;
        let member = GroupMember {
            id: self.last_member_id,
            filter,
            records: RunQueue::default(),
            steps: VecDeque::new(),
            queued_record_count: 0,
            read_ms: now_ms,
        };
        self.change_members(|members| {
            members.retain(|other| other.filter.options.extra_link_name() != member.filter.options.extra_link_name());
            members.push(member);
        });
        self.last_member_id
    }

    pub fn remove_members(&mut self, is_removed: impl Fn(&GroupMember) -> bool) {
        if self.list.members.iter().any(&is_removed) {
            self.change_members(|members| members.retain(|member| !is_removed(member)));
        }
    }

    pub fn set_mappings(&mut self, mappings: &[InterfaceMapping]) {
        self.change_members(|members| {
            (members.iter_mut()).for_each(|member| member.filter.options.set_mappings(mappings.to_vec()));
        });
    }

    fn change_members(&mut self, change: impl FnOnce(&mut Vec<GroupMember>)) {
        self.reset_recipients();
        self.stated_addresses.clear();
        let members = &mut self.list.members;
        change(members);
        self.tap_link_index = members.iter().position(GroupMember::is_tap_link);
        (self.divider).set_links(members.iter().map(|member| &member.filter.options));
    }

    pub fn begin_step(&mut self) {
        (self.record_count, self.undivided_count) = (0, 0);
    }

    /// Returns the number of all records of the current step, and about the most that one member has.
    pub fn count_step_records(&self) -> (usize, usize) {
        let tap_link_count = (self.tap_link_index).map_or(0, |index| self.list.members[index].records.len());
        let extra_link_count = self.undivided_count + self.divider.get_max_row_count();
        (self.record_count, tap_link_count.max(extra_link_count))
    }

    fn get_tap_link_output(&mut self) -> Option<LinkOutput<'_>> {
        Some(self.list.members[self.tap_link_index?].get_output())
    }

    /// Gives `chain` to the extra links that need the messages of `sender`.
    fn deliver_chain(&mut self, sender: Option<IpAddr>, chain: MessageChain) {
        let MessageChain {
            range,
            is_complete,
            content,
        } = chain;
        self.divider.sort_rows(content.rows);
        self.list.visit_recipients(sender, |index, mut output| {
            self.divider.emit_rows(index, |run| output.emit_exported_run(run));
            (content.undated_assumptions.iter()).for_each(|stated| output.state_assumption(stated.clone()));
            output.finish_message(&range, is_complete);
        });
        match range.stream.exporter {
            Some(sender) if !self.list.recipients.contains_key(&sender) => self.list.list_recipients(sender),
            Some(_) if is_complete => self.last_ranges.add_range(&range),
            _ => {}
        }
    }

    /// Gives the extra links all records so far.
    fn flush_records(&mut self) {
        while let Some((stream, chain)) = self.chains.pop_first() {
            self.deliver_chain(stream.exporter, chain);
        }
        if !self.current_message.rows.is_empty() {
            self.has_emitted_records = true;
            self.divider.sort_rows(std::mem::take(&mut self.current_message.rows));
            (self.list).visit_recipients(None, |index, mut output| {
                self.divider.emit_rows(index, |run| output.emit_exported_run(run))
            });
        }
    }

    /// Follows each entry of the spool, whose records need not be those of a message.
    pub fn finish_entry(&mut self) {
        if !self.current_message.rows.is_empty() {
            self.flush_records();
        }
    }

    /// Calls `emit` with the output of each member, after all earlier records. It must emit `record_count` records.
    fn emit_undivided(&mut self, record_count: usize, emit: impl FnMut(LinkOutput)) {
        self.flush_records();
        self.undivided_count += record_count;
        self.has_emitted_records = true;
        self.iter_members_mut().map(GroupMember::get_output).for_each(emit);
    }

    pub fn flush_input(&mut self) {
        self.flush_records();
        let Self { list, divider, .. } = self;
        for stated in self.dated_assumptions.take_joined().assumptions {
            list.visit_recipients(stated.stream.exporter, |_, mut output| {
                output.state_assumption(stated.clone())
            });
        }
        for sender in divider.iter_senders() {
            list.visit_recipients(sender, |_, LinkOutput { filter, .. }| {
                divider.add_sender_traffic(sender, &filter.options, &mut filter.findings.coverage)
            });
        }
        let statements = self.mapped_input.evidence.finished.take_joined().assumptions;
        for (index, member) in list.members.iter_mut().enumerate() {
            let LinkFilter { options, findings, .. } = &mut member.filter;
            divider.remove_own_traffic(index, &mut findings.coverage);
            for mut stated in statements.iter().cloned() {
                if let Assumption::AppliedMapping { digest, .. } = &mut stated.value {
                    *digest = options.selection_digest;
                }
                findings.evidence.finished.assumptions.push(stated);
            }
        }
        self.undivided_count += divider.get_max_row_count();
        divider.clear();
    }

    /// Must precede any change after which a member can need another sender.
    pub fn reset_recipients(&mut self) {
        self.flush_input();
        let last_ranges = std::mem::take(&mut self.last_ranges);
        (self.iter_members_mut())
            .filter_map(|member| member.filter.scope_filter.as_mut())
            .for_each(|filter| filter.add_ignored_ranges(&last_ranges));
        self.list.recipients.clear();
    }

    /// Returns whether `run` is the first one of its sender that states the address of another exporter.
    fn add_stated_address(&mut self, run: &ExportedRun) -> bool {
        let pair = (run.stream.exporter.zip(run.stated_exporter.map(IpAddr::from)))
            .filter(|pair| pair.0 != pair.1 && !self.stated_addresses.contains(pair));
        let has_space = self.stated_addresses.len() < MAX_STATED_ADDRESS_COUNT;
        self.stated_addresses.extend(pair.filter(|_| has_space));
        pair.is_some()
    }
}

impl RecordOutput for MemberOutput {
    fn emit_record(&mut self, record: &Record) {
        self.record_count += 1;
        self.emit_undivided(1, |mut output| output.emit_record(record));
    }

    fn report_address_change(&mut self, old_address: IpAddr, new_address: IpAddr) {
        self.emit_undivided(0, |mut output| output.report_address_change(old_address, new_address));
    }

    fn emit_exported_run(&mut self, run: &ExportedRun) {
        self.record_count += run.records.rows.len();
        self.mapped_input.evidence.add_mapped_run(run);
        let has_new_address = self.add_stated_address(run);
        if has_new_address {
            self.reset_recipients();
        }
        if has_new_address || !self.divider.can_divide() {
            return self.emit_undivided(run.records.rows.len(), |mut output| output.emit_exported_run(run));
        }
        (self.get_tap_link_output().iter_mut()).for_each(|output| output.emit_exported_run(run));
        self.divider.divide_run(run, &mut self.current_message.rows);
    }

    fn reject_on_links(
        &mut self,
        halves: &[Observation],
        stated_exporter: Option<Address>,
        rejection: &DatedQuality,
        is_intact: bool,
    ) -> bool {
        // All members have the same mappings.
        (self.iter_members_mut())
            .all(|member| (member.get_output()).reject_on_links(halves, stated_exporter, rejection, is_intact))
    }

    fn finish_message(&mut self, range: &MessageRange, is_complete: bool) {
        (self.get_tap_link_output().iter_mut()).for_each(|output| output.finish_message(range, is_complete));
        let (stream, content) = (range.stream, &mut self.current_message);
        let has_emitted_records = std::mem::take(&mut self.has_emitted_records);
        let is_due = content.rows.is_ordered || has_emitted_records;
        if !(self.chains.get_mut(&stream)).is_some_and(|chain| chain.try_append(range, is_complete, content)) {
            let chain = MessageChain {
                range: range.clone(),
                is_complete,
                content: std::mem::take(content),
            };
            if let Some(previous) = self.chains.insert(stream, chain) {
                let is_new_second = previous.range.export_time_ms != range.export_time_ms;
                self.deliver_chain(stream.exporter, previous);
                // The copies of a record are in another domain, and must not pass it by more than this.
                let is_sibling = |other: &ExportStream| other.exporter == stream.exporter && *other != stream;
                let siblings = self
                    .chains
                    .extract_if(.., |other, _| is_new_second && is_sibling(other));
                for (_, sibling) in Vec::from_iter(siblings) {
                    self.deliver_chain(stream.exporter, sibling);
                }
            }
        }
        if is_due && let Some(chain) = self.chains.remove(&stream) {
            self.deliver_chain(stream.exporter.filter(|_| !has_emitted_records), chain);
        }
    }

    fn state_assumption(&mut self, stated: StatedAssumption) {
        if matches!(stated.value, Assumption::AppliedMapping { .. }) {
            return self.mapped_input.evidence.state_assumption(&self.options, stated);
        }
        (self.get_tap_link_output().iter_mut()).for_each(|output| output.state_assumption(stated.clone()));
        if !stated.record_time_ms.is_empty() {
            self.dated_assumptions.assumptions.push(stated);
        } else if !self.current_message.undated_assumptions.contains(&stated) {
            self.current_message.undated_assumptions.push(stated);
        }
    }

    fn report_notice(&mut self, domain: ExportDomain, notice: &ExporterNotice) {
        (self.get_tap_link_output().iter_mut()).for_each(|output| output.report_notice(domain, notice));
        (self.list).visit_recipients(domain.exporter, |_, mut output| output.report_notice(domain, notice));
    }
}
