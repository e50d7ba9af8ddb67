//! The reading side of the spool: one source for each link, and the deletion of the segments that all have saved.

use super::input_barrier::InputBarrier;
use super::intake::{Intake, IntakeHandle};
use super::intake_threads::{LiveInputs, start_threads};
use super::late_batches::{LateBatch, LateBatchLog};
use super::link_group::{GroupMembership, LinkGroup};
use super::link_runs::LinkRuns;
use super::sibling_sessions::SiblingSessions;
use super::spool_cursor::SpoolCursor;
use super::spool_decoder::SpoolDecoder;
use super::spool_diagnostics::{add_quiet_times, describe_refusals, list_missing_exporters};
use super::spool_directory::{QUARANTINE_PREFIX, SpoolDirectory, SpoolSegmentId, is_disk_full};
use super::spool_entry::SpoolEntry;
use super::spool_position::{SpoolOffset, SpoolPosition, list_last_messages};
use super::spool_writer::SpoolWriter;
use super::standby_cursor::StandbyState;
use super::{LiveOptions, udp_receiver};
use crate::Defects;
use crate::link_decoder::LinkFilter;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use splitpath_netflow::{DecoderCheckpoint, Handover, LinkOptions};
use splitpath_record::{
    AlarmKind, BatchBuilder, BatchNumber, DatedQuality, InputOverrunError, LedgerStore, LinkExporters, MessageRange,
    PipeSpool, ResendCheck, SequenceSet, Source, SourceProgress, SourceQuality, TapDiagnostics,
};
use splitpath_runtime::os::OsHost;
use splitpath_runtime::{Disk, Host, NEWEST_CLUSTER_VERSION};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

const SKIPPED_RUN_CAUSE: &str = "which is older than the runs that the cluster lists, and may already be saved";

/// What the sources of one spool share. Dropping it stops the intake.
struct SharedSpool {
    intake: Arc<Intake>,
    /// The oldest segment that each link needs, by `LiveOptions::get_extra_link_name`.
    needed_segments: Mutex<BTreeMap<Option<String>, SpoolSegmentId>>,
    /// How far each link has saved this run, and its part of `UnsavedDeliveries::is_state_saved`. Its links are among
    /// those of `needed_segments`.
    saved_ends: Mutex<BTreeMap<Option<String>, (SpoolOffset, bool)>>,
    group: Arc<Mutex<LinkGroup>>,
    sibling_sessions: SiblingSessions,
    link_runs: Mutex<LinkRuns>,
    /// The withdrawn time of each link that has opened a stream.
    withdrawals: Mutex<BTreeMap<Option<String>, SequenceSet>>,
    /// The union of the links' `SpoolPosition::skipped_run_ids`.
    skipped_run_ids: Mutex<BTreeSet<u64>>,
    /// False once the directory is known to have no quarantined segment.
    may_have_quarantined_segments: Mutex<bool>,
    /// The run's latest mappings.
    link_options: Mutex<LinkOptions>,
    /// See `SpoolSource::set_configuration_alarms`.
    configuration_alarms: Mutex<Vec<String>>,
}

impl SharedSpool {
    fn remove_needed_link(&self, link: &Option<String>) {
        let mut needed_segments = self.needed_segments.lock();
        needed_segments.remove(link);
        self.saved_ends.lock().remove(link);
    }
}

impl Drop for SharedSpool {
    fn drop(&mut self) {
        // The intake has logged any failure.
        let _ = IntakeHandle(self.intake.clone()).stop_intake();
        // The finished threads may hold the directory a moment longer.
        self.intake.directory.release_lock();
    }
}

/// The records of one link from sockets and standard input. It receives from the moment that it is opened.
pub struct SpoolSource {
    spool: Arc<SharedSpool>,
    options: LiveOptions,
    /// Set by `resume_from` or `follow_position`.
    cursor: Option<SpoolCursor>,
    /// While this is present, `cursor` has no decoder.
    membership: Option<GroupMembership>,
    /// The intake's latest overrun when saving resumed.
    known_overrun_ms: u64,
    /// The last segment that was saved at `resume_from`, until any segment is released.
    resumed_segment: Option<SpoolSegmentId>,
    /// The last saved segment and the number of written snapshots when segments were last released.
    last_release: Option<(SpoolSegmentId, u64)>,
    standby: StandbyState,
    barrier: Option<InputBarrier>,
    cluster_version: u8,
    last_messages: Vec<MessageRange>,
    /// That of the link's stream.
    epoch: u32,
    has_pipe: bool,
    /// That of `SharedSpool::link_options` at the last `update_mappings`.
    mappings_digest: Option<u64>,
}

