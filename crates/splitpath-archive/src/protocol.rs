//! The archive's requests.

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_record::{NodeId, with_schema_version};
use splitpath_report::range::QueryError;
use splitpath_runtime::{Access, ClusterVersion, Lane, Rpc, SUPPORTED_CLUSTER_VERSIONS, define_rpc, get_limits};
use splitpath_state::PublicationId;

use crate::{ArchiveQuery, Verification, VerifyArchive};

/// Returns the encoded manifest of a local file in the response body.
#[derive(Serialize, Deserialize)]
pub struct ReadManifest(pub PublicationId);

/// Returns bytes of a local file in the response body.
#[derive(Serialize, Deserialize)]
pub struct ReadRange {
    pub id: PublicationId,
    pub offset: u64,
    pub length: usize,
}

/// Copies a prepared publication from `source`, and responds once it is synced.
#[derive(Serialize, Deserialize)]
pub struct CopyPublication {
    pub id: PublicationId,
    pub source: NodeId,
}

/// Succeeds if the node has an intact file for each committed publication. It first replaces damaged ones.
#[derive(Serialize, Deserialize)]
pub struct CheckCopies;

/// Returns whether the node has a file for all documents, and each publication up to the given one. It verifies none.
#[derive(Serialize, Deserialize)]
pub struct HasPublications(pub Option<PublicationId>);

/// Succeeds once the node can serve everything that was published before the call.
#[derive(Serialize, Deserialize)]
pub struct CatchUp;

/// Returns why the node's background repair keeps failing, if it does.
#[derive(Serialize, Deserialize)]
pub struct GetRepairAlarm;

/// Returns the encoded output of a valid query in the response body.
#[derive(Serialize, Deserialize)]
pub struct RunQuery<Q>(pub Q, pub BodyVersion);

/// The newest cluster version that a client decodes, or the one of a response's body. The transport adapts only headers
/// to its peer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BodyVersion {
    /// Never `None`.
    version: Option<ClusterVersion>,
    is_compressed: bool,
}

impl BodyVersion {
    pub const NEWEST: Self = Self {
        version: Some(*SUPPORTED_CLUSTER_VERSIONS.end()),
        is_compressed: false,
    };

    /// Encodes `output` for the client that sent this version.
    ///
    /// A body above the transport's limit is compressed. Release 0.3.0 repeated the reasons of all pending withdrawals in
    /// each version of a publication, and a page of the feed must hold them all.
    pub fn encode_body(self, output: &impl Serialize) -> anyhow::Result<(Self, Vec<u8>)> {
        let version = self.version.min(Self::NEWEST.version);
        let mut body = with_schema_version(version.context("the peer names no version")?, || {
            postcard::to_vec(output)
        })?;
        let is_compressed = body.len() > get_limits().max_body_bytes;
        if is_compressed {
            body = zstd::encode_all(&body[..], zstd::DEFAULT_COMPRESSION_LEVEL)?;
        }
        Ok((Self { version, is_compressed }, body))
    }

    pub fn decode_body<T: DeserializeOwned>(self, body: &[u8]) -> anyhow::Result<T> {
        let decompressed = self.is_compressed.then(|| zstd::decode_all(body)).transpose()?;
        Ok(with_schema_version(
            self.version.context("the peer names no version")?,
            || postcard::from_bytes_exact(decompressed.as_deref().unwrap_or(body)),
        )?)
    }
}

impl<Q: ArchiveQuery> Rpc for RunQuery<Q> {
    const METHOD: u16 = Q::METHOD;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Q::ACCESS;
    const IS_CANCELLABLE: bool = true;
    type Response = Result<BodyVersion, QueryError>;
}

define_rpc!(ReadManifest => (), method = 400, lane = Bulk, access = Confidential);
define_rpc!(ReadRange => (), method = 401, lane = Bulk, access = Confidential);
define_rpc!(CopyPublication => NodeId, method = 402, lane = Bulk, access = Node);
define_rpc!(CheckCopies => (), method = 403, lane = Bulk, access = Admin);
define_rpc!(HasPublications => bool, method = 409, lane = Bulk, access = Read);
define_rpc!(CatchUp => (), method = 405, lane = Bulk, access = Read);
define_rpc!(GetRepairAlarm => Option<String>, method = 406, lane = Bulk, access = Read);
define_rpc!(VerifyArchive => Verification, method = 404, lane = Bulk, access = Admin);
