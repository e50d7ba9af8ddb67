//! An operator who moves records between links.

use crate::operator::Operator;
use crate::resending_source::choose_intervals;
use splitpath_history::Event;
use splitpath_node::moves::{MoveOptions, move_records};
use splitpath_state::Rejection;
use std::time::Duration;

/// The seeds from this one on have moves and lose no data. The odd ones also have an object store.
pub const FIRST_MOVE_SEED: u64 = 2_000_000_000;

impl Operator {
    /// Moves, swaps or reverses some intervals before, while or after their taps send them.
    pub(crate) async fn move_records(&self) {
        let mut random = self.world.lock().random.fork();
        let taps = &self.scenario.taps;
        for _ in 0..random.usize(1..=4) {
            let tap_names = [(); 2].map(|()| taps[random.usize(..taps.len())].name.clone());
            let is_same_tap = tap_names[0] == tap_names[1];
            let options = MoveOptions {
                key: None,
                tap_names,
                time_ms: choose_intervals(&mut random, self.scenario.trace.settings()),
                is_swap: !is_same_tap && random.bool(),
                is_reversed: is_same_tap || random.bool(),
                reason: "test".into(),
                is_confirmed: true,
            };
            let to_taps = options.tap_names[usize::from(!options.is_swap)..].to_vec();
            self.world.lock().record_event(Event::MoveRequested { to_taps });
            match move_records(&self.client, options).await {
                Ok(_) => self.world.lock().count_event("MoveRecords"),
                Err(error) if error.is::<Rejection>() => self.world.lock().count_event("refused move"),
                Err(error) => tracing::debug!("cannot move records: {error:#}"),
            }
            tokio::time::sleep(Duration::from_millis(random.u64(..5000))).await;
        }
    }
}
