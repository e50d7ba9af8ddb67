//! The archive's requests and their handlers.

use anyhow::ensure;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_control::PublicationId;
use splitpath_record::NodeId;
use splitpath_runtime::{Access, Lane, Request, Router, Rpc};

use crate::copies::CheckCopies;
use crate::{Archive, HourQuery, ReportPage};

/// The largest range that one [`ReadRange`] may ask for.
pub const MAX_RANGE_LENGTH: usize = 4 << 20;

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

macro_rules! define_rpc {
    ($request:ty => $response:ty, $method:literal, $access:ident) => {
        impl Rpc for $request {
            const METHOD: u16 = $method;
            const LANE: Lane = Lane::Bulk;
            const ACCESS: Access = Access::$access;
            type Response = $response;
        }
    };
}

define_rpc!(ReadManifest => (), 400, Node);
define_rpc!(ReadRange => (), 401, Node);
define_rpc!(CopyPublication => NodeId, 402, Node);
define_rpc!(CheckCopies => (), 403, Admin);
define_rpc!(HourQuery => ReportPage, 410, Read);

pub fn register_handlers(archive: &Archive, router: &Router) {
    let service = archive.clone();
    router.register_body_handler(move |Request { header: ReadManifest(id), .. }| {
        let manifest = service.access_store(move |store| store.read_manifest(id));
        async { Ok(((), vec![Bytes::from(manifest.await?)])) }
    });
    let service = archive.clone();
    router.register_body_handler(move |Request { header: ReadRange { id, offset, length }, .. }| {
        let content = service.access_store(move |store| {
            ensure!(length <= MAX_RANGE_LENGTH, "length {length} exceeds the limit of {MAX_RANGE_LENGTH} bytes");
            store.read_range(id, offset, length)
        });
        async { Ok(((), vec![Bytes::from(content.await?)])) }
    });
    register_method(archive, router, |archive, request| async move { archive.accept_copy(request).await });
    register_method(archive, router, |archive, CheckCopies| async move { archive.check_copies().await });
    register_method(archive, router, |archive, query| async move { archive.query_hours(query).await });
}

fn register_method<R: Rpc, F>(archive: &Archive, router: &Router, method: fn(Archive, R) -> F)
where
    F: Future<Output = anyhow::Result<R::Response>> + Send + 'static,
{
    let archive = archive.clone();
    router.register_handler(move |request: Request<R>| method(archive.clone(), request.header));
}
