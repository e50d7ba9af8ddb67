//! Reads and writes values of varying length through a fixed number of bytes, which needs no branch on that length.

/// Appends the first bytes of each of `parts` to `output`: as many as its number says.
#[inline(always)]
pub(crate) fn append_prefixes<const N: usize>(output: &mut Vec<u8>, parts: [(&[u8], usize); N]) {
    let padded_length = parts.iter().map(|(part, _)| part.len()).sum();
    let mut length = output.len();
    output.reserve(padded_length);
    let start = output.as_mut_ptr();
    for (part, kept_length) in parts {
        assert!(kept_length <= part.len(), "kept_length exceeds the length of its part");
        // SAFETY: `length` has grown by at most the lengths of the earlier parts, so this one fits into the reserved
        // capacity. It cannot overlap `output`, which is borrowed mutably.
        unsafe { start.add(length).copy_from_nonoverlapping(part.as_ptr(), part.len()) };
        length += kept_length;
    }
    // SAFETY: the copies have initialized all bytes below `length`.
    unsafe { output.set_len(length) };
}

/// Appends the first `length` bytes of `input` to `output`. It is fastest if `N` is at least that and at most all.
#[inline(always)]
pub(crate) fn append_prefix<const N: usize>(output: &mut Vec<u8>, input: &[u8], length: usize) {
    match input.first_chunk::<N>() {
        Some(padded) if length <= N => append_prefixes(output, [(padded, length)]),
        _ => append_exactly(output, &input[..length]),
    }
}

#[cold]
#[inline(never)]
fn append_exactly(output: &mut Vec<u8>, input: &[u8]) {
    output.extend_from_slice(input);
}

/// Returns the `N` bytes from `offset` of `buffer` on. Those past its end are arbitrary.
#[inline(always)]
pub(crate) fn get_window<'a, const N: usize>(buffer: &'a [u8], offset: u32, scratch: &'a mut [u8; N]) -> &'a [u8; N] {
    match buffer
        .get(offset as usize..offset as usize + N)
        .and_then(<[u8]>::first_chunk)
    {
        Some(window) => window,
        None => copy_rest(buffer, offset, scratch),
    }
}

#[cold]
#[inline(never)]
fn copy_rest<'a, const N: usize>(buffer: &[u8], offset: u32, scratch: &'a mut [u8; N]) -> &'a [u8; N] {
    let rest = buffer.get(offset as usize..).unwrap_or_default();
    scratch[..rest.len()].copy_from_slice(rest);
    scratch
}
