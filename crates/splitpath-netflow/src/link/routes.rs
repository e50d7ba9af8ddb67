//! Caches what the mappings say about each path through a router, so that a record costs one look-up.

use super::activity::ActivityTable;
use super::copy_filter::Meter;
use super::findings::RowClass;
use super::mapping::LinkOptions;
use crate::observation::RouterPath;
use crate::{ExportedRun, Observation};
use hashbrown::{DefaultHashBuilder, HashMap};
use indexmap::IndexMap;
use splitpath_record::{Address, Direction, ExporterActivity, InterfaceNames};
use std::net::IpAddr;
use std::ops::Range;

const MAX_NAME_COUNT: usize = 4096;
const MAX_NAME_BYTES: usize = 128;
/// A table with this many routes is emptied.
const MAX_ROUTE_COUNT: usize = 1 << 16;
/// In runs, each of which can add a route for every record.
const SIZE_CHECK_INTERVAL: usize = 256;
const RECENT_SLOT_BITS: u32 = 10;
/// The number of routes that take as much memory as one exporter's `recent_indexes`.
const SLOTS_AS_ROUTE_COUNT: usize = 32;

/// What becomes of the records with one `RouterPath`, on the selected link.
#[derive(Clone, Default)]
pub(super) struct Route {
    pub class: RowClass,
    /// Applies if they are on the link.
    pub direction: Direction,
    /// They enter and leave by the link, so they are outbound as well.
    pub is_hairpin: bool,
    /// They are on no link, and the selected link counts them.
    pub is_filtered: bool,
    /// They state their metering point, and the selected link counts them.
    pub may_be_copy: bool,
    /// For IPv4 and IPv6, from the first record of that family.
    pub meters: [Option<Meter>; 2],
    /// Why the mappings cannot be applied to them.
    pub rejection_cause: Option<&'static str>,
    pub byte_count: u128,
}

impl Route {
    #[cold]
    pub fn new(observation: &Observation, options: &LinkOptions) -> Self {
        let mappings = match options.find_crossed_mappings(observation) {
            Ok(mappings) => mappings,
            Err(cause) => {
                return Self {
                    rejection_cause: Some(cause),
                    ..Self::default()
                };
            }
        };
        let is_selected = mappings.map(|mapping| mapping.is_some_and(|mapping| options.is_selected(mapping)));
        let class = match is_selected {
            [true, _] | [_, true] => RowClass::OnLink,
            _ if !options.has_interface(observation.exporter.map(Into::into)) => RowClass::Elsewhere,
            _ => RowClass::for_other_link(observation, mappings.map(|mapping| mapping.is_some())),
        };
        // The link that has the tap's name counts the filtered bytes, so that they are counted once.
        let is_filtered = options.extra_link_name().is_none() && matches!(mappings, [None, None]);
        Self {
            class,
            direction: if is_selected[0] { Direction::In } else { Direction::Out },
            is_hairpin: is_selected == [true; 2],
            is_filtered,
            may_be_copy: (is_filtered || class == RowClass::OnLink) && observation.metering_point.is_some(),
            ..Self::default()
        }
    }

    #[inline(always)]
    pub fn is_on_other_link(&self) -> bool {
        self.class != RowClass::OnLink && !self.is_filtered && self.rejection_cause.is_none()
    }
}

#[derive(Clone, Default)]
pub(super) struct RouteTable {
    exporters: HashMap<Option<Address>, ExporterRoutes>,
    /// That of the options for which the routes hold.
    options_digest: u64,
    open_count: usize,
    /// The bytes of the routes that are no longer cached.
    earlier_activity: ActivityTable,
    /// From the export time of the first run under these options to that of the latest one.
    counted_ms: Option<Range<u64>>,
    pub interface_names: InterfaceNames,
    name_count: usize,
}

/// The routes of one exporter.
#[derive(Clone)]
pub(super) struct ExporterRoutes {
    routes: IndexMap<RouterPath, Route, DefaultHashBuilder>,
    /// A direct-mapped cache of indexes into `routes`.
    recent_indexes: Box<[u16; 1 << RECENT_SLOT_BITS]>,
}

