//! Times the planning queries on two nodes with a year of 24 links. The last two months have 400 applications.
//!
//! The other months have 2 applications, which saves 58 GB. A trend reads only each hour's sums per link, whose size
//! does not depend on that. Run with `cargo run --release -p splitpath-planning --example measure_planning`; it writes
//! about 12 GB to the temporary directory.
//!
//! With the argument `networks`, it times the queries by network instead, in a month with 100 applications and 2,000
//! networks. That takes 3 GB.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use splitpath_archive::{Archive, ArchiveQuery, fetch_result};
use splitpath_control::{Control, ControlClient, ControlConfig};
use splitpath_planning::billing::{
    AnnotatedStatementQuery, BillOptions, BillQuery, BillingAction, BillingRequest, ContractChange, SavingsOptions,
    SavingsQuery,
};
use splitpath_planning::capacity::CapacityQuery;
use splitpath_planning::comparison::{ComparisonOptions, ComparisonQuery};
use splitpath_planning::dispute::{DisputeOptions, DisputeQuery};
use splitpath_record::LinkSettings;
use splitpath_record::time::{DAY_MS, HOUR_MS};
use splitpath_report::range::{Dimension, RangeParameters, StatementQuery, TrafficOptions, TrafficQuery};
use splitpath_report::testing::{START_MS, create_dense_hour, list_tap_names};
use splitpath_report::{Counters, HourContent, SparseDimension};
use splitpath_runtime::{Environment, Router};
use splitpath_state::{BootstrapConfig, Command};
use splitpath_transport::testing::start_endpoint;

/// The allocator of the `splitpath` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIRST_DENSE_DAY: u64 = 365 - 61;

async fn start_node(
    (environment, router, address): &(Environment, Router, String),
    seeds: &[String],
    directory: &Path,
) -> Result<Archive> {
    let name = address.replace([':', '.'], "-");
    let directory = directory.join(&name);
    let config = ControlConfig {
        storage_directory: None,
        creation_marker: None,
        name,
        address: address.clone(),
        directory: directory.join("control"),
        seeds: seeds.to_vec(),
        bootstrap: Some(BootstrapConfig {
            taps: list_tap_names().collect(),
            ..Default::default()
        }),
        profile: Default::default(),
    };
    let control = Control::start(environment.clone(), config, router).await?;
    let archive = Archive::start(
        environment.clone(),
        directory.join("archive"),
        control.clone(),
        None,
        splitpath_runtime::MemoryBudget { total_bytes: 24 << 30 },
        router,
    )
    .await?;
    splitpath_planning::register_handlers(&archive, router);
    control.wait_until_ready().await;
    Ok(archive)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let endpoints = [start_endpoint().await, start_endpoint().await];
    let directory = tempfile::tempdir()?;
    let seeds = endpoints.each_ref().map(|(.., address)| address.clone());
    let archives = futures::future::try_join_all(
        endpoints
            .iter()
            .map(|endpoint| start_node(endpoint, &seeds, directory.path())),
    )
    .await?;
    let archive = &archives[0];
    let control = archives[0].get_control();
    let has_networks = std::env::args().nth(1).is_some_and(|argument| argument == "networks");
    for day in if has_networks { 365 - 31 } else { 0 }..365 {
        let start_ms = START_MS + day * DAY_MS;
        let application_count = if day < FIRST_DENSE_DAY { 2 } else { 400 };
        let mut draft = archive
            .begin_publication(&*control.fetch_state().await?, "closed", start_ms + DAY_MS)
            .await?;
        let create_hours = move || {
            (0..24)
                .map(|hour| match has_networks {
                    true => create_network_hour(start_ms + hour * HOUR_MS),
                    false => create_dense_hour(start_ms + hour * HOUR_MS, 24, application_count),
                })
                .collect()
        };
        draft.add_hours(archive.run_blocking(create_hours).await).await?;
        control.propose(Command::Archive(draft.finish().await?)).await?;
    }
    measure_queries(&ControlClient::new(endpoints[0].0.clone(), seeds.into()), has_networks).await
}

/// Each of the 15 labels has 400 networks in every interval and direction of every link, so each network has 3 labels.
fn create_network_hour(hour_start_ms: u64) -> HourContent {
    let mut hour = create_dense_hour(hour_start_ms, 24, 100);
    let mut sums = BTreeMap::<_, i128>::new();
    for (key, class, counters) in hour.totals.iter_traffic() {
        let label_index: u32 = class.label["label".len()..]
            .parse()
            .expect("a label ends with its index");
        *sums
            .entry((key.interval, key.tap, key.direction, label_index))
            .or_default() += counters.bytes;
    }
    for ((interval, tap, direction, label_index), byte_count) in sums {
        let cells = (1..=400).map(|rank| {
            let bytes = byte_count / i128::from(8 * rank);
            (
                5 * rank + label_index % 5,
                Counters {
                    bytes,
                    ..Counters::default()
                },
            )
        });
        let label = format!("label{label_index}").into();
        (hour.totals).add_sparse_cells(
            SparseDimension::RemoteAs,
            (interval.start_ms(), tap, direction),
            &label,
            cells,
        );
    }
    hour
}

