//! `splitpath rules`: checks, exports and changes the classification rules.

use anyhow::{Result, bail};
use splitpath_classify::{DEFAULT_RULES, RuleSet};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::{CLUSTER_VARIABLE, ClusterArguments, OutputArguments};
use splitpath_deployment::client::connect_client;
use splitpath_deployment::config::read_rules;
use splitpath_deployment::progress::Progress;
use splitpath_deployment::signals::run_interruptible;
use splitpath_engine::{ChangeRules, DryRunResult, GetDryRun, GetRules};
use splitpath_record::Digest;
use splitpath_record::time::format_time;
use splitpath_report::HourDiff;
use splitpath_source::parse_time;
use splitpath_state::processing::{ProcessingCommand, RuleChangeMode};
use splitpath_state::{Command, RequestTopic};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

/// Covers compiling large rules, and comparing every retained hour.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check a rules file without a cluster
    Check {
        /// The rules, as TOML
        file: PathBuf,
    },
    /// Print the built-in rules, or the newest rules of a cluster
    Export {
        /// The client.toml that `cluster up` or `provision` wrote
        #[arg(long, env = CLUSTER_VARIABLE, value_name = "CLIENT_TOML")]
        cluster: Option<PathBuf>,
    },
    /// Use a rules file for flows that are not labelled yet
    Activate {
        #[command(flatten)]
        target: TargetArguments,
        /// The first 5-minute interval whose flows get the new rules [default: the next one]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        from: Option<u64>,
    },
    /// Use a rules file for retained flows too, and publish new versions of the hours that change
    Reclassify {
        #[command(flatten)]
        target: TargetArguments,
        /// The first 5-minute interval whose flows get the new rules [default: the first retained one]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        from: Option<u64>,
        /// Flows that start from this interval on keep their rules [default: the new rules stay in force]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        until: Option<u64>,
        /// Print how the published hours would change, and change nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        output: OutputArguments,
    },
}

#[derive(clap::Args)]
struct TargetArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The rules, as TOML
    file: PathBuf,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Check { file } => {
            let text = read_rules_with_warnings(&file)?;
            let rule_count = RuleSet::parse(&text)?.rule_count();
            let digest = Digest::from_content(text.as_bytes());
            println!("{} is valid: {rule_count} rules, digest {digest}", file.display());
        }
        Action::Export { cluster } => {
            let text = match cluster {
                Some(path) => connect_client(&path)?.call_any(&GetRules, REQUEST_TIMEOUT).await?,
                None => DEFAULT_RULES.into(),
            };
            std::io::stdout().write_all(text.as_bytes())?;
        }
        Action::Activate { target, from } => {
            println!("{}", change_rules(&target, RuleChangeMode::Activate, from, None).await?);
        }
        Action::Reclassify {
            target,
            from,
            until,
            dry_run: false,
            ..
        } => {
            println!(
                "{}",
                change_rules(&target, RuleChangeMode::Reclassify, from, until).await?
            );
            println!("a correction publishes the hours that change; `splitpath status` shows its progress");
        }
        Action::Reclassify {
            target,
            from,
            until,
            dry_run: true,
            output,
        } => {
            let client = target.cluster.connect()?;
            let id = client.environment().host.generate_random();
            let diffs = run_interruptible(async {
                change_rules(&target, RuleChangeMode::DryRun { id }, from, until).await?;
                wait_for_dry_run(&client, id).await
            });
            let result = diffs.await.and_then(|diffs| {
                eprintln!("{} published hours would change; nothing was changed", diffs.len());
                output.write_report(&diffs[..])
            });
            let discard = client
                .propose(Command::Processing(ProcessingCommand::DiscardDryRun { id }))
                .await;
            result.and(discard.map_err(Into::into))?;
        }
    }
    Ok(())
}

fn read_rules_with_warnings(path: &std::path::Path) -> Result<String> {
    let text = read_rules(Some(path))?;
    splitpath_classify::list_rule_warnings(&text)
        .iter()
        .for_each(|warning| eprintln!("warning: {warning}"));
    Ok(text)
}

/// Sends the change to the cluster, and returns a sentence that describes it.
async fn change_rules(
    target: &TargetArguments,
    mode: RuleChangeMode,
    from_ms: Option<u64>,
    until_ms: Option<u64>,
) -> Result<String> {
    let text: std::sync::Arc<str> = read_rules_with_warnings(&target.file)?.into();
    let client = &target.cluster.connect()?;
    let send_request = |request_id| {
        let request = ChangeRules {
            text: text.clone(),
            mode,
            from_ms,
            until_ms,
            request_id,
        };
        async move {
            client
                .call_any(&request, REQUEST_TIMEOUT)
                .await?
                .map_err(anyhow::Error::msg)
        }
    };
    let has_default_start = from_ms.is_none();
    let from_ms = client.run_request(RequestTopic::Rules, send_request).await?;
    if has_default_start && mode != RuleChangeMode::Activate && from_ms > 0 {
        eprintln!(
            "flows before {} are past retention, and keep their labels",
            format_time(from_ms)
        );
    }
    let from = if from_ms == 0 {
        "the first record".to_owned()
    } else {
        format_time(from_ms)
    };
    let until = until_ms.map_or_else(
        || "on".to_owned(),
        |until_ms| format!("until {}", format_time(until_ms)),
    );
    Ok(format!(
        "rules {} label the flows that start from {from} {until}",
        Digest::from_content(text.as_bytes())
    ))
}

async fn wait_for_dry_run(client: &ControlClient, id: u64) -> Result<Vec<HourDiff>> {
    let progress = Progress::new("reclassifying");
    let mut request = GetDryRun { id, from_ms: Some(0) };
    let mut earlier_diffs = Vec::new();
    loop {
        match client.call_any(&request, REQUEST_TIMEOUT).await? {
            DryRunResult::Running(fraction) => progress.set_fraction(fraction),
            DryRunResult::Finished(diffs) => return Ok(earlier_diffs.into_iter().chain(diffs).collect()),
            DryRunResult::Page { diffs, next_ms } => {
                earlier_diffs.extend(diffs);
                request.from_ms = Some(next_ms);
                continue;
            }
            DryRunResult::Discarded => bail!("another dry run or a correction replaced this dry run; run it again"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
