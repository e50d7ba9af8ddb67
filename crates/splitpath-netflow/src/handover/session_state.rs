//! The part of a session that the position carries: what an exporter announces only every few minutes.

use super::session_progress::SessionProgress;
use crate::evidence::ApplicationNames;
use crate::metadata::{Metadata, ProcessMetadata};
use crate::output::report_mark;
use crate::profile::ExporterProfile;
use crate::sampling::{MAX_OPTIONS_INTERVAL_MS, SamplingTable};
use crate::session::Session;
use crate::session_table::SessionKey;
use crate::template::TemplateDefinition;
use crate::template_history::TemplateHistory;
use crate::{Collector, DomainTemplates, ExportProgress, Output};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::SourceQuality;

/// Running totals and application names are in the `DecoderCheckpoint`, because they are too large for every batch header.
#[derive(Serialize, Deserialize)]
struct SessionState {
    templates: Vec<(u16, TemplateDefinition)>,
    metadata: Metadata,
    process: ProcessMetadata,
    has_wait_timed_out: bool,
    profile: ExporterProfile,
    #[serde(with = "splitpath_record::since_v4")]
    template_history: TemplateHistory,
    /// Of the application names, or 0 if none was renamed.
    #[serde(with = "splitpath_record::since_v4")]
    names_digest: u64,
}

/// For `#[serde(with)]` on a result of `encode_session_state`. In memory it has all fields, and in an encoding those of
/// that encoding's schema version.
pub(super) mod versioned_state {
    use super::{Bytes, SessionState};
    use serde::{Deserializer, Serializer};
    use splitpath_record::{get_schema_version, since_v3, with_schema_version};

    pub fn serialize<S: Serializer>(encoded: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        since_v3::serialize(&convert_state(encoded, u8::MAX, get_schema_version()), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        since_v3::deserialize(deserializer).map(|encoded| convert_state(&encoded, get_schema_version(), u8::MAX))
    }

    fn convert_state(encoded: &Bytes, source_version: u8, target_version: u8) -> Bytes {
        if source_version == target_version {
            return encoded.clone();
        }
        with_schema_version(source_version, || postcard::from_bytes::<SessionState>(encoded))
            .ok()
            .and_then(|state| with_schema_version(target_version, || postcard::to_vec(&state)).ok())
            .map_or(Bytes::new(), Bytes::from)
    }
}

impl ExportProgress {
    /// Returns the domains that have announced a sampling rate other than 1.
    pub fn list_sampled_domains(&self) -> Vec<DomainTemplates> {
        let domains = self.sessions.iter().filter_map(|(key, session)| {
            let state: SessionState = postcard::from_bytes(&session.state).ok()?;
            let mut rates = state
                .metadata
                .sampling
                .0
                .values()
                .chain(state.process.sampling.0.values());
            let newest = session
                .sequence
                .get_newest()
                .filter(|_| rates.any(|rate| !rate.is_exact()))?;
            Some(DomainTemplates {
                domain: key.domain,
                export_ms: newest.time.unix_ms,
                definitions: state.templates.into_iter().map(|(_, definition)| definition).collect(),
            })
        });
        domains.collect()
    }
}

pub(super) fn decode_options(encoded: &[u8]) -> Option<Metadata> {
    let state = postcard::from_bytes::<SessionState>(encoded).ok()?;
    Some(state.metadata)
}

fn digest_names(names: &ApplicationNames) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_vec(names).expect("the names are serializable"))
}

/// Returns whether the `names` of a checkpoint replace those of `process`. The checkpoint can be older than the `encoded`
/// state, so after two renamings with one export time they must be the names of that state.
pub(super) fn has_newer_names(encoded: &[u8], names: &ApplicationNames, process: &ProcessMetadata) -> bool {
    postcard::from_bytes::<SessionState>(encoded).is_ok_and(|saved| {
        process.renamed_ms < saved.process.renamed_ms
            || process.renamed_ms == saved.process.renamed_ms && saved.names_digest == digest_names(names)
    })
}

pub(super) fn encode_session_state(session: &Session, process: &ProcessMetadata) -> Bytes {
    let templates = session.templates.iter();
    let state = SessionState {
        templates: Vec::from_iter(templates.map(|(&id, template)| (id, template.definition.clone()))),
        metadata: session.metadata.clone(),
        process: process.clone_without_names(),
        has_wait_timed_out: session.has_wait_timed_out,
        profile: session.profile.clone(),
        template_history: session.template_history.clone_doubts(),
        names_digest: match process.renamed_ms {
            0 => 0,
            _ => digest_names(&process.application_names),
        },
    };
    postcard::to_vec(&state).expect("a session is serializable").into()
}