impl SpoolSource {
    /// Returns the source of the link that has the tap's name. Every other link of `options` needs a source too, from
    /// `create_link_source`, or no segment is deleted.
    pub fn open(options: LiveOptions, inputs: LiveInputs) -> Result<Self> {
        // Datagrams queue while the spool is opened, so the receive buffers are enlarged first.
        inputs
            .udp_sockets
            .iter()
            .chain(&inputs.inherited_udp_sockets)
            .try_for_each(udp_receiver::configure_socket)?;
        let directory = SpoolDirectory::open(&options.spool_directory, &options.tap_name)?;
        let (mut source, mut writer) = Self::open_directory(options, directory, Arc::new(OsHost::default()))?;
        source.has_pipe = inputs.stream.is_some();
        writer
            .create_staging_file(inputs.allows_deferred_writes() && !source.options.is_standby)
            .with_context(|| source.describe_failure())?;
        writer.append_exporter_name();
        start_threads(writer, inputs);
        Ok(source)
    }

    /// Like `open`, without threads, sockets or the operating system. The caller drives the writer, and reads never
    /// wait.
    pub fn open_unthreaded(
        options: LiveOptions,
        disk: Arc<dyn Disk>,
        host: Arc<dyn Host>,
    ) -> Result<(Self, SpoolWriter)> {
        let directory = SpoolDirectory::open_unlocked(disk, &options.spool_directory, &options.tap_name)?;
        Self::open_directory(options, directory, host).inspect(|(_, writer)| writer.append_exporter_name())
    }

    fn open_directory(
        options: LiveOptions,
        directory: SpoolDirectory,
        host: Arc<dyn Host>,
    ) -> Result<(Self, SpoolWriter)> {
        let intake = Arc::new(Intake::new(options.clone(), directory, host)?);
        let links = options.decode.link.split_by_link().into_iter();
        let needed_segments = links.map(|link| (link.extra_link_name().map(str::to_owned), SpoolSegmentId::default()));
        let needed_segments = BTreeMap::from_iter(needed_segments);
        intake.set_link_count(needed_segments.len());
        let stored_run_ids = BTreeSet::from_iter(intake.list_segments().into_keys().map(|segment| segment.run_id));
        let extra_links = needed_segments.keys().flatten().cloned().collect();
        let spool = SharedSpool {
            intake: intake.clone(),
            needed_segments: needed_segments.into(),
            saved_ends: Mutex::default(),
            group: Arc::default(),
            sibling_sessions: SiblingSessions::default(),
            link_options: options.decode.link.clone().into(),
            configuration_alarms: Mutex::default(),
            withdrawals: Mutex::default(),
            skipped_run_ids: Mutex::default(),
            may_have_quarantined_segments: intake.directory.has_quarantined_segments()?.into(),
            link_runs: LinkRuns::begin_run(&intake.directory, &stored_run_ids, intake.run_id, extra_links)?.into(),
        };
        Ok((
            Self::from_spool(Arc::new(spool), options),
            SpoolWriter::begin_run(intake)?,
        ))
    }

    fn from_spool(spool: Arc<SharedSpool>, options: LiveOptions) -> Self {
        Self {
            spool,
            options,
            cursor: None,
            membership: None,
            known_overrun_ms: 0,
            resumed_segment: None,
            last_release: None,
            barrier: None,
            standby: StandbyState::default(),
            cluster_version: NEWEST_CLUSTER_VERSION,
            last_messages: Vec::new(),
            epoch: 0,
            has_pipe: false,
            mappings_digest: None,
        }
    }

    /// Returns a new source for one of the spool's links. Only one source of a link may be used at a time.
    pub fn create_link_source(&self, link: LinkOptions) -> Self {
        let mut options = self.options.clone();
        options.decode.link = link;
        Self {
            has_pipe: self.has_pipe,
            ..Self::from_spool(self.spool.clone(), options)
        }
    }

