//! The report of `splitpath exporters list`.

use serde::Serialize;
use splitpath_control::{DiagnosticsReport, ProcessRole};
use splitpath_record::ExporterActivity;
use splitpath_report::output::{Report, Sheet, Value};
use std::collections::BTreeMap;

#[derive(Serialize)]
struct InterfaceRow {
    tap: String,
    exporter: String,
    /// `INDEX` or `INDEX.VLAN`. `None` if the exporter's records state none.
    interface: Option<String>,
    name: Option<String>,
    link: Option<String>,
    /// Bits per second that entered and left the router, as exported since `counted_from`.
    in_rate: Option<u64>,
    out_rate: Option<u64>,
    counted_from: Option<String>,
}

#[derive(Serialize)]
#[serde(transparent)]
pub struct ExporterList(Vec<InterfaceRow>);

impl ExporterList {
    /// Lists the interfaces that the writing taps of `reports` have seen in records or in an interface table.
    pub fn new(reports: &[DiagnosticsReport]) -> Self {
        let mut rows = Vec::new();
        for report in reports
            .iter()
            .filter(|report| matches!(report.role, ProcessRole::Writer(_)))
        {
            for exporter in &report.diagnostics.exporters {
                let names = (exporter.exporter.parse().ok())
                    .and_then(|address| report.diagnostics.interface_names.get(&address));
                rows.extend(list_interfaces(
                    &report.tap,
                    exporter,
                    names.cloned().unwrap_or_default(),
                ));
            }
        }
        Self(rows)
    }
}

fn list_interfaces(tap: &str, exporter: &ExporterActivity, mut names: BTreeMap<u32, String>) -> Vec<InterfaceRow> {
    let create_row = |interface, name, link, byte_counts: [Option<u128>; 2]| {
        let [in_rate, out_rate] = byte_counts.map(|count| (count? * 8).checked_div(exporter.counted_seconds.into()));
        InterfaceRow {
            tap: tap.to_owned(),
            exporter: exporter.exporter.clone(),
            interface,
            name,
            link,
            in_rate: in_rate.map(|rate| rate as u64),
            out_rate: out_rate.map(|rate| rate as u64),
            counted_from: exporter.counted_from.clone(),
        }
    };
    let mut rows = Vec::from_iter(exporter.interfaces.iter().map(|active| {
        let byte_counts = [active.in_bytes, active.out_bytes].map(Some);
        create_row(
            Some(active.interface.clone()),
            active.name.clone(),
            active.link.clone(),
            byte_counts,
        )
    }));
    names.retain(|index, _| rows.iter().all(|row| row.interface != Some(index.to_string())));
    rows.extend(
        (names.into_iter()).map(|(index, name)| create_row(Some(index.to_string()), Some(name), None, [None; 2])),
    );
    if rows.is_empty() {
        rows.push(create_row(None, None, None, [None; 2]));
    }
    rows
}

impl Report for ExporterList {
    fn to_sheets(&self) -> Vec<Sheet> {
        let rows = self.0.iter().map(|row| {
            let mut values = vec![Value::from(&row.tap), Value::from(&row.exporter)];
            let convert_text = |text: &Option<String>| text.as_ref().map_or(Value::Empty, Value::from);
            values.extend([&row.interface, &row.name, &row.link].map(convert_text));
            values.extend(
                [row.in_rate, row.out_rate].map(|rate| rate.map_or(Value::Empty, |rate| Value::Rate(rate.into()))),
            );
            values.push(convert_text(&row.counted_from));
            values
        });
        let columns = [
            "tap",
            "exporter",
            "interface",
            "name",
            "link",
            "in_rate",
            "out_rate",
            "counted_from",
        ];
        vec![Sheet::new("interfaces", &columns, rows)]
    }

    fn to_text(&self) -> String {
        match self.0.is_empty() {
            true => "No tap has reported an exporter.\n".to_owned(),
            false => self.to_sheets()[0].to_text(),
        }
    }
}
