//! The subcommands.

mod backup;
mod billing;
mod cluster;
mod confirmation;
mod convert;
mod corrections;
mod counters;
mod credential;
mod demo;
mod export;
mod export_coverage;
mod exporter_list;
mod exporters;
mod force_quorum;
mod generate;
mod link_file;
mod links;
mod networks;
mod node;
mod nodes;
mod provision;
mod range;
mod records;
mod release;
mod replay;
mod report;
mod rules;
mod setting_changes;
mod status;
mod tap;
mod taps;
mod versions;

#[derive(clap::Subcommand)]
pub enum CliCommand {
    /// Run a local cluster on a synthetic day, print its report and serve the dashboard
    Demo(demo::Arguments),
    /// Run record files through a temporary local cluster and print the reports
    Replay(replay::Arguments),
    /// Start or stop a cluster on this machine
    Cluster(cluster::Arguments),
    /// Write the configuration and credentials for a list of hosts
    Provision(provision::Arguments),
    /// Issue, list and revoke certificates and HTTP tokens
    Credential(credential::Arguments),
    /// Run one node in the foreground
    Node(node::Arguments),
    /// Send one link's records to a cluster
    Tap(tap::Arguments),
    /// Add, retire or restore a tap
    Taps(taps::Arguments),
    /// Cancel a running reclassification or withdrawal
    Corrections(corrections::Arguments),
    /// Withdraw saved records, or move them to another link
    Records(records::Arguments),
    /// Check, export, activate or reapply classification rules
    Rules(rules::Arguments),
    /// Import, remove or list the tables from prefixes to AS numbers
    #[command(subcommand)]
    Networks(networks::Command),
    /// Print published reports
    Report(report::Arguments),
    /// Print the traffic of a range by label, application, link, direction, network and time
    Traffic(range::TrafficArguments),
    /// Print the 95th percentile, utilisation and busy hour of each link and group
    Statement(range::StatementArguments),
    /// Show or set the prices and billing terms of links and groups
    #[command(subcommand)]
    Contracts(billing::ContractCommand),
    /// Draft, issue and adjust bills
    #[command(subcommand)]
    Bills(billing::BillCommand),
    /// Print what a link's bill would be without some of a network's traffic, or rank its networks by that
    Savings(range::SavingsArguments),
    /// Write each published version as Parquet files, for a data warehouse
    Export(export::Arguments),
    /// Explain why a peer's billable rate differs from ours. The default range is that of its file
    Dispute(range::DisputeArguments),
    /// Save the interface counters of a link
    #[command(subcommand)]
    Counters(counters::Command),
    /// Compare the flows of each link, direction and hour with the interface counters
    Reconcile(range::ReconciliationArguments),
    /// Print each link's trend and upgrade date, and each group's load after a failure. The default range is a year
    Capacity(range::CapacityArguments),
    /// Rank the applications and links that moved most between two periods
    Compare(range::ComparisonArguments),
    /// List a label's top server domains, prefixes and ports, in at most an hour. The default range is the last hour
    Breakdown(range::BreakdownArguments),
    /// List, compare and verify the versions of published hours
    Versions(versions::Arguments),
    /// Show or set link capacities and groups of links
    Links(links::Arguments),
    /// Declare how the input of a link's exporters is to be read, or retire an exporter
    #[command(subcommand)]
    Exporters(exporters::ExporterCommand),
    /// Show the nodes, the taps and what the next report waits for
    Status(status::Arguments),
    /// Drain or remove nodes, replace a voter, or force a quorum
    Nodes(nodes::Arguments),
    /// Measure throughput, CPU, latency and memory under synthetic load, and check the reports
    Bench(Box<splitpath_bench::Arguments>),
    /// Copy the reports and the control state of a running cluster to a file
    Backup(backup::BackupArguments),
    /// Unpack a backup for the first node of a cluster whose disks are lost
    Restore(backup::RestoreArguments),
    /// Let reports continue without data whose copies are all destroyed
    ReleaseLostData(release::Arguments),
    /// Write a synthetic trace with its rules and ground truth
    Generate(generate::Arguments),
    /// Record taps and report readers while nodes fail, and check the record against the guarantees
    FaultTest(splitpath_fault_test::Arguments),
    /// Validate record files and write them as binary traces, the fastest input
    Convert(convert::Arguments),
    /// Hold the UDP socket of the parent tap, and spool its queued datagrams if that crashes
    #[command(hide = true)]
    GuardSocket,
}

pub async fn run_command(command: CliCommand) -> anyhow::Result<()> {
    match command {
        CliCommand::Demo(arguments) => demo::run_command(arguments).await,
        CliCommand::Replay(arguments) => replay::run_command(arguments).await,
        CliCommand::Cluster(arguments) => cluster::run_command(arguments).await,
        CliCommand::Provision(arguments) => provision::run_command(arguments).await,
        CliCommand::Credential(arguments) => credential::run_command(arguments).await,
        CliCommand::Node(arguments) => node::run_command(arguments).await,
        CliCommand::Tap(arguments) => tap::run_command(arguments).await,
        CliCommand::Corrections(arguments) => corrections::run_command(arguments).await,
        CliCommand::Records(arguments) => records::run_command(arguments).await,
        CliCommand::Rules(arguments) => rules::run_command(arguments).await,
        CliCommand::Networks(command) => networks::run_command(command).await,
        CliCommand::Taps(arguments) => taps::run_command(arguments).await,
        CliCommand::Report(arguments) => report::run_command(arguments).await,
        CliCommand::Nodes(arguments) => nodes::run_command(arguments).await,
        CliCommand::Traffic(arguments) => range::print_traffic(arguments).await,
        CliCommand::Statement(arguments) => range::print_statement(arguments).await,
        CliCommand::Contracts(command) => billing::run_contract_command(command).await,
        CliCommand::Bills(command) => billing::run_bill_command(command).await,
        CliCommand::Savings(arguments) => range::print_savings(arguments).await,
        CliCommand::Export(arguments) => export::run_command(arguments).await,
        CliCommand::Dispute(arguments) => range::print_dispute(arguments).await,
        CliCommand::Capacity(arguments) => range::print_capacity(arguments).await,
        CliCommand::Counters(command) => counters::run_command(command).await,
        CliCommand::Reconcile(arguments) => range::print_reconciliation(arguments).await,
        CliCommand::Compare(arguments) => range::print_comparison(arguments).await,
        CliCommand::Breakdown(arguments) => range::print_breakdown(arguments).await,
        CliCommand::Versions(arguments) => versions::run_command(arguments).await,
        CliCommand::Links(arguments) => links::run_command(arguments).await,
        CliCommand::Exporters(command) => exporters::run_command(command).await,
        CliCommand::Backup(arguments) => backup::write_backup(arguments).await,
        CliCommand::Restore(arguments) => backup::restore_backup(arguments).await,
        CliCommand::ReleaseLostData(arguments) => release::run_command(arguments).await,
        CliCommand::Status(arguments) => status::run_command(arguments).await,
        CliCommand::Convert(arguments) => convert::run_command(arguments).await,
        CliCommand::Bench(arguments) => splitpath_bench::run_command(*arguments).await,
        CliCommand::FaultTest(arguments) => splitpath_fault_test::run_command(arguments).await,
        CliCommand::GuardSocket => splitpath_source::live::run_socket_guard(),
        CliCommand::Generate(arguments) => generate::run_command(arguments).await,
    }
}
