//! The members of a link group. Each gets the decoded messages of the senders that it needs.

use super::run_queue::RunQueue;
use super::spool_cursor::SharedProgress;
use crate::Defects;
use crate::link_decoder::{LinkFilter, LinkOutput};
use splitpath_netflow::{
    CountedPoints, CoverageFindings, ExportDomain, ExportedRun, ExporterNotice, ExporterScope, LastRanges,
    LinkFindings, LinkOptions, Observation, RecordOutput,
};
use splitpath_record::{Address, Assumption, CoverageEvidence, DatedQuality, MessageRange, Record, StatedAssumption};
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
    pub filter: LinkFilter,
    /// Those of the step that is being decoded.
    pub records: RunQueue,
    pub steps: VecDeque<DecodedStep>,
    pub queued_record_count: usize,
}

impl GroupMember {
    pub fn is_queue_full(&self) -> bool {
        self.queued_record_count >= MAX_QUEUED_RECORD_COUNT || self.steps.len() >= MAX_QUEUED_STEP_COUNT
    }
}

#[derive(Default)]
pub(super) struct MemberOutput {
    pub members: BTreeMap<u64, GroupMember>,
    pub record_count: usize,
    /// For each sender, the members that do not ignore it. The messages of an unlisted sender go to all.
    recipients: BTreeMap<IpAddr, Vec<u64>>,
    /// Those of the listed senders, which the other members have not got.
    last_ranges: LastRanges,
    /// The pairs of a sender and another address in its records that all members have seen.
    pub stated_addresses: BTreeSet<(IpAddr, IpAddr)>,
    /// Collects the `Assumption::AppliedMapping` of all senders, without a digest. `options` has no mappings.
    mapped_input: LinkFindings,
    options: LinkOptions,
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

    /// Gives each member the statements of `mapped_input`, with the digest of its own mapping.
    pub fn state_applied_mappings(&mut self) {
        let statements = self.mapped_input.evidence.finished.take_joined().assumptions;
        for LinkFilter { options, findings, .. } in self.members.values_mut().map(|member| &mut member.filter) {
            for mut stated in statements.iter().cloned() {
                if let Assumption::AppliedMapping { digest, .. } = &mut stated.value {
                    *digest = options.selection_digest;
                }
                findings.evidence.finished.assumptions.push(stated);
            }
        }
    }

    /// Must precede any change after which a member can need another sender.
    pub fn reset_recipients(&mut self) {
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
        self.mapped_input.evidence.add_mapped_run(run);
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
        if matches!(stated.value, Assumption::AppliedMapping { .. }) {
            return self.mapped_input.evidence.state_assumption(&self.options, stated);
        }
        self.visit_recipients(stated.stream.exporter, |mut output| {
            output.state_assumption(stated.clone())
        });
    }

    fn report_notice(&mut self, domain: ExportDomain, notice: &ExporterNotice) {
        self.visit_recipients(domain.exporter, |mut output| output.report_notice(domain, notice));
    }
}
