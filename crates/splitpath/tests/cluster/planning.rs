//! Disputes, upgrade dates and comparisons, by command line and HTTP.

use crate::planning_support::*;
use crate::support::*;
use serde_json::json;
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS, format_time};
use splitpath_report::range::parse_utc_time;
use std::fs;
use std::ops::Range;

#[test]
fn dispute_names_framing_a_time_shift_and_a_missing_day() {
    let cluster = PlanningCluster::start();
    let mut random = fastrand::Rng::with_seed(1);
    let mut draw_load = |time_ms: u64, rate: f64| {
        (
            rate * get_daily_factor(time_ms) * (0.9 + 0.2 * random.f64()),
            random.u64(600..1300),
        )
    };
    let loads: Vec<_> = iter_periods(APRIL_MS - DAY_MS..MAY_MS, INTERVAL_MS)
        .map(|time_ms| {
            (
                time_ms.clone(),
                [40_000.0, 9000.0].map(|rate| draw_load(time_ms.start, rate)),
            )
        })
        .collect();
    let records = loads.iter().flat_map(|(time_ms, loads)| {
        ["in", "out"]
            .into_iter()
            .zip(loads)
            .map(|(direction, &(rate, packet_bytes))| format_record(time_ms.clone(), direction, 1, rate, packet_bytes))
    });
    cluster.send_records([records.collect(), String::new()], MAY_MS);
    // The peer receives what we send, and its poller adds up to 0.1% of noise.
    let mut write_invoice = |shift_ms: u64, missing_ms: Range<u64>, convert_rate: fn(f64, u64) -> f64| {
        let shifted = loads.iter().map(|(time_ms, loads)| (time_ms.start + shift_ms, loads));
        let rows = shifted
            .filter(|(time_ms, _)| (APRIL_MS..MAY_MS).contains(time_ms) && !missing_ms.contains(time_ms))
            .map(|(time_ms, loads)| {
                let [sent, received] =
                    loads.map(|(rate, packet_bytes)| convert_rate(rate, packet_bytes) * (0.999 + 0.002 * random.f64()));
                format!("{},{received:.2},{sent:.2}\n", format_time(time_ms))
            });
        fs::write(
            cluster.0.directory.path().join("invoice.csv"),
            format!("Time,In (Mbps),Out (Mbps)\n{}", String::from_iter(rows)),
        )
        .unwrap();
    };

    write_invoice(
        HOUR_MS,
        APRIL_MS + 16 * DAY_MS..APRIL_MS + 17 * DAY_MS,
        |rate, packet_bytes| rate * (1.0 + 38.0 / packet_bytes as f64),
    );
    let dispute = cluster.query_json("dispute --link east invoice.csv");
    assert!(dispute == cluster.request_json("--data-binary @invoice.csv", "dispute?link=east"));
    assert_eq!(
        list_fields(&dispute["causes"], "cause"),
        json!(["framing", "time_shift", "missing_intervals"])
    );
    assert_eq!(
        [
            &dispute["peer_framing_bytes"],
            &dispute["time_shift_minutes"],
            &dispute["is_swapped"]
        ],
        [&json!(38), &json!(60), &json!(true)]
    );
    let expected = json!([{"from": "2026-04-17T00:00:00Z", "to": "2026-04-18T00:00:00Z", "agreement": "peer_missing", "interval_count": 288}]);
    assert_eq!(dispute["differing_ranges"], expected);
    let [difference, unexplained] =
        ["difference_percent", "unexplained_percent"].map(|name| dispute[name].as_f64().unwrap());
    assert!(
        difference > 3.0 && unexplained.abs() < 0.1,
        "{difference} {unexplained}"
    );

    write_invoice(0, 0..0, |rate, _| rate);
    let sum_rate = &cluster.query_json("statement --link east --month 2026-04 --direction-rule sum")["usage"][0]["billable_bits_per_second"];
    let dispute = cluster.query_json(&format!("dispute --link east invoice.csv --invoiced-rate {sum_rate}"));
    assert_eq!(
        [
            list_fields(&dispute["causes"], "cause"),
            dispute["peer_direction_rule"].clone()
        ],
        [json!(["direction_rule"]), json!("sum")]
    );

    write_invoice(0, 0..0, |rate, _| rate * 1.03);
    let overcharge = cluster.query_json("dispute --link east invoice.csv");
    assert_eq!(overcharge["causes"], json!([]));
    assert!((overcharge["unexplained_percent"].as_f64().unwrap() - 3.0).abs() < 0.1);
    assert_eq!(
        overcharge["unexplained_description"],
        "every sample is 3.0% higher than ours"
    );

    write_invoice(0, MAY_MS - DAY_MS..MAY_MS, |rate, _| rate);
    cluster.run_command("contracts set east --currency USD --price 1 --percentile 90");
    let dispute = cluster.query_json("dispute --link east invoice.csv");
    let bill = cluster.query_json("bills show east --month 2026-04");
    assert_eq!(
        dispute["own_bits_per_second"],
        bill["charges"]["segments"][0]["billable_bits_per_second"]
    );
    assert_eq!(
        list_fields(&dispute["differing_ranges"], "from"),
        json!(["2026-04-30T00:00:00Z"])
    );
    assert!(!dispute["notes"].to_string().contains("The bill of"));
    cluster.run_command("contracts set east --price 2 --from 2026-04-10");
    assert!(
        cluster
            .run_command("dispute --link east invoice.csv")
            .contains("its terms change within the range")
    );
    let mut command = cluster
        .0
        .build_command("dispute --link east invoice.csv --invoiced-rate 103.2");
    expect_failure(command.current_dir(&cluster.0.directory), &["needs a unit"]);
}

