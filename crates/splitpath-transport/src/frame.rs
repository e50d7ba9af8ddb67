//! The wire format: a 16-byte little-endian prefix, the message header, then the body.
//!
//! The prefix holds the format version (u16), method (u16), call id (u32), header length (u32) and body length (u32).

use bytes::{Buf, BufMut, Bytes};
use splitpath_runtime::{Message, allocate_aligned};
use std::io::{self, IoSlice};
use std::time::Duration;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

const FORMAT_VERSION: u16 = 1;
const PREFIX_BYTES: usize = 16;
/// The time limit for transferring one frame, once it has begun.
const FRAME_TIMEOUT: Duration = Duration::from_secs(60);
/// rustls iterates over all parts of a write for each of its records.
const MAX_PARTS_PER_WRITE: usize = 256;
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
        let version = fields.get_u16_le();
        let method = fields.get_u16_le();
        let call_id = fields.get_u32_le();
        if version != FORMAT_VERSION {
            let cause = format!("frame format version is {version}, expected {FORMAT_VERSION}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        let header_length = fields.get_u32_le() as usize;
        let body_length = fields.get_u32_le() as usize;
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
    let mut prefix = [0; PREFIX_BYTES];
    let mut buffer = &mut prefix[..];
    buffer.put_u16_le(FORMAT_VERSION);
    buffer.put_u16_le(frame.method);
    buffer.put_u32_le(frame.call_id);
    buffer.put_u32_le(header.len() as u32);
    buffer.put_u32_le(body_length as u32);
    let parts = [&prefix[..], header]
        .into_iter()
        .chain(body.iter().map(|part| &part[..]));
    let mut slices = Vec::from_iter(parts.filter(|part| !part.is_empty()).map(IoSlice::new));
    let mut unwritten = &mut slices[..];
    timeout(FRAME_TIMEOUT, async {
        while let Some(parts) = unwritten.chunks(MAX_PARTS_PER_WRITE).next() {
            match writer.write_vectored(parts).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                size_bytes => IoSlice::advance_slices(&mut unwritten, size_bytes),
            }
        }
        writer.flush().await
    })
    .await?
}
