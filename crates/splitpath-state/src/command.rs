//! The commands of the state machine, and their dispatch.

use super::{
    ClusterState, Rejection, archive, billing, credentials, documents, initialization, links, membership, processing,
    recovery, requests, settings, stream_changes, streams,
};
use crate::effect::Effect;
use serde::{Deserialize, Serialize};
use splitpath_record::LinkSettings;
use splitpath_record::time::HOUR_MS;
use splitpath_record::{ClusterVersion, NEWEST_CLUSTER_VERSION, OLDEST_STORED_VERSION};
use std::collections::BTreeSet;

/// Of the capacities and outages in the link settings together.
const MAX_LINK_PERIOD_COUNT: usize = 1 << 18;

/// A change of the [`ClusterState`]. Proposals are retried, so a command can be applied again at any later time.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "few commands exist at a time")]
pub enum Command {
    Initialize(settings::Initialization),
    /// Initializes the cluster with the snapshot of a converted state.
    InstallState(bytes::Bytes),
    RaiseClusterVersion(ClusterVersion),
    Membership(membership::MembershipCommand),
    Streams(streams::StreamsCommand),
    Processing(processing::ProcessingCommand),
    Archive(archive::ArchiveCommand),
    Credentials(credentials::CredentialsCommand),
    /// Exists only at cluster version 2.
    SetLinks(LinkSettings),
    WriteBilling(billing::BillingWrite),
    ChangeLinks(links::LinksChange),
    ArchiveDocuments(documents::ArchivedDocuments),
    Request(requests::RequestCommand),
    /// The first command after a restore or a forced quorum.
    RecordRecovery {
        source: recovery::RecoverySource,
        wall_time_ms: u64,
    },
    /// The last recovery took place at `wall_time_ms`. A slow clock has dated it at the earlier `recorded_ms`.
    /// Only 0.4.0 proposes this. It remains for the logs that that release has written.
    CorrectRecoveryTime {
        recorded_ms: u64,
        wall_time_ms: u64,
    },
    Proof(super::proof::ProofCommand),
    /// Replaces the document [`documents::COUNTERS_KEY`].
    WriteCounters(bytes::Bytes),
    /// Has no effect if the cluster has a digest secret.
    SetDigestSecret([u8; 16]),
    ObjectStore(super::object_store::ObjectStoreCommand),
    /// Follows the `RecordRecovery` of a backup that `node` has restored. `restore_id` is random.
    SeparateFromOriginal {
        restore_id: u64,
        node: splitpath_record::NodeId,
    },
}

impl Command {
    /// Returns the cluster version from which the command is accepted. A new or changed command names its own here.
    pub fn get_required_version(&self) -> ClusterVersion {
        match self {
            Self::Initialize(_) => NEWEST_CLUSTER_VERSION,
            Self::Request(_) | Self::Streams(streams::StreamsCommand::AnnounceMarks { .. }) => 4,
            Self::Streams(streams::StreamsCommand::CommitDecoderCheckpoint { .. }) => 4,
            Self::Streams(streams::StreamsCommand::ExtendRestoreMarks { .. }) => 4,
            Self::Proof(_) => 5,
            Self::WriteCounters(_) | Self::SetDigestSecret(_) => 5,
            Self::Processing(processing::ProcessingCommand::Manifest(_)) => 5,
            Self::Processing(processing::ProcessingCommand::ChangeNetworks(_)) => 5,
            Self::ObjectStore(super::object_store::ObjectStoreCommand::EndInheritedRetention) => 6,
            Self::ObjectStore(_) => 5,
            Self::SeparateFromOriginal { .. } => 6,
            Self::CorrectRecoveryTime { .. } => 4,
            Self::Streams(streams::StreamsCommand::SetFirstLink { .. }) => 5,
            Self::Streams(streams::StreamsCommand::SetPipeSpool { .. }) => 5,
            Self::Processing(processing::ProcessingCommand::ReportLosses(_)) => 5,
            Self::Processing(processing::ProcessingCommand::Move(_)) => 5,
            Self::Processing(processing::ProcessingCommand::SetLogRetention { .. }) => 6,
            Self::Processing(processing::ProcessingCommand::StartCorrection(
                processing::CorrectionScope::WithdrawalsFrom(_),
            )) => 5,
            Self::RecordRecovery { .. } | Self::Streams(streams::StreamsCommand::AnnounceLateRecords { .. }) => 4,
            Self::Processing(processing::ProcessingCommand::StartCorrection(processing::CorrectionScope::Masks)) => 4,
            Self::Streams(
                streams::StreamsCommand::ReserveTimes { .. } | streams::StreamsCommand::RequestLedgerRelease { .. },
            ) => 4,
            Self::Processing(
                processing::ProcessingCommand::CancelCorrectionInSteps { .. }
                | processing::ProcessingCommand::DiscardCorrection { .. },
            ) => 4,
            Self::Processing(command) if command.needs_version_3() => 3,
            Self::ChangeLinks(change) => links::get_document_version(&change.difference),
            Self::ArchiveDocuments(_)
            | Self::Streams(streams::StreamsCommand::Pause { .. } | streams::StreamsCommand::Continue { .. }) => 3,
            Self::Membership(membership::MembershipCommand::SetSlowdowns(_)) => 6,
            Self::Membership(
                membership::MembershipCommand::SetDedicatedVoters(_)
                | membership::MembershipCommand::SetTapLoads(_)
                | membership::MembershipCommand::RegisterAll(_),
            ) => 3,
            _ => OLDEST_STORED_VERSION,
        }
    }
}

