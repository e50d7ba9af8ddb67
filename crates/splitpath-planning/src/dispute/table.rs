//! Reads a CSV or xlsx file as rows of text.

use std::io::{self, Cursor, Read};

use anyhow::{Context, Result, bail, ensure};
use calamine::{Data, Reader, Xlsx};

/// Over a year of 5-minute samples.
pub const MAX_SAMPLE_FILE_BYTES: usize = 8 << 20;
const MAX_UNPACKED_BYTES: u64 = 64 << 20;
/// Bounds the memory of the rows of one file.
const MAX_CELL_COUNT: usize = 1 << 21;
/// No time, number or column name is longer.
const MAX_CELL_BYTES: usize = 128;
const DELIMITERS: [u8; 4] = *b",;\t|";

/// A row that is not empty.
pub(super) struct TableRow {
    /// From 1, as an editor or a spreadsheet shows it.
    pub number: u64,
    /// The index and the trimmed text of each cell that is not empty.
    pub cells: Vec<(usize, String)>,
}

impl TableRow {
    pub fn get_cell(&self, column: usize) -> &str {
        self.cells
            .iter()
            .find(|(index, _)| *index == column)
            .map_or("", |(_, text)| text)
    }
}

#[derive(Default)]
pub(super) struct SampleTable {
    pub rows: Vec<TableRow>,
    /// The decimal separator that the kind of file implies, if any.
    pub decimal_separator: Option<char>,
    cell_count: usize,
}

impl SampleTable {
    fn push_cell(&mut self, number: u64, column: usize, text: &str) -> Result<()> {
        let text = text.trim();
        if !text.is_empty() {
            self.cell_count += 1;
            ensure!(
                self.cell_count <= MAX_CELL_COUNT,
                "it has more than {MAX_CELL_COUNT} cells"
            );
            let cell = (column, text[..text.floor_char_boundary(MAX_CELL_BYTES)].to_owned());
            match self.rows.last_mut().filter(|row| row.number == number) {
                Some(row) => row.cells.push(cell),
                None => self.rows.push(TableRow {
                    number,
                    cells: vec![cell],
                }),
            }
        }
        Ok(())
    }
}

/// Returns the reading of `content` for which `has_header` holds: one of its worksheets, or its text with one of the
/// usual delimiters.
pub(super) fn find_table(content: &[u8], has_header: impl Fn(&SampleTable) -> bool) -> Result<Option<SampleTable>> {
    ensure!(
        content.len() <= MAX_SAMPLE_FILE_BYTES,
        "it exceeds the limit of {MAX_SAMPLE_FILE_BYTES} bytes"
    );
    if content.starts_with(b"PK\x03\x04") {
        return find_worksheet(content, has_header).context("as an xlsx workbook");
    }
    let (text, ..) = encoding_rs::UTF_8.decode(content);
    // Rows are numbered by the line feeds that end them.
    let text = text.replace("\r\n", "\n").replace('\r', "\n") + "\n";
    let mut tables = DELIMITERS.into_iter().map(|delimiter| read_csv(&text, delimiter));
    tables
        .find(|table| table.as_ref().map_or(true, &has_header))
        .transpose()
}

fn read_csv(text: &str, delimiter: u8) -> Result<SampleTable> {
    let mut table = SampleTable {
        decimal_separator: (delimiter == b',').then_some('.'),
        ..SampleTable::default()
    };
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let mut record = csv::StringRecord::new();
    while reader.read_record(&mut record)? {
        let number = reader.position().line() - 1;
        record
            .iter()
            .enumerate()
            .try_for_each(|(column, text)| table.push_cell(number, column, text))?;
    }
    Ok(table)
}

fn find_worksheet(content: &[u8], has_header: impl Fn(&SampleTable) -> bool) -> Result<Option<SampleTable>> {
    check_unpacked_size(content)?;
    let (mut workbook, mut found) = (Xlsx::new(Cursor::new(content))?, None);
    for name in workbook.sheet_names() {
        let mut table = SampleTable {
            decimal_separator: Some('.'),
            ..SampleTable::default()
        };
        // A whole range would allocate the rectangle around the cells, which two distant cells make huge.
        let mut cells = match workbook.worksheet_cells_reader(&name) {
            Err(calamine::XlsxError::NotAWorksheet(_)) => continue,
            cells => cells?,
        };
        while let Some(cell) = cells.next_cell()? {
            let (row, column) = cell.get_position();
            table.push_cell(
                u64::from(row) + 1,
                column as usize,
                &format_cell(cell.get_value().clone().into()),
            )?;
        }
        if has_header(&table)
            && let Some((first_name, _)) = found.replace((name.clone(), table))
        {
            bail!("the worksheets {first_name:?} and {name:?} both have samples; keep only one");
        }
    }
    Ok(found.map(|(_, table)| table))
}

fn format_cell(value: Data) -> String {
    let Data::DateTime(time) = value else {
        return value.to_string();
    };
    let (year, month, day, hour, minute, second, millisecond) = time.to_ymd_hms_milli();
    let time_of_day = format!("{hour:02}:{minute:02}:{second:02}.{millisecond:03}");
    match time.as_f64() {
        ..1.0 => time_of_day,
        serial if serial.fract() == 0.0 => format!("{year}-{month:02}-{day:02}"),
        _ => format!("{year}-{month:02}-{day:02} {time_of_day}"),
    }
}

/// Unpacks the archive once, since the sizes that it declares can be false.
fn check_unpacked_size(content: &[u8]) -> Result<()> {
    let (mut archive, mut size_bytes) = (zip::ZipArchive::new(Cursor::new(content))?, 0);
    for index in 0..archive.len() {
        size_bytes += io::copy(
            &mut archive.by_index(index)?.take(MAX_UNPACKED_BYTES + 1),
            &mut io::sink(),
        )?;
        ensure!(
            size_bytes <= MAX_UNPACKED_BYTES,
            "it unpacks to more than {MAX_UNPACKED_BYTES} bytes"
        );
    }
    Ok(())
}
