//! The records of `nfdump -o csv` and `nfdump -o json`.
//!
//! nfdump prints what the exporter sent, so each row is turned back into information elements for exporter semantics.

use super::address::parse_address;
use super::column::{Column, Fields};
use super::field::TextField;
use super::integer::parse_integer;
use super::nfdump_times::RowTimes;
use super::nfdump_vlans::{VlanEvidence, report_ambiguous_row};
use super::record_parser::{FieldError, RecordParser, parse_counter};
use crate::DecodeOptions;
use crate::defects::{CollectorOutput, Defects, log_warning};
use crate::scan_output::ScanOutput;
use splitpath_netflow::{
    CollectedRow, Collector, CollectorSettings, ConnectionEvent, ConnectionStart, FieldMapping, RecordOutput,
};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{Record, SourceQuality};
use xxhash_rust::xxh3::xxh3_64_with_seed;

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

/// Any valid time. `RowTimes` has the real ones.
const PLACEHOLDER_TIME: &[u8] = b"1000000000";
const LOSSY_HEADER_WARNING: &str = "the CSV header lacks outBytes or event, so replies are missing or a firewall's teardowns \
    count twice if the exporter sends those; use nfdump -o json or the CSV format in docs/operating/nfdump.md, \
    or else declare is_one_way with `splitpath exporters set`";
/// Values of `event_id`.
const CREATED_EVENT: u64 = 1;
const DELETED_EVENT: u64 = 2;

/// The letters of the TCP flags, from bit 0.
const FLAG_LETTERS: &[u8; 8] = b"FSRPAUEC";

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
/// With the exporter's address, these identify a firewall's connection.
const CONNECTION_COLUMNS: [Column; 8] = [
    Column::ConnectionId,
    Column::Protocol,
    Column::SourceAddress,
    Column::DestinationAddress,
    Column::SourceIpv6Address,
    Column::DestinationIpv6Address,
    Column::SourcePort,
    Column::DestinationPort,
];

/// nfdump prints 0 for an absent element if the row has another one of its group.
fn is_unset<'a>(fields: &impl Fields<'a>, column: Column) -> bool {
    parse_integer(fields.get_field(column), 0) == Some(0)
}

fn hash_columns<'a>(fields: &impl Fields<'a>, columns: &[Column], seed: u64) -> u64 {
    (columns.iter()).fold(seed, |seed, &column| {
        xxh3_64_with_seed(fields.get_field(column).trim_whitespace(), seed)
    })
}

/// Presents the physical interfaces and the 802.1Q VLAN ids as the ordinary ones, if the row lacks those.
struct Layer2Fields<'a, F> {
    fields: &'a F,
    has_physical_interfaces: bool,
    has_dot1q_vlans: bool,
}

impl<'a, 'b, F: Fields<'a>> Layer2Fields<'b, F> {
    fn new(fields: &'b F) -> Self {
        let has_value = |columns: [Column; 2]| columns.into_iter().any(|column| !is_unset(fields, column));
        Self {
            fields,
            has_physical_interfaces: has_value([Column::PhysicalIngressInterface, Column::PhysicalEgressInterface])
                && !has_value([Column::IngressInterface, Column::EgressInterface]),
            has_dot1q_vlans: has_value([Column::IngressDot1qVlan, Column::EgressDot1qVlan])
                && !has_value([Column::IngressVlan, Column::EgressVlan]),
        }
    }
}

