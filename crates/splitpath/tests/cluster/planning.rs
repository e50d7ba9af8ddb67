//! Bills, disputes, upgrade dates, comparisons and the version feed, by command line and HTTP.

use crate::support::*;
use serde_json::{Value, json};
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS, format_time};
use splitpath_report::range::parse_utc_time;
use std::fs;
use std::ops::Range;

/// 2026-04-01T00:00:00Z.
const APRIL_MS: u64 = 1_775_001_600_000;
const MAY_MS: u64 = APRIL_MS + 30 * DAY_MS;
const RULES: &str = "[[rule]]\nlabel = 'video'\nserver_port = [1]\n[[rule]]\nlabel = 'games'\nserver_port = [2]\n";

/// A cluster with the links `east` and `west`, and the labels `video` on server port 1 and `games` on port 2.
struct PlanningCluster(TestCluster);

fn format_record(time_ms: Range<u64>, direction: &str, port: u16, megabit_rate: f64, packet_bytes: u64) -> String {
    let bytes = (megabit_rate * 125.0 * (time_ms.end - time_ms.start) as f64).round() as u64;
    format!(
        "{},{},udp,192.0.2.1,{port},10.0.0.1,4000,{bytes},{},{direction}\n",
        time_ms.start,
        time_ms.end,
        bytes / packet_bytes
    ) + &format!(
        "{},{},udp,10.0.0.1,4000,192.0.2.1,{port},0,0,{direction}\n",
        time_ms.start, time_ms.start
    )
}

fn iter_periods(time_ms: Range<u64>, duration_ms: u64) -> impl Iterator<Item = Range<u64>> + Clone {
    time_ms
        .step_by(duration_ms as usize)
        .map(move |start_ms| start_ms..start_ms + duration_ms)
}

/// From 0.4 at midnight to 1 at noon.
fn get_daily_factor(time_ms: u64) -> f64 {
    0.7 - 0.3 * ((time_ms % DAY_MS) as f64 / DAY_MS as f64 * std::f64::consts::TAU).cos()
}

fn list_fields(values: &Value, name: &str) -> Value {
    values
        .as_array()
        .unwrap()
        .iter()
        .map(|value| value[name].clone())
        .collect()
}

impl PlanningCluster {
    fn start() -> Self {
        let rules = tempfile::NamedTempFile::new().unwrap();
        fs::write(&rules, RULES).unwrap();
        Self(TestCluster::start(2, &["east", "west"].map(String::from), rules.path()))
    }

    /// Sends the records of both links, and waits until the hours before `end_ms` are published with them.
    fn send_records(&self, records: [String; 2], end_ms: u64) {
        for (tap, records) in ["east", "west"].into_iter().zip(records) {
            let path = self.0.directory.path().join(format!("{tap}-{}.csv", records.len()));
            fs::write(
                &path,
                format!("start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,packets,direction\n{records}"),
            )
            .unwrap();
            expect_success(
                self.0
                    .build_tap_command(tap, &format!("--until {}", end_ms + 30_000))
                    .arg(path),
            );
        }
        wait_until(|| {
            (self.0.fetch_status()["is_caught_up"] == true)
                .then_some(())
                .ok_or("not caught up".to_owned())
        });
    }

    fn run_command(&self, arguments: &str) -> String {
        expect_success(self.0.build_command(arguments).current_dir(&self.0.directory))
    }

    fn query_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --format json"))).unwrap()
    }

    /// Returns the response body of `path` under `/api/v1`, whatever its status.
    fn request_json(&self, curl_options: &str, path: &str) -> Value {
        let address = read_setting(&self.0.directory.path().join("node-2.toml"), "http_address");
        let mut command = build_curl_command(&format!("--no-fail {curl_options} http://{address}/api/v1/{path}"));
        serde_json::from_str(&expect_success(command.current_dir(&self.0.directory))).unwrap()
    }
}

