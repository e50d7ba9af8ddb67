//! The replicated control state and its Raft adapter.