    /// Applies the mappings of `options` to the input that arrives from now on. Each added link needs a source, and
    /// each omitted one a call of `remove_link`.
    pub fn change_mappings(&self, options: &LinkOptions) -> Result<()> {
        let (intake, mut current) = (&self.spool.intake, self.spool.link_options.lock());
        if current.mappings() != options.mappings() && !intake.is_stopping() {
            let links = BTreeSet::from_iter(
                options
                    .mappings()
                    .iter()
                    .filter_map(|mapping| mapping.link().map(str::to_owned)),
            );
            (self.spool.link_runs.lock()).add_links(&intake.directory, intake.run_id, links.iter().cloned())?;
            for link in links {
                self.spool.needed_segments.lock().entry(Some(link)).or_default();
            }
            intake.set_link_count(self.spool.needed_segments.lock().len());
            intake.append_entry(&SpoolEntry::Mappings(options.mappings().to_vec()), &[]);
            *current = options.clone();
        }
        current.stored_names = options.stored_names.clone();
        Ok(())
    }

    /// Stops keeping this run's input for the extra link `link`, which has no source any more.
    pub fn remove_link(&self, link: &str) -> Result<()> {
        let (intake, key) = (&self.spool.intake, Some(link.to_owned()));
        self.spool.remove_needed_link(&key);
        self.spool.withdrawals.lock().remove(&key);
        self.publish_withdrawals();
        (self.spool.link_runs.lock()).remove_link(&intake.directory, intake.run_id, link)
    }

    /// Tells the intake the withdrawn time, once all links have opened a stream.
    fn publish_withdrawals(&self) {
        let withdrawals = self.spool.withdrawals.lock();
        if withdrawals.len() == self.spool.needed_segments.lock().len() {
            let ranges = withdrawals.values().flat_map(SequenceSet::ranges);
            self.spool.intake.withdrawn_ms.get_or_init(|| ranges.cloned().collect());
        }
    }

    /// Marks the records that the run has received so far, on each of its present links.
    pub fn mark_received_input(&self) {
        let intake = &self.spool.intake;
        let dated = DatedQuality {
            time_ms: intake.started_ms.saturating_sub(self.options.max_delay_ms)..intake.clock.get_time_ms() + 1,
            quality: SourceQuality::new_mark(),
        };
        intake.append_entry(&SpoolEntry::DatedDefects(vec![dated]), &[]);
    }

    /// Sets the alarms about mappings that cannot take effect, which the link with the tap's name reports.
    pub fn set_configuration_alarms(&self, alarms: Vec<String>) {
        *self.spool.configuration_alarms.lock() = alarms;
    }

    /// Gives the checks of interface names and addresses the run's latest mappings.
    fn update_mappings(&mut self) {
        let current = self.spool.link_options.lock();
        let has_changed = self.mappings_digest.replace(current.get_digest()) != Some(current.get_digest());
        let cursor_options = self.cursor.as_mut().map(|cursor| &mut cursor.options);
        for options in cursor_options.into_iter().chain([&mut self.options]) {
            if has_changed && options.decode.link.mappings() != current.mappings() {
                options.decode.link.set_mappings(current.mappings().to_vec());
            }
            options.decode.link.stored_names = current.stored_names.clone();
        }
    }

    pub fn get_intake_handle(&self) -> IntakeHandle {
        IntakeHandle(self.spool.intake.clone())
    }

    fn describe_failure(&self) -> String {
        format!("spool {}", self.options.spool_directory.display())
    }

    /// Skips the runs that are too old for the position to list, because they may be saved. A standby's runs are expected
    /// to be unlisted, and its handover tells what is saved of them.
    fn decode_position(&self, encoded: &[u8]) -> Result<SpoolPosition> {
        let mut position = SpoolPosition::decode(encoded)?;
        if !self.options.is_standby {
            let intake = &self.spool.intake;
            let run_ids = intake.list_segments().into_keys().map(|segment| segment.run_id);
            position.skipped_run_ids = run_ids
                .filter(|&run_id| run_id != intake.run_id && !position.identifies_run(run_id))
                .collect();
            for &run_id in &position.skipped_run_ids {
                if self.spool.skipped_run_ids.lock().insert(run_id) {
                    tracing::warn!(
                        "{}: skipping run {run_id}, {SKIPPED_RUN_CAUSE}",
                        self.describe_failure()
                    );
                }
            }
        }
        Ok(position)
    }

    fn open_cursor(&self, position: SpoolPosition) -> Result<SpoolCursor> {
        // The lock keeps the other links from deleting the segment at which the cursor starts.
        let mut needed_segments = self.spool.needed_segments.lock();
        needed_segments.insert(
            self.options.get_extra_link_name().map(str::to_owned),
            SpoolSegmentId::default(),
        );
        SpoolCursor::open(self.spool.intake.clone(), self.options.clone(), position)
    }

    /// Returns whether the link's records come from a decoder that other links can share.
    pub fn is_decoder_shared(&self) -> bool {
        self.membership.is_some()
    }

