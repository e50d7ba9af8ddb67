//! Names the known formats that no decoder reads, each with its remedy.

use crate::{DecodeResult, Decoder, InvalidRecord};
use splitpath_netflow::RecordOutput;

/// Rejects all input for its cause.
pub(crate) struct UnsupportedFormat(&'static str);

impl UnsupportedFormat {
    pub fn detect(leading_bytes: &[u8]) -> Option<Self> {
        const TAR_MAGIC_OFFSET: usize = 257;
        Some(Self(match leading_bytes {
            [0x0c, 0xa5, ..] | [0xa5, 0x0c, ..] => {
                "a binary file of nfcapd or sfcapd is not read; send the output of `TZ=UTC nfdump -r FILE -o json`"
            }
            _ if leading_bytes.starts_with(b"Date first seen") || leading_bytes.starts_with(b"\nFlow Record:") => {
                "nfdump's text output is not read, because it rounds or omits values; send the output of `nfdump -o json`"
            }
            [0xd4, 0xc3, 0xb2, 0xa1, ..]
            | [0x4d, 0x3c, 0xb2, 0xa1, ..]
            | [0xa1, 0xb2, 0xc3, 0xd4, ..]
            | [0xa1, 0xb2, 0x3c, 0x4d, ..]
            | [0x0a, 0x0d, 0x0d, 0x0a, _, _, 0, ..] => {
                "a packet capture is not read; export its flows to a tap with a probe, such as `softflowd -r FILE`"
            }
            [0, 0, 0, 2..=5, ..] => {
                "sFlow is not read; collect it with sfcapd, and send the output of `nfdump -o json`"
            }
            [0, 1 | 5 | 7 | 8 | 9, ..] => {
                "NetFlow messages state no length, so they are read only as datagrams; send them to --listen-udp, or export IPFIX"
            }
            [0xcf, 0x10, ..] => {
                "a file of flow-tools is not read; convert it with ft2nfdump, and send the output of `nfdump -o json`"
            }
            [0xde, 0xad, 0xbe, 0xef, ..] => "a SiLK file is not read; convert it with rwsilk2ipfix",
            [b'P', b'A', b'R', b'1', 0x15, ..] => "Parquet is not read; export the table as CSV",
            [b'P', b'K', 3, 4, ..] => "a zip archive or workbook is not read; extract its files, or save it as CSV",
            _ if leading_bytes
                .get(TAR_MAGIC_OFFSET..)
                .is_some_and(|rest| rest.starts_with(b"ustar\0") || rest.starts_with(b"ustar  \0")) =>
            {
                "a tar archive is not read; extract its files"
            }
            [b'B', b'Z', b'h', b'1'..=b'9', b'1', b'A', b'Y', ..] => {
                "bzip2 is not read; decompress the input, or use gzip or zstd"
            }
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => "xz is not read; decompress the input, or use gzip or zstd",
            [0x04, 0x22, 0x4d, 0x18, ..] => "lz4 is not read; decompress the input, or use gzip or zstd",
            [0x1f, 0x8b, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..] => {
                "gzip and zstd are read only in a file that is compressed once; decompress the input"
            }
            _ => return None,
        }))
    }
}

impl Decoder for UnsupportedFormat {
    fn decode_unit(&mut self, input: &[u8], _is_last: bool, _output: &mut dyn RecordOutput) -> DecodeResult {
        if input.is_empty() {
            return Ok(0);
        }
        Err(Box::new(InvalidRecord {
            location: "unsupported format".to_owned(),
            cause: self.0.to_owned(),
            length: input.len(),
            byte_count: None,
            time_ms: None,
            fragment_time_ms: None,
        }))
    }
}