impl Default for ExporterRoutes {
    fn default() -> Self {
        Self {
            routes: IndexMap::default(),
            recent_indexes: Box::new([0; _]),
        }
    }
}

impl ExporterRoutes {
    #[inline(always)]
    pub fn open_route(&mut self, path: &RouterPath, create_route: impl FnOnce(&RouterPath) -> Route) -> &mut Route {
        let index = self.find_route_index(path, create_route);
        self.get_route(index)
    }

    #[inline(always)]
    pub fn get_route(&mut self, index: usize) -> &mut Route {
        &mut self.routes[index]
    }

    #[inline(always)]
    pub fn find_route_index(&mut self, path: &RouterPath, create_route: impl FnOnce(&RouterPath) -> Route) -> usize {
        let slot = (path.compute_hash() >> (u64::BITS - RECENT_SLOT_BITS)) as usize;
        let index = usize::from(self.recent_indexes[slot]);
        if (self.routes.get_index(index)).is_some_and(|(known_path, _)| known_path == path) {
            return index;
        }
        self.insert_route(path, slot, create_route)
    }

    #[cold]
    #[inline(never)]
    fn insert_route(
        &mut self,
        path: &RouterPath,
        slot: usize,
        create_route: impl FnOnce(&RouterPath) -> Route,
    ) -> usize {
        let entry = self.routes.entry(*path);
        let index = entry.index();
        self.recent_indexes[slot] = index as u16;
        entry.or_insert_with_key(create_route);
        index
    }
}

impl RouteTable {
    pub fn open_exporter(&mut self, run: &ExportedRun, options: &LinkOptions) -> &mut ExporterRoutes {
        self.open_count += 1;
        let is_full = self.open_count.is_multiple_of(SIZE_CHECK_INTERVAL)
            && self
                .exporters
                .values()
                .map(|exporter| exporter.routes.len() + SLOTS_AS_ROUTE_COUNT)
                .sum::<usize>()
                >= MAX_ROUTE_COUNT;
        if self.options_digest != options.digest {
            // The bytes so far did not go to the links that `options` name.
            *self = Self {
                options_digest: options.digest,
                interface_names: std::mem::take(&mut self.interface_names),
                name_count: self.name_count,
                ..Self::default()
            };
        } else if is_full {
            self.clear_routes();
        }
        let counted_ms = self.counted_ms.get_or_insert(run.export_ms..run.export_ms);
        counted_ms.end = counted_ms.end.max(run.export_ms);
        self.exporters.entry(run.exporter).or_default()
    }

    /// Returns the exporters and interfaces of the runs since `options` took effect.
    pub fn list_exporters(&self, options: &LinkOptions, tap_name: &str) -> Vec<ExporterActivity> {
        if self.options_digest != options.digest {
            return Vec::new();
        }
        self.sum_activity()
            .list_exporters(options, tap_name, self.counted_ms.clone(), &self.interface_names)
    }

    #[cold]
    pub fn set_interface_name(&mut self, exporter: IpAddr, index: u32, name: &[u8]) {
        let is_known = (self.interface_names.get(&exporter)).is_some_and(|names| names.contains_key(&index));
        if is_known || self.name_count < MAX_NAME_COUNT {
            let name = String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_BYTES)]);
            (self.interface_names.entry(exporter).or_default()).insert(index, name.trim_end_matches('\0').to_owned());
            self.name_count += usize::from(!is_known);
        }
    }

    #[cold]
    pub fn clear_routes(&mut self) {
        self.earlier_activity = self.sum_activity();
        self.exporters.clear();
    }

    fn sum_activity(&self) -> ActivityTable {
        let mut activity = self.earlier_activity.clone();
        for (&exporter, ExporterRoutes { routes, .. }) in &self.exporters {
            for (path, route) in routes {
                activity.add_bytes(&path.to_observation(exporter, 0), route.byte_count);
            }
        }
        activity
    }
}