    /// Returns `None` while the link has neither its own decoder nor the link group's.
    fn inspect_decoder<T>(&self, inspect: impl FnOnce(&SpoolDecoder, &LinkFilter) -> T) -> Option<T> {
        match &self.membership {
            Some(member) => (self.spool.group.lock().get_member_state(member.member_id))
                .map(|(decoder, filter)| inspect(decoder, filter)),
            None => (self.cursor.as_ref()).map(|cursor| inspect(&cursor.decoder, &cursor.decoder.filter)),
        }
    }

    fn read_link_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let cursor = self
            .cursor
            .as_mut()
            .context("read_records was called before resume_from")?;
        let Some(membership) = &mut self.membership else {
            let (group, link_count) = (&self.spool.group, self.spool.needed_segments.lock().len());
            if link_count == 1 {
                return cursor.read_records(builder, max_record_count, None);
            }
            let stop_offset = group.lock().begin_own_read(cursor, link_count);
            let result = cursor.read_records(builder, max_record_count, stop_offset);
            group.lock().record_own_read(cursor, false);
            let progress = result?;
            if (stop_offset.is_some() || cursor.is_at_end()) && cursor.can_share_decoder() {
                self.membership = GroupMembership::join_group(group, cursor)?;
            }
            return Ok(progress);
        };
        if !cursor.has_new_exporters
            && let Some(progress) = membership.read_records(cursor, builder, max_record_count)?
        {
            return Ok(progress);
        }
        let progress = cursor.finish_read(builder, 0, Defects::default())?;
        let has_run_records = cursor.has_run_records;
        self.restart_cursor(&progress.position, progress.watermark_ms)?;
        (self.cursor.iter_mut()).for_each(|cursor| cursor.has_run_records = has_run_records);
        self.read_link_records(builder, max_record_count)
    }

    fn restart_cursor(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        (self.cursor, self.membership) = (None, None);
        self.known_overrun_ms = self.spool.intake.get_overrun_ms();
        let mut cursor = self
            .open_cursor(self.decode_position(position)?)
            .with_context(|| self.describe_failure())?;
        self.share_progress(&cursor.position);
        if self.options.get_extra_link_name().is_some() {
            let (siblings, scope) = (&self.spool.sibling_sessions, &cursor.position.scope);
            let intake = &self.spool.intake;
            if cursor.position.is_from_other_spool(&intake.list_segments()) && intake.synced.lock().has_writer_thread {
                let link_count = self.spool.needed_segments.lock().len();
                siblings.wait_for_senders(scope, link_count);
            }
            cursor.sibling_sessions = siblings.list_sessions(scope);
        }
        cursor
            .resume_saving(watermark_ms)
            .with_context(|| self.describe_failure())?;
        cursor.cluster_version = self.cluster_version;
        self.last_release = None;
        self.cursor = Some(cursor);
        Ok(())
    }

    /// Offers the sessions of the saved `position` to the links that omit them.
    fn share_progress(&self, position: &SpoolPosition) {
        if self.spool.needed_segments.lock().len() > 1 {
            (self.spool.sibling_sessions).set_progress(self.options.get_extra_link_name(), position.progress.clone());
        }
    }

    fn record_saved_end(&self, position: &SpoolPosition) {
        let intake = &self.spool.intake;
        let Some(end) = (position.get_last_offset())
            .filter(|end| end.segment.run_id == intake.run_id && position.split_frames.is_empty())
        else {
            return;
        };
        let has_own_state = |SpoolDecoder {
                                 collector, handover, ..
                             }: &SpoolDecoder,
                             _: &LinkFilter| {
            collector.has_continued_flows()
                || collector.has_pending_sets()
                || handover.as_ref().is_some_and(Handover::is_overlapping)
        };
        let is_state_saved = self.inspect_decoder(has_own_state) == Some(false);
        let needed_segments = self.spool.needed_segments.lock();
        let mut saved_ends = self.spool.saved_ends.lock();
        let link = self.options.get_extra_link_name().map(str::to_owned);
        if needed_segments.contains_key(&link) {
            saved_ends.insert(link, (end, is_state_saved));
        }
        if saved_ends.len() == needed_segments.len()
            && let Some(end) = saved_ends.values().map(|&(end, _)| end).min()
        {
            let unsaved = &mut intake.synced.lock().unsaved;
            unsaved.remove_saved(end);
            unsaved.is_state_saved = saved_ends.values().all(|&(_, is_state_saved)| is_state_saved);
        }
    }

    fn find_last_saved_segment(&self, position: &SpoolPosition) -> Option<SpoolSegmentId> {
        // After a takeover, the position ends in the other spool until this one gets input, which a full one cannot.
        let segments = self.spool.intake.list_segments();
        segments
            .into_keys()
            .rfind(|&segment| position.covers_segment(segment, 1))
    }

    /// Deletes the segments that no link needs, given that this link needs no entry before `last_segment`.
    fn release_segments(&mut self, last_segment: SpoolSegmentId) -> Result<()> {
        let release = Some((last_segment, self.spool.intake.directory.get_snapshot_count()));
        if release != self.last_release {
            match self.delete_segments(last_segment) {
                Ok(()) => self.last_release = release,
                // On a copy-on-write file system, a deletion needs space too.
                Err(error) if is_disk_full(&error) => {}
                Err(error) => return Err(error).with_context(|| self.describe_failure()),
            }
        }
        Ok(())
    }

    fn delete_segments(&mut self, last_segment: SpoolSegmentId) -> std::io::Result<()> {
        let Intake { directory, synced, .. } = &*self.spool.intake;
        let link = self.options.get_extra_link_name();
        let mut needed_segments = self.spool.needed_segments.lock();
        let mut segments: Vec<SpoolSegmentId> = synced.lock().segment_lengths.keys().copied().collect();
        segments.truncate(segments.binary_search(&last_segment).map_or(0, |index| index + 1));
        let Some(needed) = directory.find_snapshot(segments.iter().rev().copied(), link)? else {
            return Ok(());
        };
        needed_segments.insert(link.map(str::to_owned), needed);
        let oldest_needed = needed_segments
            .values()
            .fold(needed, |oldest, &segment| oldest.min(segment));
        for segment in segments.into_iter().take_while(|&segment| segment < oldest_needed) {
            let link_runs = self.spool.link_runs.lock();
            if link_runs
                .iter_omitted_links()
                .any(|(_, run_ids)| run_ids.contains(&segment.run_id))
            {
                for (link, _) in link_runs.iter_omitted_links() {
                    let stored_segments = self.spool.intake.list_segments().into_keys();
                    if directory.find_snapshot(stored_segments, Some(link))?.is_none()
                        && directory.find_snapshot([segment], None)?.is_some()
                        && let Some(mut content) = directory.read_snapshot(segment, None)?
                    {
                        directory.write_snapshot(segment, Some(link), &mut content)?;
                    }
                }
                // The other links must not start here, because the next segments may be deleted.
                directory.delete_snapshots(segment, needed_segments.keys().map(Option::as_deref))?;
            } else {
                if self.spool.skipped_run_ids.lock().contains(&segment.run_id) {
                    directory.quarantine_segment(segment, self.spool.intake.host.get_wall_time_ms())?;
                    *self.spool.may_have_quarantined_segments.lock() = true;
                } else {
                    directory.delete_segment(segment)?;
                }
                synced.lock().segment_lengths.remove(&segment);
            }
        }
        if let Some(cursor) = &mut self.cursor
            && !cursor.position.is_from_other_spool(&synced.lock().segment_lengths)
        {
            cursor
                .position
                .handover
                .take_if(|(offset, _)| offset.segment < oldest_needed);
            (cursor.position.exporter_changes).retain(|offset, _| offset.segment >= oldest_needed);
        }
        Ok(())
    }
}

