//! The requests of provisional traffic. They require cluster version 5.

use crate::protocol::HolderPage;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_report::provisional::{MinuteSeries, ProvisionalLink, ProvisionalOptions, ProvisionalTraffic};
use splitpath_report::range::{Dimension, QueryError};
use splitpath_runtime::define_rpc;
use splitpath_state::processing::BlockSelection;
use std::time::Duration;

const READ_TIMEOUT: Duration = Duration::from_secs(8);
/// `status` and a scrape must not wait for one link's unreachable holders.
const RATES_READ_TIMEOUT: Duration = Duration::from_secs(1);
const RATES_TIMEOUT: Duration = Duration::from_millis(1500);
/// What a request may take besides its reads.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// Sums the counters in the headers of the selected blocks.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadMinuteBytes(pub BlockSelection);

define_rpc!(ReadMinuteBytes => HolderPage<MinuteSeries>, method = 4600, lane = Bulk, access = Node);

/// Returns an encoded [`ProvisionalTraffic`] as the body. A node that is not the leader forwards the request.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetProvisionalTraffic {
    pub options: ProvisionalOptions,
    /// The counters and labels that take longer are left out, with a note.
    pub read_timeout: Duration,
    pub is_forwarded: bool,
}

define_rpc!(GetProvisionalTraffic => Result<(), QueryError>, method = 4601, lane = Bulk, access = Read);

impl GetProvisionalTraffic {
    pub fn get_timeout(&self) -> Duration {
        self.read_timeout + RESPONSE_TIMEOUT
    }
}

async fn send_query(
    client: &ControlClient,
    options: ProvisionalOptions,
    read_timeout: Duration,
) -> Result<ProvisionalTraffic> {
    let request = GetProvisionalTraffic {
        options,
        read_timeout,
        is_forwarded: false,
    };
    let (result, body) = client.call_any_with_body(&request, request.get_timeout()).await?;
    result?;
    Ok(postcard::from_bytes(&body)?)
}

/// An invalid query fails with a [`QueryError`].
pub async fn fetch_provisional_traffic(
    client: &ControlClient,
    options: ProvisionalOptions,
) -> Result<ProvisionalTraffic> {
    // This also waits for an election, and makes `client` prefer the leader.
    if client.fetch_state().await?.cluster_version < 5 {
        let cause = "provisional traffic needs cluster version 5; run `splitpath nodes finish-upgrade` first";
        return Err(QueryError(cause.into()).into());
    }
    send_query(client, options, READ_TIMEOUT).await
}

/// Returns each link's state and current rate, or fails soon. The cluster version must be at least 5.
pub async fn fetch_link_rates(client: &ControlClient) -> Result<Vec<ProvisionalLink>> {
    let options = ProvisionalOptions {
        last: Some("1m".into()),
        group_by: vec![Dimension::Direction],
        ..ProvisionalOptions::default()
    };
    let traffic = tokio::time::timeout(RATES_TIMEOUT, send_query(client, options, RATES_READ_TIMEOUT));
    Ok(traffic.await??.links)
}
