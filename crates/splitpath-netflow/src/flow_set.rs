//! Applies an exporter's options to one set of flow records, or makes the set wait for them.

use crate::element::Target;
use crate::flow::{FlowConverter, FlowDestination, Scale, SetContext};
use crate::message::ExportTime;
use crate::metadata::{Metadata, ProcessMetadata};
use crate::profile::{ExporterProfile, Warning};
use crate::sampling::{Sampling, SamplingQuery, read_metering_interface};
use crate::template::Values;

pub(crate) struct FlowSet<'a> {
    pub template_id: u16,
    pub time: ExportTime,
    pub metadata: &'a Metadata,
    pub process: &'a ProcessMetadata,
    /// The template was last sent before a possible restart of the exporter.
    pub is_unconfirmed: bool,
    pub may_wait: bool,
}

impl FlowSet<'_> {
    /// Converts the records of `values`, and adds their number to `record_count`. Returns false if it stopped at a
    /// record that has to wait.
    pub fn convert_records(
        &self,
        values: &mut Values,
        destination: &mut FlowDestination,
        profile: &mut ExporterProfile,
        record_count: &mut u32,
    ) -> bool {
        let Self { template_id, time, metadata, process, is_unconfirmed, may_wait } = *self;
        let (template, domain, boot_ms) = (values.template, destination.domain, metadata.get_boot_ms(process));
        let lacks_boot_time = metadata.is_boot_time_announced
            && boot_ms.is_none()
            && time.uptime_ms.is_none()
            && template.has_target(Target::EndUptime)
            && !template.has_target(Target::BootTime);
        if may_wait && (is_unconfirmed || lacks_boot_time) {
            return !values.read_record();
        }
        if is_unconfirmed {
            profile.raise_warning(Warning::UnconfirmedTemplate);
        }
        let stated_sampling = destination.options.get_sampling_interval().map(Sampling::from_interval);
        let has_own_sampling = Sampling::TARGETS.iter().any(|&target| template.has_target(target));
        let has_interface_rates = metadata.has_interface_rates(process);
        let context = SetContext {
            time,
            stated_exporter: process.address,
            boot_ms,
            active_timeout_ms: metadata.get_active_timeout_ms(process),
            application_names: &process.application_names,
            is_collected: false,
        };
        let mut text_buffer = vec![0; values.get_remaining_content().len()];
        let mut converter = FlowConverter::new(destination, profile, context, template, &mut text_buffer);
        // Consecutive records mostly have the same query.
        let mut cached_lookup = None;
        let mut is_complete = true;
        while values.read_record() {
            let (interface, is_egress) =
                if has_interface_rates { read_metering_interface(values) } else { (None, false) };
            let query = SamplingQuery {
                domain,
                template_id,
                sampler: values.get_integer(Target::SamplerId),
                interface,
                is_egress,
            };
            let sampling = (stated_sampling)
                .or_else(|| has_own_sampling.then(|| Sampling::from_values(values))?)
                .or_else(|| match cached_lookup {
                    Some((cached_query, sampling)) if cached_query == query => sampling,
                    _ => {
                        cached_lookup.insert((query, metadata.find_sampling(query, template, time.unix_ms, process))).1
                    }
                });
            let scale = match sampling {
                Some(sampling) => Scale { sampling, is_estimate: is_unconfirmed },
                None if may_wait => {
                    is_complete = false;
                    break;
                }
                None => {
                    converter.profile.raise_warning(Warning::UnknownSampling);
                    Scale { sampling: metadata.estimate_sampling(query), is_estimate: true }
                }
            };
            if let Err(error) = converter.convert_record(values, scale) {
                converter.reject_record(values, scale, &error);
            }
            *record_count += 1;
        }
        converter.finish();
        is_complete
    }
}
