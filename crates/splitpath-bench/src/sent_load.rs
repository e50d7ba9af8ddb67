//! What each kind of input reports about the load that it has sent.

use serde::{Deserialize, Serialize};
use splitpath_deployment::arguments::SaveReport;
use splitpath_deployment::usage::ResourceUsage;
use splitpath_generator::GroundTruth;
use tokio::sync::watch;

pub type SaveSender = watch::Sender<Vec<SaveReport>>;

#[derive(Serialize, Deserialize)]
pub struct SentLoad {
    /// Of the tap, without a separate exporter.
    pub usage: ResourceUsage,
    /// The estimated part of `usage` that generating the records took.
    pub generator_cpu_seconds: f64,
    pub truth: GroundTruth,
}
