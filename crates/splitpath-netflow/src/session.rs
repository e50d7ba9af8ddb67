//! The messages of one observation domain over one transport session.

use crate::element::Target;
use crate::flow::FlowConverter;
use crate::message::{ExportTime, FIRST_DATA_SET_ID, IPFIX_VERSION, Message, is_padding};
use crate::metadata::{Metadata, Sampling};
use crate::sequence::{RecordCounts, SequenceTracker};
use crate::template::{Template, Values};
use crate::{Defect, Output};
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

const MAX_TEMPLATE_COUNT: usize = 256;
/// The wait for sampling options that no record refers to. Some exporters send their template and never a record.
const OPTIONS_TIMEOUT_MS: u64 = 10_000;

/// Data that waits for its template or its sampling interval.
#[derive(Clone, Serialize, Deserialize)]
struct PendingSet {
    template_id: u16,
    content: Bytes,
    time: ExportTime,
    received_ms: u64,
}

impl PendingSet {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.content.len()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Session {
    pub sequence: SequenceTracker,
    pub last_received_ms: u64,
    pub pending_bytes: usize,
    templates: BTreeMap<u16, Template>,
    metadata: Metadata,
    pending_sets: VecDeque<PendingSet>,
    /// After one timeout, records of unknown sampling no longer wait. They are marked as estimates.
    has_sampling_timed_out: bool,
    /// Pending sets may be decodable. They are retried before the next flow set or expiry, not at once, so that the
    /// options records that follow a template apply to them.
    has_new_definitions: bool,
}

impl Session {
    pub fn decode_message(&mut self, mut message: Message, converter: &mut FlowConverter) -> RecordCounts {
        let mut counts = RecordCounts::default();
        if message.version == 5 {
            self.templates.entry(FIRST_DATA_SET_ID).or_insert_with(Template::create_v5);
            self.metadata.latest_sampling = Some(Sampling::from_interval(message.sampling_interval.into()));
            self.decode_data_set(FIRST_DATA_SET_ID, message.body, message.time, converter, &mut counts);
            return counts;
        }
        loop {
            let (result, content) = match message.take_set() {
                Ok(None) => return counts,
                Ok(Some((id, content))) => (self.decode_set(id, content, &message, converter, &mut counts), content),
                Err(error) => (Err(error), std::mem::take(&mut message.body)),
            };
            if let Err(error) = result {
                counts.is_incomplete = true;
                converter.output.report_defect(&Defect::from_undecodable(&format!("{error:#}"), content));
            }
        }
    }

    fn decode_set(
        &mut self,
        id: u16,
        content: &[u8],
        message: &Message,
        converter: &mut FlowConverter,
        counts: &mut RecordCounts,
    ) -> Result<()> {
        let count_definitions = |session: &Self| (session.templates.len(), session.metadata.count_samplers());
        let previous_definition_counts = count_definitions(self);
        let result = match (message.version, id) {
            (9, 0 | 1) | (IPFIX_VERSION, 2 | 3) => self.decode_template_set(id, content, converter),
            (_, FIRST_DATA_SET_ID..) => {
                if self.templates.get(&id).is_some_and(|template| !template.is_options) {
                    self.retry_pending_sets(converter);
                }
                let rest = self.decode_data_set(id, content, message.time, converter, counts);
                counts.is_incomplete |= !rest.is_empty();
                let (content, received_ms) = (Bytes::copy_from_slice(rest), self.last_received_ms);
                self.queue_set(PendingSet { template_id: id, content, time: message.time, received_ms });
                Ok(())
            }
            _ => Err(anyhow!("set id {id} is reserved")),
        };
        self.has_new_definitions |= count_definitions(self) != previous_definition_counts;
        result
    }

    fn decode_template_set(&mut self, set_id: u16, mut content: &[u8], converter: &FlowConverter) -> Result<()> {
        let (is_ipfix, is_options) = (set_id >= 2, set_id % 2 == 1);
        while let Some(&[high, low, _, _]) = content.first_chunk().filter(|_| !is_padding(content)) {
            // If the new definition is invalid, the old one must not be used for the data that follows.
            let id = u16::from_be_bytes([high, low]);
            self.templates.remove(&id);
            content = &content[2..];
            let template = Template::parse(&mut content, is_ipfix, is_options, converter.options);
            match template.with_context(|| format!("template {id} is invalid"))? {
                Some(template) => {
                    ensure!(
                        self.templates.len() < MAX_TEMPLATE_COUNT,
                        "the exporter has over {MAX_TEMPLATE_COUNT} templates"
                    );
                    self.metadata.add_template(&template);
                    self.templates.insert(id, template);
                }
                None if id == set_id => self.templates.retain(|_, template| template.is_options != is_options),
                None => {}
            }
        }
        Ok(())
    }

