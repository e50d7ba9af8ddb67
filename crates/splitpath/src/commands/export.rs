//! `splitpath export`: writes the published versions as files for a data warehouse.

use super::export_coverage::{fetch_gaps, list_stored_months};
use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use splitpath_archive::{FeedQuery, StoredVersionQuery, fetch_first_page, fetch_result};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_export::{COVERAGE_DIRECTORY, VersionExport};
use splitpath_record::time::HOUR_MS;
use splitpath_report::VersionInfo;
use splitpath_report::range::parse_utc_time;
use splitpath_runtime::ClusterVersion;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use tokio::sync::Semaphore;

/// Versions that are fetched and encoded at once.
const CONCURRENT_VERSION_COUNT: usize = 4;
/// The stored size of the versions that are encoded at once. A larger version is encoded alone.
const MAX_CONCURRENT_BODY_BYTES: u32 = 32 << 20;

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum ExportFormat {
    #[default]
    Parquet,
}

#[derive(clap::Args)]
#[command(after_help = "Standard output has the number to give as --since the next time.")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The format of the files
    #[arg(long, value_enum, default_value_t)]
    format: ExportFormat,
    /// Write only the versions of later publications
    #[arg(long, value_name = "PUBLICATION", default_value_t = 0)]
    since: u64,
    /// Gets one file for each hour and version, and a subdirectory for each further table
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let ExportFormat::Parquet = arguments.format;
    let client = arguments.cluster.connect()?;
    super::range::require_cluster_version_5(&client, "export").await?;
    let cluster_version = client.fetch_state().await?.cluster_version;
    let body_budget = Semaphore::new(MAX_CONCURRENT_BODY_BYTES as usize);
    let (mut since, mut version_count) = (arguments.since, 0);
    loop {
        let feed = fetch_result(&client, FeedQuery { since }).await?;
        version_count += feed.versions.len();
        let exports = stream::iter(feed.versions).map(|info| {
            export_version(
                &client,
                cluster_version,
                &body_budget,
                info,
                arguments.output_dir.clone(),
            )
        });
        exports.buffered(CONCURRENT_VERSION_COUNT).try_collect::<()>().await?;
        since = feed.next_since;
        if !feed.has_more {
            break;
        }
    }
    export_coverage(&client, since, &arguments.output_dir).await?;
    eprintln!(
        "exported {version_count} versions to {}",
        arguments.output_dir.display()
    );
    println!("{since}");
    Ok(())
}

/// Link settings change the coverage without a publication, so each run covers all months.
async fn export_coverage(client: &ControlClient, as_of: u64, output_directory: &Path) -> Result<()> {
    for (month, time_ms) in list_stored_months(client, as_of).await? {
        let gaps = fetch_gaps(client, time_ms, as_of).await?;
        let file_name = format!("{month}-p{}-l{}.parquet", gaps.as_of, gaps.links_version);
        let path = output_directory.join(COVERAGE_DIRECTORY).join(file_name);
        let write_file = move || {
            write_atomically(&path, &gaps.encode_file(&month)?)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        tokio::task::spawn_blocking(write_file).await??;
    }
    Ok(())
}

async fn export_version(
    client: &ControlClient,
    cluster_version: ClusterVersion,
    body_budget: &Semaphore,
    info: VersionInfo,
    output_directory: PathBuf,
) -> Result<()> {
    let query = StoredVersionQuery {
        hour_start_ms: parse_utc_time(&info.hour)?,
        version: info.version,
    };
    let gaps = fetch_gaps(
        client,
        query.hour_start_ms..query.hour_start_ms + HOUR_MS,
        info.publication,
    )
    .await?;
    let stored = fetch_first_page(client, cluster_version, query).await?;
    let permit_count = stored.get_body_length().min(MAX_CONCURRENT_BODY_BYTES.into()) as u32;
    let _permit = body_budget.acquire_many(permit_count).await?;
    let version = stored.fetch_report_version(client).await?;
    let write_files = move || {
        let export = VersionExport {
            version: &version,
            info: &info,
            link_names: &stored.link_names,
            network_names: &stored.network_names,
            gaps: &gaps,
        };
        // The date and the hour, without the colons that some file systems refuse.
        let file_name = format!("{:.13}Z-v{}.parquet", info.hour, info.version);
        for (table_directory, content) in export.encode_files()? {
            let path = output_directory.join(table_directory).join(&file_name);
            write_atomically(&path, &content).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    };
    tokio::task::spawn_blocking(write_files).await?
}

/// A reader of the directory never sees a part of the file. An existing file stays, since a reader may have loaded it.
fn write_atomically(path: &Path, content: &[u8]) -> Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let directory = path.parent().context("the path has no directory")?;
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(content)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    Ok(File::open(directory)?.sync_all()?)
}
