//! The options and the question with which an operator confirms a change that moves bills.

use std::io::IsTerminal;

use anyhow::{Result, ensure};
use splitpath_planning::billing::{BillingOutcome, Confirmation};
use splitpath_report::output::Report;

#[derive(clap::Args)]
pub struct ConfirmationArguments {
    #[command(flatten)]
    pub confirmation: Confirmation,
    /// Do not ask. Only a terminal is asked, and only if a bill or draft is affected
    #[arg(long, short)]
    yes: bool,
}

impl ConfirmationArguments {
    pub fn needs_answer(&self) -> bool {
        let is_decided = self.yes || self.confirmation.dry_run || self.confirmation.expected_digest.is_some();
        !is_decided && std::io::stdin().is_terminal() && std::io::stderr().is_terminal()
    }
}

/// Shows `preview` if it has an effect or a warning, and then fails unless the operator accepts it.
pub fn confirm_preview(preview: &BillingOutcome) -> Result<()> {
    if !preview.effects.is_empty() || !preview.warnings.is_empty() {
        eprint!("{}Continue? [y/N] ", preview.to_text());
        let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(
            matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"),
            "nothing was stored"
        );
    }
    Ok(())
}