/// The group's rate rises through each day in 288 equal steps: of 50 Mbit/s for 10 days, and then of 90 Mbit/s.
/// Discarding 5% of the samples removes 14.4 steps, so step 274 is billed: 13,700 and then 24,660 Mbit/s.
///
/// | days | Mbit/s | price | amount |
/// |---|---|---|---|
/// | 10/30 | 10,000, 2,000 and 1,700 | 0.50, 0.80 and 0.60 | 1,666.67 + 533.33 + 340.00 |
/// | 20/30 | 20,000, 2,000 and 2,660 | 0.40, 0.70 and 0.55 | 5,333.33 + 933.33 + 975.33 |
///
/// Late records add 1,000 Mbit/s to the last 20 days, which makes the last amount 3,660 * 0.55 * 20/30 = 1,342.00.
#[test]
fn bill_with_a_mid_month_upgrade_is_frozen_and_adjusted() {
    let cluster = PlanningCluster::start();
    let records = [0.8, 0.2].map(|share| {
        let format_interval = |time_ms: Range<u64>| {
            let step = if time_ms.start < APRIL_MS + 10 * DAY_MS { 50 } else { 90 };
            format_record(
                time_ms.clone(),
                "in",
                1,
                share * (step * (time_ms.start % DAY_MS / INTERVAL_MS + 1)) as f64,
                1000,
            )
        };
        iter_periods(APRIL_MS..MAY_MS, INTERVAL_MS)
            .map(format_interval)
            .collect::<String>()
            + &format_record(APRIL_MS..MAY_MS, "out", 2, 2000.0, 1000)
    });
    cluster.send_records(records, MAY_MS);
    cluster.run_command("links set-group transit east,west");
    cluster.run_command(
        "contracts set transit --currency usd --commit 10G --price 0.50 --tiers 12G=0.60,10G=0.80 --max-ratio 2",
    );
    let upgrade = json!({"commit_bits_per_second": 20_000_000_000u64, "price": 0.4, "tiers": [
        {"above_bits_per_second": 20_000_000_000u64, "price": "0.70"},
        {"above_bits_per_second": 22_000_000_000u64, "price": "0.55"},
    ]});
    let put_upgrade = |options: &str| {
        cluster.request_json(
            &format!("-X PUT --json {upgrade} {options}"),
            "contracts/transit?from=2026-04-11",
        )
    };
    assert!(put_upgrade("")["error"].as_str().unwrap().contains("Admin"));
    let token = cluster.run_command("credential token --role admin --name planner");
    assert!(
        put_upgrade(&format!("--oauth2-bearer {token}"))["message"]
            .as_str()
            .unwrap()
            .contains("from 2026-04-11T00:00:00Z")
    );

    let draft = cluster.query_json("bills show transit --month 2026-04");
    cluster.run_command("bills issue transit --month 2026-04");
    let issued = cluster.query_json("bills show transit --month 2026-04 --samples");
    assert_eq!(
        [&draft["number"], &issued["number"], &issued["charges"]["total"]],
        [&Value::Null, &json!(1), &json!("9781.99")]
    );
    assert_eq!(draft["charges"], issued["charges"]);
    let segments = &issued["charges"]["segments"];
    assert_eq!(
        list_fields(segments, "billable_bits_per_second"),
        json!([13_700_000_000u64, 24_660_000_000u64])
    );
    assert_eq!(
        list_fields(&segments[0]["lines"], "amount"),
        json!(["1666.67", "533.33", "340.00"])
    );
    assert_eq!(
        list_fields(&segments[1]["lines"], "amount"),
        json!(["5333.33", "933.33", "975.33"])
    );
    assert_eq!(
        [
            list_fields(segments, "ratio"),
            list_fields(segments, "exceeds_max_ratio")
        ],
        [json!(["1.806", "3.251"]), json!([false, true])]
    );

    cluster.send_records(
        [
            format_record(APRIL_MS + 10 * DAY_MS..MAY_MS, "in", 3, 1000.0, 1000),
            String::new(),
        ],
        MAY_MS,
    );
    let corrected = cluster.request_json("", "bills/transit/2026-04?samples=true");
    assert!(
        ["charges", "samples", "range", "adjusted_total"]
            .iter()
            .all(|name| corrected[name] == issued[name])
    );
    assert_eq!(
        cluster.query_json("bills list")["bills"][0]["pending_adjustment"],
        "366.67"
    );
    let feed = cluster.request_json("", &format!("feed?since={}", issued["charges"]["as_of"]));
    assert_eq!(
        [&feed["versions"][0]["hour"], &feed["versions"][0]["version"]],
        [&json!("2026-04-11T00:00:00Z"), &json!(2)]
    );
    assert_eq!(
        cluster.query_json(&format!("versions feed --since {}", feed["next_since"]))["versions"],
        json!([])
    );

    for _ in 0..2 {
        let adjusted = cluster.query_json("bills issue transit --month 2026-04");
        assert_eq!(list_fields(&adjusted["adjustments"], "amount"), json!(["366.67"]));
        assert_eq!(
            [&adjusted["charges"], &adjusted["adjusted_total"]],
            [&issued["charges"], &json!("10148.66")]
        );
    }
    expect_failure(
        &mut cluster.0.build_command("bills issue transit --month 2026-05"),
        &["incomplete", "--allow-incomplete"],
    );
    let text = cluster.run_command("bills issue transit --month 2026-05 --allow-incomplete");
    assert!(
        text.starts_with("Bill 2") && text.contains("8000.00 USD, from an INCOMPLETE period"),
        "{text}"
    );

    cluster.run_command("links remove-group transit --from 2000-01-01");
    cluster.0.stop_nodes();
    expect_success(&mut cluster.0.build_up_command(2));
    let orphaned = cluster.query_json("bills show transit --month 2026-04 --samples");
    assert!(orphaned["samples"] == issued["samples"] && orphaned["adjustment_error"].is_string());
}

