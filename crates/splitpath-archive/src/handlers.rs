//! Starts the archive, and handles its requests.

use crate::archive::Archive;
use crate::protocol::{CatchUp, CheckCopies, GetRepairAlarm, ReadManifest, ReadRange, RunQuery};
use crate::{ArchiveQuery, DiffQuery, HourQuery, VerifyArchive, VersionListQuery};
use anyhow::{Result, ensure};
use bytes::Bytes;
use splitpath_control::Control;
use splitpath_objects::EncryptedStore;
use splitpath_report::range::{QueryError, ReconciliationQuery, TrafficQuery};
use splitpath_runtime::{
    Access, Authorize, Environment, MemoryBudget, Peer, Request, Router, Rpc, RpcError, get_limits,
};
use splitpath_state::PublicationId;
use std::path::PathBuf;

impl Archive {
    /// Opens `directory`, registers the handlers and starts the background repair.
    pub async fn start(
        environment: Environment,
        directory: PathBuf,
        control: Control,
        object_store: Option<EncryptedStore>,
        memory_budget: MemoryBudget,
        router: &Router,
    ) -> Result<Self> {
        let archive = Self::open(environment, directory, control, object_store, memory_budget).await?;
        register_handlers(&archive, router);
        tokio::spawn(archive.clone().run_document_writer());
        if archive.control.profile().is_vote_only {
            tokio::spawn(archive.clone().run_temporary_copy_removal());
        } else {
            tokio::spawn(archive.clone().run_repair());
        }
        Ok(archive)
    }
}

pub fn register_handlers(archive: &Archive, router: &Router) {
    let service = archive.clone();
    router.register_body_handler(
        move |Request {
                  header: ReadManifest(id),
                  peer,
                  ..
              }| {
            let manifest = service.read_publication(id, move |store| {
                authorize_read(&peer, id)?;
                store.read_manifest(id)
            });
            async { Ok(((), vec![Bytes::from(manifest.await?)])) }
        },
    );
    let service = archive.clone();
    router.register_body_handler(
        move |Request {
                  header: ReadRange { id, offset, length },
                  peer,
                  ..
              }| {
            let content = service.read_publication(id, move |store| {
                authorize_read(&peer, id)?;
                let max_length = get_limits().target_transfer_bytes;
                ensure!(
                    length <= max_length,
                    "length {length} exceeds the limit of {max_length} bytes"
                );
                store.read_range(id, offset, length)
            });
            async { Ok(((), vec![Bytes::from(content.await?)])) }
        },
    );
    register_method(archive, router, |archive, request| async move {
        archive.accept_copy(request).await
    });
    register_method(archive, router, |archive, CheckCopies| async move {
        archive.check_copies().await
    });
    register_method(archive, router, |archive, request| async move {
        archive.has_publications(request).await
    });
    register_method(archive, router, |archive, CatchUp| async move {
        archive.synchronize_catalog().await.map(drop)
    });
    register_method(archive, router, |archive, VerifyArchive| async move {
        archive.verify_chain().await
    });
    register_method(archive, router, |archive, GetRepairAlarm| async move {
        Ok(archive.get_repair_alarm())
    });
    crate::plausibility::register_handler(archive, router);
    register_query::<crate::links::LinksQuery>(archive, router);
    register_query::<crate::links::ExportersQuery>(archive, router);
    register_query::<crate::links::LinkInputsQuery>(archive, router);
    register_query::<crate::links::LinksVersionQuery>(archive, router);
    register_query::<HourQuery>(archive, router);
    register_query::<VersionListQuery>(archive, router);
    register_query::<crate::FeedQuery>(archive, router);
    register_query::<DiffQuery>(archive, router);
    register_query::<crate::StoredVersionQuery>(archive, router);
    register_query::<crate::export::VersionPageQuery>(archive, router);
    register_query::<TrafficQuery>(archive, router);
    register_query::<ReconciliationQuery>(archive, router);
}

/// Lets clients run `Q` with [`fetch_result`](crate::fetch_result).
pub fn register_query<Q: ArchiveQuery>(archive: &Archive, router: &Router) {
    let archive = archive.clone();
    router.register_body_handler(move |request: Request<RunQuery<Q>>| {
        let archive = archive.clone();
        async move {
            let RunQuery(query, version) = request.header;
            let result = match request.peer {
                // A forwarded query is not forwarded again.
                Peer::Node(_) => archive.run_local_query(query).await,
                _ => archive.run_query(query).await,
            };
            match result {
                Ok(output) => {
                    let (version, body) = archive.run_blocking(move || version.encode_body(&output)).await?;
                    Ok((Ok(version), vec![body.into()]))
                }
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

/// Documents include contracts and bills.
fn authorize_read(peer: &Peer, id: PublicationId) -> Result<(), RpcError> {
    peer.authorize_access(if id.has_documents() {
        Access::Admin
    } else {
        Access::Read
    })
}
