//! Versioned binary encoding of everything that this crate stores: a format version byte, then postcard.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_record::with_schema_version;

/// Stored report data cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("report data has format version {0}, which this release does not know")]
    UnsupportedVersion(u8),
    #[error("report data is malformed: {0}")]
    Malformed(String),
}

/// A stored type. Each has its own format version, which a change of its encoding must raise.
pub trait Versioned: Serialize + DeserializeOwned {
    const FORMAT_VERSION: u8;
    /// The version that lacks only the fields of cluster version 5. It is written unless `needs_current_format`, so a
    /// value without those fields keeps its digest, and nodes of cluster version 4 can read it.
    const PREVIOUS_FORMAT_VERSION: Option<u8> = None;

    fn needs_current_format(&self) -> bool {
        false
    }

    /// Decodes and converts `body`, whose format `version` differs from the current one.
    fn decode_legacy(version: u8, _body: &[u8]) -> Result<Self, DecodeError> {
        Err(DecodeError::UnsupportedVersion(version))
    }
}

pub fn encode_versioned<T: Versioned>(value: &T) -> Vec<u8> {
    let mut encoded = Vec::new();
    append_versioned(value, &mut encoded);
    encoded
}

/// Appends the result of [`encode_versioned`] to `output`.
pub(crate) fn append_versioned<T: Versioned>(value: &T, output: &mut Vec<u8>) {
    match T::PREVIOUS_FORMAT_VERSION.filter(|_| !value.needs_current_format()) {
        Some(version) => with_schema_version(4, || append_value(&(version, value), output)),
        None => append_value(&(T::FORMAT_VERSION, value), output),
    }
}

pub(crate) fn append_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_extend(value, output).expect("report types serialize to memory without errors");
}

/// Decodes the current format of `T` as `B`, a variant of `T` that borrows from `encoded`.
pub(crate) fn decode_borrowed<'a, T: Versioned, B: Deserialize<'a>>(encoded: &'a [u8]) -> Result<B, DecodeError> {
    match encoded.split_first() {
        Some((&version, body)) if version == T::FORMAT_VERSION => decode_body(body),
        Some((&version, _)) => Err(DecodeError::UnsupportedVersion(version)),
        None => Err(DecodeError::Malformed("the input is empty".to_owned())),
    }
}

/// Decodes what [`encode_versioned`] returned in this release or an earlier one.
pub fn decode_versioned<T: Versioned>(encoded: &[u8]) -> Result<T, DecodeError> {
    match encoded.split_first() {
        Some((&version, body)) if version == T::FORMAT_VERSION => decode_body(body),
        Some((&version, body)) if Some(version) == T::PREVIOUS_FORMAT_VERSION => {
            with_schema_version(4, || decode_body(body))
        }
        Some((&version, body)) => T::decode_legacy(version, body),
        None => Err(DecodeError::Malformed("the input is empty".to_owned())),
    }
}

/// Decodes consecutive results of [`encode_versioned`]. Only the last one may have a legacy format version.
pub fn decode_concatenated<T: Versioned>(mut encoded: &[u8]) -> Result<Vec<T>, DecodeError> {
    let mut values = Vec::new();
    while let Some((&version, body)) = encoded.split_first() {
        let result = match version {
            _ if version == T::FORMAT_VERSION => postcard::take_from_bytes(body),
            _ if Some(version) == T::PREVIOUS_FORMAT_VERSION => {
                with_schema_version(4, || postcard::take_from_bytes(body))
            }
            _ => break,
        };
        let value;
        (value, encoded) = result.map_err(|error| DecodeError::Malformed(error.to_string()))?;
        values.push(value);
    }
    if !encoded.is_empty() {
        values.push(decode_versioned(encoded)?);
    }
    Ok(values)
}

pub(crate) fn encode_with_version(version: u8, value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(&(version, value)).expect("report types serialize to memory without errors")
}

/// Decodes what follows the format version.
pub fn decode_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(body).map_err(|error| DecodeError::Malformed(error.to_string()))
}
