//! Compares the published traffic of the largest remote networks with the ground truth.

use anyhow::Result;
use splitpath_archive::fetch_result;
use splitpath_control::ControlClient;
use splitpath_generator::GroundTruth;
use splitpath_report::range::{Dimension, RemoteAs, TrafficOptions, TrafficQuery, TrafficRow};

/// Returns a line for each row that contradicts `truth`, which has none without `--networks`.
pub async fn fetch_network_differences(client: &ControlClient, truth: &GroundTruth) -> Result<Vec<String>> {
    if truth.network_bytes.is_empty() {
        return Ok(Vec::new());
    }
    let query = TrafficQuery {
        options: TrafficOptions {
            group_by: vec![Dimension::RemoteAs],
            top: Some(1000),
            ..TrafficOptions::default()
        },
        ..TrafficQuery::default()
    };
    let describe_difference = |row: &TrafficRow| {
        let expected = match row.remote_as? {
            RemoteAs::Number(number) => truth.network_bytes.get(&number).map_or(0, |&bytes| bytes as i128),
            RemoteAs::Unknown => 0,
            RemoteAs::Other => return None,
        };
        // If an hour does not list the network, `bytes` is a lower bound.
        (row.bytes > expected || (row.bytes < expected && row.is_exact == Some(true)))
            .then(|| format!("{:?} bytes: expected {expected}, actual {}", row.remote_as, row.bytes))
    };
    let rows = fetch_result(client, query).await?.rows;
    Ok(rows.iter().filter_map(describe_difference).collect())
}
