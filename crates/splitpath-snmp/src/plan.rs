//! Decides which interfaces of which routers make up each link.

use crate::config::RouterConfig;
use splitpath_netflow::InterfaceMapping;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PolledInterface {
    pub router_index: usize,
    pub snmp_index: u32,
}

/// The interfaces whose counters add up to a link's, or why there are none.
pub(crate) type LinkPlan = Result<BTreeSet<PolledInterface>, String>;

/// `mappings` have the most specific one of an index first. One without a link belongs to `tap_name`.
pub(crate) fn plan_links(
    routers: &[RouterConfig],
    mappings: &[InterfaceMapping],
    tap_name: &str,
) -> BTreeMap<String, LinkPlan> {
    let mut plans = BTreeMap::<_, LinkPlan>::new();
    for (mapping_index, mapping) in mappings.iter().enumerate() {
        let link = mapping.link().unwrap_or(tap_name);
        let plan = plans.entry(link.to_owned()).or_insert(Ok(BTreeSet::new()));
        match (plan, list_interfaces(routers, mapping, mappings, mapping_index)) {
            (Ok(interfaces), Ok(added)) => interfaces.extend(added),
            (plan, Err(cause)) => *plan = Err(format!("--interface {mapping} {cause}")),
            (Err(_), Ok(_)) => {}
        }
    }
    plans
}

/// Returns the interfaces whose counters `mapping`, which is at `mapping_index` of `mappings`, adds to its link.
fn list_interfaces(
    routers: &[RouterConfig],
    mapping: &InterfaceMapping,
    mappings: &[InterfaceMapping],
    mapping_index: usize,
) -> LinkPlan {
    let applies_to = |mapping: &InterfaceMapping, router: &RouterConfig| {
        mapping.exporter().is_none() || mapping.exporter() == router.get_exporter()
    };
    if !routers.iter().any(|router| applies_to(mapping, router)) {
        return Err("names an exporter that is no [[router]] of the SNMP configuration".to_owned());
    }
    let mut interfaces = BTreeSet::new();
    for (router_index, router) in routers
        .iter()
        .enumerate()
        .filter(|(_, router)| applies_to(mapping, router))
    {
        let shares_port = |other: &&InterfaceMapping| other.index() == mapping.index() && applies_to(other, router);
        let preceding = Vec::from_iter(mappings[..mapping_index].iter().filter(shares_port));
        let covers_mapping = |other: &&InterfaceMapping| other.vlan().is_none() || other.vlan() == mapping.vlan();
        if preceding.iter().any(covers_mapping) {
            continue;
        }
        let has_port_on_link = |other: &InterfaceMapping| other.vlan().is_none() && other.link() == mapping.link();
        let snmp_index = match mapping.vlan() {
            None => match preceding.iter().find(|other| other.link() != mapping.link()) {
                Some(other) => return Err(format!("shares its counters with --interface {other}")),
                None => mapping.index(),
            },
            Some(_) if mappings.iter().filter(shares_port).any(has_port_on_link) => continue,
            Some(vlan) => {
                let key = format!("{}.{vlan}", mapping.index());
                let cause = || {
                    format!(
                        "needs the key {key:?} in `subinterfaces` of router {}",
                        router_index + 1
                    )
                };
                *router.subinterfaces.get(&key).ok_or_else(cause)?
            }
        };
        interfaces.insert(PolledInterface {
            router_index,
            snmp_index,
        });
    }
    Ok(interfaces)
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_netflow::LinkOptions;

    const CONFIG: &str = "[[router]]\naddress = '192.0.2.1:1161'\nsubinterfaces = { '11.100' = 612 }\n\
                          [[router]]\naddress = 'r2.example'\nexporter = '192.0.2.2'";

    /// Returns the router index and SNMP index of each interface of the link `a`.
    fn plan_link(mappings: &str) -> Result<Vec<(usize, u32)>, String> {
        let mappings = Vec::from_iter(mappings.split(' ').map(|text| text.parse().unwrap()));
        let options = LinkOptions::new("a", &mappings).unwrap();
        let mut plans = plan_links(&crate::config::parse_routers(CONFIG).unwrap(), options.mappings(), "a");
        let interfaces = plans.remove("a").unwrap()?.into_iter();
        Ok(Vec::from_iter(
            interfaces.map(|interface| (interface.router_index, interface.snmp_index)),
        ))
    }

    #[test]
    fn each_counted_packet_is_in_one_polled_interface() {
        for (mappings, expected) in [
            ("11", &[(0, 11), (1, 11)][..]),
            ("11 192.0.2.2/11=b 12=b", &[(0, 11)]),
            ("192.0.2.1/11.100 192.0.2.2/12", &[(0, 612), (1, 12)]),
            ("192.0.2.1/11.100 192.0.2.1/11", &[(0, 11)]),
        ] {
            assert_eq!(plan_link(mappings).unwrap(), expected, "{mappings}");
        }
    }

    #[test]
    fn link_without_all_its_counters_is_not_polled() {
        for (mappings, expected) in [
            ("12 192.0.2.3/11", "no [[router]]"),
            ("12 11.100", "\"11.100\" in `subinterfaces` of router 2"),
            ("11 192.0.2.1/11.100=b", "shares its counters"),
        ] {
            assert!(plan_link(mappings).unwrap_err().contains(expected), "{mappings}");
        }
    }
}
