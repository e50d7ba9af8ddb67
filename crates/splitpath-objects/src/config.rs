//! The settings of a node that do not depend on the kind of store.

use crate::StoreKey;
use splitpath_record::time::DAY_MS;
use std::time::Duration;

#[derive(Clone)]
pub struct ObjectStoreConfig {
    pub key: StoreKey,
    /// The age at which the log and the checkpoints are deleted from the store.
    pub retention_ms: u64,
    /// The longest time for which a change of the control state waits for its backup. A publication does not wait.
    pub backup_interval: Duration,
    /// The longest time for which saved batches wait for more, to fill an object.
    pub upload_interval: Duration,
    /// Each object is read back. Turn this off only if downloads are billed: S3 itself checks the SHA-256 of an upload.
    pub verifies_uploads: bool,
}

impl ObjectStoreConfig {
    /// Returns the default settings.
    pub fn from_key(key: StoreKey) -> Self {
        Self {
            key,
            retention_ms: 45 * DAY_MS,
            backup_interval: Duration::from_secs(15),
            upload_interval: Duration::from_mins(5),
            verifies_uploads: true,
        }
    }
}
