//! An accepted network frame is written back unchanged.

#![no_main]

use splitpath_transport::frame::{read_frame, write_frame};
use std::sync::LazyLock;
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Builder::new_current_thread().enable_time().build().unwrap());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    RUNTIME.block_on(async {
        let (mut unread, mut written) = (input, Vec::new());
        while let Ok(frame) = read_frame(&mut unread).await {
            write_frame(&mut written, &frame).await.unwrap();
        }
        assert!(input.starts_with(&written));
    });
});
