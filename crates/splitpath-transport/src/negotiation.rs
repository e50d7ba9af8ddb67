//! Negotiates the cluster version of a connection in the TLS handshake, with one ALPN name per version.

use rustls::{AlertDescription, CommonState};
use splitpath_runtime::{ClusterVersion, SUPPORTED_CLUSTER_VERSIONS};
use std::io;

const NAME_PREFIX: &str = "splitpath/";
/// The version of a process that offers and selects no name.
const UNNAMED_VERSION: ClusterVersion = 1;

/// Returns the names of the supported versions, in the order of preference.
pub fn list_protocol_names() -> Vec<Vec<u8>> {
    SUPPORTED_CLUSTER_VERSIONS
        .rev()
        .map(|version| format!("{NAME_PREFIX}{version}").into_bytes())
        .collect()
}

/// Returns the newest version that both ends of `connection` support.
pub fn get_negotiated_version(connection: &CommonState) -> ClusterVersion {
    let parse_name = |name| str::from_utf8(name).ok()?.strip_prefix(NAME_PREFIX)?.parse().ok();
    connection
        .alpn_protocol()
        .and_then(parse_name)
        .unwrap_or(UNNAMED_VERSION)
}

/// Whether a handshake failed with `error` because the node supports none of the offered versions.
pub fn is_version_mismatch(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(
        cause,
        Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol))
    )
}

pub fn create_mismatch_error() -> anyhow::Error {
    let versions = Vec::from_iter(SUPPORTED_CLUSTER_VERSIONS);
    anyhow::anyhow!(
        "the node runs an incompatible release, which supports none of this program's cluster versions {versions:?}; \
         see docs/operating/upgrade.md"
    )
}