/// If the `saved` copy of the export has had a gap since the session `key` last had one, replaces the saved templates and
/// rates that differ from the session's. The other collector has then missed a change, so its records since are marked.
pub(super) fn adopt_newer_announcements(
    collector: &Collector,
    key: SessionKey,
    saved: &mut SessionProgress,
    output: &mut dyn Output,
) {
    let Ok(mut state) = postcard::from_bytes::<SessionState>(&saved.state) else {
        return;
    };
    let open_gap_ms = saved
        .sequence
        .get_oldest_gap_bounds()
        .map(|[_, next]| next.time.unix_ms);
    let gap_ms = open_gap_ms.unwrap_or(state.profile.complete_since_ms);
    let session = &collector.sessions.entries[&key].session;
    if gap_ms <= session.profile.complete_since_ms {
        return;
    }
    let mut is_changed = false;
    for (id, definition) in &mut state.templates {
        // The options of the two taps can differ, so only a template that is in doubt has changed.
        if let Some(own) = session
            .templates
            .get(id)
            .filter(|_| open_gap_ms.is_some() || state.template_history.is_in_doubt(*id))
        {
            is_changed |= std::mem::replace(definition, own.definition.clone()) != own.definition;
        }
    }
    let own_tables = [
        &session.metadata.sampling,
        &collector.sessions.processes[&key.process_id].sampling,
    ];
    for (table, own_table) in [&mut state.metadata.sampling, &mut state.process.sampling]
        .into_iter()
        .zip(own_tables)
    {
        for (scope, rate) in &own_table.0 {
            is_changed |= table
                .0
                .insert(*scope, *rate)
                .is_some_and(|saved_rate| saved_rate != *rate);
        }
    }
    if is_changed {
        saved.state = postcard::to_vec(&state).expect("a session is serializable").into();
        let start_ms = state
            .template_history
            .find_earliest_doubt_ms()
            .unwrap_or(gap_ms)
            .min(gap_ms);
        if let Some(time_ms) = state
            .profile
            .estimate_event_times(start_ms..saved.get_newest_export_ms())
        {
            let cause = "the previous tap has missed the change of a template or sampling rate";
            report_mark(SourceQuality::new_mark(), cause, time_ms, output);
        }
    }
}

/// Applies the `encoded` state of another collector to the session `key`. Returns false if there is none, and the
/// session may have missed a sampling rate.
///
/// `is_process_continued` says that another domain of the exporting process has already had new messages. With
/// `keeps_own_definitions`, the session's templates have priority over the saved ones. So have its options, unless it
/// has had the later gap by `saved_export_ms`.
pub(super) fn restore_session_state(
    collector: &mut Collector,
    key: SessionKey,
    encoded: &[u8],
    is_process_continued: bool,
    keeps_own_definitions: bool,
    saved_export_ms: u64,
) -> bool {
    let first_export_ms = collector.sessions.entries[&key].identity.first_export_ms;
    let process = collector.sessions.processes.entry(key.process_id).or_default();
    let session = &mut collector.sessions.entries[&key].session;
    let Ok(saved) = postcard::from_bytes::<SessionState>(encoded) else {
        let options = &collector.settings.options;
        return key.version == 5
            || options
                .find_sampling_interval(key.to_stream(options), saved_export_ms)
                .is_some()
            || session.metadata.is_sampling_announced
            || session.metadata.first_export_ms.is_some()
            || session.profile.get_observed_duration_ms() >= MAX_OPTIONS_INTERVAL_MS;
    };
    let may_lack_options = (saved.profile.complete_since_ms.max(first_export_ms) + 1..=saved_export_ms)
        .contains(&session.profile.complete_since_ms);
    session.profile = saved.profile;
    if keeps_own_definitions && !may_lack_options {
        complete_session_state(collector, key, encoded, true);
        return true;
    }
    for (id, definition) in saved.templates {
        if !keeps_own_definitions || !session.templates.contains_key(&id) {
            session.templates.insert(id, definition.into());
        }
    }
    if !keeps_own_definitions {
        (session.template_history).restore_doubts(saved.template_history, session.templates.keys().copied());
    }
    session.has_wait_timed_out = saved.has_wait_timed_out;
    // This copy of the export can have options that the other one lacked.
    let own = std::mem::replace(&mut session.metadata, saved.metadata);
    add_missing_options(&mut session.metadata, own);
    if !is_process_continued {
        let own_process = std::mem::replace(process, saved.process);
        process.application_names = own_process.application_names;
        process.renamed_ms = process.renamed_ms.max(own_process.renamed_ms);
        add_missing_rates(&mut process.sampling, own_process.sampling);
    }
    true
}

/// Gives the session `key` the templates of the `encoded` state that it lacks, and with `includes_options` the options
/// too. Its own ones stay, because `encoded` can be from a later message.
pub(super) fn complete_session_state(
    collector: &mut Collector,
    key: SessionKey,
    encoded: &[u8],
    includes_options: bool,
) {
    let Ok(saved) = postcard::from_bytes::<SessionState>(encoded) else {
        return;
    };
    let process = collector.sessions.processes.entry(key.process_id).or_default();
    let session = &mut collector.sessions.entries[&key].session;
    for (id, definition) in saved.templates {
        session.templates.entry(id).or_insert_with(|| definition.into());
    }
    if includes_options {
        session.has_wait_timed_out |= saved.has_wait_timed_out;
        session.metadata.has_sampler_timed_out |= saved.metadata.has_sampler_timed_out;
        add_missing_options(&mut session.metadata, saved.metadata);
        process.boot_ms = process.boot_ms.or(saved.process.boot_ms);
        add_missing_rates(&mut process.sampling, saved.process.sampling);
    }
}

fn add_missing_options(metadata: &mut Metadata, other_metadata: Metadata) {
    metadata.boot_ms = metadata.boot_ms.or(other_metadata.boot_ms);
    metadata.has_application_table |= other_metadata.has_application_table;
    metadata.is_sampling_announced |= other_metadata.is_sampling_announced;
    add_missing_rates(&mut metadata.sampling, other_metadata.sampling);
}

pub(crate) fn add_missing_rates(table: &mut SamplingTable, other_table: SamplingTable) {
    for (scope, sampling) in other_table.0 {
        table.0.entry(scope).or_insert(sampling);
    }
    for (key, sampling) in other_table.1 {
        table.1.entry(key).or_insert(sampling);
    }
}
