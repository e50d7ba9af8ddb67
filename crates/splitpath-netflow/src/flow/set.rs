//! Applies an exporter's options to one set of flow records, or makes the set wait for them.

use super::columns::Scale;
use super::converter::{FlowConverter, FlowDestination, SetContext};
use crate::element::Target;
use crate::evidence::hash_application_id;
use crate::message::ExportTime;
use crate::metadata::{Metadata, ProcessMetadata};
use crate::profile::ExporterProfile;
use crate::sampling::{Sampling, SamplingQuery, SamplingScope, read_exporter, read_metering_interface};
use crate::values::{RowChunk, SetReader, Values};
use crate::warning::Warning;

pub(crate) struct FlowSet<'a> {
    pub template_id: u16,
    pub time: ExportTime,
    pub metadata: &'a Metadata,
    pub process: &'a ProcessMetadata,
    /// The template was last sent before a possible restart of the exporter.
    pub is_unconfirmed: bool,
    pub may_wait: bool,
    /// The set was saved before its boot time was known.
    pub ignores_boot_time: bool,
}

impl FlowSet<'_> {
    /// Converts the rows of `reader`. If it stops at a row that has to wait, returns that row's offset.
    pub fn convert_records(
        &self,
        reader: &mut SetReader,
        destination: &mut FlowDestination,
        profile: &mut ExporterProfile,
    ) -> Option<usize> {
        let Self {
            time,
            metadata,
            process,
            is_unconfirmed,
            may_wait,
            ..
        } = *self;
        let template = reader.template;
        let boot_ms = metadata.get_boot_ms(process).filter(|_| !self.ignores_boot_time);
        let lacks_boot_time = metadata.is_boot_time_announced
            && boot_ms.is_none()
            && !self.ignores_boot_time
            && time.uptime_ms.is_none()
            && template.has_target(Target::EndUptime)
            && !template.has_target(Target::BootTime);
        if may_wait && (is_unconfirmed || lacks_boot_time) {
            return reader.read_chunk().then_some(0);
        }
        if is_unconfirmed {
            profile.raise_warning(Warning::UnconfirmedTemplate);
        }

        let context = SetContext {
            time,
            stated_exporter: process.address,
            boot_ms,
            loss_end_ms: metadata.find_loss_end_ms(time.unix_ms),
            latest_skip_ms: metadata.latest_skip_ms,
            active_timeout_ms: metadata.get_active_timeout_ms(self.template_id, process),
            application_names: &process.application_names,
            is_collected: false,
            type_of_service: 0,
        };
        let has_own_rates = Sampling::TARGETS.iter().any(|&target| template.has_target(target));
        let has_interface_rates = metadata.has_interface_rates(process);
        let has_selectors = template.has_target(Target::SamplerId)
            || template.has_target(Target::ExporterAddress)
            || metadata.needs_application_names(template);
        let mut converter = FlowConverter {
            destination,
            profile,
            context,
        };
        while reader.read_chunk() {
            let chunk = reader.get_chunk();
            let common_scale;
            let row_scales;
            let mut waiting_offset = None;
            let scales = if has_own_rates || has_interface_rates || has_selectors {
                row_scales = self.find_row_scales(&chunk, has_own_rates, has_interface_rates, &mut converter);
                waiting_offset = chunk.iter_rows().nth(row_scales.len()).map(Values::get_offset);
                reader.truncate_chunk(row_scales.len());
                &row_scales[..]
            } else {
                common_scale = self.find_scale(chunk.get_row(0), self.create_query(&converter), None, &mut converter);
                if common_scale.is_none() {
                    return Some(0);
                }
                common_scale.as_slice()
            };
            converter
                .convert_chunk(reader, scales)
                .expect("only a collected row gives an error");
            if waiting_offset.is_some() {
                return waiting_offset;
            }
        }
        None
    }

    fn create_query(&self, converter: &FlowConverter) -> SamplingQuery {
        SamplingQuery {
            domain: converter.destination.domain,
            template_id: self.template_id,
            sampler: None,
            interface: None,
            is_egress: false,
            exporter: None,
        }
    }

    /// Returns the scale of each row before the first one that has to wait.
    #[inline(never)]
    fn find_row_scales(
        &self,
        chunk: &RowChunk,
        has_own_rates: bool,
        has_interface_rates: bool,
        converter: &mut FlowConverter,
    ) -> Vec<Scale> {
        let mut query = self.create_query(converter);
        // Consecutive rows mostly have the same query.
        let mut cached = None;
        let needs_names = self.metadata.needs_application_names(chunk.template);
        let find_row_scale = |values: Values| {
            if needs_names && self.has_unknown_application(values) {
                // A table can lack an id for good, so only its first arrival is awaited.
                if !self.metadata.has_application_timed_out && self.process.application_names.is_empty() {
                    return None;
                }
                converter.profile.raise_warning(Warning::UnknownApplication);
            }
            query.sampler = values.get_integer(Target::SamplerId);
            query.exporter = read_exporter(values, Target::ExporterAddress);
            if has_interface_rates {
                (query.interface, query.is_egress) = read_metering_interface(values);
            }
            let key = (query, has_own_rates.then(|| Sampling::from_values(values)).flatten());
            if cached.is_none_or(|(cached_key, _)| cached_key != key) {
                cached = Some((key, self.find_scale(values, query, key.1, converter)?));
            }
            cached.map(|(_, scale)| scale)
        };
        let mut scales = Vec::with_capacity(chunk.row_count());
        scales.extend(chunk.iter_rows().map_while(find_row_scale));
        scales
    }

    /// The selector 0, which ends an id, stands for no application (RFC 6759).
    fn has_unknown_application(&self, values: Values) -> bool {
        let id = values.get_bytes(Target::ApplicationId);
        id.iter().rev().take(3).any(|&byte| byte != 0)
            && !self.process.application_names.contains_key(&hash_application_id(id))
    }

    /// Returns `None` if the row `values` has to wait for its sampling rate.
    #[inline(always)]
    fn find_scale(
        &self,
        values: Values,
        query: SamplingQuery,
        own_sampling: Option<Sampling>,
        converter: &mut FlowConverter,
    ) -> Option<Scale> {
        let FlowConverter {
            destination, profile, ..
        } = converter;
        let stated_sampling = destination
            .find_sampling_interval(self.time.unix_ms)
            .map(Sampling::from_interval);
        let current_rate = (own_sampling.is_none())
            .then(|| self.find_current_rate(query, stated_sampling.is_some(), profile))
            .flatten();
        let announced = own_sampling.or(current_rate.map(|(rate, _)| rate));
        let may_wait = match query.sampler {
            Some(1..) => !self.metadata.has_sampler_timed_out,
            // A single router can state one address in its options and another in its records.
            _ if self
                .metadata
                .sampling
                .1
                .keys()
                .map(|key| key.0)
                .eq([SamplingScope::All]) =>
            {
                false
            }
            _ => self.may_wait,
        };
        let (sampling, warning) = match (stated_sampling, announced.map(Sampling::check_plausibility)) {
            (Some(stated), Some((sampling, None))) if !stated.has_same_ratio(sampling) => {
                (stated, Some(Warning::ContradictedSampling))
            }
            (Some(stated), Some((sampling, warning @ Some(cause))))
                if stated.is_exact() && (!sampling.is_exact() || cause == Warning::UnsupportedSampling) =>
            {
                (stated, warning)
            }
            (Some(stated), _) => (stated, None),
            (None, Some((sampling, None)))
                if own_sampling.is_none()
                    && query.sampler.unwrap_or(0) == 0
                    && self.metadata.has_other_meter_rate(sampling) =>
            {
                (sampling, Some(Warning::UnknownSampling))
            }
            (None, Some(checked)) => checked,
            (None, None)
                if !self
                    .metadata
                    .may_be_sampled(query, values.template, self.time.unix_ms, self.process) =>
            {
                (Sampling::NONE, None)
            }
            (None, None) if may_wait => return None,
            (None, None) => (self.metadata.estimate_sampling(query), Some(Warning::UnknownSampling)),
        };
        let is_expired = current_rate.is_some_and(|(_, is_expired)| is_expired);
        // The statement of a declared rate marks its records if the declaration is corrected.
        if destination.options.sampling_interval.is_none()
            && (warning.is_some() || is_expired || stated_sampling.is_some())
        {
            destination.assume(sampling.to_assumption(), self.time.unix_ms);
        } else if current_rate.is_some() && stated_sampling.is_none() {
            profile.announced_rate_used_ms = profile.announced_rate_used_ms.max(self.time.unix_ms);
        }
        if stated_sampling.is_none() {
            destination.assume(sampling.to_applied_interval(announced.is_some()), self.time.unix_ms);
        }
        let is_estimate = self.is_unconfirmed || warning.is_some();
        warning.into_iter().for_each(|warning| profile.raise_warning(warning));
        let is_declared = stated_sampling.is_some() && destination.options.sampling_interval.is_none();
        if !is_estimate && sampling.is_exact() && own_sampling.is_none() && !is_declared {
            profile.exact_periods.add_export(query, self.time.unix_ms);
        }
        Some(Scale { sampling, is_estimate })
    }

    /// Returns the announced rate of `query`, and whether it is in doubt because an announcement has expired.
    #[inline(always)]
    fn find_current_rate(
        &self,
        query: SamplingQuery,
        has_stated_rate: bool,
        profile: &mut ExporterProfile,
    ) -> Option<(Sampling, bool)> {
        let rate = self.metadata.find_announced_rate(query, self.process)?;
        let expiry = self.metadata.find_expiry(query, self.process);
        match expiry.filter(|(export_ms, _)| export_ms.start <= self.time.unix_ms) {
            None => Some((rate, false)),
            Some((_, wider_rate)) if has_stated_rate => Some((wider_rate?, false)),
            Some((_, wider_rate)) if wider_rate.unwrap_or(Sampling::NONE).has_same_ratio(rate) => Some((rate, false)),
            Some((export_ms, wider_rate)) => {
                if !profile.expired_rates.contains(&(export_ms.clone(), rate)) {
                    profile.expired_rates.push((export_ms, rate));
                }
                profile.raise_warning(Warning::UnknownSampling);
                Some((wider_rate.unwrap_or(rate), true))
            }
        }
    }
}
