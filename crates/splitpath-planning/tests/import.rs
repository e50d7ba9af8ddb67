//! Sample files as peers and spreadsheets write them.

use proptest::prelude::*;
use rust_xlsxwriter::{ExcelDateTime, Format, Workbook};
use splitpath_planning::dispute::{ImportOptions, PeerSamples, SampleUnit, import_samples};
use splitpath_record::time::INTERVAL_MS;
use splitpath_report::range::{find_time_zone, parse_utc_time};
use std::io::{Cursor, Write};
use tokio_util::sync::CancellationToken;

/// The bytes of one interval at 1 Mbit/s.
const MEGABIT_BYTES: i128 = 37_500_000;
const CLEAN_FILE: &str = "time,in_mbps,out_mbps\n2027-01-14T10:00:00+01:00,1200,2\n2027-01-14T10:05:00+01:00,3,4\n";

/// Imports `content` with local times in Berlin.
fn import_file(content: impl AsRef<[u8]>, options: &ImportOptions) -> Result<PeerSamples, String> {
    import_samples(
        content.as_ref(),
        options,
        &find_time_zone(Some("Europe/Berlin")).unwrap(),
        &CancellationToken::new(),
    )
    .map(|imported| imported.samples)
    .map_err(|error| error.0)
}

fn build_samples(start: &str, megabit_rates: &[[i128; 2]]) -> Result<PeerSamples, String> {
    let starts_ms = (parse_utc_time(start).unwrap()..).step_by(INTERVAL_MS as usize);
    Ok(starts_ms
        .zip(megabit_rates.iter().map(|rates| rates.map(|rate| rate * MEGABIT_BYTES)))
        .collect())
}

