//! Pauses repair while a report is due, since the recovery of an owner needs the same disks and links.

use splitpath_state::ClusterState;
use splitpath_state::processing::{get_closing_timeout, is_report_due};
use tokio::time::Instant;

/// The end of the plan when a report was last due, and when this node first saw that.
#[derive(Default)]
pub(crate) struct RepairPause(Option<(u64, Instant)>);

impl RepairPause {
    /// A report can itself wait for a repair, so each one pauses it for at most [`get_closing_timeout`].
    pub fn is_active(&mut self, state: &ClusterState, now: Instant) -> bool {
        if !is_report_due(state) {
            return false;
        }
        let planned_until_ms = state.processing.live.planned_until_ms;
        self.0.take_if(|(known_ms, _)| *known_ms != planned_until_ms);
        now - self.0.get_or_insert((planned_until_ms, now)).1 < get_closing_timeout(state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_state::processing::testing::{StateFixture, get_close_ms};

    #[test]
    fn each_due_report_pauses_repair_until_it_is_published_or_the_timeout() {
        let mut fixture = StateFixture::with_hours(1);
        let mut pause = RepairPause::default();
        let now = Instant::now();
        let timeout = get_closing_timeout(&fixture.state);
        assert!(!pause.is_active(&fixture.state, now));
        fixture.process_until(get_close_ms(2));
        assert!(pause.is_active(&fixture.state, now));
        assert!(!pause.is_active(&fixture.state, now + timeout));
        fixture.process_until(get_close_ms(3));
        assert!(pause.is_active(&fixture.state, now + timeout));
        fixture.publish_until(3).unwrap();
        assert!(!pause.is_active(&fixture.state, now + timeout));
    }
}
