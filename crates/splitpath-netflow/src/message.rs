//! Message headers, and the division of streams into messages and of messages into sets.

use anyhow::{Context, Result, bail, ensure};
use bytes::Buf;
use serde::{Deserialize, Serialize};

pub(crate) const IPFIX_VERSION: u16 = 10;
/// A header's export time is truncated to seconds.
pub(crate) const EXPORT_TIME_RESOLUTION_MS: u64 = 1000;
pub(crate) const FIRST_DATA_SET_ID: u16 = 256;
pub(crate) const MAX_SET_BYTES: usize = u16::MAX as usize;
const IPFIX_HEADER_BYTES: usize = 16;
const SET_HEADER_BYTES: usize = 4;
const V5_RECORD_BYTES: usize = 48;
/// Both clocks of a header may be truncated to seconds.
const BOOT_TOLERANCE_MS: u32 = 3000;

/// The exporter's clocks when it sent a message.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct ExportTime {
    pub unix_ms: u64,
    /// IPFIX has none.
    pub uptime_ms: Option<u32>,
}

impl ExportTime {
    /// Returns false if the uptimes show that the two messages come from different boots.
    pub fn may_share_boot(self, other: Self) -> bool {
        let get_boot_ms = |time: Self| Some((time.unix_ms as u32).wrapping_sub(time.uptime_ms?));
        (get_boot_ms(self).zip(get_boot_ms(other)))
            .is_none_or(|(left, right)| left.wrapping_sub(right).cast_signed().unsigned_abs() <= BOOT_TOLERANCE_MS)
    }
}

pub(crate) struct ExportMessage<'a> {
    pub version: u16,
    pub time: ExportTime,
    pub sequence: u32,
    pub domain: u32,
    /// Only a NetFlow v5 header has one.
    pub sampling_interval: u16,
    pub body: &'a [u8],
}

impl<'a> ExportMessage<'a> {
    #[inline(always)]
    pub fn parse(message: &'a [u8]) -> Result<Self> {
        let mut body = message;
        let version = body.try_get_u16()?;
        let length_or_count = usize::from(body.try_get_u16()?);
        let uptime_ms = match version {
            5 | 9 => Some(body.try_get_u32()?),
            IPFIX_VERSION if length_or_count == message.len() => None,
            IPFIX_VERSION => bail!(
                "the header states {length_or_count} bytes, and the message has {}",
                message.len()
            ),
            0 if matches!(length_or_count, 2..=5) => bail!(
                "sFlow version {length_or_count} is not read; collect it with sfcapd, and send the output of nfdump -o json"
            ),
            _ => bail!("expected version 5, 9 or 10, got {version}"),
        };
        let mut time = ExportTime {
            unix_ms: u64::from(body.try_get_u32()?) * 1000,
            uptime_ms,
        };
        if version != 5 {
            let sequence = body.try_get_u32()?;
            let domain = body.try_get_u32()?;
            return Ok(Self {
                version,
                time,
                sequence,
                domain,
                sampling_interval: 0,
                body,
            });
        }
        time.unix_ms += u64::from(body.try_get_u32()? / 1_000_000);
        let sequence = body.try_get_u32()?;
        let domain = body.try_get_u16()?.into();
        // The two high bits are the sampling mode, which some exporters leave at 0.
        let sampling_interval = body.try_get_u16()? & 0x3fff;
        let body = (body
            .get(..length_or_count * V5_RECORD_BYTES)
            .filter(|body| body.len() <= MAX_SET_BYTES))
        .with_context(|| {
            format!(
                "the header states {length_or_count} records, and the message has {} bytes",
                message.len()
            )
        })?;
        Ok(Self {
            version,
            time,
            sequence,
            domain,
            sampling_interval,
            body,
        })
    }

    /// Returns whether the first set defines templates, as the first message of a new exporting process does.
    pub fn begins_with_templates(&self) -> bool {
        self.version != 5 && matches!(self.body, [0, 0..=3, ..])
    }

    /// Returns whether the message has flow or options records, and not only templates.
    pub fn has_data(&self) -> bool {
        let mut rest = Self { ..*self };
        self.version == 5 || std::iter::from_fn(|| rest.take_set().ok()?).any(|(id, _)| id >= FIRST_DATA_SET_ID)
    }

    /// Removes the next set from the body, and returns its id and content. Trailing zeros are padding.
    pub fn take_set(&mut self) -> Result<Option<(u16, &'a [u8])>> {
        if is_padding(self.body) {
            return Ok(None);
        }
        let mut header = self.body;
        let id = header.try_get_u16()?;
        let length = usize::from(header.try_get_u16()?);
        let content = (self.body.get(SET_HEADER_BYTES..length))
            .with_context(|| format!("set {id} states {length} bytes, and {} remain", self.body.len()))?;
        self.body = &self.body[length..];
        Ok(Some((id, content)))
    }
}

#[inline]
pub(crate) fn is_padding(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// Returns whether `datagram` has the header of a NetFlow or IPFIX message.
pub fn is_export_message(datagram: &[u8]) -> bool {
    ExportMessage::parse(datagram).is_ok()
}

/// Returns whether `leading_bytes` cannot begin a message of sFlow or of any version of NetFlow or IPFIX.
#[inline]
pub(crate) fn is_other_protocol(leading_bytes: &[u8]) -> bool {
    !matches!(leading_bytes, [0] | [0, 1..=10, ..] | [0, 0, 0, 2..=5, ..])
}

/// Returns whether a stream that begins with `leading_bytes` is IPFIX.
pub fn is_ipfix(leading_bytes: &[u8]) -> bool {
    leading_bytes.starts_with(&IPFIX_VERSION.to_be_bytes())
}

/// One message of an IPFIX file or TCP stream.
pub struct IpfixFrame<'a> {
    pub message: &'a [u8],
    pub export_ms: u64,
}

/// Returns the message at the front of `stream`, or `None` if it is incomplete. A stream cannot continue after an
/// error.
pub fn read_ipfix_frame(stream: &[u8]) -> Result<Option<IpfixFrame<'_>>> {
    let Some(mut header) = stream.get(..IPFIX_HEADER_BYTES) else {
        return Ok(None);
    };
    let version = header.get_u16();
    let length = usize::from(header.get_u16());
    let export_seconds = header.get_u32();
    ensure!(
        version == IPFIX_VERSION && length >= IPFIX_HEADER_BYTES,
        "expected an IPFIX header with version 10 and a length of at least 16, got version {version} and length {length}"
    );
    Ok(stream.get(..length).map(|message| IpfixFrame {
        message,
        export_ms: u64::from(export_seconds) * 1000,
    }))
}
