//! Keeps new versions of many published hours from delaying the next report.

use super::Coordinator;
use super::publication_plan::plan_publication;
use splitpath_control::Control;
use std::time::Duration;
use tokio::sync::MutexGuard;
use tokio::time::Instant;

/// Work that takes less is never divided, so that small hours get no further publications.
const MIN_HOLD_DURATION: Duration = Duration::from_millis(250);

/// Holds the publication lock while versions of published hours are built.
pub(super) struct PublicationGuard<'a> {
    _guard: MutexGuard<'a, ()>,
    control: &'a Control,
    locked_at: Instant,
}

impl PublicationGuard<'_> {
    /// Whether the live track waits for the lock. The holder asks after each hour, and then commits what it has built.
    /// The lock is fair, so the holder gets it again after one sum or report.
    pub fn must_release(&self) -> bool {
        self.locked_at.elapsed() >= MIN_HOLD_DURATION && plan_publication(&self.control.get_state()).is_some()
    }
}

impl Coordinator {
    /// The caller holds `published_hours_lock`.
    pub(super) async fn lock_publication(&self) -> PublicationGuard<'_> {
        PublicationGuard {
            _guard: self.publication_lock.lock().await,
            control: &self.services.control,
            locked_at: Instant::now(),
        }
    }

    /// Takes both locks that new versions of published hours need.
    pub(super) async fn lock_published_hours(&self) -> (MutexGuard<'_, ()>, PublicationGuard<'_>) {
        (self.published_hours_lock.lock().await, self.lock_publication().await)
    }
}
