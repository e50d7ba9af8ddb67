//! The `[object_store]` table of a node's configuration, and the store that it names.

mod client;
mod directory;
mod section;

pub use section::{KEY_FILE_NAME, ObjectStoreSection, SiteStore};
