//! Reads an interface's objects of IF-MIB (RFC 2863) from a router.

use crate::config::RouterConfig;
use crate::reading::Reading;
use anyhow::{Context, Result, ensure};
use async_snmp::{Auth, Client, Oid, Retry, UdpHandle, Value};
use splitpath_netflow::LinkOptions;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_COUNT: u32 = 2;
const SYSTEM_UPTIME: &[u32] = &[1, 3, 6, 1, 2, 1, 1, 3, 0];
const INTERFACE_ENTRY: &[u32] = &[1, 3, 6, 1, 2, 1, 2, 2, 1];
const EXTENSION_ENTRY: &[u32] = &[1, 3, 6, 1, 2, 1, 31, 1, 1, 1];
/// `ifDescr` and `ifOperStatus`.
const INTERFACE_COLUMNS: [u32; 2] = [2, 8];
/// `ifName`, `ifCounterDiscontinuityTime`, and for each direction the octets and the unicast, multicast and broadcast
/// packets.
const EXTENSION_COLUMNS: [u32; 10] = [1, 19, 6, 7, 8, 9, 10, 11, 12, 13];
/// The `ifOperStatus` of an interface whose hardware is missing.
const NOT_PRESENT: i32 = 6;
/// The `ifOperStatus` values down, dormant and lowerLayerDown.
const DOWN_STATES: [i32; 3] = [2, 5, 7];

pub(crate) struct Router {
    pub address: String,
    auth: Auth,
}

/// Lasts for one poll, so that a changed name or a restarted SNMPv3 engine is found again.
pub(crate) struct Session(Client<UdpHandle>);

impl Router {
    pub fn new(config: &RouterConfig) -> Result<Self> {
        Ok(Self {
            address: config.address.clone(),
            auth: config
                .build_auth()
                .with_context(|| format!("router {}", config.address))?,
        })
    }

    pub async fn open_session(&self) -> Result<Session> {
        let builder = Client::builder(&self.address, self.auth.clone())
            .request_timeout(REQUEST_TIMEOUT)
            .retry(Retry::fixed(RETRY_COUNT, Duration::ZERO)?);
        Ok(Session(builder.connect().await?))
    }
}

impl Session {
    /// The caller sets the result's `time_ms`.
    pub async fn read_interface(&self, snmp_index: u32, options: &LinkOptions) -> Result<Reading> {
        let create_oid = |entry: &[u32], column| Oid::from_slice(&[entry, &[column, snmp_index]].concat());
        let mut oids = vec![Oid::from_slice(SYSTEM_UPTIME)];
        oids.extend(INTERFACE_COLUMNS.map(|column| create_oid(INTERFACE_ENTRY, column)));
        oids.extend(EXTENSION_COLUMNS.map(|column| create_oid(EXTENSION_ENTRY, column)));
        let response = self.0.get_many(&oids).await?;
        let find_value = |oid: &Oid| response.varbinds.iter().find(|binding| binding.oid == *oid);
        let values = Vec::from_iter(
            oids.iter()
                .map(|oid| find_value(oid).map_or(&Value::Null, |found| &found.value)),
        );
        let [uptime, description, status, name, discontinuity, counters @ ..] = &values[..] else {
            unreachable!("each object id has a value");
        };
        ensure!(status.as_i32() != Some(NOT_PRESENT), "its state is notPresent");
        let get_counter = |index: usize| match *counters[index] {
            Value::Counter64(count) => Some(count),
            _ => None,
        };
        // Many routers count no multicast and broadcast packets on a subinterface.
        let sum_packets = |unicast_index| {
            let others = [unicast_index + 1, unicast_index + 2]
                .into_iter()
                .filter_map(get_counter);
            Some(others.fold(get_counter(unicast_index)?, u64::wrapping_add))
        };
        let octets = get_counter(0).zip(get_counter(4));
        let names = Vec::from_iter(
            [name, description]
                .iter()
                .filter_map(|value| value.as_str())
                .filter(|name| !name.is_empty()),
        );
        let has_confirmed_name = names.iter().any(|name| options.coverage.is_confirmed(snmp_index, name));
        let has_stored_name = (options.stored_names.iter())
            .any(|stored| stored.index == snmp_index && names.contains(&stored.name.as_str()));
        Ok(Reading {
            time_ms: 0,
            uptime_ticks: uptime.as_u32().context("the response lacks sysUpTime")?,
            discontinuity_ticks: discontinuity.as_u32(),
            octets: octets.context("it has no ifHCInOctets and ifHCOutOctets")?.into(),
            packets: sum_packets(1).zip(sum_packets(5)).map(Into::into),
            is_down: status.as_i32().is_some_and(|state| DOWN_STATES.contains(&state)),
            has_confirmed_name,
            has_expected_name: (!names.is_empty()).then_some(has_confirmed_name || has_stored_name),
        })
    }
}
