//! Sums the owners' previews before the last watermark of an hour, so that the report waits only for their differences.

use super::Coordinator;
use super::reduction::sum_totals;
use crate::protocol::AnnounceTotals;
use crate::services::spawn_task;
use anyhow::Result;
use futures::future::join;
use splitpath_record::{BlobRef, NodeId};
use splitpath_report::Totals;
use splitpath_state::processing::BlobPurpose;
use std::collections::BTreeMap;
use tokio_util::task::AbortOnDropHandle;

#[derive(Default)]
pub(super) struct EarlySum {
    purpose: Option<BlobPurpose>,
    blobs: BTreeMap<NodeId, Vec<BlobRef>>,
    /// Sums all of `blobs`, once every owner has announced its own.
    task: Option<AbortOnDropHandle<Result<Totals>>>,
}

impl Coordinator {
    pub(super) fn accept_early_totals(&self, AnnounceTotals { owner, purpose, blobs }: AnnounceTotals) {
        let mut sum = self.early_sum.lock();
        if sum.purpose.replace(purpose) != Some(purpose) {
            sum.blobs.clear();
        }
        sum.blobs.insert(owner, blobs);
        let services = self.services.clone();
        let is_complete =
            (services.control.get_state().membership.assignment.keys()).all(|node| sum.blobs.contains_key(node));
        let blobs = Vec::from_iter(sum.blobs.values().flatten().cloned());
        sum.task = is_complete.then(|| spawn_task(async move { sum_totals(&services, blobs).await }));
    }

    /// Returns the sum of `blobs`, which are the commits of the span of `purpose`.
    pub(super) async fn sum_commits(&self, purpose: BlobPurpose, blobs: Vec<BlobRef>) -> Result<Totals> {
        let early = {
            let mut sum = self.early_sum.lock();
            (sum.purpose <= Some(purpose)).then(|| std::mem::take(&mut *sum))
        };
        if let Some(early) = early
            && let Some(task) = early.task
            && let Some(remaining) = subtract_blobs(blobs.clone(), early.blobs.values().flatten())
            && let (Ok(Ok(mut sum)), difference) = join(task, sum_totals(&self.services, remaining)).await
        {
            sum.merge(&difference?);
            tracing::debug!("added the commits to the sum of the previews");
            return Ok(sum);
        }
        sum_totals(&self.services, blobs).await
    }
}

/// Returns `None` unless `blobs` has the content of each of `removed`, as often as that has it.
fn subtract_blobs<'a>(mut blobs: Vec<BlobRef>, removed: impl IntoIterator<Item = &'a BlobRef>) -> Option<Vec<BlobRef>> {
    for removed_blob in removed {
        blobs.remove(blobs.iter().position(|blob| blob.digest == removed_blob.digest)?);
    }
    Some(blobs)
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::Digest;

    fn create_blobs(contents: &str) -> Vec<BlobRef> {
        let create_blob = |content| BlobRef {
            digest: Digest::from_content(&[content]),
            length: 1,
            holders: Vec::new(),
        };
        contents.bytes().map(create_blob).collect()
    }

    #[test]
    fn early_sum_applies_only_if_each_of_its_blobs_is_committed() {
        for (early, expected) in [("ab", Some("ac")), ("aa", Some("bc")), ("bb", None), ("ad", None)] {
            let remaining = subtract_blobs(create_blobs("abac"), &create_blobs(early));
            assert_eq!(remaining, expected.map(create_blobs), "{early}");
        }
    }
}
