//! `--interface`: selects the records of one link from an export of many interfaces, and gives them a direction.

mod activity;
mod copy_filter;
mod mapping;
mod selector;

pub use mapping::{InterfaceMapping, LinkOptions};
pub use selector::{LinkFindings, LinkSelector};
