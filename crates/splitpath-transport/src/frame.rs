//! The wire format: a 16-byte little-endian prefix, the message header, then the body.
//!
//! The prefix holds the format version (u16), method (u16), call id (u32), header length (u32) and body length (u32).

use bytes::{Buf, BufMut, Bytes};
use splitpath_runtime::{Message, allocate_aligned};
use std::io;
use std::time::Duration;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

const FORMAT_VERSION: u16 = 1;
const PREFIX_BYTES: usize = 16;
/// The time limit for transferring one frame, once it has begun.
const FRAME_TIMEOUT: Duration = Duration::from_secs(60);
/// Parts up to this size are copied together, so that they share a write.
const COALESCE_BYTES: usize = 64 << 10;
/// Content of this size is received into an aligned buffer, from which direct I/O needs no copy.
const MIN_ALIGNED_BYTES: usize = 64 << 10;

/// The `method` of a response whose header is the handler's result.
pub const SUCCESS: u16 = 0;
/// The `method` of a response whose header is an `RpcError`.
pub const FAILURE: u16 = 1;

#[derive(Debug)]
pub struct RpcFrame {
    pub method: u16,
    pub call_id: u32,
    pub message: Message,
}

/// Returns the method of the next frame without consuming it, or `None` if too few bytes have arrived.
pub(crate) async fn peek_method(reader: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Option<u16>> {
    match *reader.fill_buf().await? {
        [_, _, low, high, ..] => Ok(Some(u16::from_le_bytes([low, high]))),
        _ => Ok(None),
    }
}

/// Reads one frame. Its lengths are checked before any memory is allocated.
pub async fn read_frame(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<RpcFrame> {
    let mut prefix = [0; PREFIX_BYTES];
    reader.read_exact(&mut prefix[..1]).await?;
    timeout(FRAME_TIMEOUT, async {
        reader.read_exact(&mut prefix[1..]).await?;
        let mut fields = &prefix[..];
        let (version, method, call_id) = (fields.get_u16_le(), fields.get_u16_le(), fields.get_u32_le());
        if version != FORMAT_VERSION {
            let cause = format!("frame format version is {version}, expected {FORMAT_VERSION}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        let (header_length, body_length) = (fields.get_u32_le() as usize, fields.get_u32_le() as usize);
        Message::check_lengths(header_length, body_length)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let header = read_bytes(reader, header_length).await?;
        let body = vec![read_bytes(reader, body_length).await?];
        Ok(RpcFrame {
            method,
            call_id,
            message: Message { header, body },
        })
    })
    .await?
}

async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), length: usize) -> io::Result<Bytes> {
    let (buffer, start) = if length >= MIN_ALIGNED_BYTES {
        allocate_aligned(length)
    } else {
        (Vec::with_capacity(length), 0)
    };
    let mut buffer = buffer.limit(length);
    while buffer.has_remaining_mut() {
        if reader.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(Bytes::from(buffer.into_inner()).split_off(start))
}

/// Writes and flushes one frame.
pub async fn write_frame(writer: &mut (impl AsyncWrite + Unpin), frame: &RpcFrame) -> io::Result<()> {
    let Message { header, body } = &frame.message;
    let body_length = frame.message.get_body_length();
    let mut buffer = Vec::with_capacity((PREFIX_BYTES + header.len() + body_length).min(COALESCE_BYTES));
    buffer.put_u16_le(FORMAT_VERSION);
    buffer.put_u16_le(frame.method);
    buffer.put_u32_le(frame.call_id);
    buffer.put_u32_le(header.len() as u32);
    buffer.put_u32_le(body_length as u32);
    timeout(FRAME_TIMEOUT, async {
        for part in std::iter::once(header).chain(body) {
            if buffer.len() + part.len() > COALESCE_BYTES {
                writer.write_all(&buffer).await?;
                buffer.clear();
            }
            if part.len() > COALESCE_BYTES {
                writer.write_all(part).await?;
            } else {
                buffer.extend_from_slice(part);
            }
        }
        writer.write_all(&buffer).await?;
        writer.flush().await
    })
    .await?
}
