//! The demo's weeks before its detailed day, and the contracts, bills, dispute and forecasts that they support.

use anyhow::{Context, Result};
use splitpath_archive::fetch_result;
use splitpath_control::ControlClient;
use splitpath_deployment::local::LocalCluster;
use splitpath_planning::billing::{BillQuery, BillingAction, BillingRequest, ContractChange, PriceTier};
use splitpath_planning::capacity::CapacityQuery;
use splitpath_planning::comparison::ComparisonQuery;
use splitpath_planning::dispute::{DisputeOptions, DisputeQuery};
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS, format_time};
use splitpath_report::DateParameters;
use splitpath_report::output::{format_rate, format_variant};
use splitpath_report::range::RangeParameters;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// 2027-01-04T00:00:00Z, a Monday.
pub const HISTORY_END_MS: u64 = 1_799_020_800_000;
const HISTORY_WEEK_COUNT: u64 = 12;
const BILLED_MONTH: &str = "2026-12";
const BILLED_MONTH_MS: Range<u64> = HISTORY_END_MS - 34 * DAY_MS..HISTORY_END_MS - 3 * DAY_MS;
/// The first two links.
const BILLED_GROUP: &str = "transit-east";
/// The second link's records of these days arrive after the bill is issued.
const LATE_DAYS_MS: Range<u64> = BILLED_MONTH_MS.end - 6 * DAY_MS..BILLED_MONTH_MS.end;
/// The peer's poller was down on this day.
const UNPOLLED_DAY_MS: Range<u64> = BILLED_MONTH_MS.end - 9 * DAY_MS..BILLED_MONTH_MS.end - 8 * DAY_MS;
/// Each link's inbound peak in Gbit/s at the end of the history, and its growth factor per year.
const LINK_LOADS: [(f64, f64); 4] = [(150.0, 1.6), (152.0, 1.5), (74.0, 1.45), (220.0, 1.25)];
/// Server names with their shares of the traffic before and from the billed month.
const APPLICATIONS: [(&str, [f64; 2]); 4] = [
    ("video1.example", [0.40, 0.36]),
    ("video2.example", [0.25, 0.22]),
    ("films1.example", [0.10, 0.20]),
    ("unknown.example", [0.25, 0.22]),
];
const OUTBOUND_SHARE: f64 = 0.07;
const PEER_FRAMING_BYTES: u64 = 38;

/// Returns the inbound and outbound bytes and packets of one link and application in the hour at `start_ms`.
fn compute_traffic(link_index: usize, shares: [f64; 2], start_ms: u64) -> [(u64, u64); 2] {
    let (peak_gigabit_rate, growth) = LINK_LOADS[link_index];
    let draw_fraction = |unit_ms: u64| fastrand::Rng::with_seed(start_ms / unit_ms * 4 + link_index as u64).f64();
    let phase = ((start_ms + 4 * HOUR_MS) % DAY_MS) as f64 / DAY_MS as f64 * std::f64::consts::TAU;
    let years = (HISTORY_END_MS - start_ms) as f64 / (365 * DAY_MS) as f64;
    let factor = (0.6 + 0.4 * phase.cos()) * (0.98 + 0.04 * draw_fraction(DAY_MS)) / growth.powf(years);
    let bytes = peak_gigabit_rate
        * factor
        * shares[usize::from(start_ms >= BILLED_MONTH_MS.start)]
        * (125_000 * HOUR_MS) as f64;
    [
        (bytes, 800.0 + 400.0 * draw_fraction(HOUR_MS)),
        (bytes * OUTBOUND_SHARE, 200.0),
    ]
    .map(|(bytes, packet_bytes)| (bytes as u64, (bytes / packet_bytes) as u64))
}

/// Writes one link's records to `path`: one connection per hour and application. `is_late` selects either the late
/// records, which are of the first application, or all the others.
pub fn write_history(path: &Path, link_index: usize, is_late: bool) -> Result<()> {
    let mut content =
        "start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,packets,direction,server_name\n".to_owned();
    for start_ms in (HISTORY_END_MS - HISTORY_WEEK_COUNT * 7 * DAY_MS..HISTORY_END_MS).step_by(HOUR_MS as usize) {
        for (index, (server_name, shares)) in APPLICATIONS.into_iter().enumerate() {
            if is_late == ((link_index, index) == (1, 0) && LATE_DAYS_MS.contains(&start_ms)) {
                let [(in_bytes, in_packets), (out_bytes, out_packets)] = compute_traffic(link_index, shares, start_ms);
                let end_ms = start_ms + HOUR_MS;
                let client = format!("192.0.2.{link_index},5000{index}");
                let server = "192.0.2.200,443";
                content +=
                    &format!("{start_ms},{end_ms},udp,{client},{server},{out_bytes},{out_packets},out,{server_name}\n");
                content += &format!("{start_ms},{end_ms},udp,{server},{client},{in_bytes},{in_packets},in,\n");
            }
        }
    }
    Ok(fs::write(path, content)?)
}

