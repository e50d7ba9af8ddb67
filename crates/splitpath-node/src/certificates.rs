//! The expiry times of the certificates that nodes and taps are using.

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_record::time::DAY_MS;
use splitpath_runtime::define_rpc;
use splitpath_state::ClusterState;
use std::collections::BTreeMap;
use std::time::Duration;

pub const EXPIRY_WARNING_MS: u64 = 90 * DAY_MS;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the expiry of a node's certificate, and the name and expiry of each tap's connection to it.
#[derive(Serialize, Deserialize)]
pub struct ListCertificateExpiries;

define_rpc!(ListCertificateExpiries => (u64, Vec<(String, u64)>), method = 570, lane = Control, access = Read);

/// Unix times in milliseconds, by name. A tap with several processes has the earliest.
#[derive(Default)]
pub struct CertificateExpiries {
    pub nodes: BTreeMap<String, u64>,
    pub taps: BTreeMap<String, u64>,
}

/// Asks every node that is up. One that does not answer is left out.
pub async fn fetch_certificate_expiries(client: &ControlClient, state: &ClusterState) -> CertificateExpiries {
    let members = Vec::from_iter(state.membership.members.values().filter(|member| member.is_up()));
    let mut calls = Vec::new();
    for member in &members {
        calls.push(
            client
                .environment()
                .call(&member.address, &ListCertificateExpiries, REQUEST_TIMEOUT),
        );
    }
    let responses = join_all(calls).await;
    let mut expiries = CertificateExpiries::default();
    for (member, response) in members.iter().zip(responses) {
        let Ok((node_expiry_ms, taps)) = response else { continue };
        expiries.nodes.insert(member.name.clone(), node_expiry_ms);
        for (name, expiry_ms) in taps {
            let earliest_ms = expiries.taps.entry(name).or_insert(expiry_ms);
            *earliest_ms = expiry_ms.min(*earliest_ms);
        }
    }
    expiries
}
