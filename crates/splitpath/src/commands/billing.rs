//! `splitpath contracts` and `splitpath bills`.

use anyhow::Result;
use splitpath_archive::fetch_result;
use splitpath_planning::billing::{
    BillListQuery, BillOptions, BillQuery, BillingAction, ContractChange, ContractListQuery, IssueOptions,
};
use splitpath_report::DateParameters;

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

#[derive(clap::Args)]
#[command(after_help = "Without --time-zone, the effective dates are in the contract's billing zone.")]
pub struct ContractArguments {
    /// A link or group
    link: String,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    dates: DateParameters,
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
pub struct BillArguments {
    /// A link or group with a contract
    link: String,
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
        #[command(flatten)]
        bill: BillArguments,
        #[command(flatten)]
        options: BillOptions,
    },
    /// Freeze a period's bill or, if it is issued, its pending adjustment
    Issue {
        #[command(flatten)]
        bill: BillArguments,
        #[command(flatten)]
        options: IssueOptions,
    },
}

pub async fn run_contract_command(command: ContractCommand) -> Result<()> {
    let (cluster, action) = match command {
        ContractCommand::List(ListArguments { cluster, query, output }) => {
            return output.write_report(&fetch_result(&cluster.connect()?, query).await?);
        }
        ContractCommand::Set {
            contract: ContractArguments { link, cluster, dates },
            change,
        } => (cluster, BillingAction::SetContract { link, dates, change }),
        ContractCommand::End(ContractArguments { link, cluster, dates }) => {
            (cluster, BillingAction::EndContract { link, dates })
        }
    };
    eprintln!("{}", action.send_to(&cluster.connect()?).await?);
    Ok(())
}

pub async fn run_bill_command(command: BillCommand) -> Result<()> {
    let (
        BillArguments {
            link,
            month,
            cluster,
            output,
        },
        mut options,
        issue_options,
    ) = match command {
        BillCommand::List(ListArguments { cluster, query, output }) => {
            return output.write_report(&fetch_result(&cluster.connect()?, BillListQuery(query)).await?);
        }
        BillCommand::Show { bill, options } => (bill, options, None),
        BillCommand::Issue { bill, options } => (bill, BillOptions::default(), Some(options)),
    };
    let client = cluster.connect()?;
    if let Some(options) = issue_options {
        let action = BillingAction::IssueBill {
            link: link.clone(),
            month: month.clone(),
            options,
        };
        eprintln!("{}", action.send_to(&client).await?);
    }
    options.samples |= output.needs_all_tables();
    output.write_report(&fetch_result(&client, BillQuery { link, month, options }).await?)
}
