//! Splits and parses a whole row at once with AVX-512 byte permutations.
//!
//! This module only recognises usual spellings. It leaves every other value, and every error, to the portable parsers.

mod address;
mod integers;
mod reader;
mod split;
mod vector;

pub(super) use reader::VectorReader;
