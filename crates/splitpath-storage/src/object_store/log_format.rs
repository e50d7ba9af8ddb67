//! The content of an object of the log: a prefix, the headers of consecutive batches, and their blocks. No I/O.
//!
//! The blocks are ordered by slice, so that a step reads one range of the object.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{Batch, BatchHeader, BlockInfo};
use std::ops::Range;

const FORMAT_VERSION: u8 = 2;
/// Lacks the assumptions of cluster version 6. An object without them has this version, so that 0.5.0 can read it.
const PREVIOUS_FORMAT_VERSION: u8 = 1;
/// The format version, and the little-endian `u32` length of the headers.
const PREFIX_BYTES: usize = 5;

#[derive(Serialize, Deserialize)]
struct LogObjectHeaders(Vec<BatchHeader>);

/// The headers of an object, and where their blocks are.
pub(super) struct LogObjectIndex {
    /// Without source positions. The control state has one that is at least as new.
    pub headers: Vec<BatchHeader>,
    /// By the indexes of batch and block.
    offsets: Vec<Vec<u64>>,
    pub encoded_bytes: usize,
}

/// Returns the indexes of batch and block of all blocks, in their stored order.
fn sort_blocks(headers: &[BatchHeader]) -> Vec<(usize, usize)> {
    let indexes = (headers.iter().enumerate())
        .flat_map(|(batch_index, header)| (0..header.blocks.len()).map(move |block_index| (batch_index, block_index)));
    let mut indexes = Vec::from_iter(indexes);
    indexes.sort_by_key(|&(batch_index, block_index)| headers[batch_index].blocks[block_index].slice_start_ms);
    indexes
}

/// Returns the consecutive parts of the object with `batches`. Fails if one has a damaged block.
pub(super) fn encode_object(batches: Vec<Batch>) -> Result<Vec<Bytes>> {
    let mut headers = Vec::new();
    let mut contents = Vec::new();
    for mut batch in batches {
        splitpath_log::validate_batch(&batch)?;
        let blocks = batch.header.blocks.iter();
        contents.push(Vec::from_iter(
            blocks.map(|block| batch.payload.split_to(block.length as usize)),
        ));
        batch.header.source_position = Bytes::new();
        headers.push(batch.header);
    }
    let order = sort_blocks(&headers);
    let version = if headers.iter().any(BatchHeader::needs_version_6) {
        FORMAT_VERSION
    } else {
        PREVIOUS_FORMAT_VERSION
    };
    let encoded = postcard::to_vec(&LogObjectHeaders(headers))?;
    let prefix = [&[version][..], &u32::try_from(encoded.len())?.to_le_bytes()].concat();
    let blocks = (order.into_iter()).map(|(batch_index, block_index)| contents[batch_index][block_index].clone());
    Ok([prefix.into(), encoded.into()].into_iter().chain(blocks).collect())
}

impl LogObjectIndex {
    /// Returns how many bytes `decode` needs of the object that begins with `start`.
    pub fn parse_length(start: &[u8]) -> Result<usize> {
        let [version, length @ ..] = *start.first_chunk::<PREFIX_BYTES>().context("the object is too short")?;
        ensure!(
            (PREVIOUS_FORMAT_VERSION..=FORMAT_VERSION).contains(&version),
            "the object has format version {version}, which this release does not know"
        );
        Ok(PREFIX_BYTES + u32::from_le_bytes(length) as usize)
    }

    pub fn decode(start: &[u8]) -> Result<Self> {
        let encoded_bytes = Self::parse_length(start)?;
        let encoded = (start.get(PREFIX_BYTES..encoded_bytes)).context("the object ends inside its headers")?;
        let LogObjectHeaders(headers) = postcard::from_bytes_exact(encoded)?;
        let mut offsets = Vec::from_iter(headers.iter().map(|header| vec![0; header.blocks.len()]));
        let mut offset = encoded_bytes as u64;
        for (batch_index, block_index) in sort_blocks(&headers) {
            offsets[batch_index][block_index] = offset;
            offset += u64::from(headers[batch_index].blocks[block_index].length);
        }
        Ok(Self {
            headers,
            offsets,
            encoded_bytes,
        })
    }

    /// Returns each block of the batch at `batch_index`, with its range in the object.
    pub fn list_blocks(&self, batch_index: usize) -> impl Iterator<Item = (&BlockInfo, Range<u64>)> {
        (self.headers[batch_index].blocks.iter().zip(&self.offsets[batch_index]))
            .map(|(block, &offset)| (block, offset..offset + u64::from(block.length)))
    }

    /// `content` is the whole object.
    pub fn extract_batch(&self, batch_index: usize, content: &[u8]) -> Result<Batch> {
        let blocks =
            (self.list_blocks(batch_index)).map(|(_, range)| content.get(range.start as usize..range.end as usize));
        let blocks = blocks
            .collect::<Option<Vec<_>>>()
            .context("the object ends inside a block")?;
        Ok(Batch {
            header: self.headers[batch_index].clone(),
            payload: blocks.concat().into(),
        })
    }
}
