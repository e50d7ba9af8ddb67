//! The archive's requests and their handlers.

use anyhow::ensure;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_control::PublicationId;
use splitpath_record::NodeId;
use splitpath_report::range::{QueryError, StatementQuery, TrafficQuery};
use splitpath_runtime::{Access, Lane, Request, Router, Rpc, define_rpc};

use crate::copies::{CheckCopies, HasPublications};
use crate::{Archive, ArchiveQuery, DiffQuery, HourQuery, Verification, VerifyArchive, VersionListQuery};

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

/// Succeeds once the node can serve everything that was published before the call.
#[derive(Serialize, Deserialize)]
pub struct CatchUp;

/// Returns why the node's background repair keeps failing, if it does.
#[derive(Serialize, Deserialize)]
pub struct GetRepairAlarm;

/// Returns the encoded output of a valid query in the response body.
#[derive(Serialize, Deserialize)]
pub struct RunQuery<Q>(pub Q);

impl<Q: ArchiveQuery> Rpc for RunQuery<Q> {
    const METHOD: u16 = Q::METHOD;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Read;
    type Response = Result<(), QueryError>;
}

define_rpc!(ReadManifest => (), method = 400, lane = Bulk, access = Read);
define_rpc!(ReadRange => (), method = 401, lane = Bulk, access = Read);
define_rpc!(CopyPublication => NodeId, method = 402, lane = Bulk, access = Node);
define_rpc!(CheckCopies => (), method = 403, lane = Bulk, access = Admin);
define_rpc!(HasPublications => bool, method = 409, lane = Bulk, access = Read);
define_rpc!(CatchUp => (), method = 405, lane = Bulk, access = Read);
define_rpc!(GetRepairAlarm => Option<String>, method = 406, lane = Bulk, access = Read);
define_rpc!(VerifyArchive => Verification, method = 404, lane = Bulk, access = Admin);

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
    register_method(archive, router, |archive, request| async move { archive.has_publications(request).await });
    register_method(archive, router, |archive, CatchUp| async move { archive.synchronize_catalog().await.map(drop) });
    register_method(archive, router, |archive, VerifyArchive| async move { archive.verify_chain().await });
    register_method(archive, router, |archive, GetRepairAlarm| async move { Ok(archive.repair_alarm.read().clone()) });
    crate::plausibility::register_handler(archive, router);
    register_query::<HourQuery>(archive, router);
    register_query::<VersionListQuery>(archive, router);
    register_query::<crate::FeedQuery>(archive, router);
    register_query::<DiffQuery>(archive, router);
    register_query::<TrafficQuery>(archive, router);
    register_query::<StatementQuery>(archive, router);
}

/// Lets clients run `Q` with [`fetch_result`](crate::fetch_result).
pub fn register_query<Q: ArchiveQuery>(archive: &Archive, router: &Router) {
    let archive = archive.clone();
    router.register_body_handler(move |request: Request<RunQuery<Q>>| {
        let archive = archive.clone();
        async move {
            match archive.run_query(request.header.0).await {
                Ok(output) => Ok((Ok(()), vec![Bytes::from(postcard::to_vec(&output)?)])),
                Err(error) => Ok((Err(error.downcast::<QueryError>()?), Vec::new())),
            }
        }
    });
}

fn register_method<R: Rpc, F>(archive: &Archive, router: &Router, method: fn(Archive, R) -> F)
where
    F: Future<Output = anyhow::Result<R::Response>> + Send + 'static,
{
    let archive = archive.clone();
    router.register_handler(move |request: Request<R>| method(archive.clone(), request.header));
}
