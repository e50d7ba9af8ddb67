//! Keeps the checkpoint that a takeover has used, because a restart decodes that takeover again.
//! The same goes for the sessions that the link has got from its siblings, which its position omits.
//!
//! The copy is stored like a snapshot of the takeover's segment, so it is deleted with that segment.

use super::spool_directory::{SpoolDirectory, is_disk_full};
use super::spool_position::SpoolOffset;
use splitpath_netflow::DecoderCheckpoint;
use std::io;

/// No link has such a name.
fn format_snapshot_name(end: SpoolOffset, link: Option<&str>) -> String {
    format!("\0{} {}", end.offset, link.unwrap_or_default())
}

fn format_sessions_name(end: SpoolOffset, link: Option<&str>) -> String {
    format!("\0{}", format_snapshot_name(end, link))
}

/// Stores `checkpoint` for the takeover of `link` at the frame that ends at `end`. On a full disk, that takeover has none.
pub(super) fn write_checkpoint_copy(
    directory: &SpoolDirectory,
    end: SpoolOffset,
    link: Option<&str>,
    checkpoint: DecoderCheckpoint,
) -> io::Result<()> {
    write_copy(directory, end, &format_snapshot_name(end, link), checkpoint.encode())
}

/// Like `write_checkpoint_copy`, for a result of `Handover::take_omitted_sessions`.
pub(super) fn write_omitted_sessions(
    directory: &SpoolDirectory,
    end: SpoolOffset,
    link: Option<&str>,
    content: Vec<u8>,
) -> io::Result<()> {
    write_copy(directory, end, &format_sessions_name(end, link), content)
}

fn write_copy(directory: &SpoolDirectory, end: SpoolOffset, name: &str, mut content: Vec<u8>) -> io::Result<()> {
    if content.is_empty() {
        return directory.delete_snapshot_file(end.segment, Some(name));
    }
    match directory.write_snapshot(end.segment, Some(name), &mut content) {
        Err(error) if is_disk_full(&error) => {
            tracing::warn!(
                "cannot copy the decoder checkpoint to the spool {}: {error}",
                directory.path.display()
            );
            Ok(())
        }
        result => result,
    }
}

/// Returns an empty checkpoint if the copy is missing or damaged.
pub(super) fn read_checkpoint_copy(
    directory: &SpoolDirectory,
    end: SpoolOffset,
    link: Option<&str>,
) -> io::Result<DecoderCheckpoint> {
    read_copy(directory, end, &format_snapshot_name(end, link)).map(|content| DecoderCheckpoint::decode(&content))
}

/// Returns no bytes if the copy is missing or damaged.
pub(super) fn read_omitted_sessions(
    directory: &SpoolDirectory,
    end: SpoolOffset,
    link: Option<&str>,
) -> io::Result<Vec<u8>> {
    read_copy(directory, end, &format_sessions_name(end, link))
}

fn read_copy(directory: &SpoolDirectory, end: SpoolOffset, name: &str) -> io::Result<Vec<u8>> {
    match directory.read_snapshot_file(end.segment, Some(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result.map(Option::unwrap_or_default),
    }
}
