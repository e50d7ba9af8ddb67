//! `splitpath traffic`, `statement`, `capacity`, `compare`, `breakdown`, `dispute` and `reconcile`: reports over a range of time.

use anyhow::{Context, Result, ensure};
use splitpath_archive::fetch_result;
use splitpath_breakdown::BreakdownOptions;
use splitpath_control::ControlClient;
use splitpath_engine::{BreakdownQuery, fetch_provisional_traffic};
use splitpath_planning::billing::{AnnotatedStatementQuery, SavingsOptions, SavingsQuery};
use splitpath_planning::capacity::{CapacityOptions, CapacityQuery};
use splitpath_planning::comparison::{ComparisonOptions, ComparisonQuery};
use splitpath_planning::dispute::{DisputeOptions, DisputeQuery, ImportOptions, MAX_SAMPLE_FILE_BYTES};
use splitpath_report::output::Report;
use splitpath_report::provisional::ProvisionalOptions;
use splitpath_report::range::{
    RangeParameters, ReconciliationOptions, ReconciliationQuery, StatementOptions, StatementQuery, TrafficOptions,
    TrafficQuery, TrafficReport,
};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use splitpath_deployment::arguments::{ClusterArguments, OutputArguments};

#[derive(clap::Args)]
pub struct Arguments<Options: clap::Args> {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: RangeOutputArguments,
    #[command(flatten)]
    range: RangeParameters,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
struct RangeOutputArguments {
    #[command(flatten)]
    output: OutputArguments,
    /// Write nothing and fail if an hour of the range is unpublished, or an interval is partial or unmeasured
    #[arg(long)]
    require_complete: bool,
}

impl RangeOutputArguments {
    fn needs_all_tables(&self) -> bool {
        self.output.needs_all_tables()
    }

    fn write_report(&self, report: &impl Report) -> Result<()> {
        if self.require_complete {
            let coverage = report
                .get_coverage()
                .context("this result is never complete; omit --require-complete")?;
            ensure!(
                coverage.is_complete,
                "the range from {} is not complete, so nothing was written.\n{}",
                coverage.format_period(),
                coverage.format_warnings().trim_end()
            );
        }
        self.output.write_report(report)
    }
}

#[derive(clap::Args)]
pub struct TrafficSelection {
    #[command(flatten)]
    options: TrafficOptions,
    /// Show what the taps have saved so far, without waiting for the hour's report. It is never billed. The default
    /// grouping is link, direction and label
    #[arg(long, help_heading = "Provisional traffic")]
    provisional: bool,
    /// The time before now, up to 6h. Default: 30m
    #[arg(
        long,
        value_name = "DURATION",
        requires = "provisional",
        help_heading = "Provisional traffic"
    )]
    last: Option<String>,
}

pub type TrafficArguments = Arguments<TrafficSelection>;
pub type SavingsArguments = Arguments<SavingsOptions>;
pub type StatementArguments = Arguments<StatementOptions>;
pub type CapacityArguments = Arguments<CapacityOptions>;
pub type ComparisonArguments = Arguments<ComparisonOptions>;
pub type BreakdownArguments = Arguments<BreakdownOptions>;
pub type ReconciliationArguments = Arguments<ReconciliationOptions>;
pub type DisputeArguments = Arguments<SampleFileArguments>;

#[derive(clap::Args)]
pub struct SampleFileArguments {
    #[command(flatten)]
    options: DisputeOptions,
    /// The peer's 5-minute samples or octet counters, as CSV or xlsx
    file: PathBuf,
    #[command(flatten)]
    import: ImportOptions,
}

pub async fn print_traffic(
    Arguments {
        cluster,
        output,
        range,
        options,
    }: TrafficArguments,
) -> Result<()> {
    let TrafficSelection {
        options,
        provisional,
        last,
    } = options;
    if provisional {
        let options = ProvisionalOptions::from_arguments(last, range, options)?;
        return output.write_report(&fetch_provisional_traffic(&cluster.connect()?, options).await?);
    }
    output.write_report(&fetch_traffic(&cluster.connect()?, TrafficQuery { range, options }).await?)
}

async fn fetch_traffic(client: &ControlClient, query: TrafficQuery) -> Result<TrafficReport> {
    // A request to a node of 0.4.0 would lose the filters that it does not know.
    if let Some((dimension, _)) = query.options.find_sparse_dimension() {
        require_cluster_version_5(client, dimension).await?;
    }
    fetch_result(client, query).await
}

pub async fn require_cluster_version_5(client: &ControlClient, subject: impl std::fmt::Display) -> Result<()> {
    ensure!(
        client.fetch_state().await?.cluster_version >= 5,
        "{subject} needs cluster version 5; run `splitpath nodes finish-upgrade` first"
    );
    Ok(())
}

pub async fn print_statement(
    Arguments {
        cluster,
        output,
        range,
        mut options,
    }: StatementArguments,
) -> Result<()> {
    options.samples |= output.needs_all_tables();
    output.write_report(
        &fetch_result(
            &cluster.connect()?,
            AnnotatedStatementQuery(StatementQuery { range, options }),
        )
        .await?,
    )
}

pub async fn print_savings(
    Arguments {
        cluster,
        output,
        range,
        options,
    }: SavingsArguments,
) -> Result<()> {
    let client = cluster.connect()?;
    require_cluster_version_5(&client, "savings").await?;
    output.write_report(&fetch_result(&client, SavingsQuery { range, options }).await?)
}

pub async fn print_capacity(
    Arguments {
        cluster,
        output,
        range,
        options,
    }: CapacityArguments,
) -> Result<()> {
    output.write_report(&fetch_result(&cluster.connect()?, CapacityQuery { range, options }).await?)
}

pub async fn print_comparison(
    Arguments {
        cluster,
        output,
        range,
        options,
    }: ComparisonArguments,
) -> Result<()> {
    output.write_report(&fetch_result(&cluster.connect()?, ComparisonQuery { range, options }).await?)
}

pub async fn print_dispute(
    Arguments {
        cluster,
        output,
        range,
        options,
    }: DisputeArguments,
) -> Result<()> {
    let SampleFileArguments { options, file, import } = options;
    let query = DisputeQuery {
        range,
        options,
        import,
        content: read_sample_file(&file)?.into(),
    };
    output.write_report(&fetch_result(&cluster.connect()?, query).await?)
}

pub async fn print_breakdown(
    Arguments {
        cluster,
        output,
        range,
        options,
    }: BreakdownArguments,
) -> Result<()> {
    output.write_report(&BreakdownQuery { range, options }.send_to(&cluster.connect()?).await?)
}

pub async fn print_reconciliation(
    Arguments {
        cluster,
        output,
        range,
        options,
    }: ReconciliationArguments,
) -> Result<()> {
    let query = ReconciliationQuery {
        range,
        options,
        omits_rows: false,
    };
    output.write_report(&fetch_result(&cluster.connect()?, query).await?)
}

pub(super) fn read_sample_file(file: &Path) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    // One byte above the limit is enough for a refusal.
    File::open(file)
        .and_then(|file| file.take(MAX_SAMPLE_FILE_BYTES as u64 + 1).read_to_end(&mut content))
        .with_context(|| format!("cannot read {}", file.display()))?;
    Ok(content)
}
