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