impl<'a, F: Fields<'a>> Fields<'a> for Layer2Fields<'_, F> {
    #[inline(always)]
    fn get_field(&self, column: Column) -> TextField<'a> {
        self.fields.get_field(match column {
            Column::IngressInterface if self.has_physical_interfaces => Column::PhysicalIngressInterface,
            Column::EgressInterface if self.has_physical_interfaces => Column::PhysicalEgressInterface,
            Column::IngressVlan if self.has_dot1q_vlans => Column::IngressDot1qVlan,
            Column::EgressVlan if self.has_dot1q_vlans => Column::EgressDot1qVlan,
            _ => column,
        })
    }

    fn is_missing(&self, column: Column) -> bool {
        self.fields.is_missing(column)
    }
}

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
            Column::Start | Column::End => TextField::from_value(PLACEHOLDER_TIME),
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
    defects: Defects,
    /// Replaces the `FieldError` of the latest row if that row is invalid as a whole.
    pub rejection_cause: Option<String>,
    row: CollectedRow,
    vlans: VlanEvidence,
    /// Those of the `--interface` options of all links.
    mapped_indexes: Vec<u64>,
    has_running_totals: bool,
    /// `LOSSY_HEADER_WARNING` was logged.
    has_warned: bool,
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
            has_warned: false,
            has_running_totals: options.may_have_running_totals(),
            unusable_mapping: options.find_unusable_mapping(&Vec::from_iter(ids)),
        }
    }

    /// See [`Decoder::take_defects`](crate::Decoder::take_defects).
    pub fn take_defects(&mut self) -> Defects {
        self.row.clear_assumptions();
        std::mem::take(&mut self.defects)
    }

    /// Appends times that include those of the row's records. Only running totals need the collector for that.
    pub fn scan_row<'a>(
        &mut self,
        parser: &mut RecordParser,
        fields: &impl Fields<'a>,
        output: &mut ScanOutput,
    ) -> Result<(), FieldError> {
        if self.has_running_totals || !is_unset(fields, Column::FirewallEvent) || is_nat_event(fields) {
            return self.decode_row(parser, fields, &mut |record: &Record| output.add_record(record));
        }
        let RowTimes { start_ms, end_ms, .. } = RowTimes::parse(parser, fields)?;
        output.add_row(start_ms..end_ms, |mut emit_record| {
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
        if fields.get_field(Column::FirewallEvent).length == 0
            && !is_unset(fields, Column::AnyEvent)
            && has_traffic(fields)
        {
            return Err(FieldError {
                column: Column::AnyEvent,
                expected: "no event (the CSV does not show what its counters cover, so use nfdump -o json)",
            });
        }
        let fields = &Layer2Fields::new(fields);
        let mut times = RowTimes::parse(parser, fields)?;
        let connection = self.restore_connection_start(fields, &mut times).unwrap_or_default();
        let is_tagged = [Column::IngressVlan, Column::EgressVlan].map(|column| !is_unset(fields, column));
        let has_zero = [Column::IngressVlan, Column::EgressVlan]
            .iter()
            .any(|&column| fields.get_field(column).length > 0 && is_unset(fields, column));
        let omits_zero_vlan = self.vlans.add_row(
            parse_address(fields.get_field(Column::Exporter)).map(Into::into),
            is_tagged,
            &mut self.collector,
        ) && has_zero;
        fill_row(&mut self.row, parser, fields, times, omits_zero_vlan)?;
        let is_unmapped = |column| {
            parse_integer(fields.get_field(column), u32::MAX.into())
                .is_none_or(|index| !self.mapped_indexes.contains(&index))
        };
        let is_on_link = self.mapped_indexes.is_empty()
            || !is_unmapped(Column::IngressInterface)
            || !is_unmapped(Column::EgressInterface);
        self.row.is_on_link = is_on_link;
        self.row.lacks_creation = connection.lacks_creation;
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
        if self.rejection_cause.is_some() {
            return Err(FieldError {
                column: Column::Start,
                expected: "a valid record",
            });
        }
        if self.row.may_lack_counters && !std::mem::replace(&mut self.has_warned, true) {
            log_warning(&"nfdump", LOSSY_HEADER_WARNING);
        }
        let earliest_ms = times.end_ms.saturating_sub(HOUR_MS);
        if let Some(until_ms) = connection.unknown_until_ms.filter(|_| is_on_link) {
            let cause = "a firewall's event lacks the earlier ones of its connection, whose start nfdump 1.7.2 to 1.7.9 drops, \
                         so the hour before it is partial; export the creation events too, and send the files in order, or use \
                         another version of nfdump";
            (self.defects).add_interval_quality(earliest_ms..until_ms, SourceQuality::new_mark(), &"nfdump", cause);
        }
        if omits_zero_vlan && self.vlans.selects_links && is_on_link {
            let time_ms = self.row.get_time_ms().start..times.end_ms;
            report_ambiguous_row(time_ms, parse_counter(fields, Column::Bytes)?, &mut self.defects);
        }
        Ok(())
    }

    /// If nfdump has replaced the start of a firewall's connection by the time of the event, takes the start from the
    /// connection's earlier events.
    fn restore_connection_start<'a>(
        &mut self,
        fields: &impl Fields<'a>,
        times: &mut RowTimes,
    ) -> Option<ConnectionStart> {
        let event = match parse_integer(fields.get_field(Column::FirewallEvent), u8::MAX.into()).unwrap_or(0) {
            CREATED_EVENT if !has_traffic(fields) => ConnectionEvent::Creation,
            _ if !is_connection_event(fields) || !has_traffic(fields) => return None,
            DELETED_EVENT => ConnectionEvent::Teardown,
            _ => ConnectionEvent::Update,
        };
        if times.event_ms != Some(times.end_ms) {
            return None;
        }
        let exporter_id = hash_columns(fields, &[Column::Exporter], 0);
        let ids = [exporter_id, hash_columns(fields, &CONNECTION_COLUMNS, exporter_id)];
        let connection = self
            .collector
            .find_connection_start(ids, event, times.start_ms..times.end_ms);
        times.start_ms = connection.start_ms;
        Some(connection)
    }
}

