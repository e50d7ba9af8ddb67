//! One part of a checkpoint.

#![no_main]

use splitpath_fuzz::{SEED_TIME_MS, create_joiner, drain_joiner};

libfuzzer_sys::fuzz_target!(|part: &[u8]| {
    let mut joiner = create_joiner(SEED_TIME_MS);
    if joiner.restore(part).is_ok() {
        drain_joiner(joiner);
    }
});
