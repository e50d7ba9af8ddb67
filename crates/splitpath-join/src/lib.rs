//! Routing of half-flow summaries and their join into labelled flows.