impl ClusterState {
    /// Checks the limits and names of `settings`, as if `new_links` were registered.
    pub fn check_link_settings(&self, settings: &LinkSettings, new_links: &[String]) -> Result<(), Rejection> {
        let tap_names = BTreeSet::from_iter(
            self.streams
                .taps
                .values()
                .map(|tap| &tap.name)
                .chain(new_links)
                .map(String::as_str),
        );
        (settings.check_names(MAX_LINK_PERIOD_COUNT, |name| tap_names.contains(name)))
            .map_err(|error| Rejection::Invalid(error.to_string()))
    }

    /// Returns the command that replaces the `current` link settings by `next`, whose version must follow theirs.
    pub fn create_links_command(&self, current: &LinkSettings, next: LinkSettings) -> Result<Command, Rejection> {
        for name in next.groups.keys().filter(|name| !current.groups.contains_key(*name)) {
            splitpath_record::check_path_segment(name).map_err(|error| Rejection::Invalid(error.to_string()))?;
        }
        if self.cluster_version < 5
            && !(next.exporters.is_empty() && next.inputs.is_empty() && next.counter_tolerances.is_empty())
        {
            return Err(Rejection::Invalid(
                "exporter profiles and counter tolerances need cluster version 5; run `splitpath nodes finish-upgrade` first".into(),
            ));
        }
        self.check_link_settings(&next, &[])?;
        links::check_next_version(current.version, next.version)?;
        Ok(Command::ChangeLinks(links::LinksChange {
            expected_version: current.version,
            difference: LinkSettings {
                version: self.get_next_links_version(),
                ..next.compute_difference(current)
            },
        }))
    }

    /// Applies `command`. Raft restores the earlier state after a rejection, so commands are atomic.
    pub fn apply_command(&mut self, command: Command) -> Result<(), Rejection> {
        let was_frozen = processing::is_assignment_frozen(self);
        match command {
            Command::Initialize(initialization) => initialization::initialize_cluster(self, initialization),
            Command::InstallState(_) if self.is_initialized() => {
                Err(Rejection::Invalid("the state is already installed".into()))
            }
            Command::InstallState(snapshot) => Self::decode_snapshot(&snapshot)
                .map(|state| *self = state)
                .map_err(|error| Rejection::Invalid(error.to_string())),
            _ if !self.is_initialized() => Err(Rejection::Invalid("the cluster is not initialized".into())),
            command => self.dispatch_command(command),
        }?;
        // The update fails only while no node is up.
        if was_frozen && !processing::is_assignment_frozen(self) {
            _ = self.update_assignment(false);
        }
        if Effect::Documents.applies_at(self.cluster_version) {
            self.move_content_to_documents();
        }
        self.version += 1;
        Ok(())
    }

