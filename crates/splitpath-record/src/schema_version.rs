//! Lets one type have the binary encodings of several cluster versions. See "Changing a format" in
//! docs/internals/storage.md.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::Cell;
use std::marker::PhantomData;

thread_local! {
    // serde passes no context to a field's functions, so the version reaches them through the thread.
    static SCHEMA_VERSION: Cell<u8> = const { Cell::new(u8::MAX) };
}

/// Runs `convert`, which encodes or decodes values without the fields that were added after cluster version `version`.
///
/// Outside this function, encodings have all fields.
pub fn with_schema_version<T>(version: u8, convert: impl FnOnce() -> T) -> T {
    let outer_version = SCHEMA_VERSION.replace(version);
    let result = convert();
    SCHEMA_VERSION.set(outer_version);
    result
}

/// Returns the `version` of the innermost `with_schema_version`, or `u8::MAX` outside that function.
pub fn get_schema_version() -> u8 {
    SCHEMA_VERSION.get()
}

macro_rules! define_field_module {
    ($name:ident, $version:literal) => {
        /// For `#[serde(with)]` on a field that this cluster version added. Older data gives it its default value.
        pub mod $name {
            use super::SCHEMA_VERSION;
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
                if SCHEMA_VERSION.get() >= $version {
                    value.serialize(serializer)
                } else {
                    // postcard encodes this as zero bytes.
                    serializer.serialize_unit()
                }
            }

            pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
                deserializer: D,
            ) -> Result<T, D::Error> {
                if SCHEMA_VERSION.get() >= $version {
                    T::deserialize(deserializer)
                } else {
                    Ok(T::default())
                }
            }
        }
    };
}

define_field_module!(since_v3, 3);
define_field_module!(since_v4, 4);
define_field_module!(since_v5, 5);
define_field_module!(since_v6, 6);

/// Replaces a field of type `T` that cluster version 5 has removed. Earlier versions get `T::default()`, and their
/// value is discarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UntilV4<T>(PhantomData<T>);

impl<T: Serialize + Default> Serialize for UntilV4<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match SCHEMA_VERSION.get() {
            ..=4 => T::default().serialize(serializer),
            _ => serializer.serialize_unit(),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for UntilV4<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if SCHEMA_VERSION.get() <= 4 {
            T::deserialize(deserializer)?;
        }
        Ok(Self(PhantomData))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::{Deserialize, Serialize};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Extended(u8, #[serde(with = "since_v3")] u8, #[serde(with = "since_v4")] u8, u8);

    #[test]
    fn added_field_is_encoded_only_from_its_version() {
        for (version, encoded, decoded) in [
            (2, &[1, 4][..], Extended(1, 0, 0, 4)),
            (3, &[1, 2, 4], Extended(1, 2, 0, 4)),
            (4, &[1, 2, 3, 4], Extended(1, 2, 3, 4)),
        ] {
            with_schema_version(version, || {
                assert_eq!(postcard::to_vec(&Extended(1, 2, 3, 4)).unwrap(), encoded);
                assert_eq!(postcard::from_bytes_exact::<Extended>(encoded).unwrap(), decoded);
            });
            assert_eq!(postcard::to_vec(&Extended(1, 2, 3, 4)).unwrap(), [1, 2, 3, 4]);
        }
    }
}
