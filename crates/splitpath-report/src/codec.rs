//! Versioned binary encoding of everything that this crate stores.

use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT_VERSION: u8 = 2;

/// Stored report data cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("report data has format version {0}, expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("report data is malformed: {0}")]
    Malformed(String),
}

/// Encodes `value` as a format version byte followed by its postcard encoding.
pub fn encode_versioned<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_vec(&(FORMAT_VERSION, value)).expect("report types serialize to memory without errors")
}

/// Inverse of [`encode_versioned`].
pub fn decode_versioned<T: DeserializeOwned>(encoded: &[u8]) -> Result<T, DecodeError> {
    match encoded.split_first() {
        Some((&FORMAT_VERSION, body)) => {
            postcard::from_bytes_exact(body).map_err(|error| DecodeError::Malformed(error.to_string()))
        }
        Some((&version, _)) => Err(DecodeError::UnsupportedVersion(version)),
        None => Err(DecodeError::Malformed("the input is empty".to_owned())),
    }
}