fn has_traffic<'a>(fields: &impl Fields<'a>) -> bool {
    [Column::Bytes, Column::Packets, Column::ReverseBytes]
        .into_iter()
        .any(|column| !is_unset(fields, column))
}

/// Returns whether the row is from a CSV file that cannot show its reply, or whether it is a firewall's event.
fn may_lack_counters<'a>(fields: &impl Fields<'a>, times: RowTimes) -> bool {
    let lacks_column = |column| !fields.is_missing(column) && fields.get_field(column).length == 0;
    lacks_column(Column::ReverseBytes)
        || lacks_column(Column::AnyEvent) && times.start_ms == times.end_ms && !is_unset(fields, Column::ReverseBytes)
}

/// Returns whether the row only reports a change of a translation, without traffic.
fn is_nat_event<'a>(fields: &impl Fields<'a>) -> bool {
    !is_unset(fields, Column::NatEvent) && !has_traffic(fields)
}

/// nfdump prints a firewall's initiator and responder counters under the names of elements 1, 2, 23 and 24.
fn is_connection_event<'a>(fields: &impl Fields<'a>) -> bool {
    !is_unset(fields, Column::FirewallEvent) && !fields.get_field(Column::ReverseBytes).trim_whitespace().is_empty()
}

fn fill_row<'a>(
    row: &mut CollectedRow,
    parser: &mut RecordParser,
    fields: &impl Fields<'a>,
    times: RowTimes,
    omits_zero_vlan: bool,
) -> Result<(), FieldError> {
    let get_text = |column| fields.get_field(column).trim_whitespace();
    let is_connection_event = is_connection_event(fields);
    let restore_id = |id| match (is_connection_event, id) {
        (true, 1) => 231,
        (true, 2) => 298,
        (true, 23) => 232,
        (true, 24) => 299,
        _ => id,
    };
    row.clear_fields();
    row.exporter = parse_address(fields.get_field(Column::Exporter));
    row.is_scaled = (!get_text(Column::Sampled).is_empty()).then(|| !is_unset(fields, Column::Sampled));
    row.may_lack_counters = may_lack_counters(fields, times);
    row.has_truncated_start = !get_text(Column::Duration).is_empty() && !get_text(Column::Start).contains(&b'.');
    let is_ipv6 = StandardFields(fields).is_ipv6();
    row.sampling_scope = hash_columns(fields, &SAMPLING_SCOPE_COLUMNS, is_ipv6.into());
    row.type_of_service = parse_integer(fields.get_field(Column::TypeOfService), u8::MAX.into()).unwrap_or(0) as u8;
    (row.start_ms, row.end_ms) = (times.start_ms, times.end_ms);
    row.is_inverted = row.start_ms > row.end_ms;
    row.received_ms = parser.parse_time(fields, Column::ReceiveTime).ok();
    let tcp_flags = parse_flag_letters(fields.get_field(Column::TcpFlags)).ok_or(FieldError {
        column: Column::TcpFlags,
        expected: "TCP flags such as ...AP.SF",
    })?;
    parser.parse_standard_record(&StandardFields(fields), |record| {
        let Record {
            byte_count,
            packet_count,
            protocol,
            source,
            destination,
            ..
        } = *record;
        let values = [
            row.start_ms,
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
        // The CSV has this address in a row without a translation.
        let is_absent = matches!(id, 225 | 226) && get_text(column) == b"0.0.0.0";
        if let Some(address) = parse_address(StandardFields(fields).get_field(column)).filter(|_| !is_absent) {
            row.push_address(id, address);
        }
    }
    for (column, id) in OPTIONAL_ELEMENTS {
        let value = match (column, get_text(column)) {
            (_, b"") => continue,
            // If a template has only one of the VLAN elements, nfdump prints the other as 0.
            (Column::IngressVlan | Column::EgressVlan, _) if omits_zero_vlan && is_unset(fields, column) => continue,
            (Column::MeteringPoint, b"I") => 0,
            (Column::MeteringPoint, b"E") => 1,
            _ => parse_counter(fields, column)?,
        };
        row.push_integer(restore_id(id), value);
    }
    Ok(())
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
