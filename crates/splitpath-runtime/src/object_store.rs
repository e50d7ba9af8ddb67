//! Access to an object store, such as an S3 bucket or a shared directory.

use bytes::Bytes;
use futures::future::BoxFuture;
use std::io;
use std::ops::Range;

/// An entry of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    /// Relative to the listed directory.
    pub name: String,
    /// By the store's clock.
    pub modified_ms: u64,
}

/// Names are paths separated by `/`. A call can take any time, and one that fails or is dropped may still take effect.
pub trait ObjectStore: Send + Sync {
    /// Atomically and durably creates or replaces the object `name`.
    fn put_object(&self, name: String, content: Bytes) -> BoxFuture<'_, io::Result<()>>;
    /// Returns the object `name`, or the part of `range` that it has. Fails with `NotFound` if it does not exist.
    fn get_object(&self, name: String, range: Option<Range<u64>>) -> BoxFuture<'_, io::Result<Bytes>>;
    /// Returns the objects at any depth below `directory` whose relative names sort after `after`, in any order.
    fn list_objects(&self, directory: String, after: String) -> BoxFuture<'_, io::Result<Vec<ObjectInfo>>>;
    /// Returns the names of the directories directly below `directory`, in any order. The root is `""`.
    fn list_directories(&self, directory: String) -> BoxFuture<'_, io::Result<Vec<String>>>;
    /// Ignores the `names` that do not exist.
    fn delete_objects(&self, names: Vec<String>) -> BoxFuture<'_, io::Result<()>>;
}
