//! Renderings of savings.

use splitpath_report::output::{Report, Sheet, Value, format_line, format_rate};
use splitpath_report::range::Coverage;

use super::{build_sheet, convert_rate};
use crate::billing::Savings;

impl Savings {
    fn build_network_sheet(&self) -> Sheet {
        build_sheet(
            "Savings",
            &self.networks,
            &[
                ("remote_as", |row| row.remote_as.to_string().into()),
                ("remote_as_name", |row| {
                    row.remote_as_name.as_deref().map_or(Value::Empty, Value::from)
                }),
                ("bytes", |row| Value::Bytes(row.bytes)),
                ("billable_before", |row| Value::Rate(row.billable_before)),
                ("billable_after", |row| Value::Rate(row.billable_after)),
                ("amount_saved", |row| row.amount_saved.to_value()),
                ("is_exact", |row| row.is_exact.to_string().into()),
                ("min_billable_after", |row| {
                    convert_rate(row.bounds.map(|bounds| bounds.min_billable_after))
                }),
                ("max_amount_saved", |row| {
                    row.bounds
                        .map_or(Value::Empty, |bounds| bounds.max_amount_saved.to_value())
                }),
            ],
        )
    }
}

impl Report for Savings {
    fn to_sheets(&self) -> Vec<Sheet> {
        let properties = vec![
            ("link", Value::from(&self.link)),
            ("currency", Value::from(&self.currency)),
            ("offload_percent", self.offload_percent.to_value()),
            ("amount_before", self.amount_before.to_value()),
        ];
        let mut sheet = self.build_network_sheet();
        sheet.add_csv_constants(properties.clone());
        [sheet].into_iter().chain(self.range.build_sheets(properties)).collect()
    }

    fn to_text(&self) -> String {
        let table = match self.networks.is_empty() {
            true => format_line("No published traffic of this link has a network: see `splitpath networks import`."),
            false => self.build_network_sheet().to_text(),
        };
        [
            format_line(&format!("Savings on {} from {}", self.link, self.range.format_period())),
            format_line(&format!(
                "The link costs {} {} at {}. Each row moves {}% of one network's traffic off it.",
                self.amount_before,
                self.currency,
                format_rate(self.billable_before),
                self.offload_percent
            )),
            table,
            self.range.format_footer(),
        ]
        .concat()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }

    fn list_name_parts(&self) -> Vec<String> {
        [self.link.clone()]
            .into_iter()
            .chain(self.range.list_name_parts())
            .collect()
    }
}
