//! Replicated storage of published report versions.