#[test]
fn year_of_growth_gives_the_upgrade_date_and_ranks_a_planted_jump_first() {
    let cluster = PlanningCluster::start();
    let mut random = fastrand::Rng::with_seed(1);
    let year_ms = MAY_MS - 365 * DAY_MS..MAY_MS;
    // With hourly rates, a week's 95th percentile is that of the hours next to noon. It grows by 40% a year, and
    // reaches 80 Gbit/s 200 days after the history ends.
    let expected_ms = MAY_MS + 200 * DAY_MS;
    let east = iter_periods(year_ms.clone(), HOUR_MS).map(|time_ms| {
        let p95_rate = 80_000.0 / 1.4f64.powf((expected_ms - time_ms.start) as f64 / (365 * DAY_MS) as f64);
        let factor = get_daily_factor(time_ms.start) / get_daily_factor(11 * HOUR_MS) * (0.995 + 0.01 * random.f64());
        format_record(time_ms, "in", 1, p95_rate * factor, 1000)
    });
    let west = iter_periods(year_ms, DAY_MS).map(|time_ms| {
        let rate = if time_ms.start < APRIL_MS { 1000.0 } else { 4000.0 };
        format_record(time_ms, "in", 2, rate, 1000)
    });
    cluster.send_records([east.collect(), west.collect()], MAY_MS);
    cluster.run_command("links set-capacity 100G east");
    cluster.run_command("links set-capacity 50G west");
    cluster.run_command("links set-group transit east,west");

    let plan = cluster.query_json("capacity");
    assert!(plan == cluster.request_json("", "capacity"));
    let [east, _, transit] = &plan["outlooks"].as_array().unwrap()[..] else {
        panic!("expected two links and a group")
    };
    let [earliest_ms, date_ms, latest_ms] =
        ["earliest", "expected", "latest"].map(|name| parse_utc_time(east["upgrade"][name].as_str().unwrap()).unwrap());
    assert!(
        date_ms.abs_diff(expected_ms) <= 14 * DAY_MS && earliest_ms < date_ms && date_ms < latest_ms,
        "{}",
        east["upgrade"]
    );
    assert!((east["trend"]["growth_percent_per_year"].as_f64().unwrap() - 40.0).abs() < 1.0);
    let gigabit_rate = transit["p95_bits_per_second"].as_f64().unwrap() / 1e9;
    for (failure, remaining_capacity) in transit["failures"].as_array().unwrap()[..2].iter().zip([50.0, 100.0]) {
        assert!(
            (failure["utilisation_percent"].as_f64().unwrap() - gigabit_rate * 100.0 / remaining_capacity).abs() < 1e-6
        );
    }
    let text = cluster.run_command("capacity --month 2026-04 --link east");
    assert!(
        text.contains("too little history for a trend: 3 complete weeks"),
        "{text}"
    );

    let comparison = cluster.query_json("compare --month 2026-04");
    assert!(comparison == cluster.request_json("", "comparison?month=2026-04&baseline=2026-03"));
    assert_eq!(
        [
            list_fields(&comparison["applications"], "name"),
            list_fields(&comparison["links"], "name")
        ],
        [json!(["games", "video"]), json!(["west", "east"])]
    );
    assert_eq!(comparison["links"][0]["change_bits_per_second"], 3_000_000_000u64);
}

#[test]
fn metrics_have_the_last_published_rate_by_link_direction_and_label() {
    let cluster = PlanningCluster::start();
    let last_hour_ms = APRIL_MS + HOUR_MS..APRIL_MS + 2 * HOUR_MS;
    let east = format_record(APRIL_MS..last_hour_ms.start, "in", 1, 900.0, 1000)
        + &format_record(last_hour_ms.clone(), "in", 1, 100.0, 1000);
    cluster.send_records(
        [east, format_record(last_hour_ms.clone(), "out", 2, 50.0, 1000)],
        last_hour_ms.end,
    );
    let metrics = ["node-1.toml", "node-2.toml"].map(|name| {
        let address = read_setting(&cluster.0.directory.path().join(name), "http_address");
        expect_success(&mut build_curl_command(&format!("http://{address}/metrics"))) + "\n"
    });
    let metrics = metrics.concat();
    assert_eq!(
        Vec::from_iter(
            metrics
                .lines()
                .filter_map(|line| line.strip_prefix("splitpath_report_bytes_per_second"))
        ),
        [
            r#"{direction="in",label="video",link="east"} 12500000"#,
            r#"{direction="out",label="games",link="west"} 6250000"#
        ]
    );
}

#[test]
fn file_command_suggests_until_only_for_an_hour_that_has_ended() {
    let cluster = PlanningCluster::start();
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    // This stands for a live tap: its watermark is in an hour that has not ended when the next command runs.
    expect_success(
        &mut cluster
            .0
            .build_tap_command("west", &format!("--until {}", now_ms + HOUR_MS)),
    );
    let path = cluster.0.directory.path().join("old.csv");
    let header = "start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,packets,direction\n";
    fs::write(
        &path,
        header.to_owned() + &format_record(APRIL_MS..APRIL_MS + 1000, "in", 1, 1.0, 1000),
    )
    .unwrap();
    for (tap, has_advice) in [("east", true), ("west", false), ("west", false)] {
        let output = cluster
            .0
            .build_command(&format!("tap --log info --name {tap}"))
            .arg(&path)
            .output()
            .unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.success() && log.contains("--until") == has_advice,
            "{log}"
        );
    }
}
