//! An operator who keeps activating wrong rules and reclassifying with the right ones, while faults occur.

use crate::processes::run_operator_command;
use crate::workload::RULES_FILE_NAME;
use anyhow::{Result, ensure};
use splitpath_archive::{HourQuery, fetch_reports};
use splitpath_control::ControlClient;
use splitpath_deployment::config::write_text;
use splitpath_deployment::local::Layout;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const WRONG_RULES_FILE_NAME: &str = "wrong-rules.toml";
const WRONG_RULES: &str = "[[rule]]\nlabel = \"wrong\"\nprotocol = [\"tcp\"]\n";
const WRONG_RULES_DURATION: Duration = Duration::from_secs(5);
const RIGHT_RULES_DURATION: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns only on an error.
pub async fn change_rules_repeatedly(layout: &Layout) -> Result<()> {
    write_text(&layout.directory.join(WRONG_RULES_FILE_NAME), WRONG_RULES)?;
    loop {
        change_rules(layout, "activate", WRONG_RULES_FILE_NAME).await?;
        sleep(WRONG_RULES_DURATION).await;
        change_rules(layout, "reclassify", RULES_FILE_NAME).await?;
        sleep(RIGHT_RULES_DURATION).await;
    }
}

/// Publishes wrong labels, so that every run corrects some, and then reclassifies with the rules of the ground truth.
pub async fn restore_rules(layout: &Layout, client: &ControlClient) -> Result<()> {
    change_rules(layout, "reclassify", WRONG_RULES_FILE_NAME).await?;
    let deadline = Instant::now() + RETRY_TIMEOUT;
    let has_wrong_label = async || {
        let reports = fetch_reports(client, HourQuery::default()).await.unwrap_or_default();
        reports
            .iter()
            .flat_map(|report| &report.rows)
            .any(|row| row.label == "wrong")
    };
    while !has_wrong_label().await {
        ensure!(
            Instant::now() < deadline,
            "no report shows the reclassification after {RETRY_TIMEOUT:?}"
        );
        sleep(RETRY_INTERVAL).await;
    }
    change_rules(layout, "reclassify", RULES_FILE_NAME).await
}

async fn change_rules(layout: &Layout, action: &str, file_name: &str) -> Result<()> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        let result = run_operator_command(layout, &["rules", action, file_name]).await;
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        sleep(RETRY_INTERVAL).await;
    }
}
