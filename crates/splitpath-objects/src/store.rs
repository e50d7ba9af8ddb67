//! Reads and writes encrypted objects, with timeouts.

use crate::cipher::{self, DecryptionError, HEADER_BYTES, ObjectCipher, SEALED_SEGMENT_BYTES};
use crate::{ObjectStoreConfig, Prefixes, StoreAlarms};
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use splitpath_runtime::{Host, ObjectInfo, ObjectStore, WorkClass};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// An object of 32 MiB needs 0.3 MB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_mins(2);
/// A listing takes one request for every 1,000 objects.
const LISTING_TIMEOUT: Duration = Duration::from_mins(10);
/// Encryption takes a fraction of a nanosecond per byte, and a backup must not wait for a backlog of joins.
const CIPHER_CLASS: WorkClass = WorkClass::Urgent;

/// A node's handle to the store. Clones share their alarms.
#[derive(Clone)]
pub struct EncryptedStore {
    host: Arc<dyn Host>,
    backend: Arc<dyn ObjectStore>,
    pub config: ObjectStoreConfig,
    pub alarms: Arc<StoreAlarms>,
}

/// An object whose ranges can be read until it is replaced.
#[derive(Clone)]
pub struct OpenObject {
    pub name: String,
    cipher: Arc<ObjectCipher>,
}

/// Whether `error` says that the store has no such object.
pub fn is_missing(error: &anyhow::Error) -> bool {
    (error.downcast_ref::<io::Error>()).is_some_and(|error| error.kind() == io::ErrorKind::NotFound)
}

pub fn is_damaged_or_missing(error: &anyhow::Error) -> bool {
    is_missing(error) || error.downcast_ref() == Some(&DecryptionError::Damaged)
}

async fn limit_duration<T>(limit: Duration, request: impl Future<Output = io::Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(limit, request).await;
    Ok(result.map_err(|_| anyhow!("the store did not respond within {limit:?}"))??)
}

impl EncryptedStore {
    pub fn new(backend: Arc<dyn ObjectStore>, host: Arc<dyn Host>, config: ObjectStoreConfig) -> Self {
        Self {
            backend,
            host,
            config,
            alarms: Arc::default(),
        }
    }

    /// Stores the concatenation of `parts` as `name`, and reads it back unless the configuration forgoes that.
    pub async fn write_object(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        let salt = cipher::generate_bytes(&*self.host);
        let (key, owned_name) = (self.config.key.clone(), name.to_owned());
        let encrypt = move || Bytes::from(cipher::encrypt_object(&key, &owned_name, salt, &parts));
        let stored = self.host.run_blocking(CIPHER_CLASS, encrypt).await;
        let write = async {
            limit_duration(
                REQUEST_TIMEOUT,
                self.backend.put_object(name.to_owned(), stored.clone()),
            )
            .await?;
            if self.config.verifies_uploads {
                let copy = limit_duration(REQUEST_TIMEOUT, self.backend.get_object(name.to_owned(), None)).await?;
                let (key, name) = (self.config.key.clone(), name.to_owned());
                // An earlier attempt, with another salt, may have ended in between.
                let verify = move || {
                    copy == stored || {
                        let decrypt = |bytes| cipher::decrypt_object(&key, &name, bytes).ok();
                        decrypt(&copy) == decrypt(&stored)
                    }
                };
                let is_equal = self.host.run_blocking(CIPHER_CLASS, verify).await;
                ensure!(is_equal, "the store returns another content than it was sent");
            }
            anyhow::Ok(())
        };
        write.await.with_context(|| format!("cannot write object {name}"))
    }

    pub async fn read_object(&self, name: &str) -> Result<Bytes> {
        let read = async {
            let stored = limit_duration(REQUEST_TIMEOUT, self.backend.get_object(name.to_owned(), None)).await?;
            let (key, name) = (self.config.key.clone(), name.to_owned());
            let decrypt = move || cipher::decrypt_object(&key, &name, &stored);
            anyhow::Ok(self.host.run_blocking(CIPHER_CLASS, decrypt).await?.into())
        };
        read.await.with_context(|| format!("cannot read object {name}"))
    }

    /// Reads `name` under the newest of `prefixes` that has it intact.
    pub async fn read_inherited(&self, prefixes: &Prefixes, name: &str) -> Result<Bytes> {
        let mut first_error: Option<anyhow::Error> = None;
        for prefix in prefixes.list_all() {
            match self.read_object(&format!("{prefix}/{name}")).await {
                Err(error) if is_damaged_or_missing(&error) => {
                    first_error.take_if(|first| is_missing(first) && !is_missing(&error));
                    first_error.get_or_insert(error);
                }
                result => return result,
            }
        }
        Err(first_error.expect("there is at least one prefix"))
    }

    /// Also returns the start of the content: 64 KiB, or all of it.
    pub async fn open_object(&self, name: &str) -> Result<(OpenObject, Bytes)> {
        let open = async {
            let range = 0..(HEADER_BYTES + SEALED_SEGMENT_BYTES) as u64;
            let stored = limit_duration(REQUEST_TIMEOUT, self.backend.get_object(name.to_owned(), Some(range))).await?;
            let cipher = ObjectCipher::from_header(&self.config.key, name, &stored)?;
            let range = 0..cipher.get_length().min(cipher::SEGMENT_BYTES as u64);
            let start = cipher.decrypt_range(&range, &stored[HEADER_BYTES..])?;
            let (name, cipher) = (name.to_owned(), Arc::new(cipher));
            anyhow::Ok((OpenObject { name, cipher }, start.into()))
        };
        open.await.with_context(|| format!("cannot read object {name}"))
    }

    /// `range` of the content must not be empty.
    pub async fn read_range(&self, object: &OpenObject, range: Range<u64>) -> Result<Bytes> {
        let read = async {
            let cipher = object.cipher.clone();
            let request = (self.backend).get_object(object.name.clone(), Some(cipher.locate_range(&range)));
            let stored = limit_duration(REQUEST_TIMEOUT, request).await?;
            let decrypt = move || cipher.decrypt_range(&range, &stored);
            anyhow::Ok(self.host.run_blocking(CIPHER_CLASS, decrypt).await?.into())
        };
        (read.await).with_context(|| format!("cannot read object {}", object.name))
    }

    /// Returns the objects below `directory` whose relative names sort after `after`, in that order.
    pub async fn list_objects(&self, directory: &str, after: &str) -> Result<Vec<ObjectInfo>> {
        let request = self.backend.list_objects(directory.to_owned(), after.to_owned());
        let result = limit_duration(LISTING_TIMEOUT, request).await;
        let mut objects = result.with_context(|| format!("cannot list {directory}/"))?;
        objects.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(objects)
    }

    /// Returns the sorted names of the directories directly below `directory`.
    pub async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let result = limit_duration(REQUEST_TIMEOUT, self.backend.list_directories(directory.to_owned())).await;
        let mut names = result.with_context(|| format!("cannot list {directory}/"))?;
        names.sort();
        Ok(names)
    }

    pub async fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        let Some(first_name) = names.first().cloned() else {
            return Ok(());
        };
        let object_count = names.len();
        let result = limit_duration(LISTING_TIMEOUT, self.backend.delete_objects(names)).await;
        result.with_context(|| format!("cannot delete {object_count} objects, among them {first_name}"))
    }
}
