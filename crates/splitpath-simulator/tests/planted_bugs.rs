//! `check-planted-bugs` needs a build of its own, so the tests only keep it applicable.

use std::process::Command;

#[test]
fn every_planted_bug_applies_to_the_sources() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/check-planted-bugs");
    let output = Command::new("bash").args([script, "--check-sources"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