#[test]
fn billing_day_zone_percentile_and_framing_apply() {
    let cluster = PlanningCluster::start();
    let period_start_ms = parse_utc_time("2026-04-30T00:00+09:00").unwrap();
    let rates = [9000.0, 100.0, 200.0, 300.0, 400.0];
    let intervals = iter_periods(period_start_ms - INTERVAL_MS..MAY_MS, INTERVAL_MS).zip(rates);
    cluster.send_records(
        [
            intervals
                .map(|(time_ms, rate)| format_record(time_ms, "out", 1, rate, 500))
                .collect(),
            String::new(),
        ],
        MAY_MS,
    );
    cluster.run_command("contracts set east --currency JPY --price 10.5 --billing-day 31 --billing-zone Asia/Tokyo --percentile 75 --framing-bytes 38");
    let bill = cluster.query_json("bills show east --month 2026-04");
    assert_eq!(
        [&bill["range"]["from"], &bill["range"]["to"]],
        ["2026-04-30T00:00:00+09:00", "2026-05-31T00:00:00+09:00"]
    );
    // 300 Mbit/s * 538 / 500 * 10.5 = 3,389.4, and the yen has no decimals.
    assert_eq!(bill["charges"]["total"], "3389");
    for (arguments, cause) in [
        ("contracts set west --price 1", "needs a currency"),
        ("contracts set east --currency dollars", "ISO 4217"),
        (
            "contracts set north --currency USD --price 1",
            "neither a link nor a group",
        ),
        ("bills show west --month 2026-04", "no contract"),
    ] {
        expect_failure(&mut cluster.0.build_command(arguments), &[cause]);
    }
}

#[test]
fn dispute_names_framing_a_time_shift_and_a_missing_day() {
    let (cluster, mut random) = (PlanningCluster::start(), fastrand::Rng::with_seed(1));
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
}

#[test]
fn year_of_growth_gives_the_upgrade_date_and_ranks_a_planted_jump_first() {
    let (cluster, mut random) = (PlanningCluster::start(), fastrand::Rng::with_seed(1));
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
