//! Tests of the public interface.

mod exports;
mod networks;
mod statement;
mod totals;
mod traffic;
mod versions;

use splitpath_report::{HourContent, ReportVersion};

/// Parses space-separated command-line `options`.
fn parse_options<T: clap::Args>(options: &str) -> T {
    let command = T::augment_args(clap::Command::new("test").no_binary_name(true));
    T::from_arg_matches(&command.try_get_matches_from(options.split_whitespace()).unwrap()).unwrap()
}

fn build_versions(hours: impl IntoIterator<Item = HourContent>) -> Vec<ReportVersion> {
    hours
        .into_iter()
        .map(|content| ReportVersion::new(&content, "closed", None).unwrap())
        .collect()
}
