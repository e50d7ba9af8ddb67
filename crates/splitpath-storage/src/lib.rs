//! Replicated storage of batches and blobs.
