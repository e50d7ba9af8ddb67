//! Contracts, bills and the version feed, by command line and HTTP.

use crate::planning_support::*;
use crate::support::*;
use serde_json::{Value, json};
use splitpath_record::time::{DAY_MS, INTERVAL_MS};
use splitpath_report::range::parse_utc_time;
use std::ops::Range;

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
    assert!(
        put_upgrade("")["error"]
            .as_str()
            .unwrap()
            .contains("token --role admin")
    );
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

/// In April, `east` receives 100 Mbit/s for 15 days and then 900, and `west` 50. Both send 50, and cost 1 USD per Mbit/s.
fn start_with_contracts() -> PlanningCluster {
    let cluster = PlanningCluster::start();
    let middle_ms = APRIL_MS + 15 * DAY_MS;
    let records = [[100.0, 900.0], [50.0, 50.0]].map(|[first_rate, second_rate]| {
        format_record(APRIL_MS..MAY_MS, "out", 2, 50.0, 1000)
            + &format_record(APRIL_MS..middle_ms, "in", 1, first_rate, 1000)
            + &format_record(middle_ms..MAY_MS, "in", 1, second_rate, 1000)
    });
    cluster.send_records(records, MAY_MS);
    for link in ["east", "west"] {
        cluster.run_command(&format!("contracts set {link} --currency USD --price 1"));
    }
    cluster
}

#[test]
fn contract_change_affects_only_its_terms_and_is_previewed() {
    let cluster = start_with_contracts();
    let fetch_charges = || cluster.query_json("bills show east --month 2026-04")["charges"].clone();
    let fetch_notes = || cluster.query_json("statement --link east --month 2026-04")["bill_notes"].to_string();
    // The ratio is 2 in the first half, 18 in the second, and 10 over the month.
    for (options, exceeds_limit) in [
        ("--max-ratio 3 --from 2026-04-03 --to 2026-04-10", false),
        ("--max-ratio 12:1 --from 2026-04-16", true),
    ] {
        cluster.run_command(&format!("contracts set east {options}"));
        let charges = fetch_charges();
        assert_eq!(charges["total"], "900.00");
        assert_eq!(
            list_fields(&charges["segments"], "exceeds_max_ratio"),
            json!([exceeds_limit])
        );
    }
    assert_eq!(fetch_notes(), "[]");

    cluster.run_command("contracts set east --commit 1G --price 2 --from 2026-04-01");
    cluster.run_command("bills issue east --month 2026-04");
    cluster.run_command("contracts set east --max-ratio 10 --price 5 --from 2020-01-01");
    let fetch_pending = || cluster.query_json("bills list")["bills"][0]["pending_adjustment"].clone();
    assert_eq!(fetch_pending(), Value::Null);

    let change = "contracts set east --price 3 --from 2026-04-01";
    let preview = cluster
        .0
        .build_command(&format!("{change} --dry-run"))
        .output()
        .unwrap()
        .stderr;
    let preview = String::from_utf8(preview).unwrap();
    assert!(preview.contains("2000.00") && preview.contains("3000.00"), "{preview}");
    assert_eq!(fetch_pending(), Value::Null);
    let option = &preview[preview.find("--expected-digest").unwrap()..preview.find(" stores exactly").unwrap()];
    let mut other_change = cluster.0.build_command(&format!("{change} --commit 2G {option}"));
    expect_failure(&mut other_change, &["nothing was stored"]);
    cluster.run_command(&format!("{change} {option}"));
    assert_eq!(fetch_pending(), "1000.00");

    cluster.run_command("contracts set east --percentile 90% --from 2026-01-01");
    assert!(fetch_notes().contains("its contract has another percentile"));
    cluster.run_command("contracts set east --price 4 --from 2000-01-01 --to 2099-12-31");
    assert_eq!(fetch_pending(), "2000.00");
}

#[test]
fn issuing_names_its_draft_and_a_void_bill_stays_on_record() {
    let cluster = start_with_contracts();
    let build_issue_command = || {
        let draft = cluster.query_json("bills show east --month 2026-04");
        format!(
            "bills issue east --month 2026-04 --expected-digest {}",
            draft["draft_digest"].as_str().unwrap()
        )
    };
    let outdated_command = build_issue_command();
    cluster.run_command("contracts set east --price 2 --from 2000-01-01");
    expect_failure(&mut cluster.0.build_command(&outdated_command), &["have changed since"]);
    let command = build_issue_command();
    let issued = cluster.query_json(&command);
    assert_eq!(cluster.query_json(&command), issued);

    cluster.run_command("contracts set east --currency EUR --from 2000-01-01");
    expect_failure(
        &mut cluster.0.build_command("bills issue east --month 2026-04"),
        &["void it"],
    );
    cluster.run_command("bills void east --month 2026-04 --reason wrong-currency");
    cluster.run_command(&build_issue_command());
    cluster.run_command("bills void east --month 2026-04 --number 1 --reason again");
    let void = cluster.request_json("", "bills/east/2026-04?number=1");
    assert_eq!(void["charges"], issued["charges"]);
    assert_eq!(void["voiding"]["reason"], "wrong-currency");
    let bills = &cluster.query_json("bills list")["bills"];
    assert_eq!(
        ["number", "currency", "adjusted_total"].map(|name| list_fields(bills, name)),
        [json!([1, 2]), json!(["USD", "EUR"]), json!(["0.00", "1800.00"])]
    );
    let mut command = cluster.0.build_command("bills void west --month 2026-04 --reason none");
    expect_failure(&mut command, &["no issued bill"]);
}

