//! Finds a live domain whose records all end long before their export. Either it holds them back, or their clock is behind.

use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;

/// The default `--max-delay`. The records of a healthy router can be older, but not all of them.
const MAX_PLAIN_DELAY_MS: u64 = 2 * INTERVAL_MS;
/// One burst of expired flows takes no longer.
const BURST_DURATION_MS: u64 = 2000;

/// The times are export times.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ExportDelayCheck {
    /// That of the latest run with a recent record.
    prompt_ms: u64,
    /// That of the first run since then.
    delayed_since_ms: Option<u64>,
    /// That of the latest result with `is_new`.
    reported_ms: u64,
}

/// All records of a domain have been this late for `duration_ms`, as far as that is not yet reported.
pub(super) struct SteadyDelay {
    /// In whole minutes, so that consecutive runs state the same value.
    pub seconds: u32,
    pub duration_ms: u64,
    /// It is the first run with its export time.
    pub is_new: bool,
}

impl ExportDelayCheck {
    /// Takes a run of records whose latest end is `end_ms`.
    #[inline(always)]
    pub(super) fn add_run(&mut self, export_ms: u64, end_ms: u64) -> Option<SteadyDelay> {
        let delay_ms = export_ms.saturating_sub(end_ms);
        if delay_ms <= MAX_PLAIN_DELAY_MS {
            (self.prompt_ms, self.delayed_since_ms) = (export_ms, None);
            return None;
        }
        std::hint::cold_path();
        let since_ms = *self.delayed_since_ms.get_or_insert(export_ms);
        let is_steady = export_ms > since_ms + BURST_DURATION_MS && export_ms > self.prompt_ms + INTERVAL_MS;
        is_steady.then(|| {
            let reported_ms = std::mem::replace(&mut self.reported_ms, export_ms);
            SteadyDelay {
                seconds: (delay_ms / 60_000 * 60) as u32,
                duration_ms: if reported_ms < since_ms {
                    export_ms - since_ms
                } else {
                    0
                },
                is_new: reported_ms != export_ms,
            }
        })
    }
}