    fn update_assignment(&mut self, is_frozen: bool) -> Result<(), Rejection> {
        let moved = self.membership.update_assignment(is_frozen)?;
        if Effect::Takeovers.applies_at(self.cluster_version) {
            let live = &mut self.processing.live;
            live.moved_partitions = live.moved_partitions.union(&moved);
        }
        processing::reassign_pending(self);
        Ok(())
    }

    /// Requires an initialized state, and leaves its `version` unchanged.
    pub(super) fn dispatch_command(&mut self, command: Command) -> Result<(), Rejection> {
        match command {
            Command::Initialize(_) | Command::InstallState(_) => {
                Err(Rejection::Invalid("a request cannot initialize the cluster".into()))
            }
            Command::Request(request) => self.apply_request(request),
            Command::RaiseClusterVersion(version) => {
                if self.cluster_version < 3 && version >= 3 {
                    for (&tap, registration) in &mut self.streams.taps {
                        registration
                            .ledger
                            .add_unrecorded_loss(self.processing.released.has_batches(tap));
                    }
                    self.compact_history();
                }
                if self.cluster_version < 4 && version >= 4 {
                    // The state does not tell which withdrawals precede a raise to version 3.
                    for registration in self.streams.taps.values_mut() {
                        registration.ledger.presume_refilled_withdrawals();
                    }
                    processing::replay_legacy_log(self);
                    self.report_legacy_losses();
                } else if self.cluster_version < 5 && version >= 5 {
                    // The replay of 0.4.0 may have kept cells of 0.1.0 in the floor's interval.
                    processing::replay_legacy_log(self);
                }
                let reaches_version_5 = self.cluster_version < 5 && version >= 5;
                if reaches_version_5 {
                    self.start_proofs();
                }
                self.cluster_version = self.cluster_version.max(version);
                if reaches_version_5 {
                    self.request_restore_confirmation(Vec::from_iter(self.streams.taps.keys().copied()));
                }
                Ok(())
            }
            Command::Membership(command) => {
                let is_frozen = processing::is_assignment_frozen(self);
                match Effect::DisplacedMembers.applies_at(self.cluster_version) {
                    true => self.membership.apply_keeping_displaced_members(command)?,
                    false => self.membership.change_members(command)?,
                }
                self.update_assignment(is_frozen)
            }
            Command::Streams(command) => stream_changes::apply_command(self, command),
            Command::Processing(command) => processing::apply_command(self, command),
            Command::RecordRecovery { source, wall_time_ms } => {
                self.record_recovery(source, wall_time_ms);
                Ok(())
            }
            Command::SeparateFromOriginal { restore_id, node } => {
                self.separate_from_original(restore_id, node);
                Ok(())
            }
            Command::CorrectRecoveryTime {
                recorded_ms,
                wall_time_ms,
            } => {
                self.correct_recovery_time(recorded_ms, wall_time_ms);
                Ok(())
            }
            Command::Proof(command) => self.apply_proof_command(command),
            Command::WriteCounters(content) => {
                self.documents.insert(documents::COUNTERS_KEY.to_owned(), content);
                Ok(())
            }
            Command::SetDigestSecret(secret) => {
                self.settings.digest_secret.get_or_insert(secret);
                let next_hour_ms = self.processing.counted_until_ms.next_multiple_of(HOUR_MS);
                self.processing.rules.dimensions_from_ms.get_or_insert(next_hour_ms);
                Ok(())
            }
            Command::ObjectStore(command) => self.apply_object_store_command(command),
            Command::Archive(command) => self.archive.apply_command(command),
            Command::Credentials(command) => self.credentials.apply_command(command),
            Command::ChangeLinks(change) => self.links.apply_change(change, &mut self.documents),
            Command::ArchiveDocuments(archived) => Ok(self.documents.remove_archived(archived)?),
            Command::SetLinks(_) if Effect::Documents.applies_at(self.cluster_version) => Err(Rejection::Invalid(
                "the cluster was upgraded meanwhile; repeat the command".into(),
            )),
            Command::SetLinks(settings) => self.links.set_settings(settings, &self.streams),
            Command::WriteBilling(write) => self.billing.apply_write(write, self.cluster_version),
        }
    }
}
