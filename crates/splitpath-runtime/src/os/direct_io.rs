//! Reads and writes with `O_DIRECT`, through aligned buffers.

use crate::DIRECT_IO_ALIGNMENT;
use bytes::Bytes;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

const ALIGNMENT: usize = DIRECT_IO_ALIGNMENT as usize;
/// Longer content is written in several calls, which reuse one buffer.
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

/// Returns a vector with at least `length` bytes of aligned spare capacity, and the index at which that begins.
fn allocate_aligned(length: usize) -> (Vec<u8>, usize) {
    let mut allocation = Vec::<u8>::with_capacity(length + ALIGNMENT);
    let start = allocation.as_ptr().align_offset(ALIGNMENT);
    allocation.resize(start, 0);
    (allocation, start)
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

pub(super) fn write_at(file: &File, mut offset: u64, parts: &[Bytes]) -> io::Result<()> {
    if let [part] = parts
        && (part.as_ptr().addr() | part.len()).is_multiple_of(ALIGNMENT)
    {
        return bypass_page_cache(file, || file.write_all_at(part, offset));
    }
    let buffer_length = parts
        .iter()
        .map(Bytes::len)
        .sum::<usize>()
        .next_multiple_of(ALIGNMENT)
        .min(MAX_WRITE_BYTES);
    let (mut allocation, start) = allocate_aligned(buffer_length);
    bypass_page_cache(file, || {
        for mut part in parts.iter().map(|part| &part[..]) {
            while part.len() > start + buffer_length - allocation.len() {
                let fitting;
                (fitting, part) = part.split_at(start + buffer_length - allocation.len());
                allocation.extend_from_slice(fitting);
                file.write_all_at(&allocation[start..], offset)?;
                offset += buffer_length as u64;
                allocation.truncate(start);
            }
            allocation.extend_from_slice(part);
        }
        allocation.resize(start + (allocation.len() - start).next_multiple_of(ALIGNMENT), 0);
        file.write_all_at(&allocation[start..], offset)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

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
