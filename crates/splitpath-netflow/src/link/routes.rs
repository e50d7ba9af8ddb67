//! Caches what the mappings say about each path through a router, so that a record costs one look-up.

use super::activity::ActivityTable;
use super::copy_filter::{CopyFilter, Meter};
use super::findings::RowClass;
use super::mapping::LinkOptions;
use crate::Observation;
use crate::observation::RouterPath;
use hashbrown::HashMap;
use splitpath_record::Address;

/// A table with this many routes is emptied.
const MAX_ROUTE_COUNT: usize = 1 << 16;

/// What becomes of the records with one `RouterPath`, on the selected link.
#[derive(Clone, Default)]
pub(super) struct Route {
    /// Whether they are inbound, and whether they are outbound.
    pub is_selected: [bool; 2],
    pub class: RowClass,
    /// They are on no link, and the selected link counts them.
    pub is_filtered: bool,
    pub meter: Option<Meter>,
    /// Why the mappings cannot be applied to them.
    pub rejection_cause: Option<&'static str>,
    pub byte_count: u128,
}

impl Route {
    #[cold]
    pub fn new(observation: &Observation, options: &LinkOptions, copy_filter: &mut CopyFilter) -> Self {
        let mappings = match options.find_mappings(observation) {
            Ok([ingress, egress]) => [ingress, egress.filter(|_| !observation.is_dropped)],
            Err(cause) => {
                return Self {
                    rejection_cause: Some(cause),
                    ..Self::default()
                };
            }
        };
        let is_selected = mappings.map(|mapping| mapping.is_some_and(|mapping| options.is_selected(mapping)));
        let indexes = [
            observation.ingress_interface,
            observation.egress_interface.filter(|_| !observation.is_dropped),
        ];
        let has_unknown_side = (0..2).any(|side| indexes[side] == Some(0) && mappings[side].is_none());
        let class = match is_selected {
            [false, false] if has_unknown_side && options.has_interface(observation.exporter.map(Into::into)) => {
                RowClass::Unknown
            }
            [false, false] => RowClass::Elsewhere,
            _ => RowClass::OnLink,
        };
        // The link that has the tap's name counts the filtered bytes, so that they are counted once.
        let is_filtered = options.extra_link_name().is_none() && matches!(mappings, [None, None]);
        let meter = (is_filtered || class == RowClass::OnLink).then(|| copy_filter.find_meter(observation));
        Self {
            is_selected,
            class,
            is_filtered,
            meter: meter.flatten(),
            ..Self::default()
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct RouteTable {
    exporters: HashMap<Option<Address>, HashMap<RouterPath, Route>>,
    route_count: usize,
    /// That of the options for which the routes hold.
    options_digest: u64,
    /// The bytes of the routes that are no longer cached.
    earlier_activity: ActivityTable,
}

/// The routes of one exporter.
pub(super) struct ExporterRoutes<'a> {
    routes: &'a mut HashMap<RouterPath, Route>,
    route_count: &'a mut usize,
}

impl ExporterRoutes<'_> {
    #[inline(always)]
    pub fn open_route(&mut self, path: RouterPath, create_route: impl FnOnce() -> Route) -> &mut Route {
        self.routes.entry(path).or_insert_with(|| {
            *self.route_count += 1;
            create_route()
        })
    }
}

impl RouteTable {
    pub fn open_exporter(&mut self, exporter: Option<Address>, options: &LinkOptions) -> ExporterRoutes<'_> {
        if std::mem::replace(&mut self.options_digest, options.digest) != options.digest
            || self.route_count >= MAX_ROUTE_COUNT
        {
            self.clear_routes();
        }
        ExporterRoutes {
            routes: self.exporters.entry(exporter).or_default(),
            route_count: &mut self.route_count,
        }
    }

    #[cold]
    pub fn clear_routes(&mut self) {
        self.earlier_activity = self.sum_activity();
        self.exporters.clear();
        self.route_count = 0;
    }

    pub fn sum_activity(&self) -> ActivityTable {
        let mut activity = self.earlier_activity.clone();
        for (&exporter, routes) in &self.exporters {
            for (path, route) in routes {
                activity.add_bytes(&path.to_observation(exporter, 0), route.byte_count);
            }
        }
        activity
    }
}
