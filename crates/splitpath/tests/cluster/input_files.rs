//! File formats through `generate`, `convert` and `replay`.

use crate::support::*;
use std::fs;
use std::path::Path;
use tempfile::TempDir;

fn check_binary_replay(trace: &TestTrace, directory: &Path) {
    let mut command = build_command("replay --nodes 2 --format json --rules");
    command
        .arg(trace.get_rules_path())
        .args(trace.taps.iter().map(|tap| directory.join(format!("{tap}.trace"))));
    trace.check_report(&expect_success(&mut command)).unwrap();
}

#[test]
fn generated_and_converted_traces_give_the_ground_truth() {
    let options = "--taps 2 --rate 10 --duration 70m";
    let trace = TestTrace::generate(options);
    check_binary_replay(
        &trace,
        TestTrace::generate(&format!("{options} --format trace"))
            .directory
            .path(),
    );

    // Both files get a byte order mark, a title, semicolons and CRLF; one is UTF-16.
    let paths = [0, 1].map(|index| trace.get_tap_path(&trace.taps[index]));
    let [utf8, utf16] = paths.each_ref().map(|path| {
        format!("\u{feff}Flow export\n\n{}", fs::read_to_string(path).unwrap())
            .replace(',', ";")
            .replace('\n', "\r\n")
    });
    fs::write(&paths[0], utf8).unwrap();
    fs::write(
        &paths[1],
        utf16.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>(),
    )
    .unwrap();
    let output_directory = TempDir::new().unwrap();
    let mut convert = build_command("convert --output-dir");
    expect_success(convert.arg(output_directory.path()).args(&paths));
    expect_failure(&mut convert, &["already exists"]);
    check_binary_replay(&trace, output_directory.path());
}

#[test]
fn local_times_need_a_stated_zone() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("link.csv");
    let row = "2027-01-08 10:55:00,2027-01-08 10:55:01,udp,192.0.2.1,192.0.2.2,1,2,100";
    fs::write(
        &path,
        format!("start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n{row}"),
    )
    .unwrap();
    let expected_texts = ["link.csv: line 2, column 1 (start)", "--time-zone"];
    expect_failure(
        build_command("convert --output-dir").arg(directory.path()).arg(&path),
        &expected_texts,
    );
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    for (zone, expected_hour) in [
        ("Asia/Shanghai", "2027-01-08T02:00:00Z"),
        ("-03:30", "2027-01-08T14:00:00Z"),
    ] {
        let report =
            expect_success(build_command(&format!("replay --nodes 2 --format json --time-zone {zone}")).arg(&path));
        assert!(report.contains(expected_hour), "{report}");
    }
}