/// The clone reads the same spool from its own position.
impl Clone for SpoolSource {
    fn clone(&self) -> Self {
        self.create_link_source(self.options.decode.link.clone())
    }
}

impl Source for SpoolSource {
    fn attach_ledger(&mut self, store: Arc<dyn LedgerStore>) {
        self.epoch = store.get_run_start().epoch;
        let link = self.options.get_extra_link_name().map(str::to_owned);
        (self.spool.withdrawals.lock()).insert(link, store.get_run_start().status.ledger.get_all_withdrawn_ms());
        self.publish_withdrawals();
    }

    fn set_cluster_version(&mut self, cluster_version: u8) {
        self.cluster_version = cluster_version;
        // After a position of version 4, the next process would add its last messages to the proof again.
        (self.cursor.iter_mut()).for_each(|cursor| cursor.cluster_version = cluster_version);
        let cursor_options = self.cursor.as_mut().map(|cursor| &mut cursor.options);
        for options in cursor_options.into_iter().chain([&mut self.options]) {
            options.decode.link.coverage.lists_unrepeated_ends = cluster_version >= 5;
        }
    }

    fn set_exporters(&mut self, exporters: Arc<LinkExporters>) -> Result<()> {
        if let Some(delay) = &self.options.declared_delay {
            delay.set_exporters(self.options.get_extra_link_name(), exporters.clone());
        }
        // Each position would otherwise carry the retirements, which no decoder reads.
        let profiles = exporters.profiles.clone();
        self.options.decode.set_exporters(Arc::new(LinkExporters {
            profiles,
            ..LinkExporters::default()
        }))?;
        if self.options.get_extra_link_name().is_none() {
            *self.spool.intake.declared_options.lock() = Some(self.options.decode.exporter.clone());
        }
        if let Some(cursor) = &mut self.cursor
            && cursor.options.decode.link.exporters != self.options.decode.link.exporters
        {
            (cursor.options.decode, cursor.has_new_exporters) = (self.options.decode.clone(), true);
        }
        Ok(())
    }

