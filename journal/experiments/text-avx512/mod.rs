//! Splits and parses a whole row at once with AVX-512 byte permutations.
//!
//! This module only recognises usual spellings. It leaves every other value, and every error, to the portable parsers.

mod address;
mod attributes;
mod csv;
mod integers;
mod json;
mod layout;
mod reader;
mod vector;

pub(super) use csv::CsvSplitter;
pub(super) use json::JsonSplitter;
pub(super) use reader::VectorReader;
