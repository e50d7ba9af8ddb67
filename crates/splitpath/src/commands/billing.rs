//! `splitpath contracts` and `splitpath bills`.

use anyhow::{Result, ensure};
use splitpath_archive::fetch_result;
use splitpath_control::ControlClient;
use splitpath_planning::billing::{
    BillListQuery, BillOptions, BillQuery, BillingAction, BillingOutcome, BillingRequest, Confirmation, ContractChange,
    ContractListQuery, IssueOptions, VoidOptions,
};
use splitpath_report::DateParameters;
use splitpath_report::output::Report;

use crate::arguments::{ConfirmationArguments, confirm_preview};
use splitpath_deployment::arguments::{ClusterArguments, OutputArguments};

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    query: ContractListQuery,
    #[command(flatten)]
    output: OutputArguments,
}

impl ConfirmationArguments {
    /// Runs `action`. In a terminal, this first shows its effect, and then stores exactly that or nothing.
    async fn run_action(self, client: &ControlClient, action: BillingAction) -> Result<BillingOutcome> {
        let mut request = BillingRequest {
            confirmation: self.confirmation.clone(),
            ..action.into()
        };
        if self.needs_answer() {
            request.confirmation.dry_run = true;
            let preview = request.send_to(client).await?;
            confirm_preview(&preview)?;
            request.confirmation = Confirmation {
                dry_run: false,
                expected_digest: Some(preview.digest),
            };
        }
        request.send_to(client).await
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "Without --time-zone, the effective dates are in the contract's billing zone. Without --to, \
    each given term applies until its own next change. --to 2099-12-31 replaces those changes too."
)]
pub struct ContractArguments {
    /// A link or group
    link: String,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    dates: DateParameters,
    #[command(flatten)]
    confirmation: ConfirmationArguments,
}

#[derive(clap::Subcommand)]
pub enum ContractCommand {
    /// Show the contracts with their effective dates
    List(ListArguments),
    /// Create a contract, or change some of its terms
    Set {
        #[command(flatten)]
        contract: ContractArguments,
        #[command(flatten)]
        change: Box<ContractChange>,
    },
    /// End a contract. With --from 2000-01-01, remove its past too
    End(ContractArguments),
}

#[derive(clap::Args)]
pub struct PeriodArguments {
    /// The month in which the billing period starts, such as 2027-01
    #[arg(long)]
    month: String,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
pub enum BillCommand {
    /// List the issued bills and their pending adjustments
    List(ListArguments),
    /// Print a period's issued bill with its adjustments, or else its draft
    Show {
        /// A link or group with a contract
        link: String,
        #[command(flatten)]
        period: PeriodArguments,
        #[command(flatten)]
        options: BillOptions,
    },
    /// Freeze a period's bill or, if it is issued, its pending adjustment
    Issue(IssueArguments),
    /// Cancel an issued bill with its adjustments. It stays on record, and the period can be issued again
    Void {
        /// A link or group with a contract
        link: String,
        #[command(flatten)]
        period: PeriodArguments,
        #[command(flatten)]
        options: VoidOptions,
        #[command(flatten)]
        confirmation: ConfirmationArguments,
    },
}

#[derive(clap::Args)]
pub struct IssueArguments {
    /// A link or group with a contract
    #[arg(required_unless_present = "all")]
    link: Option<String>,
    /// Issue the period of every contract. Those that cannot be issued are listed, and make the command fail
    #[arg(long, conflicts_with = "link")]
    all: bool,
    #[command(flatten)]
    period: PeriodArguments,
    #[command(flatten)]
    options: IssueOptions,
    #[command(flatten)]
    confirmation: ConfirmationArguments,
}

pub async fn run_contract_command(command: ContractCommand) -> Result<()> {
    let (arguments, change) = match command {
        ContractCommand::List(ListArguments { cluster, query, output }) => {
            return output.write_report(&fetch_result(&cluster.connect()?, query).await?);
        }
        ContractCommand::Set { contract, change } => (contract, Some(change)),
        ContractCommand::End(contract) => (contract, None),
    };
    let ContractArguments {
        link,
        cluster,
        dates,
        confirmation,
    } = arguments;
    let action = match change {
        Some(change) => BillingAction::SetContract { link, dates, change },
        None => BillingAction::EndContract { link, dates },
    };
    eprint!(
        "{}",
        confirmation.run_action(&cluster.connect()?, action).await?.to_text()
    );
    Ok(())
}

pub async fn run_bill_command(command: BillCommand) -> Result<()> {
    match command {
        BillCommand::List(ListArguments { cluster, query, output }) => {
            output.write_report(&fetch_result(&cluster.connect()?, BillListQuery(query)).await?)
        }
        BillCommand::Show { link, period, options } => {
            print_bill(&period.cluster.connect()?, link, period, options).await
        }
        BillCommand::Issue(arguments) => issue_bills(arguments).await,
        BillCommand::Void {
            link,
            period,
            options,
            confirmation,
        } => {
            period.output.get_format()?;
            let action = BillingAction::VoidBill {
                link,
                month: period.month,
                options,
            };
            write_outcome(
                &period.output,
                &confirmation.run_action(&period.cluster.connect()?, action).await?,
            )
        }
    }
}

async fn issue_bills(
    IssueArguments {
        link,
        period,
        options,
        confirmation,
        ..
    }: IssueArguments,
) -> Result<()> {
    // An unknown format must be refused before anything is stored.
    period.output.get_format()?;
    let client = period.cluster.connect()?;
    let month = period.month.clone();
    let action = match link.clone() {
        Some(link) => BillingAction::IssueBill { link, month, options },
        None => BillingAction::IssueAllBills { month, options },
    };
    let outcome = confirmation.run_action(&client, action).await?;
    if let Some(link) = link.filter(|_| !outcome.is_dry_run) {
        eprintln!("{}", outcome.message);
        let options = BillOptions {
            samples: false,
            adjustment: outcome.effects[0].adjustment_number.map(|number| number as usize),
            number: outcome.effects[0].bill_number,
        };
        return print_bill(&client, link, period, options).await;
    }
    write_outcome(&period.output, &outcome)?;
    let skipped_count = outcome.effects.iter().filter(|effect| effect.error.is_some()).count();
    ensure!(
        skipped_count == 0 || outcome.is_dry_run,
        "{skipped_count} of the period's bills cannot be issued"
    );
    Ok(())
}

/// If the output fails, the operator must still learn what was stored.
fn write_outcome(output: &OutputArguments, outcome: &BillingOutcome) -> Result<()> {
    output
        .write_report(outcome)
        .inspect_err(|_| eprintln!("{}", outcome.message))
}

async fn print_bill(
    client: &ControlClient,
    link: String,
    PeriodArguments { month, output, .. }: PeriodArguments,
    mut options: BillOptions,
) -> Result<()> {
    options.samples |= output.needs_all_tables();
    output.write_report(&fetch_result(client, BillQuery { link, month, options }).await?)
}
