//! `splitpath counters`: saves the interface counters that a link's flows are checked against.

use super::range::read_sample_file;
use anyhow::Result;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_engine::{COUNTERS_TIMEOUT, ImportCounters};
use splitpath_planning::dispute::{ImportOptions, import_samples};
use splitpath_record::CounterSample;
use splitpath_record::time::{DAY_MS, INTERVAL_MS, format_time};
use splitpath_report::range::find_time_zone;
use splitpath_state::RequestTopic;
use std::io::{self, Write};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save a router's counters of one link, and check the link's flows against them
    Import {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// The link whose interfaces the file sums. Its inbound column is what enters the router from the link
        #[arg(long)]
        link: String,
        /// IANA name of the zone of the file's local times. Default: UTC
        #[arg(long, value_name = "ZONE")]
        time_zone: Option<String>,
        /// Rates, byte counts or octet counters, as CSV or xlsx
        file: PathBuf,
        #[command(flatten)]
        import: ImportOptions,
    },
}

pub async fn run_command(
    Command::Import {
        cluster,
        link,
        time_zone,
        file,
        import,
    }: Command,
) -> Result<()> {
    let zone = find_time_zone(time_zone.as_deref())?;
    let imported = import_samples(&read_sample_file(&file)?, &import, &zone, &Default::default())?;
    let to_count = |byte_count: i128| byte_count.clamp(0, u64::MAX.into()) as u64;
    let samples = Vec::from_iter(imported.samples.into_iter().map(|(start_ms, byte_counts)| {
        let sample = CounterSample {
            byte_counts: byte_counts.map(to_count),
            wrap_byte_count: imported.wrap_interval_bytes.map(to_count),
            ..CounterSample::default()
        };
        (start_ms, sample)
    }));
    let client = cluster.connect()?;
    let cluster_version = client.fetch_state().await?.cluster_version;
    for day in samples.chunk_by(|(left_ms, _), (right_ms, _)| left_ms / DAY_MS == right_ms / DAY_MS) {
        let (client, link) = (&client, &link);
        let send_request = |request_id| async move {
            let request = ImportCounters {
                link: link.clone(),
                samples: day.iter().copied().collect(),
                request_id,
            };
            Ok(client.call_any(&request, COUNTERS_TIMEOUT).await??)
        };
        let result = match cluster_version {
            ..6 => send_request(None).await,
            _ => client.run_request(RequestTopic::Counters, send_request).await,
        };
        result.map_err(|error| match day[0].0 {
            start_ms if start_ms == samples[0].0 => error,
            start_ms => error.context(format!(
                "the import ended after it had saved the samples before {}",
                format_time(start_ms)
            )),
        })?;
    }
    let [from, to] = [samples[0].0, samples[samples.len() - 1].0 + INTERVAL_MS].map(format_time);
    Ok(writeln!(
        io::stdout(),
        "Saved {} samples of link {link:?} from {from} to {to}. `splitpath reconcile` compares them with its flows.",
        samples.len()
    )?)
}
