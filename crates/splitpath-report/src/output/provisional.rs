//! Renderings of provisional traffic. Each one says that it is provisional.

use std::sync::Arc;

use super::{Report, Sheet, Value, compute_percent, format_bytes, format_count, format_line, format_variant};
use crate::provisional::{LinkRate, ProvisionalLink, ProvisionalRow, ProvisionalTraffic};
use crate::range::Dimension;

const DISCLAIMER: &str = "These figures are provisional, and are never billed. A link's time from `complete until` on \
                          still lacks records. The bytes that the join has not reached are `pending`.";

impl Report for ProvisionalTraffic {
    fn estimate_cell_count(&self) -> usize {
        self.rows.len() * (self.group_by.len() + 4)
    }

    fn to_sheets(&self) -> Vec<Sheet> {
        let notes = [DISCLAIMER].into_iter().chain(self.notes.iter().map(String::as_str));
        let notes = Sheet::new("Notes", &["note"], notes.map(|note| vec![note.into()]));
        let mut sheets = vec![self.build_main_sheet(), self.build_links_sheet(), notes];
        for sheet in &mut sheets[..2] {
            sheet.append_constants([("is_provisional", "true".into())]);
            let filters = self.filters.iter();
            (sheet.csv_constants).extend(filters.map(|(name, value)| (format!("{name}_filter"), value.into())));
            sheet.add_csv_constants(vec![("from", (&self.from).into()), ("to", (&self.to).into())]);
        }
        sheets
    }

    fn to_text(&self) -> String {
        let filters = String::from_iter(self.filters.iter().map(|(name, value)| format!(", {name} {value}")));
        let total_bytes = self.total_bytes;
        [
            format_line(&format!(
                "Provisional traffic from {} to {}{filters}",
                self.from, self.to
            )),
            match self.rows.is_empty() {
                true => format_line("No saved traffic is in this range."),
                false => self.build_main_sheet().to_text(),
            },
            format_line(&format!(
                "Total: {} bytes ({}).",
                format_count(total_bytes),
                format_bytes(total_bytes)
            )),
            self.build_links_sheet().to_text(),
            format_line(DISCLAIMER),
            self.notes.iter().map(|note| format_line(note)).collect(),
        ]
        .concat()
    }

    fn list_name_parts(&self) -> Vec<String> {
        (self.filters.values().chain([&self.from, &self.to]).cloned()).collect()
    }
}

impl ProvisionalTraffic {
    fn build_main_sheet(&self) -> Sheet {
        let convert_text = |text: &Option<Arc<str>>| text.as_deref().map(Value::from);
        // The fields that the report is grouped by are those that are set, in the order of `group_by`.
        let list_values = |row: &ProvisionalRow| {
            let values = [
                convert_text(&row.time),
                convert_text(&row.link),
                row.direction.map(|direction| format_variant(&direction).into()),
                convert_text(&row.label),
                Some(Value::Percent(compute_percent(row.bytes, self.total_bytes))),
                Some(Value::Bytes(row.bytes)),
                Some(Value::Rate(row.bits_per_second)),
            ];
            values.into_iter().flatten().collect()
        };
        let columns = (self.step.map(|_| "time".to_owned()).into_iter())
            .chain(self.group_by.iter().map(Dimension::to_string))
            .chain(["share_percent", "bytes", "mean_bits_per_second"].map(String::from));
        Sheet {
            columns: columns.collect(),
            ..Sheet::new("Traffic", &[], self.rows.iter().map(list_values))
        }
    }

    fn build_links_sheet(&self) -> Sheet {
        let list_values = |link: &ProvisionalLink| {
            let convert_rate = |get_rate: fn(&LinkRate) -> i128| link.rate.as_ref().map(get_rate).map(Value::Rate);
            let values = [
                Some((&link.link).into()),
                Some(format_variant(&link.state).into()),
                link.complete_until.as_ref().map(Value::from),
                link.bytes.map(Value::Bytes),
                convert_rate(|rate| rate.in_bits_per_second),
                convert_rate(|rate| rate.out_bits_per_second),
                convert_rate(|rate| rate.unknown_bits_per_second),
                (link.rate.as_ref().and_then(|rate| rate.utilization_percent)).map(Value::Percent),
            ];
            values.map(|value| value.unwrap_or(Value::Empty)).into()
        };
        let columns = [
            "link",
            "state",
            "complete_until",
            "bytes",
            "in_bits_per_second",
            "out_bits_per_second",
            "unknown_bits_per_second",
            "utilization_percent",
        ];
        Sheet::new("Links", &columns, self.links.iter().map(list_values))
    }
}
