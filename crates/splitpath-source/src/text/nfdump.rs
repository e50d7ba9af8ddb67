//! The records of `nfdump -o csv` and `nfdump -o json`.
//!
//! nfdump prints what the exporter sent, so each row is turned back into information elements for exporter semantics.

use super::address::parse_address;
use super::column::{Column, Fields};
use super::field::TextField;
use super::integer::parse_integer;
use super::nfdump_vlans::{VlanEvidence, report_ambiguous_row};
use super::record_parser::{FieldError, RecordParser, parse_counter};
use super::time::split_fraction;
use crate::DecodeOptions;
use crate::defects::{CollectorOutput, Defects};
use crate::scan_output::ScanOutput;
use splitpath_netflow::{CollectedRow, Collector, CollectorSettings, FieldMapping, RecordOutput};
use splitpath_record::Record;
use splitpath_record::time::HOUR_MS;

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

/// nfdump prints a time that the exporter did not send as the Unix epoch, in the local zone.
const ABSENT_TIME_PREFIXES: [&[u8]; 2] = [b"1970-01-01", b"1969-12-31"];

/// The elements of the start, end, bytes, packets, protocol, TCP flags and ports.
const COMMON_ELEMENTS: [u16; 8] = [152, 153, 1, 2, 4, 6, 7, 11];
const ADDRESS_ELEMENTS: [(Column, u16); 4] = [
    (Column::SourceAddress, 8),
    (Column::DestinationAddress, 12),
    (Column::TranslatedSourceAddress, 225),
    (Column::TranslatedDestinationAddress, 226),
];
const OPTIONAL_ELEMENTS: [(Column, u16); 11] = [
    (Column::ForwardingStatus, 89),
    (Column::ReverseBytes, 23),
    (Column::ReversePackets, 24),
    (Column::IngressInterface, 10),
    (Column::EgressInterface, 14),
    (Column::IngressVlan, 58),
    (Column::EgressVlan, 59),
    (Column::MeteringPoint, 61),
    (Column::ConnectionId, 148),
    (Column::FirewallEvent, 233),
    (Column::TranslatedDestinationPort, 228),
];
/// An exporter can sample for some values of these columns, and not for others.
const SAMPLING_SCOPE_COLUMNS: [Column; 6] = [
    Column::Exporter,
    Column::SystemId,
    Column::IngressInterface,
    Column::EgressInterface,
    Column::IngressVlan,
    Column::MeteringPoint,
];

/// Presents nfdump's fields as the standard ones, without those that `NfdumpReader` parses itself.
struct StandardFields<'a, F>(&'a F);

impl<'a, F: Fields<'a>> StandardFields<'_, F> {
    fn is_ipv6(&self) -> bool {
        let is_unset = |column| matches!(self.0.get_field(column).trim_whitespace(), b"" | b"0.0.0.0");
        !is_unset(Column::SourceIpv6Address) && is_unset(Column::SourceAddress) && is_unset(Column::DestinationAddress)
    }
}

impl<'a, F: Fields<'a>> Fields<'a> for StandardFields<'_, F> {
    #[inline(always)]
    fn get_field(&self, column: Column) -> TextField<'a> {
        let field = self.0.get_field(column);
        match column {
            Column::End => self.0.get_field(Column::Start),
            Column::TcpFlags => TextField::EMPTY,
            Column::SourceAddress if field.length == 0 || self.is_ipv6() => self.0.get_field(Column::SourceIpv6Address),
            Column::DestinationAddress if field.length == 0 || self.is_ipv6() => {
                self.0.get_field(Column::DestinationIpv6Address)
            }
            Column::Protocol => {
                let name = field.trim_whitespace();
                let known = PROTOCOL_NUMBERS
                    .iter()
                    .find(|(known, _)| name.eq_ignore_ascii_case(known.as_bytes()));
                known.map_or(field, |(_, number)| TextField::from_value(number.as_bytes()))
            }
            _ => field,
        }
    }
}

pub(super) struct NfdumpReader {
    pub collector: Box<Collector>,
    pub defects: Defects,
    /// Replaces the `FieldError` of the latest row if that row is invalid as a whole.
    pub rejection_cause: Option<String>,
    row: CollectedRow,
    vlans: VlanEvidence,
    /// Those of the `--interface` options of all links.
    mapped_indexes: Vec<u64>,
    has_running_totals: bool,
    unusable_mapping: Option<FieldMapping>,
}

impl NfdumpReader {
    pub fn new(options: &DecodeOptions) -> Self {
        let vlans = VlanEvidence::new(options);
        let mapped_indexes = options
            .link
            .mappings()
            .iter()
            .map(|mapping| mapping.index().into())
            .collect();
        let options = &options.exporter;
        let ids = ADDRESS_ELEMENTS
            .iter()
            .chain(&OPTIONAL_ELEMENTS)
            .map(|&(_, id)| id)
            .chain(COMMON_ELEMENTS);
        Self {
            collector: Box::new(Collector::new(CollectorSettings {
                options: options.clone(),
                ..CollectorSettings::default()
            })),
            defects: Defects::default(),
            rejection_cause: None,
            row: CollectedRow::default(),
            vlans,
            mapped_indexes,
            has_running_totals: options.has_running_totals,
            unusable_mapping: options.find_unusable_mapping(&Vec::from_iter(ids)),
        }
    }

