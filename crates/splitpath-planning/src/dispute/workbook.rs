//! Opens an xlsx workbook so that reading it takes bounded time and memory.
//!
//! Parts of a workbook refer to each other, and the reader copies or reads the target again for each reference. The
//! unpacked size alone therefore bounds neither.

use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};

use anyhow::{Result, ensure};
use calamine::{Reader, Xlsx};
use quick_xml::events::Event;
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipArchive, ZipWriter};

const MAX_UNPACKED_BYTES: usize = 64 << 20;
const MAX_SHEET_COUNT: usize = 1000;
/// The memory of all styles and sheet descriptions.
const MAX_DEFINITION_BYTES: usize = 64 << 20;
/// The memory of one of them, without its text.
const DEFINITION_BASE_BYTES: usize = 256;
/// The reader fills a buffer for each part, and searches for the archive's directory.
const READ_OVERHEAD_BYTES: u64 = 16 << 20;

/// An uncompressed archive, whose reads fail once they exceed a total.
pub(super) struct LimitedCursor {
    cursor: Cursor<Vec<u8>>,
    remaining_bytes: u64,
}

impl Read for LimitedCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.cursor.read(buffer)?;
        let remaining_bytes = self.remaining_bytes.checked_sub(length as u64);
        self.remaining_bytes =
            remaining_bytes.ok_or_else(|| io::Error::other("its sheets refer to the same cells repeatedly"))?;
        Ok(length)
    }
}

impl Seek for LimitedCursor {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.cursor.seek(position)
    }
}

/// The elements that the reader keeps in memory, each with a copy of the number format, font or path that it names.
#[derive(Default)]
struct Definitions {
    style_count: usize,
    sheet_count: usize,
    max_text_bytes: usize,
}

impl Definitions {
    fn add_part(&mut self, part: &[u8]) {
        let mut reader = quick_xml::Reader::from_reader(part);
        reader.config_mut().check_end_names = false;
        reader.config_mut().allow_unmatched_ends = true;
        loop {
            match reader.read_event() {
                Ok(Event::Start(tag) | Event::Empty(tag)) => match tag.local_name().as_ref() {
                    "xf" | "font" | "fill" | "border" => self.style_count += 1,
                    "sheet" => self.sheet_count += 1,
                    "numFmt" | "name" | "rFont" | "family" | "scheme" | "Relationship" => {
                        self.max_text_bytes = self.max_text_bytes.max(tag.len())
                    }
                    _ => {}
                },
                // A part can be an image. The workbook's reader reports the errors in the parts that it needs.
                Ok(Event::Eof) | Err(_) => return,
                Ok(_) => {}
            }
        }
    }
}

pub(super) fn open_workbook(content: &[u8]) -> Result<Xlsx<LimitedCursor>> {
    let mut archive = ZipArchive::new(Cursor::new(content))?;
    let mut unpacked = ZipWriter::new(Cursor::new(Vec::new()));
    let mut definitions = Definitions::default();
    let mut unpacked_bytes = 0;
    for index in 0..archive.len() {
        let entry = archive.by_index(index)?;
        unpacked.start_file(
            entry.name()?,
            SimpleFileOptions::default().compression_method(CompressionMethod::Stored),
        )?;
        // The sizes that an archive declares can be false.
        let mut part = Vec::new();
        unpacked_bytes += entry
            .take((MAX_UNPACKED_BYTES - unpacked_bytes + 1) as u64)
            .read_to_end(&mut part)?;
        ensure!(
            unpacked_bytes <= MAX_UNPACKED_BYTES,
            "it unpacks to more than {MAX_UNPACKED_BYTES} bytes"
        );
        definitions.add_part(&part);
        unpacked.write_all(&part)?;
    }
    let Definitions {
        style_count,
        sheet_count,
        max_text_bytes,
    } = definitions;
    ensure!(
        sheet_count <= MAX_SHEET_COUNT,
        "it has more than {MAX_SHEET_COUNT} sheets"
    );
    ensure!(
        (style_count + sheet_count) * (DEFINITION_BASE_BYTES + max_text_bytes) <= MAX_DEFINITION_BYTES,
        "its {style_count} styles and {sheet_count} sheets need more than {MAX_DEFINITION_BYTES} bytes; save it as CSV"
    );
    let unpacked = unpacked.finish()?.into_inner();
    Ok(Xlsx::new(LimitedCursor {
        remaining_bytes: unpacked.len() as u64 + READ_OVERHEAD_BYTES,
        cursor: Cursor::new(unpacked),
    })?)
}
