//! Reads and writes with `O_DIRECT`, through aligned buffers.

use crate::{DIRECT_IO_ALIGNMENT, allocate_aligned};
use bytes::Bytes;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, IoSlice};

const ALIGNMENT: usize = DIRECT_IO_ALIGNMENT as usize;
/// More content than this is copied in several steps, which reuse one buffer.
const MAX_WRITE_BYTES: usize = 2 << 20;

/// Runs `transfer` with `O_DIRECT` set on `file`, if its file system supports that.
fn bypass_page_cache(file: &File, transfer: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    match fcntl_setfl(file, OFlags::DIRECT) {
        Ok(()) | Err(Errno::INVAL) => {}
        Err(error) => return Err(error.into()),
    }
    let result = transfer();
    fcntl_setfl(file, OFlags::empty())?;
    result
}

pub(super) fn read_at(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let skipped_length = (offset % DIRECT_IO_ALIGNMENT) as usize;
    let aligned_offset = offset - skipped_length as u64;
    let required_length = skipped_length + length;
    let aligned_length = required_length.next_multiple_of(ALIGNMENT);
    let (mut allocation, start) = allocate_aligned(aligned_length);
    bypass_page_cache(file, || {
        while allocation.len() < start + required_length {
            let filled_length = allocation.len() - start;
            let buffer = &mut allocation.spare_capacity_mut()[..aligned_length - filled_length];
            match rustix::io::pread(file, buffer, aligned_offset + filled_length as u64)?
                .0
                .len()
            {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                // SAFETY: `pread` has initialized this many bytes at the start of the spare capacity.
                size_bytes => unsafe { allocation.set_len(allocation.len() + size_bytes) },
            }
        }
        Ok(())
    })?;
    Ok(Bytes::from(allocation).slice(start + skipped_length..start + required_length))
}

/// Splits `part`, which belongs at `offset`, around the range that is aligned both in memory and in the file.
fn split_aligned(part: &[u8], offset: usize) -> [&[u8]; 3] {
    let head_length = offset.next_multiple_of(ALIGNMENT) - offset;
    if part.as_ptr().align_offset(ALIGNMENT) != head_length || part.len() < head_length {
        return [part, &[], &[]];
    }
    let (head, rest) = part.split_at(head_length);
    let (aligned, tail) = rest.split_at(rest.len() - rest.len() % ALIGNMENT);
    [head, aligned, tail]
}

/// Writes `copied` with each of `borrowed` inserted at its index, and returns the offset of their end.
fn write_interleaved(file: &File, mut offset: u64, copied: &[u8], borrowed: &[(usize, &[u8])]) -> io::Result<u64> {
    let mut slices = Vec::with_capacity(2 * borrowed.len() + 1);
    let mut start = 0;
    for &(index, content) in borrowed {
        slices.extend([&copied[start..index], content].map(IoSlice::new));
        start = index;
    }
    slices.push(IoSlice::new(&copied[start..]));
    slices.retain(|slice| !slice.is_empty());
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        let size_bytes = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, unwritten, offset))?;
        if size_bytes == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut unwritten, size_bytes);
        offset += size_bytes as u64;
    }
    Ok(offset)
}

/// Copies only those bytes of `parts` that are not aligned.
pub(super) fn write_at(file: &File, mut offset: u64, parts: &[Bytes]) -> io::Result<()> {
    let mut total_length = 0;
    let splits = Vec::from_iter(parts.iter().map(|part| {
        total_length += part.len();
        split_aligned(part, total_length - part.len())
    }));
    let copied_length: usize = splits.iter().map(|[head, _, tail]| head.len() + tail.len()).sum();
    let buffer_length = copied_length.next_multiple_of(ALIGNMENT).min(MAX_WRITE_BYTES);
    let (mut allocation, start) = allocate_aligned(buffer_length);
    let mut borrowed = Vec::new();
    bypass_page_cache(file, || {
        for [head, aligned, tail] in splits {
            for (mut unaligned, aligned) in [(head, aligned), (tail, &[])] {
                while unaligned.len() > start + buffer_length - allocation.len() {
                    let fitting;
                    (fitting, unaligned) = unaligned.split_at(start + buffer_length - allocation.len());
                    allocation.extend_from_slice(fitting);
                    offset = write_interleaved(file, offset, &allocation[start..], &borrowed)?;
                    allocation.truncate(start);
                    borrowed.clear();
                }
                allocation.extend_from_slice(unaligned);
                borrowed.extend((!aligned.is_empty()).then_some((allocation.len() - start, aligned)));
            }
        }
        allocation.resize(start + (allocation.len() - start).next_multiple_of(ALIGNMENT), 0);
        write_interleaved(file, offset, &allocation[start..], &borrowed).map(drop)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aligned_and_unaligned_parts_are_written_in_order() {
        let mut random = fastrand::Rng::with_seed(2);
        let (mut source, start) = allocate_aligned(2 * MAX_WRITE_BYTES);
        source.resize(start + 2 * MAX_WRITE_BYTES, 0);
        random.fill(&mut source);
        let source = Bytes::from(source).slice(start..);
        assert_eq!(
            split_aligned(&source[1..3 * ALIGNMENT + 2], 1).map(<[u8]>::len),
            [ALIGNMENT - 1, 2 * ALIGNMENT, 2]
        );
        for _ in 0..40 {
            let mut expected = Vec::new();
            let parts = Vec::from_iter((0..6).map(|_| {
                let start = random.usize(..100) * ALIGNMENT + expected.len() % ALIGNMENT + random.usize(..2);
                let lengths = [0, 9, ALIGNMENT - 9, ALIGNMENT, 5 * ALIGNMENT + 3, MAX_WRITE_BYTES];
                let part = source.slice(start..start + random.choice(lengths).unwrap());
                expected.extend_from_slice(&part);
                part
            }));
            let file = tempfile::tempfile().unwrap();
            write_at(&file, DIRECT_IO_ALIGNMENT, &parts).unwrap();
            expected.resize(expected.len().next_multiple_of(ALIGNMENT), 0);
            assert!(read_at(&file, DIRECT_IO_ALIGNMENT, expected.len()).unwrap() == expected);
        }
    }

    #[test]
    fn unaligned_reads_return_the_padded_content() {
        let mut random = fastrand::Rng::with_seed(1);
        for total_length in [1, ALIGNMENT, MAX_WRITE_BYTES, 2 * MAX_WRITE_BYTES + 77] {
            let file = tempfile::tempfile().unwrap();
            let mut expected = vec![0; total_length];
            random.fill(&mut expected);
            let parts: Vec<_> = expected
                .chunks(total_length / 3 + 1)
                .map(Bytes::copy_from_slice)
                .collect();
            write_at(&file, 0, &parts).unwrap();
            expected.resize(total_length.next_multiple_of(ALIGNMENT), 0);
            assert!(read_at(&file, 0, expected.len()).unwrap() == expected);

            file.set_len(total_length as u64).unwrap();
            let start = random.usize(..total_length);
            assert!(read_at(&file, start as u64, total_length - start).unwrap() == expected[start..total_length]);
            assert!(read_at(&file, start as u64, total_length - start + 1).is_err());
        }
    }
}