    /// Appends times that include those of the row's records. Only running totals need the collector for that.
    pub fn scan_row<'a>(
        &mut self,
        parser: &mut RecordParser,
        fields: &impl Fields<'a>,
        output: &mut ScanOutput,
    ) -> Result<(), FieldError> {
        let is_event = !matches!(fields.get_field(Column::FirewallEvent).trim_whitespace(), b"" | b"0");
        if self.has_running_totals || is_event || is_nat_event(fields) {
            return self.decode_row(parser, fields, &mut |record: &Record| output.add_record(record));
        }
        let time_ms = parser.parse_time(&StandardFields(fields), Column::Start)?..parse_end(parser, fields)?;
        output.add_row(time_ms, |mut emit_record| {
            _ = self.decode_row(parser, fields, &mut emit_record)
        });
        Ok(())
    }

    /// Emits one record for each direction of `fields` that has traffic.
    #[inline(never)]
    pub fn decode_row<'a>(
        &mut self,
        parser: &mut RecordParser,
        fields: &impl Fields<'a>,
        records: &mut dyn RecordOutput,
    ) -> Result<(), FieldError> {
        self.rejection_cause = None;
        if is_nat_event(fields) {
            return Ok(());
        }
        let is_tagged = [Column::IngressVlan, Column::EgressVlan]
            .map(|column| !matches!(fields.get_field(column).trim_whitespace(), b"" | b"0"));
        let has_zero = [Column::IngressVlan, Column::EgressVlan]
            .iter()
            .any(|&column| fields.get_field(column).trim_whitespace() == b"0");
        let omits_zero_vlan = self.vlans.add_row(
            parse_address(fields.get_field(Column::Exporter)).map(Into::into),
            is_tagged,
            &mut self.collector,
        ) && has_zero;
        fill_row(&mut self.row, parser, fields, omits_zero_vlan)?;
        let is_unmapped = |column| {
            parse_integer(fields.get_field(column), u32::MAX.into())
                .is_none_or(|index| !self.mapped_indexes.contains(&index))
        };
        if !self.mapped_indexes.is_empty()
            && is_unmapped(Column::IngressInterface)
            && is_unmapped(Column::EgressInterface)
        {
            self.row.sampling_scope = None;
        }
        let output = &mut CollectorOutput {
            records,
            defects: &mut self.defects,
            source: &"nfdump",
        };
        self.rejection_cause = match self.unusable_mapping {
            Some(mapping) => Some(format!(
                "--field {mapping} cannot take effect, because nfdump's rows lack that element"
            )),
            None => self
                .collector
                .decode_row(&mut self.row, output)
                .err()
                .map(|error| error.to_string()),
        };
        match self.rejection_cause {
            Some(_) => Err(FieldError {
                column: Column::Start,
                expected: "a valid record",
            }),
            None if omits_zero_vlan && self.vlans.selects_links => {
                let end_ms = self.row.end_ms;
                let start_ms = parser
                    .parse_time(fields, Column::Start)?
                    .max(end_ms.saturating_sub(HOUR_MS));
                report_ambiguous_row(
                    start_ms.min(end_ms)..end_ms,
                    parse_counter(fields, Column::Bytes)?,
                    &mut self.defects,
                );
                Ok(())
            }
            None => Ok(()),
        }
    }
}

/// Returns whether the row only reports a change of a translation, without traffic.
fn is_nat_event<'a>(fields: &impl Fields<'a>) -> bool {
    let is_zero = |column| matches!(fields.get_field(column).trim_whitespace(), b"" | b"0");
    !is_zero(Column::NatEvent)
        && [Column::Bytes, Column::Packets, Column::ReverseBytes]
            .into_iter()
            .all(is_zero)
}

