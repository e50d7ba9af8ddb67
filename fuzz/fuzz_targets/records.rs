//! Every file format gives only valid records, and continues after an invalid one. Text gives the same records when it
//! arrives in parts, which are too short for the vector paths.

#![no_main]

use jiff::tz::TimeZone;
use splitpath_fuzz::assert_valid_record;
use splitpath_record::Record;
use splitpath_source::{DecodeOptions, ScanOutput, create_decoder, encode_trace_record};

const PART_BYTES: usize = 100;

/// Returns the records of `input`, encoded.
fn decode_in_parts(input: &[u8], part_length: usize, is_scan: bool) -> Vec<u8> {
    let options = DecodeOptions {
        time_zone: Some(TimeZone::UTC),
        ..DecodeOptions::default()
    };
    let mut decoder = create_decoder(input, &options);
    let mut offset = 0;
    let mut records = Vec::new();
    for end in (part_length..input.len()).step_by(part_length).chain([input.len()]) {
        while let Some(window) = input.get(offset..end) {
            let result = if is_scan {
                decoder.scan_unit(window, end == input.len(), &mut ScanOutput::default())
            } else {
                decoder.decode_unit(window, end == input.len(), &mut |record: &Record| {
                    assert_valid_record(record);
                    encode_trace_record(&mut records, record);
                })
            };
            match result.unwrap_or_else(|error| error.length) {
                0 => break,
                length => offset += length,
            }
            assert!(is_scan || offset <= end);
        }
    }
    records
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_in_parts(input, input.len() / 2 + 1, true);
    let [whole, divided] = [usize::MAX, PART_BYTES].map(|part_length| decode_in_parts(input, part_length, false));
    assert!(whole == divided || matches!(input, [0 | 0x89, ..]));
});
