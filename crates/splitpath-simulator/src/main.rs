//! The command line of the simulator.

use anyhow::{Result, ensure};
use clap::Parser;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use splitpath_simulator::{InputModel, InputSelection, SimulationOutcome, describe_features, install_logger, run_seed};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;

const MAX_PRINTED_FAILURES: usize = 4;

/// Runs splitpath's taps and nodes under simulated faults, and checks the promises
#[derive(Parser)]
struct Arguments {
    /// Run the model test of input, with these exporters, instead of the faults of the cluster
    #[arg(long, value_name = "EXPORTERS")]
    input: Option<InputSelection>,
    /// Save that input to three real nodes, instead of summing the batches in memory
    #[arg(long, requires = "input")]
    real_nodes: bool,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Skip the seeds whose features, as the log prints them, lack this text, such as "has_zones: true" or "Restore"
    #[arg(long, value_name = "TEXT", default_value = "")]
    feature: String,
    /// The number of threads [default: all cores]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Start no more seeds once this many have failed
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Print the selected seeds instead of running them
    #[arg(long)]
    list_seeds: bool,
    /// Run each seed twice, and fail unless both histories are equal
    #[arg(long)]
    check_determinism: bool,
    /// Print how often each fault, feature and overlap of them occurred
    #[arg(long)]
    statistics: bool,
    /// Print the processes' logs, with a filter such as "info,openraft=off"
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
}

impl Arguments {
    fn get_input_model(&self) -> Option<InputModel> {
        self.input.map(|selection| InputModel {
            selection,
            has_real_nodes: self.real_nodes,
        })
    }

    fn describe_features(&self, seed: u64) -> String {
        (self.get_input_model()).map_or_else(|| describe_features(seed), |model| model.describe_features(seed))
    }

    fn run_seed(&self, seed: u64) -> SimulationOutcome {
        (self.get_input_model()).map_or_else(|| run_seed(seed), |model| model.run_seed(seed))
    }
}

#[derive(Default)]
struct SeedSummary {
    passed_count: u64,
    failed_count: u64,
    /// For each event, the number of seeds that have it and its total count.
    statistics: BTreeMap<String, (u64, u64)>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    arguments.log.as_deref().map(install_logger).transpose()?;
    let job_count = arguments.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let has_feature =
        |seed: &u64| arguments.feature.is_empty() || arguments.describe_features(*seed).contains(&arguments.feature);
    ensure!(
        (0..10_000).any(|seed| has_feature(&seed)),
        "no seed has --feature {:?}; seed 0 has {}",
        arguments.feature,
        arguments.describe_features(0)
    );
    let seeds = Mutex::new(
        (arguments.seed..=u64::MAX)
            .filter(has_feature)
            .take(arguments.count as usize),
    );
    if arguments.list_seeds {
        seeds.into_inner().for_each(|seed| println!("{seed}"));
        return Ok(());
    }
    let summary = Mutex::new(SeedSummary::default());
    let progress = ProgressBar::new(arguments.count);
    let take_seed = || {
        seeds
            .lock()
            .next()
            .filter(|_| summary.lock().failed_count < arguments.max_failures)
    };
    std::thread::scope(|scope| {
        for _ in 0..job_count.get() {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    check_seed(seed, &arguments, &summary, &progress);
                }
            });
        }
    });
    progress.finish_and_clear();
    let SeedSummary {
        passed_count,
        failed_count,
        statistics,
    } = summary.into_inner();
    if arguments.statistics {
        println!("{:>8} {:>10} event", "seeds", "count");
        statistics
            .iter()
            .for_each(|(name, (seed_count, count))| println!("{seed_count:8} {count:10} {name}"));
    }
    println!("{passed_count} passed, {failed_count} failed");
    ensure!(
        failed_count == 0,
        "to inspect a failed seed, run with --seed SEED --log info"
    );
    Ok(())
}

fn check_seed(seed: u64, arguments: &Arguments, summary: &Mutex<SeedSummary>, progress: &ProgressBar) {
    let mut outcome = arguments.run_seed(seed);
    if arguments.check_determinism && arguments.run_seed(seed) != outcome {
        outcome.failures.insert(0, "two runs have different histories".into());
    }
    let mut summary = summary.lock();
    for failure in outcome.failures.iter().take(MAX_PRINTED_FAILURES) {
        progress.suspend(|| println!("seed {seed}: {failure}"));
    }
    summary.passed_count += u64::from(outcome.failures.is_empty());
    summary.failed_count += u64::from(!outcome.failures.is_empty());
    for (name, count) in outcome.statistics {
        let (seed_count, total_count) = summary.statistics.entry(name).or_default();
        *seed_count += u64::from(count > 0);
        *total_count += count;
    }
    progress.inc(1);
}
