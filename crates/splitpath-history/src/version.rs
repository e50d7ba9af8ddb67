//! What a report version says about itself.

use splitpath_report::HourReport;

pub fn name_version(report: &HourReport) -> String {
    format!("version {} of {}", report.version, report.hour)
}

/// Whether `report` says that it may lack late records of the batches that it names.
pub fn has_pending_records(report: &HourReport) -> bool {
    report.notes.iter().any(|note| note.contains("await a correction"))
}

pub fn is_shed(report: &HourReport) -> bool {
    report.taps.iter().any(|tap| tap.outcomes.shed_bytes > 0)
}

/// Whether `report` says that it has records which arrived past retention.
pub fn is_unjoined(report: &HourReport) -> bool {
    report.notes.iter().any(|note| note.contains("not be joined"))
}
