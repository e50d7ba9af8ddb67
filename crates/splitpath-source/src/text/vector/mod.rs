//! Splits a group of rows, and parses it one column at a time, with the vector instructions that the processor has.
//!
//! This module only recognises usual spellings. It leaves every other value, and every error, to the scalar parsers.

mod address;
mod attributes;
mod csv;
mod group;
mod integers;
mod json;
mod lanes;
mod reader;

pub(super) use csv::CsvSplitter;
pub(super) use json::JsonSplitter;
pub(super) use reader::VectorReader;
