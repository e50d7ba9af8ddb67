//! The framing of all stored logs: content length (4 bytes), CRC-32 of the content (4 bytes), content.
//!
//! `seed` is the initial value of the CRC. A frame that was written with another seed is invalid.

/// The size of the length and the checksum.
pub const PREFIX_BYTES: usize = 8;

/// Appends to `output` a frame of the bytes that `append_content` appends.
pub fn append_frame(output: &mut Vec<u8>, seed: u32, append_content: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend([0; PREFIX_BYTES]);
    append_content(output);
    let (prefix, content) = output[start..].split_at_mut(PREFIX_BYTES);
    prefix.copy_from_slice(&encode_prefix(content, seed));
}

/// Returns the bytes that precede `content` in its frame.
pub fn encode_prefix(content: &[u8], seed: u32) -> [u8; PREFIX_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(content);
    (u64::from(hasher.finalize()) << 32 | content.len() as u64).to_le_bytes()
}

/// Returns the unverified length, prefix included, of the frame at the start of `input`.
pub fn get_frame_length(input: &[u8]) -> Option<usize> {
    Some(PREFIX_BYTES + u32::from_le_bytes(*input.first_chunk()?) as usize)
}

/// Returns the content of the frame at the start of `input`, and the bytes after it. `None`: it is torn or damaged.
pub fn split_frame(input: &[u8], seed: u32) -> Option<(&[u8], &[u8])> {
    let (frame, rest) = input.split_at_checked(get_frame_length(input)?)?;
    let (prefix, content) = frame.split_at(PREFIX_BYTES);
    (prefix == encode_prefix(content, seed)).then_some((content, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_has_the_stored_layout_and_detects_damage() {
        let mut frame = Vec::new();
        append_frame(&mut frame, 0, |output| output.extend(b"123456789"));
        assert_eq!(frame, b"\x09\0\0\0\x26\x39\xf4\xcb123456789");
        assert_eq!(
            split_frame(&[&frame[..], b"next"].concat(), 0),
            Some((&b"123456789"[..], &b"next"[..]))
        );
        assert_eq!(split_frame(&frame, 1), None);
        for index in 0..frame.len() {
            let mut damaged = frame.clone();
            damaged[index] ^= 1;
            assert_eq!(
                (split_frame(&frame[..index], 0), split_frame(&damaged, 0)),
                (None, None)
            );
        }
    }
}