async fn measure_network_queries(client: &ControlClient, range: RangeParameters) -> Result<()> {
    use Dimension::*;
    for group_by in [vec![RemoteAs], vec![Link, RemoteAs], vec![Label, RemoteAs]] {
        let name = format!("traffic by {group_by:?}, month");
        let options = TrafficOptions {
            group_by,
            ..Default::default()
        };
        measure_query(
            client,
            &name,
            TrafficQuery {
                range: range.clone(),
                options,
            },
        )
        .await?;
    }
    for link in ["link0", "all"] {
        let options = SavingsOptions {
            link: link.to_owned(),
            remote_as: None,
            offload_percent: None,
            top: None,
        };
        measure_query(
            client,
            &format!("savings of {link}, month"),
            SavingsQuery {
                range: range.clone(),
                options,
            },
        )
        .await?;
    }
    Ok(())
}

async fn measure_queries(client: &ControlClient, has_networks: bool) -> Result<()> {
    let link = "all".to_owned();
    let month = "2027-12".to_owned();
    let capacities = list_tap_names().map(|name| (name, 100_000_000_000)).collect();
    let settings = LinkSettings::from_undated(
        1,
        capacities,
        [
            (link.clone(), list_tap_names().collect()),
            ("half".to_owned(), list_tap_names().take(12).collect()),
        ]
        .into(),
    );
    client
        .propose(
            client
                .fetch_state()
                .await?
                .create_links_command(&LinkSettings::default(), settings)?,
        )
        .await?;
    let change = ContractChange {
        currency: Some("USD".to_owned()),
        price: "0.2".parse().ok(),
        framing_bytes: Some(18),
        ..Default::default()
    };
    for link in [link.clone(), "link0".to_owned()] {
        let (dates, change) = (Default::default(), change.clone().into());
        BillingRequest::from(BillingAction::SetContract { link, dates, change })
            .send_to(client)
            .await?;
    }
    let range = RangeParameters {
        month: Some(month.clone()),
        ..Default::default()
    };
    if has_networks {
        return measure_network_queries(client, range).await;
    }

    let options = BillOptions {
        samples: true,
        ..BillOptions::default()
    };
    let bill = measure_query(
        client,
        "bill, month",
        BillQuery {
            link: link.clone(),
            month: month.clone(),
            options,
        },
    )
    .await?;
    let rows = bill
        .samples
        .iter()
        .flatten()
        .map(|sample| format!("{},{},{}\n", sample.time, sample.in_bytes, sample.out_bytes));
    let content = format!("time,in_bytes,out_bytes\n{}", String::from_iter(rows)).into();
    let options = DisputeOptions {
        link: link.clone(),
        ..Default::default()
    };
    measure_query(
        client,
        "dispute, month",
        DisputeQuery {
            options,
            content,
            ..Default::default()
        },
    )
    .await?;
    for (name, link) in [
        ("comparison, months", None),
        ("comparison of 12 links", Some("half".to_owned())),
        ("comparison of 24 links", Some(link)),
    ] {
        measure_query(
            client,
            name,
            ComparisonQuery {
                range: range.clone(),
                options: ComparisonOptions { link, baseline: None },
            },
        )
        .await?;
    }
    measure_query(client, "capacity, year", CapacityQuery::default()).await?;
    measure_query(
        client,
        "statement, month",
        AnnotatedStatementQuery(StatementQuery {
            range: range.clone(),
            ..Default::default()
        }),
    )
    .await?;
    measure_query(
        client,
        "traffic by label, month",
        TrafficQuery {
            range,
            ..Default::default()
        },
    )
    .await
    .map(drop)
}

/// Prints the seconds of five runs, and returns the last result.
async fn measure_query<Q: ArchiveQuery + Clone>(client: &ControlClient, name: &str, query: Q) -> Result<Q::Output> {
    let mut seconds = Vec::new();
    loop {
        let started_at = Instant::now();
        let output = fetch_result(client, query.clone()).await?;
        seconds.push(started_at.elapsed().as_secs_f64());
        if seconds.len() == 5 {
            println!("{name}: {seconds:.3?}");
            return Ok(output);
        }
    }
}
