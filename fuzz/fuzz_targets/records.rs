//! Every file format gives only valid records, and continues after an invalid one.

#![no_main]

use jiff::tz::TimeZone;
use splitpath_fuzz::assert_valid_record;
use splitpath_source::{DecodeOptions, create_decoder};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let options = DecodeOptions { time_zone: Some(TimeZone::UTC), ..DecodeOptions::default() };
    for is_scan in [false, true] {
        let (mut decoder, mut offset) = (create_decoder(input, &options), 0);
        for (end, is_last) in [(input.len() / 2, false), (input.len(), true)] {
            while let Some(window) = input.get(offset..end) {
                let result = if is_scan {
                    decoder.scan_unit(window, is_last, &mut 0)
                } else {
                    decoder.decode_unit(window, is_last, &mut assert_valid_record)
                };
                match result.unwrap_or_else(|error| error.length) {
                    0 => break,
                    length => offset += length,
                }
                assert!(is_scan || offset <= end);
            }
        }
    }
});