    /// Returns the part of `content` that has to wait.
    fn decode_data_set<'a>(
        &mut self,
        template_id: u16,
        content: &'a [u8],
        time: ExportTime,
        converter: &mut FlowConverter,
        counts: &mut RecordCounts,
    ) -> &'a [u8] {
        let Some(template) = self.templates.get(&template_id) else { return content };
        let stated_sampling =
            converter.options.sampling_interval.map(|interval| Sampling::from_interval(interval.get()));
        let mut values = Values::new(template);
        let mut unread = content;
        while unread.len() >= template.min_record_length {
            let Some(rest) = values.read_record(unread) else {
                let cause = format!("a record of template {template_id} is longer than its set");
                converter.output.report_defect(&Defect::from_undecodable(&cause, unread));
                counts.is_incomplete = true;
                break;
            };
            let (record, rest) = unread.split_at(unread.len() - rest.len());
            if template.is_options {
                self.metadata.add_options_record(&values);
                counts.options_count += 1;
            } else {
                let sampling = stated_sampling.or_else(|| self.metadata.find_sampling(&values));
                if sampling.is_none() && !self.has_sampling_timed_out {
                    return unread;
                }
                converter.convert_record(&values, record, time, &self.metadata, sampling);
                counts.flow_count += 1;
            }
            unread = rest;
        }
        &[]
    }

    fn queue_set(&mut self, set: PendingSet) {
        if !set.content.is_empty() {
            self.pending_bytes += set.get_memory_bytes();
            self.pending_sets.push_back(set);
        }
    }

    /// Returns what remains of `set`.
    fn retry_set(&mut self, set: PendingSet, converter: &mut FlowConverter) -> PendingSet {
        let rest =
            self.decode_data_set(set.template_id, &set.content, set.time, converter, &mut RecordCounts::default());
        PendingSet { content: set.content.slice_ref(rest), ..set }
    }

    /// Retries the options sets first, because the flow sets may depend on them.
    fn retry_pending_sets(&mut self, converter: &mut FlowConverter) {
        if !std::mem::take(&mut self.has_new_definitions) {
            return;
        }
        for is_options in [true, false] {
            self.pending_bytes = 0;
            for mut set in std::mem::take(&mut self.pending_sets) {
                if self.templates.get(&set.template_id).is_some_and(|template| template.is_options == is_options) {
                    set = self.retry_set(set, converter);
                }
                self.queue_set(set);
            }
        }
    }

    pub fn discard_pending_sets(&mut self, output: &mut dyn Output) {
        self.pending_bytes = 0;
        for set in self.pending_sets.drain(..) {
            output.report_defect(&Defect::from_undecodable("the set may already have been counted", &set.content));
        }
    }

    pub fn has_templates(&self) -> bool {
        !self.templates.is_empty()
    }

    pub fn get_oldest_pending_ms(&self) -> Option<u64> {
        self.pending_sets.front().map(|set| set.received_ms)
    }

    /// Returns how long the oldest pending set may wait.
    fn get_timeout_ms(&self, template_timeout_ms: u64) -> u64 {
        match self.pending_sets.front().and_then(|set| self.templates.get(&set.template_id)) {
            Some(template) if !template.has_target(Target::SamplerId) => template_timeout_ms.min(OPTIONS_TIMEOUT_MS),
            _ => template_timeout_ms,
        }
    }

    /// Stops waiting for the sets that are overdue at `now_ms`.
    pub fn expire_sets(&mut self, now_ms: u64, template_timeout_ms: u64, converter: &mut FlowConverter) {
        self.retry_pending_sets(converter);
        while let Some(received_until_ms) = now_ms.checked_sub(self.get_timeout_ms(template_timeout_ms))
            && let Some(set) = self.pending_sets.pop_front_if(|set| set.received_ms <= received_until_ms)
        {
            self.pending_bytes -= set.get_memory_bytes();
            if self.templates.contains_key(&set.template_id) {
                self.has_new_definitions |= !std::mem::replace(&mut self.has_sampling_timed_out, true);
                self.retry_set(set, converter);
            } else {
                let cause = format!("template {} did not arrive", set.template_id);
                converter.output.report_defect(&Defect::from_undecodable(&cause, &set.content));
            }
        }
    }
}
