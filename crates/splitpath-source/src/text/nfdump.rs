//! The records of `nfdump -o csv` and `nfdump -o json`.

use super::column::{Column, Fields};
use super::field::Field;
use super::integer::parse_integer;
use super::record_parser::{FieldError, RecordParser, parse_counter};
use super::time::split_fraction;
use splitpath_netflow::RecordOutput;
use splitpath_record::time::MAX_TIME_MS;
use splitpath_record::{MAX_RECORD_DURATION_MS, Record, protocol};

/// What nfdump prints instead of records if there are none.
pub(super) const NO_RECORDS_LINE: &[u8] = b"No matching flows";
/// Begins the footer of a CSV file, whose other rows are the names and the values of totals.
pub(super) const SUMMARY_LINE: &[u8] = b"Summary";
pub(super) const SUMMARY_ROW_COUNT: usize = 2;

/// nfdump's names of the protocols that the `protocol` column has no name for.
const PROTOCOL_NUMBERS: &[(&str, &str)] = &[
    ("ICMP6", "58"),
    ("IGMP", "2"),
    ("IPIP", "4"),
    ("EGP", "8"),
    ("IGP", "9"),
    ("DCCP", "33"),
    ("IPv6", "41"),
    ("Rte6", "43"),
    ("Frag6", "44"),
    ("RSVP", "46"),
    ("AH", "51"),
    ("NOHE6", "59"),
    ("OPTS6", "60"),
    ("EIGRP", "88"),
    ("OSPF", "89"),
    ("ETHIP", "97"),
    ("PIM", "103"),
    ("IPcmp", "108"),
    ("VRRP", "112"),
    ("L2TP", "115"),
];

/// The letters of the TCP flags, from bit 0.
const FLAG_LETTERS: &[u8; 8] = b"FSRPAUEC";

/// Presents nfdump's fields as the standard ones, without those that `parse_nfdump_record` parses itself.
struct StandardFields<'a, F>(&'a F);

impl<'a, F: Fields<'a>> Fields<'a> for StandardFields<'_, F> {
    #[inline(always)]
    fn get_field(&self, column: Column) -> Field<'a> {
        let field = self.0.get_field(column);
        match column {
            Column::End if self.0.get_field(Column::Duration).length > 0 => self.0.get_field(Column::Start),
            Column::TcpFlags => Field::EMPTY,
            Column::Protocol => {
                let name = field.trim_whitespace();
                let known = PROTOCOL_NUMBERS.iter().find(|(known, _)| name.eq_ignore_ascii_case(known.as_bytes()));
                known.map_or(field, |(_, number)| Field::from_value(number.as_bytes()))
            }
            _ => field,
        }
    }
}

/// Emits one record for each direction of `fields` that has traffic. Both get the row's times and flags.
#[inline(never)]
pub(super) fn parse_nfdump_record<'a>(
    parser: &mut RecordParser,
    fields: &impl Fields<'a>,
    output: &mut dyn RecordOutput,
) -> Result<(), FieldError> {
    let start_ms = parser.parse_time(fields, Column::Start)?;
    let duration_ms = parse_duration(fields.get_field(Column::Duration))
        .filter(|&duration_ms| duration_ms <= MAX_RECORD_DURATION_MS && start_ms + duration_ms < MAX_TIME_MS)
        .ok_or(FieldError { column: Column::Duration, expected: "a duration in seconds, of at most 31 days" })?;
    let tcp_flags = parse_flag_letters(fields.get_field(Column::TcpFlags))
        .ok_or(FieldError { column: Column::TcpFlags, expected: "TCP flags such as ...AP.SF" })?;
    let reverse_byte_count = parse_counter(fields, Column::ReverseBytes)?;
    let reverse_packet_count = parse_counter(fields, Column::ReversePackets)?;
    let is_estimate = fields.get_field(Column::Sampled).as_bytes() == b"1";
    parser.parse_standard_record(&StandardFields(fields), |record| {
        let tcp_flags = if record.protocol == protocol::TCP { tcp_flags } else { 0 };
        let forward = Record { end_ms: record.end_ms + duration_ms, tcp_flags, is_estimate, ..*record };
        let reverse = Record {
            source: forward.destination,
            destination: forward.source,
            byte_count: reverse_byte_count,
            packet_count: reverse_packet_count,
            ..forward
        };
        [forward, reverse]
            .iter()
            .filter(|half| half.byte_count > 0 || half.packet_count > 0)
            .for_each(|half| output.emit_record(half));
    })
}

/// Parses decimal seconds as milliseconds. An empty field gives 0.
fn parse_duration(field: Field) -> Option<u64> {
    let text = field.trim_whitespace();
    let (seconds, fraction) = text.split_at(text.iter().take_while(|byte| byte.is_ascii_digit()).count());
    let (fraction_ms, []) = split_fraction(fraction) else { return None };
    Some(parse_integer(Field::from_value(seconds), u32::MAX.into())? * 1000 + fraction_ms)
}

fn parse_flag_letters(field: Field) -> Option<u8> {
    let mut letters = field.trim_whitespace().iter().filter(|&&letter| letter != b'.');
    letters.try_fold(0, |flags, letter| {
        Some(flags | 1 << FLAG_LETTERS.iter().position(|known| known.eq_ignore_ascii_case(letter))?)
    })
}
