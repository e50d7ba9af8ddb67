//! Names and encrypts what a cluster keeps in an object store. `docs/operating/object-storage.md` specifies the layout.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod alarms;
mod cipher;
mod config;
mod layout;
pub mod memory;
mod store;

pub use alarms::{ALARM_PREFIX, StoreAlarms};
pub use cipher::{DecryptionError, FORMAT_MAGIC, StoreKey};
pub use config::ObjectStoreConfig;
pub use layout::{
    BLOBS_DIRECTORY, CONTROL_BLOBS_DIRECTORY, CONTROL_DIRECTORY, LOG_DIRECTORY, MARKER_NAME, Prefixes,
    REPORTS_DIRECTORY,
};
pub use store::{EncryptedStore, OpenObject, is_damaged_or_missing, is_missing};
