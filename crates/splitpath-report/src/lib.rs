//! Exact totals, report versions and their output formats.
