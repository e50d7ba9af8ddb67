//! Readers of flow record files.
