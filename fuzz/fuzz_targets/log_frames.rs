//! The frames of a log segment, with their batch headers.

#![no_main]

libfuzzer_sys::fuzz_target!(|entry: &[u8]| splitpath_fuzz::scan_log_segment(entry));
