//! An operator who withdraws records.

use crate::operator::Operator;
use crate::resending_source::choose_intervals;
use splitpath_node::withdrawal::withdraw_records;
use std::time::Duration;

impl Operator {
    /// Withdraws the intervals that the tap sends twice, and others, before, while or after it sends them.
    pub(crate) async fn withdraw_records(&self, tap_index: usize) {
        let mut random = self.world.lock().random.fork();
        for index in 0..random.usize(1..=3) {
            let resent_ms = self.scenario.resent_ms[tap_index]
                .clone()
                .filter(|_| index == 0 || random.bool());
            let time_ms = resent_ms.unwrap_or_else(|| choose_intervals(&mut random, self.scenario.trace.settings()));
            let name = &self.scenario.taps[tap_index].name;
            while let Err(error) =
                withdraw_records(&self.client, name.clone(), time_ms.clone(), "test".into(), true, None).await
            {
                tracing::debug!("cannot withdraw {time_ms:?}: {error:#}");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            self.world.lock().count_event("WithdrawRecords");
            tokio::time::sleep(Duration::from_millis(random.u64(..5000))).await;
        }
    }
}
