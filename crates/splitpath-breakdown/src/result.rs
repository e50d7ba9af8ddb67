//! The options and the result of a breakdown, and its renderings.

use serde::{Deserialize, Serialize};
use splitpath_classify::{ONE_SIDED_LABEL, OVERLOAD_LABEL};
use splitpath_report::output::{Report, Sheet, Value, compute_percent, format_bytes, format_line};
use splitpath_report::range::Coverage;
use utoipa::{IntoParams, ToSchema};

/// An entry with fewer distinct clients is never listed.
pub(crate) const MIN_CLIENT_COUNT: usize = 20;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Breakdown", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct BreakdownOptions {
    /// The label whose servers are listed. Default: other
    #[arg(long)]
    pub label: Option<String>,
    /// Cover only this application of the label, such as other-web
    #[arg(long)]
    pub application: Option<String>,
}

/// The servers behind one label in a range.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Breakdown {
    pub label: String,
    pub application: Option<String>,
    /// The exact bytes of the label and application in the published reports.
    pub report_bytes: i128,
    pub servers: ServerRanking,
    pub range: Coverage,
}

/// Three divisions of the same bytes, each in descending order and without the entries that must not be shown.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServerRanking {
    /// Whether all bytes here are estimates from a sample of the flow keys.
    pub is_sampled: bool,
    /// The flow keys that were read, of all labels.
    pub key_count: usize,
    /// The bytes of the flows that were found to have the label, listed or not.
    pub examined_bytes: i128,
    /// The bytes, of any label, of flows that began too long before the range or have too many records.
    pub unexamined_bytes: i128,
    pub domains: Vec<BreakdownEntry>,
    pub prefixes: Vec<BreakdownEntry>,
    pub ports: Vec<BreakdownEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BreakdownEntry {
    pub name: String,
    pub bytes: i128,
    /// TOML for a rule file. Empty for unclassified bytes, to which no rule applies.
    pub rule: String,
}

impl Breakdown {
    fn build_server_sheet(&self, format_rule: fn(&str) -> String) -> Sheet {
        let ServerRanking {
            domains,
            prefixes,
            ports,
            examined_bytes,
            ..
        } = &self.servers;
        let rows = [("domain", domains), ("prefix", prefixes), ("port", ports)]
            .into_iter()
            .flat_map(|(kind, entries)| {
                entries.iter().map(move |BreakdownEntry { name, bytes, rule }| {
                    let share = Value::Percent(compute_percent(*bytes, *examined_bytes));
                    vec![
                        kind.into(),
                        name.into(),
                        Value::Bytes(*bytes),
                        share,
                        format_rule(rule).into(),
                    ]
                })
            });
        Sheet::new("Servers", &["kind", "name", "bytes", "share_percent", "rule"], rows)
    }
}

impl Report for Breakdown {
    fn to_sheets(&self) -> Vec<Sheet> {
        let properties = vec![
            ("label", Value::from(&self.label)),
            (
                "application",
                self.application.as_ref().map_or(Value::Empty, Value::from),
            ),
            ("report_bytes", Value::Bytes(self.report_bytes)),
            ("examined_bytes", Value::Bytes(self.servers.examined_bytes)),
            ("unexamined_bytes", Value::Bytes(self.servers.unexamined_bytes)),
            ("is_sampled", self.servers.is_sampled.to_string().into()),
        ];
        let mut servers = self.build_server_sheet(str::to_owned);
        servers
            .csv_constants
            .extend(properties.iter().cloned().map(|(name, value)| (name.to_owned(), value)));
        std::iter::once(servers)
            .chain(self.range.build_sheets(properties))
            .collect()
    }

    fn to_text(&self) -> String {
        let servers = &self.servers;
        let [reported, examined, unexamined] =
            [self.report_bytes, servers.examined_bytes, servers.unexamined_bytes].map(format_bytes);
        let method = if servers.is_sampled {
            "Estimated from a sample of"
        } else {
            "Counted from all"
        };
        let rule_note = match self.label.as_str() {
            ONE_SIDED_LABEL | OVERLOAD_LABEL => "No rule applies to unclassified bytes.",
            _ => "The other formats have whole rules to paste.",
        };
        [
            format_line(&format!("Servers of {} from {}", self.application.as_ref().unwrap_or(&self.label), self.range.format_period())),
            self.build_server_sheet(|rule| Vec::from_iter(rule.lines().skip(3)).join(", ")).to_text(),
            format!("The reports have {reported}. {method} {} flow keys: {examined}.\n", servers.key_count),
            format!("Not examined: {unexamined} in long flows of any label.\n"),
            format!("Entries with fewer than {MIN_CLIENT_COUNT} clients are omitted. {rule_note}\n"),
            "Domains and prefixes are listed only from flows whose direction shows that the server is not a subscriber.\n".to_owned(),
            self.range.format_footer(),
        ]
        .concat()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }

    fn list_name_parts(&self) -> Vec<String> {
        [self.label.clone()]
            .into_iter()
            .chain(self.application.clone())
            .chain(self.range.list_name_parts())
            .collect()
    }
}