    fn limit_batch_interval(&mut self, max_interval: std::time::Duration) {
        self.spool.intake.max_sync_interval.get_or_init(|| max_interval);
    }

    fn set_retention_floor(&mut self, floor_ms: u64) {
        self.spool.intake.reject_file.delete_expired_input(floor_ms);
    }

    fn set_cluster_time(&mut self, cluster_ms: u64) {
        let intake = &self.spool.intake;
        let wall_ms = intake.host.get_wall_time_ms();
        let handover = (self.cursor.as_ref()).map(|cursor| cursor.decoder.handover.as_ref());
        let is_following = handover.is_none_or(|handover| handover.is_some_and(Handover::is_for_standby));
        // A takeover compares the arrival times of unread messages, so a standby's clock must not step back.
        if !is_following || wall_ms > intake.clock.get_time_ms() {
            intake.follow_confirmed_step(wall_ms, cluster_ms);
        }
    }

    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        self.resumed_segment = self.find_last_saved_segment(&self.decode_position(position)?);
        self.last_messages = list_last_messages(position, watermark_ms)?;
        self.restart_cursor(position, watermark_ms)
    }

    fn take_last_messages(&mut self) -> Vec<MessageRange> {
        std::mem::take(&mut self.last_messages)
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        self.update_mappings();
        // A standby continues after the last saved message, so nothing that follows a gap may be saved.
        let is_overrun = self.options.is_standby && self.spool.intake.get_overrun_ms() > self.known_overrun_ms;
        ensure!(!is_overrun, InputOverrunError);
        // If a seal has saved all of a full spool, no new batch follows that would release it.
        let read_segment = self.cursor.as_ref().map(SpoolCursor::get_read_segment);
        if self.spool.intake.is_spool_full.load(Ordering::Acquire)
            && let Some(segment) = self.resumed_segment.take_if(|segment| Some(*segment) <= read_segment)
        {
            self.release_segments(segment)?;
        }
        let start = self.cursor.as_ref().map(SpoolCursor::get_offset).unwrap_or_default();
        let progress = (self.read_link_records(builder, max_record_count)).with_context(|| self.describe_failure())?;
        let spool_link_count = self.spool.needed_segments.lock().len() as u64;
        let spool_bytes = (self.cursor.as_ref().map(SpoolCursor::get_offset)).map_or(0, |end| {
            end.offset
                .saturating_sub(start.offset * u64::from(end.segment == start.segment))
        });
        let intake = &self.spool.intake;
        let start = Some(start).filter(|start| start.segment.run_id == intake.run_id);
        let unsaved = &intake.synced.lock().unsaved;
        let arrival_ms = unsaved.find_arrival_ms(start.unwrap_or_default());
        let end = self.cursor.as_ref().map(SpoolCursor::get_offset);
        Ok(SourceProgress {
            spool_link_count,
            spool_bytes,
            is_save_due: intake.defers_writes.load(Ordering::Relaxed) && end != start && end == unsaved.get_last_end(),
            input_age_ms: arrival_ms.map_or(0, |time_ms| intake.clock.get_monotonic_ms().saturating_sub(time_ms)),
            ..progress
        })
    }

    fn has_running_totals(&self) -> bool {
        self.options.decode.exporter.has_running_totals
            || self.inspect_decoder(|decoder, _| decoder.collector.has_running_totals()) == Some(true)
    }

    fn list_unlinked_delta_ends(&self) -> splitpath_record::SequenceSet {
        (self.inspect_decoder(|decoder, _| decoder.collector.list_unlinked_delta_ends())).unwrap_or_default()
    }

    fn needs_checkpoint(&self) -> bool {
        self.cursor.as_ref().is_some_and(SpoolCursor::is_before_handover)
    }

    fn restore_checkpoint(&mut self, checkpoint: &[u8]) {
        if let Some(cursor) = &mut self.cursor {
            cursor.next_checkpoint = DecoderCheckpoint::decode(checkpoint);
        }
    }

    fn encode_checkpoint(&self, is_final: bool) -> Option<Vec<u8>> {
        let cursor =
            (self.cursor.as_ref()).filter(|cursor| self.membership.is_some() || cursor.is_decoder_current())?;
        self.inspect_decoder(|decoder, filter| {
            let handover = decoder.handover.as_ref();
            let mut checkpoint = DecoderCheckpoint::new(&decoder.collector, handover, &filter.selector);
            if is_final
                && self.options.is_standby
                && cursor.has_read_all
                && cursor.position.split_frames.is_empty()
                && handover.is_none_or(|handover| !handover.has_unverified_totals())
            {
                checkpoint.add_totals(&decoder.collector, cursor.get_offset().compute_digest());
            }
            checkpoint.encode()
        })
    }

    fn record_late_batch(&mut self, sequence: u64, from_ms: u64) -> Result<()> {
        let intake = &self.spool.intake;
        LateBatchLog::open(&intake.directory, self.options.get_extra_link_name())?.add_batch(LateBatch {
            number: (self.epoch, sequence),
            from_ms,
            oldest_segment: intake.list_segments().into_keys().next(),
        })
    }

    fn find_lost_late_ms(&mut self, lost: &std::ops::Range<BatchNumber>) -> Result<Option<u64>> {
        let intake = &self.spool.intake;
        // A standby skips the input that precedes the position of another spool.
        let resent_segment = intake
            .list_segments()
            .into_keys()
            .next()
            .filter(|_| !self.options.is_standby);
        LateBatchLog::open(&intake.directory, self.options.get_extra_link_name())?
            .find_deleted_from_ms(lost, resent_segment)
    }

    fn has_spool(&self) -> bool {
        true
    }

    fn get_pipe_spool(&self) -> Option<PipeSpool> {
        let intake = &self.spool.intake;
        let first_segment = intake.list_segments().into_keys().next().filter(|_| self.has_pipe)?;
        Some(PipeSpool {
            run_id: intake.run_id,
            first_segment: (first_segment.run_id, first_segment.index),
        })
    }

    fn create_resend_check(&self) -> Option<ResendCheck> {
        let intake = self.spool.intake.clone();
        Some(Arc::new(move |spool, position| {
            let segments = intake.list_segments();
            let (run_id, index) = spool.first_segment;
            // Segments are deleted oldest first, and never the last one that a confirmed batch has read.
            let has_position = SpoolPosition::decode(position)
                .is_ok_and(|position| position.get_last_offset().is_some() && !position.is_from_other_spool(&segments));
            segments.keys().any(|segment| segment.run_id == spool.run_id)
                && (has_position || segments.contains_key(&SpoolSegmentId { run_id, index }))
        }))
    }

    fn has_reached_barrier(&mut self, barrier_id: u64) -> bool {
        if self.inspect_decoder(|decoder, _| decoder.collector.has_pending_sets()) == Some(true) {
            // The next barrier includes the messages that make those sets decodable.
            self.barrier = None;
            return false;
        }
        let intake = &self.spool.intake;
        self.barrier.take_if(|barrier| barrier.id != barrier_id);
        let barrier = self
            .barrier
            .get_or_insert_with(|| InputBarrier::new(barrier_id, intake));
        (self.cursor.as_ref()).is_some_and(|cursor| barrier.is_reached(intake, &cursor.position))
    }

    fn is_in_earlier_run(&self) -> bool {
        let get_segment = |cursor: &SpoolCursor| match self.membership {
            Some(_) => cursor.get_offset().segment,
            None => cursor.get_read_segment(),
        };
        (self.cursor.as_ref()).is_some_and(|cursor| get_segment(cursor).run_id != self.spool.intake.run_id)
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        self.resumed_segment = None;
        let position = self.decode_position(position)?;
        self.record_saved_end(&position);
        self.share_progress(&position);
        self.release_segments(self.find_last_saved_segment(&position).unwrap_or_default())
    }

    fn finish_run(&mut self) -> Result<()> {
        match self.options.get_extra_link_name() {
            Some(link) if self.cursor.as_ref().is_some_and(|cursor| cursor.has_read_all) => self
                .spool
                .link_runs
                .lock()
                .finish_link(&self.spool.intake.directory, link),
            _ => Ok(()),
        }
    }

    fn follow_position(&mut self, position: &[u8]) -> Result<Vec<DatedQuality>> {
        let position = SpoolPosition::decode(position)?;
        if !position.is_from_other_spool(&self.spool.intake.list_segments()) {
            return Ok(Vec::new());
        }
        self.spool.intake.clear_overrun();
        self.share_progress(&position);
        let cursor = match self.cursor.take() {
            Some(mut cursor) => {
                cursor.position = position;
                cursor
            }
            None => self.open_cursor(position).with_context(|| self.describe_failure())?,
        };
        let cursor = self.cursor.insert(cursor);
        cursor.sibling_sessions = self.spool.sibling_sessions.list_sessions(&cursor.position.scope);
        let result = self.standby.discard_saved_input(cursor);
        let segment = cursor.get_read_segment();
        let losses = result.with_context(|| self.describe_failure())?;
        if losses.is_empty() {
            self.release_segments(segment)?;
        }
        Ok(losses)
    }

    fn take_missed_input(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.standby.forwarded_input)
    }

    fn lacks_input(&self) -> bool {
        (self.cursor.as_ref()).is_some_and(|cursor| cursor.position.progress.has_fillable_gaps())
    }

    fn add_forwarded_input(&mut self, mut input: &[u8]) {
        let intake = &self.spool.intake;
        while !intake.is_stopping()
            && !intake.is_spool_full.load(Ordering::Acquire)
            && let Ok(((exporter, message), rest)) = postcard::take_from_bytes::<(_, &[u8])>(input)
            && message.len() <= usize::from(u16::MAX)
        {
            intake.append_entry(&SpoolEntry::ForwardedMessage(exporter), message);
            input = rest;
        }
    }

    fn get_diagnostics(&self) -> TapDiagnostics {
        let intake = &self.spool.intake;
        let mut diagnostics = TapDiagnostics::default();
        if let Some(SpoolCursor { decoder, position, .. }) = &self.cursor {
            let group = self.spool.group.lock();
            let shared_state = self
                .membership
                .as_ref()
                .and_then(|member| group.get_member_state(member.member_id));
            let (SpoolDecoder { collector, .. }, filter) = shared_state.unwrap_or((decoder, &decoder.filter));
            diagnostics.exporters = filter.selector.list_exporters(&filter.options, &self.options.tap_name);
            diagnostics.interface_names = filter.selector.get_interface_names().clone();
            diagnostics.alarms = collector.list_alarms();
            diagnostics
                .alarms
                .extend(position.coverage_monitor.list_alarms(AlarmKind::QuietExporter));
            let rejection = filter
                .findings
                .rejection_cause
                .map(|cause| format!("records are rejected: {cause}"));
            diagnostics
                .alarms
                .extend(rejection.map(|message| (AlarmKind::AmbiguousInput, message)));
            diagnostics
                .alarms
                .extend(list_missing_exporters(intake, &position.progress));
        }
        if self.standby.is_retaining {
            let message = "the standby has input that the active tap missed while it was not listening; restart the \
                           active tap, so that the standby takes over and saves that input";
            diagnostics.alarms.push((AlarmKind::LostInput, message.to_owned()));
        }
        if self.options.get_extra_link_name().is_none() {
            diagnostics.alarms.extend(describe_refusals(intake));
            let messages = self.spool.configuration_alarms.lock().clone();
            (diagnostics.alarms).extend(messages.into_iter().map(|message| (AlarmKind::AmbiguousInput, message)));
            let mut has_segments = self.spool.may_have_quarantined_segments.lock();
            if *has_segments && let Ok(is_present) = intake.directory.has_quarantined_segments() {
                *has_segments = is_present;
            }
            if *has_segments {
                let message = format!(
                    "the files {QUARANTINE_PREFIX}* of {} have input {SKIPPED_RUN_CAUSE}; it is not sent, so check the coverage of its time, and delete the files, which otherwise expire with the log",
                    self.describe_failure()
                );
                diagnostics.alarms.push((AlarmKind::LostInput, message));
            }
            let messages = self.spool.link_runs.lock().describe_omitted_links();
            diagnostics
                .alarms
                .extend(messages.into_iter().map(|message| (AlarmKind::LostInput, message)));
            add_quiet_times(intake, &mut diagnostics);
        }
        diagnostics
    }
}
