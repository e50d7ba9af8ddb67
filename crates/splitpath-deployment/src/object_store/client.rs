//! Implements the runtime's [`ObjectStore`] with the `object_store` crate, on a thread of its own.

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectMeta, ObjectStoreExt};
use splitpath_runtime::os::start_event_loop;
use splitpath_runtime::{ObjectInfo, ObjectStore};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

pub(super) type Backend = Arc<dyn object_store::ObjectStore>;
/// Runs before each request, and may block. A directory that is not mounted yet must not keep a node from starting.
pub(super) type OpenBackend = Arc<dyn Fn() -> io::Result<Backend> + Send + Sync>;

/// Of the blocking calls of one client. A call to a hung file system keeps its thread after its caller has timed out.
const MAX_BLOCKING_CALL_COUNT: usize = 8;
/// Of the objects that those calls write together. A larger object is written alone.
const MAX_WRITTEN_BYTES: usize = 32 << 20;

pub(super) struct StoreClient {
    open_backend: OpenBackend,
    /// Set if the store is a directory.
    directory: Option<PathBuf>,
    /// TLS and the digests of the requests must not delay the node's other threads.
    runtime: Handle,
    call_permits: Arc<Semaphore>,
    byte_permits: Arc<Semaphore>,
}

impl StoreClient {
    pub fn start(open_backend: OpenBackend, directory: Option<PathBuf>) -> io::Result<Self> {
        let runtime = start_event_loop("object-store")?;
        Ok(Self {
            open_backend,
            directory,
            runtime,
            call_permits: Arc::new(Semaphore::new(MAX_BLOCKING_CALL_COUNT)),
            byte_permits: Arc::new(Semaphore::new(MAX_WRITTEN_BYTES)),
        })
    }

    /// Runs `call`, which owns `size_bytes`, once it is within the limits. Until then, dropping the future frees it.
    async fn run_blocking<T: Send + 'static>(
        &self,
        size_bytes: usize,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permit_count = size_bytes.min(MAX_WRITTEN_BYTES) as u32;
        let permits = (
            (self.byte_permits.clone().acquire_many_owned(permit_count).await).map_err(io::Error::other)?,
            (self.call_permits.clone().acquire_owned().await).map_err(io::Error::other)?,
        );
        let call_with_permits = move || {
            let _permits = permits;
            call()
        };
        self.runtime.spawn_blocking(call_with_permits).await?
    }

    fn run_request<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        request: impl FnOnce(Backend) -> F + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        let open_backend = self.open_backend.clone();
        async move {
            let backend = self.run_blocking(0, move || open_backend()).await?;
            let task = self
                .runtime
                .spawn(async move { request(backend).await.map_err(convert_error) });
            AbortOnDropHandle::new(task).await?
        }
        .boxed()
    }

    /// A directory without objects is empty, so `NotFound` concerns the bucket.
    fn run_listing<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        request: impl FnOnce(Backend) -> F + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        let describe_error = |error: io::Error| match error.kind() {
            io::ErrorKind::NotFound => io::Error::other("the bucket does not exist"),
            _ => error,
        };
        self.run_request(request).map_err(describe_error).boxed()
    }
}

/// The crate's message can span lines of XML, and includes all its causes except that of a failed connection.
fn convert_error(error: object_store::Error) -> io::Error {
    if matches!(error, object_store::Error::NotFound { .. }) {
        return io::Error::new(io::ErrorKind::NotFound, "it does not exist");
    }
    let mut message = error.to_string();
    let root_cause = anyhow::Error::from(error).root_cause().to_string();
    if !message.contains(&root_cause) {
        message = format!("{message}: {root_cause}");
    }
    io::Error::other(Vec::from_iter(message.split_whitespace()).join(" "))
}

fn get_relative_name(location: &Path, directory: &str) -> String {
    let name = location.as_ref().strip_prefix(directory).unwrap_or_default();
    name.trim_start_matches('/').to_owned()
}

impl ObjectStore for StoreClient {
    fn put_object(&self, name: String, content: Bytes) -> BoxFuture<'_, io::Result<()>> {
        if let Some(directory) = self.directory.clone() {
            let open_backend = self.open_backend.clone();
            let size_bytes = content.len();
            let write =
                move || open_backend().and_then(|_| super::directory::write_object(&directory, &name, &content));
            return self.run_blocking(size_bytes, write).boxed();
        }
        self.run_request(|backend| async move { backend.put(&name.into(), content.into()).await.map(drop) })
    }

    fn get_object(&self, name: String, range: Option<Range<u64>>) -> BoxFuture<'_, io::Result<Bytes>> {
        let options = GetOptions::new().with_range(range.map(GetRange::Bounded));
        self.run_request(|backend| async move { backend.get_opts(&name.into(), options).await?.bytes().await })
    }

    fn list_objects(&self, directory: String, after: String) -> BoxFuture<'_, io::Result<Vec<ObjectInfo>>> {
        self.run_listing(|backend| async move {
            let prefix = Path::from(directory.as_str());
            let objects = match after.is_empty() {
                true => backend.list(Some(&prefix)),
                false => backend.list_with_offset(Some(&prefix), &format!("{directory}/{after}").into()),
            };
            let describe_object = |object: ObjectMeta| ObjectInfo {
                name: get_relative_name(&object.location, &directory),
                modified_ms: object.last_modified.timestamp_millis().try_into().unwrap_or(0),
            };
            objects.map_ok(describe_object).try_collect().await
        })
    }

    fn list_directories(&self, directory: String) -> BoxFuture<'_, io::Result<Vec<String>>> {
        self.run_listing(|backend| async move {
            let listing = backend.list_with_delimiter(Some(&directory.as_str().into())).await?;
            let prefixes = listing.common_prefixes.iter();
            Ok(prefixes.map(|prefix| get_relative_name(prefix, &directory)).collect())
        })
    }

    fn delete_objects(&self, names: Vec<String>) -> BoxFuture<'_, io::Result<()>> {
        self.run_request(|backend| async move {
            let results = backend.delete_stream(stream::iter(names).map(|name| Ok(name.into())).boxed());
            let mut errors = results.filter_map(|result| {
                ready(
                    result
                        .err()
                        .filter(|error| !matches!(error, object_store::Error::NotFound { .. })),
                )
            });
            errors.next().await.map_or(Ok(()), Err)
        })
    }
}