#[test]
fn every_spelling_gives_the_same_samples() {
    let expected = build_samples("2027-01-14T09:00", &[[1200, 2], [3, 4]]);
    for content in [
        CLEAN_FILE,
        &CLEAN_FILE.replace('\n', "\r\n"),
        CLEAN_FILE.replace('\n', "\r").trim_end(),
        "\u{feff}Traffic in and out, by time\r\n\r\nTIME;Out (Mbit/s);In (Mbit/s)\r\n14.01.2027 10:05;4,0;3\r\n;;\r\n14.01.2027 10:00;2;1.200,0\r\n95th percentile;4;1200\r\n",
        "Date,Time,Rx kbps,Rx packets,Tx Gbps\n1/14/27,10:00 AM,\"1,200,000\",7,0.002\n1/14/27,10:05:01 am,3000,7,4e-3\nTotal,,1,2,3\n",
        "timestamp\tin\tout_bps\n1799917200\t1.2 Gbit/s\t2M\n1799917500000\t3 Mbps\t4000 kbps\n1799917800\tNaN\tU\n",
        "start|inBytes|outBytes\n14-Jan-2027 09:00 UTC|45000000000|75000000\nJan 14, 2027 10:05|112500000|150000000\n",
        "time,Inbound in bytes/s,Outbound in bytes/s\n46401.416666667,150000000,250000\n2027/01/14 10:05,375000,500000\n2027/01/14 10:05,375000,500000\n",
        // The inbound counter wraps at 64 bits and the outbound one at 32. The second poll is 3 s late.
        "time,ifHCInOctets,ifOutOctets\n2027-01-14 10:00,18446744073709551615,4294967295\n2027-01-14 10:05:03,45449999999,75749999\n2027-01-14 10:10,45561374999,224249999\n",
    ] {
        assert_eq!(import_file(content, &ImportOptions::default()), expected, "{content}");
    }
    let utf16: Vec<_> = format!("\u{feff}{CLEAN_FILE}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    assert_eq!(import_file(utf16, &ImportOptions::default()), expected);
    let [time_column, in_column, out_column] = ["zeit", "ein", "aus"].map(|name| Some(name.to_owned()));
    let options = ImportOptions {
        unit: Some(SampleUnit::Mbps),
        time_column,
        in_column,
        out_column,
    };
    assert_eq!(
        import_file(CLEAN_FILE.replace("time,in_mbps,out_mbps", "Zeit,Ein,Aus"), &options),
        expected
    );

    let mut workbook = Workbook::new();
    workbook
        .add_worksheet()
        .write(0, 0, "Invoice")
        .unwrap()
        .write(1_000_000, 16_000, "a distant cell")
        .unwrap();
    let sheet = workbook
        .add_worksheet()
        .write_row(2, 1, ["Time", "In Mbps", "Out Mbps"])
        .unwrap();
    for (row, time, rates) in [(3, "10:00", [1200, 2]), (5, "10:05", [3, 4])] {
        let time = ExcelDateTime::parse_from_str(&format!("2027-01-14 {time}")).unwrap();
        sheet
            .write_with_format(row, 1, &time, &Format::new().set_num_format("dd/mm/yy hh:mm"))
            .unwrap();
        sheet.write_row(row, 2, rates).unwrap();
    }
    assert_eq!(
        import_file(workbook.save_to_buffer().unwrap(), &ImportOptions::default()),
        expected
    );
}

#[test]
fn ambiguous_or_invalid_file_names_the_cause() {
    for (content, cause) in [
        ("", "a header such as"),
        ("time,in,out\n2027-01-14 10:00,1,2\n", "--unit"),
        ("time,in MB/s,out MB/s\n2027-01-14 10:00,1,2\n", "--unit"),
        (
            "time,in_bps,out_bps\n01/02/2027 10:00,1,2\n",
            "row 2: \"01/02/2027 10:00\" can have the day or the month first",
        ),
        (
            "time;in_bps;out_bps\n2027-01-14 10:00;1.234;2\n",
            "row 2: \"1.234\" can have a decimal separator",
        ),
        (
            "time,east in bps,west in bps,out bps\n2027-01-14 10:00,1,2,3\n",
            "--in-column",
        ),
        (
            "time,in_bps,out_bps\n2027-01-14 10:00,1,2\n2027-01-14 10:00,5,2\n",
            "rows 2 and 3 have different values",
        ),
        (
            "time,in_bps,out_bps\n2027-01-14 10:00,1,2\n2027-01-14 11:00,1,2\n",
            "3600 s apart",
        ),
        (
            "time,in_bps,out_bps\n2027-01-14 10:00,-1,2\n",
            "row 2: \"-1\" is not a number",
        ),
        (
            "time,in_bps,out_bps\n2027-01-14 10:00,1,2\n2027-01-14 25:05,1,2\n",
            "row 3: \"2027-01-14 25:05\" is not a time",
        ),
        (
            "time,in_bytes,out_bytes\n1799917200,1,1\n1799917500,2,2\n1799917800,3,3\n",
            "--unit counter",
        ),
        ("PK\u{3}\u{4}", "xlsx"),
    ] {
        let error = import_file(content, &ImportOptions::default()).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn consecutive_days_settle_the_order_of_day_and_month() {
    let expected = build_samples("2027-02-01T22:55", &[[1, 2], [3, 4]]);
    for [first, second] in [["01/02/2027", "02/02/2027"], ["02/01/2027", "02/02/2027"]] {
        let content = format!("time,in_mbps,out_mbps\n{first} 23:55,1,2\n{second} 00:00,3,4\n");
        assert_eq!(import_file(content, &ImportOptions::default()), expected);
    }
}

#[test]
fn repeated_local_hour_gives_24_intervals_in_either_order() {
    let mut rows: Vec<_> = (0..24)
        .map(|index| format!("2027-10-31 02:{:02},{index},1\n", index % 12 * 5))
        .collect();
    let expected = build_samples("2027-10-31T00:00", &Vec::from_iter((0..24).map(|index| [index, 1])));
    for _ in 0..2 {
        assert_eq!(
            import_file(
                format!("time,in_mbps,out_mbps\n{}", rows.concat()),
                &ImportOptions::default()
            ),
            expected
        );
        rows.reverse();
    }
}

#[test]
fn counter_reset_and_missed_poll_give_no_samples() {
    let polls = [(0, 9000), (1, 9001), (2, 5), (3, 7), (5, 20), (6, 23)];
    let rows = polls.map(|(index, count)| format!("{},{1},{1}\n", 1_799_917_200 + index * 300, count * MEGABIT_BYTES));
    let samples = import_file(
        format!("time,ifHCInOctets,ifHCOutOctets\n{}", rows.concat()),
        &ImportOptions::default(),
    )
    .unwrap();
    assert_eq!(
        Vec::from_iter(samples.values().map(|bytes| bytes[0] / MEGABIT_BYTES)),
        [1, 2, 3]
    );
}

/// Returns two rows of 80 and 40 Mbit/s. `{}` in `name` is the direction, and `value` is that of the first row.
fn build_unit_file(name: &str, value: f64, suffix: &str) -> String {
    let [inbound, outbound] = ["In", "Out"].map(|direction| name.replace("{}", direction));
    let half = value / 2.0;
    format!(
        "time,{inbound},{outbound}\n1799917200,{value}{suffix},{value}{suffix}\n1799917500,{half}{suffix},{half}{suffix}\n"
    )
}

#[test]
fn stated_unit_is_applied() {
    let expected = build_samples("2027-01-14T09:00", &[[80, 80], [40, 40]]);
    for (name, value, suffix) in [
        ("{}Mbps", 80.0, ""),
        ("{}_MBPS", 80.0, ""),
        ("100G xe-0/0/10 link B {} (Mb/s)", 80.0, ""),
        ("{} (Tbit/s)", 8e-5, ""),
        ("{} kilobits per second", 8e4, ""),
        ("Bits {} per second", 8e7, ""),
        ("{} (Kibit/s)", 78_125.0, ""),
        ("{} (B/s)", 1e7, ""),
        ("{}BytesPerSec", 1e7, ""),
        ("{} (kB/s)", 1e4, ""),
        ("{} (KiB/s)", 9765.625, ""),
        ("{} (KiB)", 2_929_687.5, ""),
        ("rate(ifHC{}Octets[5m])", 1e7, ""),
        ("increase(ifHC{}Octets[1m])", 6e8, ""),
        ("if{}Octets_delta", 3e9, ""),
        ("{}", 1e4, " kB/s"),
        ("{}", 3e9, " bytes"),
        ("{} (bps)", 80.0, "M"),
    ] {
        assert_eq!(
            import_file(build_unit_file(name, value, suffix), &ImportOptions::default()),
            expected,
            "{name} {suffix}"
        );
    }
    let content = build_unit_file("{}", 8e4, "").replacen('\n', "\n,kbit/s,kbit/s\n", 1);
    assert_eq!(import_file(content, &ImportOptions::default()), expected);
}

#[test]
fn ambiguous_unit_is_refused_until_it_is_given() {
    let expected = build_samples("2027-01-14T09:00", &[[80, 80], [40, 40]]);
    for (name, value, suffix, cause, unit) in [
        ("{} (Bps)", 1e7, "", "bits or bytes", SampleUnit::BytesPerSecond),
        ("{} (KBytes/s)", 1e4, "", "1,024", SampleUnit::KilobytesPerSecond),
        ("{}KBps", 9765.625, "", "1,024", SampleUnit::KibibytesPerSecond),
        ("{} (MBytes)", 3000.0, "", "1,024", SampleUnit::Megabytes),
        ("{}_gigabytes", 3.0, "", "1,024", SampleUnit::Gigabytes),
        ("{}", 10.0, " MB/s", "1,024", SampleUnit::MegabytesPerSecond),
        ("{} (Mbit)", 80.0, "", "per second or per interval", SampleUnit::Mbps),
        (
            "{}OCTETS",
            1e7,
            "",
            "per second or per interval",
            SampleUnit::BytesPerSecond,
        ),
        (
            "{}_bytes_rate",
            1e7,
            "",
            "per second or per interval",
            SampleUnit::BytesPerSecond,
        ),
        ("{} bytes per 300 s", 3e9, "", "neither per second", SampleUnit::Bytes),
        ("{} (1000 bps)", 8e4, "", "factor", SampleUnit::Kbps),
        ("{} bps x1000", 8e4, "", "factor", SampleUnit::Kbps),
        ("{} bit/s (k)", 8e4, "", "factor", SampleUnit::Kbps),
        ("{}_k_bytes", 3e6, "", "factor", SampleUnit::Kilobytes),
        ("{} bytes (millions)", 3000.0, "", "factor", SampleUnit::Megabytes),
        ("rate(ifHC{}Octets[5m]) * 8", 8e7, "", "factor", SampleUnit::Bps),
        ("ifHC{}Octets (bps)", 8e7, "", "different units", SampleUnit::Bps),
        ("{}", 80.0, "M", "no known unit", SampleUnit::Bps),
        ("{} (bytes)", 80.0, "M", "has no unit", SampleUnit::Bps),
    ] {
        let content = build_unit_file(name, value, suffix);
        let error = import_file(&content, &ImportOptions::default()).expect_err(name);
        assert!(error.contains(cause) && error.contains("--unit"), "{error}");
        assert_eq!(
            import_file(content, &build_unit_options(Some(unit))),
            expected,
            "{name}"
        );
    }
}

fn build_unit_options(unit: Option<SampleUnit>) -> ImportOptions {
    ImportOptions {
        unit,
        ..ImportOptions::default()
    }
}

#[test]
fn counter_width_is_never_guessed() {
    let import_counts = |name: &str, unit, counts: &[i128]| {
        let rows = counts
            .iter()
            .enumerate()
            .map(|(index, count)| format!("{},{count},{count}\n", 1_799_917_200 + index * 300));
        let content = format!(
            "time,{},{}\n{}",
            name.replace("{}", "In"),
            name.replace("{}", "Out"),
            String::from_iter(rows)
        );
        import_file(content, &build_unit_options(unit))
            .map(|samples| Vec::from_iter(samples.values().map(|bytes| bytes[0])))
    };
    let near_wrap = [(1 << 32) - 150, (1 << 32) - 50, 60, 180];
    assert_eq!(import_counts("if{}Octets", None, &near_wrap), Ok(vec![100, 110, 120]));
    assert_eq!(import_counts("ifHC{}Octets", None, &near_wrap), Ok(vec![100, 120]));
    assert_eq!(
        import_counts("ifHC{}Octets", Some(SampleUnit::Counter), &near_wrap),
        Ok(vec![100, 120])
    );
    assert_eq!(
        import_counts("{}", Some(SampleUnit::Counter32), &near_wrap),
        Ok(vec![100, 110, 120])
    );
    assert_eq!(
        import_counts("{}", Some(SampleUnit::Counter64), &near_wrap),
        Ok(vec![100, 120])
    );
    for unit in [None, Some(SampleUnit::Counter)] {
        let error = import_counts("{}_counter", unit, &near_wrap).unwrap_err();
        assert!(error.contains("row 4: the decrease can be a wrap"), "{error}");
    }
    let reset = [3_000_000_000, 3_000_000_100, 60, 180];
    assert_eq!(import_counts("if{}Octets", None, &reset), Ok(vec![100, 120]));
    for name in ["if{}Octets", "ifHC{}Octets"] {
        let error = import_counts(name, None, &[900, 700, 800, 600, 950]).unwrap_err();
        assert!(error.contains("may not be a running count"), "{error}");
    }
}

/// Returns a workbook whose `sheet_count` sheets share one part, in which each of `row_count` cells is `text`.
fn build_workbook(sheet_count: usize, row_count: usize, text: &str, styles: &str) -> Vec<u8> {
    let encode_relationship = |kind, target| {
        let kind = format!("http://schemas.openxmlformats.org/officeDocument/2006/relationships/{kind}");
        format!(r#"<Relationships><Relationship Id="1" Type="{kind}" Target="{target}"/></Relationships>"#)
    };
    let sheets = String::from_iter((0..sheet_count).map(|index| format!(r#"<sheet name="{index}" r:id="1"/>"#)));
    let rows = r#"<row><c t="s"><v>0</v></c></row>"#.repeat(row_count);
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in [
        ("_rels/.rels", encode_relationship("officeDocument", "xl/workbook.xml")),
        ("xl/_rels/workbook.xml.rels", encode_relationship("worksheet", "1.xml")),
        (
            "xl/workbook.xml",
            format!("<workbook><sheets>{sheets}</sheets></workbook>"),
        ),
        ("xl/sharedStrings.xml", format!("<sst><si><t>{text}</t></si></sst>")),
        ("xl/styles.xml", format!("<styleSheet>{styles}</styleSheet>")),
        (
            "xl/1.xml",
            format!("<worksheet><sheetData>{rows}</sheetData></worksheet>"),
        ),
    ] {
        archive
            .start_file(name, zip::write::SimpleFileOptions::default())
            .unwrap();
        archive.write_all(content.as_bytes()).unwrap();
    }
    archive.finish().unwrap().into_inner()
}

#[test]
fn references_in_a_workbook_do_not_multiply_its_size() {
    let long_text = "x".repeat(4 << 20);
    let styles = r#"<xf numFmtId="200"/>"#.repeat(100_000);
    let styles =
        format!(r#"<numFmts><numFmt numFmtId="200" formatCode="{long_text}"/></numFmts><cellXfs>{styles}</cellXfs>"#);
    for (workbook, cause) in [
        (build_workbook(1, 100_000, &long_text, ""), "bytes in its cells"),
        (build_workbook(1000, 100_000, "x", ""), "the same cells repeatedly"),
        (build_workbook(1001, 1, "x", ""), "more than 1000 sheets"),
        (build_workbook(1, 1, "x", &styles), "100000 styles"),
    ] {
        let error = import_file(workbook, &ImportOptions::default()).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn cancelled_import_stops() {
    let cancellation = CancellationToken::new();
    cancellation.cancel();
    for content in [CLEAN_FILE.into(), build_workbook(1, 1, "x", "")] {
        let result = import_samples(
            &content,
            &ImportOptions::default(),
            &jiff::tz::TimeZone::UTC,
            &cancellation,
        );
        assert!(result.unwrap_err().0.contains("cancelled"));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(2000) })]

    #[test]
    fn damaged_file_gives_an_error_or_valid_samples(start in 0..CLEAN_FILE.len(), length in 0..30usize, text in "[-+0-9eE.,;:/ \"\nTZé€]{0,12}") {
        let mut content = CLEAN_FILE.to_owned();
        content.replace_range(start..content.len().min(start + length), &text);
        for (time_ms, bytes) in import_file(content, &ImportOptions::default()).unwrap_or_default() {
            assert!(time_ms.is_multiple_of(INTERVAL_MS) && bytes.iter().all(|bytes| (0..1 << 110).contains(bytes)));
        }
    }
}