/// Enters the contracts, and issues two months' bills.
pub async fn issue_bills(client: &ControlClient) -> Result<()> {
    for (link, from, commit_gigabits, [price, first_price, second_price]) in [
        (BILLED_GROUP, None, 200, ["0.12", "0.18", "0.15"]),
        (BILLED_GROUP, Some("2026-12-16"), 240, ["0.11", "0.16", "0.14"]),
        ("transit-west", None, 250, ["0.10", "0.15", "0.13"]),
    ] {
        let commit = commit_gigabits * 1_000_000_000;
        let create_tier = |above_bits_per_second, price: &str| {
            price
                .parse()
                .map(|price| PriceTier {
                    above_bits_per_second,
                    price,
                })
                .ok()
        };
        let change = ContractChange {
            currency: Some("USD".to_owned()),
            commit_bits_per_second: Some(commit),
            price: price.parse().ok(),
            tiers: [
                create_tier(commit, first_price),
                create_tier(commit * 6 / 5, second_price),
            ]
            .into_iter()
            .collect(),
            ..ContractChange::default()
        };
        let dates = DateParameters {
            from: from.map(str::to_owned),
            ..DateParameters::default()
        };
        BillingRequest::from(BillingAction::SetContract {
            link: link.to_owned(),
            dates,
            change: change.into(),
        })
        .send_to(client)
        .await?;
    }
    for (link, month) in [
        (BILLED_GROUP, "2026-11"),
        ("transit-west", "2026-11"),
        (BILLED_GROUP, BILLED_MONTH),
    ] {
        BillingRequest::from(BillingAction::IssueBill {
            link: link.to_owned(),
            month: month.to_owned(),
            options: Default::default(),
        })
        .send_to(client)
        .await?;
    }
    Ok(())
}

/// Writes the peer's samples of the billed month: from its side of the links, with framing, and an hour late.
fn write_peer_samples(cluster: &LocalCluster<'_>) -> Result<PathBuf> {
    let mut content = "Time,In (Mbit/s),Out (Mbit/s)\n".to_owned();
    for time_ms in BILLED_MONTH_MS
        .step_by(INTERVAL_MS as usize)
        .filter(|time_ms| !UNPOLLED_DAY_MS.contains(time_ms))
    {
        let hour_start_ms = time_ms - time_ms % HOUR_MS - HOUR_MS;
        let traffic = (0..2)
            .flat_map(|link_index| APPLICATIONS.map(|(_, shares)| compute_traffic(link_index, shares, hour_start_ms)));
        let [sent, received] = [0, 1].map(|direction| {
            let bytes: u64 = traffic
                .clone()
                .map(|traffic| traffic[direction].0 + PEER_FRAMING_BYTES * traffic[direction].1)
                .sum();
            bytes as f64 / (125 * HOUR_MS) as f64
        });
        content += &format!("{},{received:.1},{sent:.1}\n", format_time(time_ms));
    }
    let path = cluster.layout.directory.join("peer-samples.csv");
    fs::write(&path, content)?;
    Ok(path)
}

/// Prints one line of each planning result, with the command that gives all of it.
pub async fn print_planning_summary(cluster: &LocalCluster<'_>) -> Result<()> {
    println!(
        "\nThe {HISTORY_WEEK_COUNT} weeks before that day have hourly traffic of {} applications.",
        APPLICATIONS.len()
    );
    let client = &cluster.client;
    let link = BILLED_GROUP.to_owned();
    let path = write_peer_samples(cluster)?;
    let bill = fetch_result(
        client,
        BillQuery {
            link: link.clone(),
            month: BILLED_MONTH.to_owned(),
            options: Default::default(),
        },
    )
    .await?;
    let adjustment = bill
        .adjustments
        .first()
        .context("the late records made no adjustment")?;
    println!(
        "Bill: {} USD was issued, and late records add adjustment 1 of {} USD.",
        bill.charges.total, adjustment.amount
    );
    println!("  splitpath bills show {link} --month {BILLED_MONTH}");

    let options = DisputeOptions {
        link,
        ..DisputeOptions::default()
    };
    let dispute = fetch_result(
        client,
        DisputeQuery {
            options,
            content: fs::read(&path)?.into(),
            ..Default::default()
        },
    )
    .await?;
    let causes = dispute.causes.iter().map(|cause| {
        format!(
            "{} {:+.2}%, ",
            format_variant(&cause.cause).replace('_', " "),
            cause.percent
        )
    });
    println!(
        "Dispute: the peer bills {:+.2}%: {}unexplained {:.2}%.",
        dispute.difference_percent,
        String::from_iter(causes),
        dispute.unexplained_percent.abs()
    );
    println!("  splitpath dispute --link {BILLED_GROUP} {}", path.display());
    print_forecasts(client).await
}

async fn print_forecasts(client: &ControlClient) -> Result<()> {
    let plan = fetch_result(client, CapacityQuery::default()).await?;
    let upgrades = plan
        .outlooks
        .iter()
        .filter_map(|outlook| Some((outlook.upgrade.expected.as_ref()?, &outlook.name)));
    let (date, link) = upgrades.min().context("no link has an upgrade date")?;
    println!(
        "Capacity: {link} is the first to reach {}%, around {date}.\n  splitpath capacity",
        plan.threshold_percent
    );

    let range = RangeParameters {
        month: Some(BILLED_MONTH.to_owned()),
        ..RangeParameters::default()
    };
    let comparison = fetch_result(
        client,
        ComparisonQuery {
            range,
            ..Default::default()
        },
    )
    .await?;
    let change = comparison
        .applications
        .first()
        .context("the comparison has no application")?;
    println!(
        "Changes: {} moved most in {BILLED_MONTH}, by {}.",
        change.name,
        format_rate(change.change_bits_per_second)
    );
    println!("  splitpath compare --month {BILLED_MONTH}");
    Ok(())
}
