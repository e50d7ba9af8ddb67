//! The top server domains, prefixes and ports of a label, from a bounded sample of the retained log.
//!
//! A first scan chooses flow keys ([`KeySample`]), and a second one collects their records ([`RecordSample`]), which
//! are then joined and ranked. Everything here is pure and synchronous.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod key_sample;
mod ranking;
mod record_sample;
mod result;

pub use key_sample::KeySample;
pub use ranking::{BreakdownScope, rank_servers};
pub use record_sample::{RecordSample, RecordSelector};
pub use result::{Breakdown, BreakdownEntry, BreakdownOptions, ServerRanking};
