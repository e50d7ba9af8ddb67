//! The frames that a holder sends to an owner.

#![no_main]

use bytes::Bytes;
use splitpath_fuzz::{POLICY, SEED_TIME_MS, create_joiner, drain_joiner};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut joiner = create_joiner(SEED_TIME_MS);
    if joiner
        .process_slices([(SEED_TIME_MS, vec![Bytes::copy_from_slice(input)])].into(), &POLICY)
        .is_ok()
    {
        drain_joiner(joiner);
    }
});
