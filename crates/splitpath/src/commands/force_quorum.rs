//! `splitpath nodes force-quorum`: continues with the voters that answer.

use super::confirmation::format_confirmed_command;
use anyhow::{Result, bail};
use splitpath_control::QuorumDiagnosis;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_report::range::parse_utc_time;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Confirm that changes which only the other voters had stored are lost
    #[arg(long)]
    accept_data_loss: bool,
    /// The nodes whose disks no longer exist. With fewer than half of the voters, every other known node must answer
    #[arg(long, value_delimiter = ',', value_name = "NODE,...")]
    destroyed: Vec<String>,
    /// The current time, such as 2027-01-04T14:05Z. The marks of the loss end there. Required with fewer than half of
    /// the voters [default: this host's clock]
    #[arg(long = "current-time", value_name = "TIME", value_parser = parse_utc_time)]
    current_time_ms: Option<u64>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.cluster.connect()?;
    let diagnosis = QuorumDiagnosis::fetch(&client).await;
    let plan = diagnosis.plan_override(&client).await?;
    let clock_ms = client.environment().host.get_wall_time_ms();
    let silent_nodes = Vec::from_iter(plan.silent_nodes.iter().flatten().cloned());
    let unconfirmed_nodes = Vec::from_iter(silent_nodes.iter().filter(|node| !arguments.destroyed.contains(node)));
    let needs_time = plan.silent_nodes.is_some();
    if !arguments.accept_data_loss || !unconfirmed_nodes.is_empty() || needs_time && arguments.current_time_ms.is_none()
    {
        let client_path = arguments.cluster.cluster.to_string_lossy();
        let mut words =
            Vec::from(["nodes", "force-quorum", "--cluster", &client_path, "--accept-data-loss"].map(str::to_owned));
        if !silent_nodes.is_empty() {
            words.extend(["--destroyed".to_owned(), silent_nodes.join(",")]);
        }
        let warning = match unconfirmed_nodes.is_empty() {
            true => String::new(),
            false => format!(
                " The nodes {unconfirmed_nodes:?} do not answer, and may have newer reports: start each one whose disk \
                 still exists."
            ),
        };
        bail!(
            "{diagnosis}. Nothing was changed. The override loses what only the missing voters had stored.{warning} {}",
            format_confirmed_command(&words, needs_time)
        );
    }
    plan.force_voters(&client, arguments.current_time_ms.unwrap_or(clock_ms))
        .await?;
    eprintln!(
        "the cluster has a leader again, and {} voters",
        client.fetch_voters().await?.voters.len()
    );
    Ok(())
}
