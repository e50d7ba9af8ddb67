//! What saves a tap's batches and states the result: three real nodes, or a much faster substitute.

use anyhow::Result;
use futures::future::BoxFuture;
use splitpath_proof::Rule;
use splitpath_record::Source;
use std::collections::BTreeMap;
use std::ops::Range;
use tokio_util::sync::CancellationToken;

pub(super) const LINK_NAME: &str = "link";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TapKind {
    Files,
    Live,
    /// A live tap that saves only while the other one does not.
    Standby,
}

/// One process of the link's tap.
pub(super) struct TapProcess {
    pub kind: TapKind,
    /// Each call returns a new reader of the same input.
    pub create_source: Box<dyn Fn() -> Box<dyn Source> + Send + Sync>,
    pub max_batch_records: usize,
    /// The value of `--until`.
    pub until_ms: Option<u64>,
    /// Ends the wait of a standby.
    pub stop_waiting: CancellationToken,
}

/// An interval that has records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sample {
    /// Indexed by the discriminant of a `Direction`.
    pub bytes: [u64; 3],
    pub is_partial: bool,
    /// It is partial although the coverage function proves it. Real nodes do not tell that.
    pub has_only_tap_marks: bool,
}

/// By the start of the interval.
pub(super) type Statement = BTreeMap<u64, Sample>;

#[derive(Default)]
pub(super) struct Statements {
    pub actual: Statement,
    /// What it would be without each rule of the coverage function. Real nodes give none of these.
    pub without_rule: Vec<(Rule, Statement)>,
}

pub(super) trait Backend {
    /// The future ends with the source. Dropping it kills the process.
    fn run_tap(&self, process: TapProcess) -> BoxFuture<'static, Result<()>>;

    async fn withdraw_records(&self, time_ms: Range<u64>) -> Result<()>;

    /// See `Step::LoseBatch`.
    fn lose_batch(&self, selector: usize);

    /// Waits until all saved input is published.
    async fn read_statements(&self) -> Result<Statements>;
}