#[test]
fn all_bills_are_issued_at_once_and_an_adjustment_exports_its_own_lines() {
    let cluster = start_with_contracts();
    let outcome = cluster.query_json("bills issue --all --month 2026-04");
    assert_eq!(
        list_fields(&outcome["effects"], "new_total"),
        json!(["900.00", "50.00"])
    );
    let mut command = cluster.0.build_command("bills issue --all --month 2026-05");
    expect_failure(&mut command, &["2 of the period's bills cannot be issued"]);

    // The second correction must replace the charges that the node has cached after the first.
    for (port, expected) in [(3, "7.00"), (40, "14.00")] {
        let late = format_record(APRIL_MS..APRIL_MS + 2 * DAY_MS, "in", port, 7.0, 1000);
        cluster.send_records([String::new(), late], MAY_MS);
        let bills = &cluster.request_json("", "bills")["bills"];
        assert_eq!(list_fields(bills, "pending_adjustment"), json!([null, expected]));
    }
    let bill = cluster.query_json("bills show west --month 2026-04");
    let adjustment = &bill["adjustments"][0];
    assert_eq!(
        ["from", "to", "links"].map(|name| list_fields(&adjustment["sample_changes"], name)),
        [
            json!(["2026-04-01T00:00:00Z"]),
            json!(["2026-04-03T00:00:00Z"]),
            json!([["west"]])
        ]
    );
    let [old_digest, new_digest] =
        [&bill, adjustment].map(|issue| issue["charges"]["samples_digest"].as_str().unwrap());
    for (arguments, expected) in [
        ("show west --adjustment 1", ",pending,1,14.00,"),
        ("issue west", ",issued,1,14.00,"),
        ("show west --table adjustments", "west from 2026-04-01"),
    ] {
        let csv = cluster.run_command(&format!("bills {arguments} --month 2026-04 --format csv"));
        assert!(
            [expected, ",64.00,", new_digest].iter().all(|part| csv.contains(part)),
            "{csv}"
        );
        assert!(!csv.contains(old_digest) && !csv.contains(",USD,50.00,"), "{csv}");
    }

    cluster.run_command("links set-group both east,west");
    cluster.run_command("contracts set both --currency USD --price 1");
    assert!(
        cluster
            .run_command("contracts list --link west")
            .contains("\"west\" is billed twice")
    );
    let outcome = cluster.query_json("bills issue --all --month 2026-04");
    assert_eq!(list_fields(&outcome["effects"], "bill_number"), json!([3]));
    assert_eq!(outcome["warnings"].as_array().unwrap().len(), 2);
}

/// The example of docs/operating/planning.md.
#[test]
fn documented_bill_has_a_commit_two_tiers_and_a_changed_billing_day() {
    let cluster = PlanningCluster::start();
    let end_ms = MAY_MS + 14 * DAY_MS;
    let periods = [
        (APRIL_MS - DAY_MS..MAY_MS, 60_000.0),
        (MAY_MS..end_ms - 2 * DAY_MS, 82_500.0),
        (end_ms - 2 * DAY_MS..end_ms, 99_000.0),
    ];
    let records = periods.map(|(time_ms, rate)| format_record(time_ms, "in", 1, rate, 1000));
    cluster.send_records([records.concat(), String::new()], end_ms);
    cluster.run_command("contracts set east --currency EUR --commit 50G --price 0.20 --tiers 50G=0.30,70G=0.25 --billing-zone Europe/Berlin");
    cluster.run_command("contracts set east --billing-day 15 --from 2026-05-01");
    let bill = cluster.query_json("bills show east --month 2026-04");
    assert_eq!(bill["range"]["to"], "2026-05-15T00:00:00+02:00");
    assert_eq!(bill["range"]["measured_sample_count"], 12_672);
    let amounts = list_fields(&bill["charges"]["segments"][0]["lines"], "amount");
    assert_eq!(amounts, json!(["10000.00", "6000.00", "3125.00"]));
    assert_eq!(bill["charges"]["total"], "19125.00");
}

#[test]
fn restore_keeps_the_saved_bills_and_reuses_no_number() {
    let cluster = start_with_contracts();
    let saved = cluster.query_json("bills issue east --month 2026-04");
    cluster.run_command("backup backup.tar.gz");
    let lost = cluster.query_json("bills issue west --month 2026-04");
    cluster.0.stop_nodes();
    for name in ["node-1", "node-2"] {
        std::fs::remove_dir_all(cluster.0.directory.path().join(name)).unwrap();
    }
    expect_success(
        build_command(&format!(
            "restore --config node-1.toml {} backup.tar.gz",
            format_time_option()
        ))
        .current_dir(&cluster.0.directory),
    );
    expect_success(&mut cluster.0.build_up_command(2));
    let mut restored = cluster.query_json("bills show east --month 2026-04");
    let note = restored["range"]["notes"].as_array_mut().unwrap().pop().unwrap();
    assert!(note.as_str().unwrap().contains("come from a backup"), "{note}");
    let error = restored["adjustment_error"].take();
    assert!(error.as_str().unwrap().contains("incomplete now"), "{error}");
    assert_eq!(restored, saved);
    cluster.run_command("links confirm-restore");
    assert!(cluster.query_json("bills show east --month 2026-04")["adjustment_error"].is_null());
    let issued = cluster.query_json("bills issue west --month 2026-04");
    assert!(issued["number"].as_u64().unwrap() > lost["number"].as_u64().unwrap());
}