fn fill_row<'a>(
    row: &mut CollectedRow,
    parser: &mut RecordParser,
    fields: &impl Fields<'a>,
    omits_zero_vlan: bool,
) -> Result<(), FieldError> {
    let get_text = |column| fields.get_field(column).trim_whitespace();
    // nfdump prints a firewall's initiator and responder counters under the names of elements 1, 2, 23 and 24.
    let is_connection_event =
        !matches!(get_text(Column::FirewallEvent), b"" | b"0") && !get_text(Column::ReverseBytes).is_empty();
    let restore_id = |id| match (is_connection_event, id) {
        (true, 1) => 231,
        (true, 2) => 298,
        (true, 23) => 232,
        (true, 24) => 299,
        _ => id,
    };
    row.clear_fields();
    row.exporter = parse_address(fields.get_field(Column::Exporter));
    row.is_scaled = get_text(Column::Sampled) == b"1";
    let hash_column = |seed, column| xxhash_rust::xxh3::xxh3_64_with_seed(get_text(column), seed);
    let is_ipv6 = StandardFields(fields).is_ipv6();
    row.sampling_scope = (!get_text(Column::Sampled).is_empty())
        .then(|| SAMPLING_SCOPE_COLUMNS.into_iter().fold(is_ipv6.into(), hash_column));
    row.type_of_service = parse_integer(fields.get_field(Column::TypeOfService), u8::MAX.into()).unwrap_or(0) as u8;
    row.end_ms = parse_end(parser, fields)?;
    let tcp_flags = parse_flag_letters(fields.get_field(Column::TcpFlags)).ok_or(FieldError {
        column: Column::TcpFlags,
        expected: "TCP flags such as ...AP.SF",
    })?;
    parser.parse_standard_record(&StandardFields(fields), |record| {
        let Record {
            start_ms,
            byte_count,
            packet_count,
            protocol,
            source,
            destination,
            ..
        } = *record;
        row.start_ms = start_ms;
        row.is_inverted = start_ms > row.end_ms;
        let values = [
            start_ms,
            row.end_ms,
            byte_count,
            packet_count,
            protocol.into(),
            tcp_flags.into(),
            source.port.into(),
            destination.port.into(),
        ];
        COMMON_ELEMENTS
            .into_iter()
            .zip(values)
            .for_each(|(id, value)| row.push_integer(restore_id(id), value));
    })?;
    for (column, id) in ADDRESS_ELEMENTS {
        if let Some(address) = parse_address(StandardFields(fields).get_field(column)) {
            row.push_address(id, address);
        }
    }
    for (column, id) in OPTIONAL_ELEMENTS {
        let value = match (column, get_text(column)) {
            (_, b"") => continue,
            // If a template has only one of the VLAN elements, nfdump prints the other as 0.
            (Column::IngressVlan | Column::EgressVlan, b"0") if omits_zero_vlan => continue,
            (Column::MeteringPoint, b"I") => 0,
            (Column::MeteringPoint, b"E") => 1,
            _ => parse_counter(fields, column)?,
        };
        row.push_integer(restore_id(id), value);
    }
    Ok(())
}

/// The duration is preferred, because the CSV of nfdump before 1.7.5 has its times in whole seconds.
fn parse_end<'a>(parser: &mut RecordParser, fields: &impl Fields<'a>) -> Result<u64, FieldError> {
    let get_text = |column| fields.get_field(column).trim_whitespace();
    let start_ms = parser.parse_time(fields, Column::Start)?;
    if ABSENT_TIME_PREFIXES
        .iter()
        .any(|prefix| get_text(Column::End).starts_with(prefix))
    {
        let expected = "an end time (for firewall events, which have none, use nfdump -o json)";
        return parse_event_time(parser, get_text(Column::EventTime)).ok_or(FieldError {
            column: Column::End,
            expected,
        });
    }
    match get_text(Column::Duration) {
        b"" if get_text(Column::End).is_empty() && !fields.is_missing(Column::Duration) => Err(FieldError {
            column: Column::Duration,
            expected: "a duration in seconds",
        }),
        b"" => parser.parse_time(fields, Column::End),
        text => Ok(start_ms
            + parse_duration(text).ok_or(FieldError {
                column: Column::Duration,
                expected: "a duration in seconds",
            })?),
    }
}

/// nfdump writes the milliseconds of `t_event` without leading zeros: `.15` is 15 ms.
fn parse_event_time(parser: &mut RecordParser, text: &[u8]) -> Option<u64> {
    let mut parts = text.splitn(2, |&byte| byte == b'.').map(TextField::from_value);
    Some(parser.times.parse_field(parts.next()?).ok()? + parse_integer(parts.next().unwrap_or(TextField::EMPTY), 999)?)
}

/// Parses decimal seconds, optionally after `HH:MM:`, as milliseconds.
fn parse_duration(text: &[u8]) -> Option<u64> {
    let (whole, fraction) = text.split_at(text.iter().take_while(|byte| matches!(byte, b'0'..=b':')).count());
    let (fraction_ms, []) = split_fraction(fraction) else {
        return None;
    };
    let add_part = |sum: u64, part| Some(sum * 60 + parse_integer(TextField::from_value(part), u32::MAX.into())?);
    Some(whole.splitn(3, |&byte| byte == b':').try_fold(0, add_part)? * 1000 + fraction_ms)
}

fn parse_flag_letters(field: TextField) -> Option<u8> {
    let mut letters = field.trim_whitespace().iter().filter(|&&letter| letter != b'.');
    letters.try_fold(0, |flags, letter| {
        Some(
            flags
                | 1 << FLAG_LETTERS
                    .iter()
                    .position(|known| known.eq_ignore_ascii_case(letter))?,
        )
    })
}
