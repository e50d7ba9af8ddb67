//! `bench` sends its whole workload by each input, and finds the reports exact.

use crate::support::*;
use splitpath_generator::{Trace, TraceSettings};

#[test]
fn every_input_gives_the_ground_truth() {
    let settings = TraceSettings {
        tap_count: 2,
        duration_ms: 3000,
        flows_per_second: 50.0,
        ..Default::default()
    };
    let expected_flow_count = Trace::new(settings).unwrap().compute_truth().compute_total().flows;
    for input in ["generator --late-one-in 7", "ipfix", "ipfix-tcp", "netflow9"] {
        let arguments = format!("bench --nodes 2 --taps 2 --rate 50 --duration 3s --format json --input {input}");
        let summary: serde_json::Value = serde_json::from_str(&expect_success(&mut build_command(&arguments))).unwrap();
        assert_eq!(summary["flows"], expected_flow_count, "{input}");
        assert_eq!(summary["differences"], serde_json::json!([]), "{input}");
    }
}

#[test]
fn every_exporter_style_gives_the_ground_truth_with_interim_and_late_records() {
    let options = "--nodes 2 --taps 2 --rate 200 --start 2027-01-04T00:59:57Z --duration 8s --export-timeout 2s \
        --preset carrier --services 50 --input ipfix --late-one-in 5,20 --lateness 1s,1m --late-tap 1s --format json";
    std::thread::scope(|scope| {
        for style in ["router", "repeating-router", "probe"] {
            scope.spawn(move || {
                let output = expect_success(&mut build_command(&format!("bench {options} --exporter-style {style}")));
                let summary: serde_json::Value = serde_json::from_str(&output).unwrap();
                assert!(summary["flows"].as_u64() > Some(1000), "{style}");
                assert_eq!(summary["differences"], serde_json::json!([]), "{style}");
                assert_eq!(summary["loss_marks"], 0, "{style}");
            });
        }
    });
}
