//! The invented services of a trace and the rules that recognise them. Names and addresses are from reserved ranges.

use crate::TraceSettings;
use crate::profiles::{MIX_COUNT, Mix, PROFILES, Profile, ServiceIdentity};
use crate::random::Random;
use crate::servers::{PREFIX_COUNT, SERVERS_PER_SERVICE, ServerAddresses};
use std::sync::Arc;

/// An index into [`ServiceCatalog::labels`].
pub(crate) type LabelIndex = u8;
pub(crate) const ONE_SIDED_LABEL: LabelIndex = 0;
pub(crate) const OVERLOAD_LABEL: LabelIndex = 1;
pub(crate) const OTHER_LABEL: LabelIndex = 2;

const HOST_NAMES: [&str; 8] = [
    "www",
    "api",
    "cdn",
    "static",
    "edge-1.eu",
    "edge-2.us",
    "edge-3.asia",
    "telemetry",
];

pub(crate) struct SyntheticService {
    pub profile: Arc<Profile>,
    pub label: LabelIndex,
    /// The number of the service's first server.
    pub first_server: u32,
    application: String,
    has_regex_rule: bool,
    /// Empty strings unless the service is identified by name.
    names: [Box<str>; HOST_NAMES.len()],
}

impl SyntheticService {
    #[inline]
    pub fn draw_name(&self, random: &mut Random) -> &[u8] {
        self.names[random.draw_zipf(HOST_NAMES.len() as u32) as usize].as_bytes()
    }

    fn format_rule(&self, addresses: ServerAddresses) -> Option<String> {
        let Self {
            profile,
            application,
            first_server,
            ..
        } = self;
        let identity = match profile.identity {
            ServiceIdentity::Name if self.has_regex_rule => {
                format!("server_name_regex = ['^([a-z0-9-]+\\.)+{application}\\.(example|test)$']\n")
            }
            ServiceIdentity::Name => format!("server_name = [\"{application}.example\"]\n"),
            ServiceIdentity::Prefix => {
                format!(
                    "server_prefix = {:?}\n",
                    addresses.format_service_prefixes(*first_server)
                )
            }
            ServiceIdentity::Conditions => String::new(),
            ServiceIdentity::Unknown => return None,
        };
        let Profile { label, conditions, .. } = **profile;
        let rule = format!("[[rule]]\nlabel = \"{label}\"\napplication = \"{application}\"\n{identity}{conditions}");
        Some(format!("{}\n", rule.trim_end()))
    }
}

/// The services of one profile, as indexes into the catalog.
#[derive(Clone, Copy)]
struct ServiceRange {
    first_index: u32,
    count: u32,
}

pub(crate) struct ServiceCatalog {
    pub labels: Vec<&'static str>,
    pub addresses: ServerAddresses,
    services: Vec<SyntheticService>,
    /// For each mix, each profile's services, repeated as often as its weight.
    weighted_profiles: [Vec<ServiceRange>; MIX_COUNT],
}

impl ServiceCatalog {
    pub fn new(settings: &TraceSettings) -> Self {
        let has_many_services =
            |profile: &Profile| matches!(profile.identity, ServiceIdentity::Name | ServiceIdentity::Prefix);
        let family_count = PROFILES.iter().filter(|profile| has_many_services(profile)).count() as u32;
        let mut labels = vec!["unclassified-one-sided", "unclassified-overload", "other"];
        let mut services = Vec::new();
        let mut weighted_profiles: [Vec<ServiceRange>; MIX_COUNT] = Default::default();
        let mut prefix_count = 0;
        let mut random = Random::new(settings.seed, 1);
        for profile in &PROFILES {
            let profile = &Arc::new(profile.adapt_to_exporter(settings.exporter_style));
            let label = labels
                .iter()
                .position(|&label| label == profile.label)
                .unwrap_or_else(|| {
                    labels.push(profile.label);
                    labels.len() - 1
                }) as LabelIndex;
            let count = if has_many_services(profile) {
                settings.service_count.div_ceil(family_count)
            } else {
                1
            };
            let range = ServiceRange {
                first_index: services.len() as u32,
                count,
            };
            for (ranges, weight) in weighted_profiles.iter_mut().zip(profile.weights) {
                ranges.extend(std::iter::repeat_n(range, weight.into()));
            }
            for number in 1..=count {
                let stem = profile.stem;
                let application = if has_many_services(profile) {
                    format!("{stem}{number}")
                } else {
                    stem.to_owned()
                };
                let network = if profile.identity == ServiceIdentity::Prefix {
                    prefix_count += 1;
                    prefix_count
                } else {
                    PREFIX_COUNT + random.draw_below(PREFIX_COUNT.into()) as u32
                };
                let names = HOST_NAMES.map(|host| match profile.identity {
                    ServiceIdentity::Name => format!("{host}.{application}.example").into(),
                    _ => Box::default(),
                });
                let has_regex_rule = random.draw_bool(settings.regex_share);
                let first_server = network * SERVERS_PER_SERVICE;
                services.push(SyntheticService {
                    profile: profile.clone(),
                    label,
                    first_server,
                    application,
                    has_regex_rule,
                    names,
                });
            }
        }
        Self {
            labels,
            addresses: ServerAddresses::new(settings),
            services,
            weighted_profiles,
        }
    }

    #[inline]
    pub fn draw_service(&self, mix: Mix, random: &mut Random) -> &SyntheticService {
        let ranges = &self.weighted_profiles[mix as usize];
        let range = ranges[random.draw_below(ranges.len() as u64) as usize];
        &self.services[(range.first_index + random.draw_zipf(range.count)) as usize]
    }

    pub fn format_rules(&self) -> String {
        self.services
            .iter()
            .filter_map(|service| service.format_rule(self.addresses))
            .collect::<Vec<_>>()
            .join("\n")
    }
}
