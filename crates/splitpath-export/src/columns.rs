//! Writes typed columns as one Parquet file.

use anyhow::{Context, Result, ensure};
use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType, DataType, FixedLenByteArray, FixedLenByteArrayType, Int64Type,
};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::parser::parse_message_type;
use std::collections::HashMap;

const DECIMAL_DIGIT_COUNT: u32 = 38;

/// The values of one column. `None` is null.
pub enum Column<'a> {
    /// Unix milliseconds.
    Time(Vec<Option<u64>>),
    Integer(Vec<Option<i64>>),
    /// A counter can exceed 64 bits, so it is a decimal without a fraction.
    Counter(Vec<Option<i128>>),
    Text(Vec<Option<&'a str>>),
    Flag(Vec<Option<bool>>),
}

impl Column<'_> {
    fn format_field(&self, name: &str) -> String {
        match self {
            Self::Time(_) => format!("OPTIONAL INT64 {name} (TIMESTAMP(MILLIS,true));"),
            Self::Integer(_) => format!("OPTIONAL INT64 {name};"),
            Self::Counter(_) => format!("OPTIONAL FIXED_LEN_BYTE_ARRAY(16) {name} (DECIMAL({DECIMAL_DIGIT_COUNT},0));"),
            Self::Text(_) => format!("OPTIONAL BYTE_ARRAY {name} (STRING);"),
            Self::Flag(_) => format!("OPTIONAL BOOLEAN {name};"),
        }
    }

    fn write_to(&self, writer: &mut SerializedColumnWriter) -> Result<()> {
        match self {
            Self::Time(values) => write_values::<Int64Type, _>(writer, values, u64::cast_signed),
            Self::Integer(values) => write_values::<Int64Type, _>(writer, values, |value| value),
            Self::Counter(values) => {
                let is_valid = |value: &i128| value.unsigned_abs() < 10u128.pow(DECIMAL_DIGIT_COUNT);
                ensure!(
                    values.iter().flatten().all(is_valid),
                    "a counter exceeds {DECIMAL_DIGIT_COUNT} digits"
                );
                let encode_value = |value: i128| FixedLenByteArray::from(value.to_be_bytes().to_vec());
                write_values::<FixedLenByteArrayType, _>(writer, values, encode_value)
            }
            Self::Text(values) => {
                let mut known = HashMap::<&str, ByteArray>::new();
                write_values::<ByteArrayType, _>(writer, values, |text| {
                    known.entry(text).or_insert_with(|| text.into()).clone()
                })
            }
            Self::Flag(values) => write_values::<BoolType, _>(writer, values, |value| value),
        }
    }
}

fn write_values<D: DataType, T: Copy>(
    writer: &mut SerializedColumnWriter,
    values: &[Option<T>],
    convert_value: impl FnMut(T) -> D::T,
) -> Result<()> {
    let definition_levels = Vec::from_iter(values.iter().map(|value| i16::from(value.is_some())));
    let present_values = Vec::from_iter(values.iter().flatten().copied().map(convert_value));
    writer
        .typed::<D>()
        .write_batch(&present_values, Some(&definition_levels), None)?;
    Ok(())
}

/// Each of `row_groups` has the same columns, of equal lengths. There is at least one. Only one is in memory at a time.
pub fn encode_file<'a>(row_groups: impl IntoIterator<Item = Vec<(&'static str, Column<'a>)>>) -> Result<Vec<u8>> {
    let mut row_groups = row_groups.into_iter().peekable();
    let columns = row_groups.peek().context("the file has no row group")?;
    let fields = String::from_iter(columns.iter().map(|(name, column)| column.format_field(name)));
    let schema = parse_message_type(&format!("message splitpath {{ {fields} }}"))?;
    let properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), properties.build().into())?;
    for columns in row_groups {
        let mut row_group = file.next_row_group()?;
        for (name, column) in columns {
            let mut writer = row_group.next_column()?.context("the schema has every column")?;
            column.write_to(&mut writer).with_context(|| format!("column {name}"))?;
            writer.close()?;
        }
        row_group.close()?;
    }
    Ok(file.into_inner()?)
}
