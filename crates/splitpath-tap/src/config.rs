//! The settings of one tap process.

use crate::PollTimer;
use crate::watermark::WatermarkOptions;
use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub const DEFAULT_BATCH_INTERVAL_MS: u64 = 250;

#[derive(Clone, Debug)]
pub struct TapConfig {
    pub name: String,
    /// If the process feeds several links from one export, the name of the first.
    pub first_link_name: Option<String>,
    /// A tap that is not live leaves a running live tap of the same name alone, and sends beside it.
    pub is_live: bool,
    /// The process waits when it is replaced, and displaces no tap that is saving.
    pub is_standby: bool,
    /// Set by a standby that takes over. The run fences no stream from this epoch on, and fails as fenced instead.
    pub takeover_epoch: Option<u32>,
    pub watermark: WatermarkOptions,
    /// The most that a live or scheduled tap adds to its watermark's delay, if its records are steadily late.
    pub max_extra_delay_ms: u64,
    /// The name of the node on the tap's own machine, which gets the first copy.
    pub home_node: Option<String>,
    /// Paces the source. `None` sends as fast as the nodes save.
    pub records_per_second: Option<NonZeroU64>,
    /// Sends by event time. `records_per_second` then only sizes the batches.
    pub event_time_schedule: Option<EventTimeSchedule>,
    /// Larger batches compress better and need fewer syncs.
    pub max_batch_records: usize,
    /// The longest time for which a paced or live source fills one batch.
    pub batch_interval: Duration,
    /// The same for a spool whose batches cross zones. After an idle time above its retransmission timeout, TCP sends a
    /// batch in slow start, which takes several round trips.
    pub cross_zone_batch_interval: Duration,
    /// How long to retry until the stream is open. `None` retries forever, as the tap always does afterwards.
    pub startup_timeout: Option<Duration>,
    /// Cancel it to stop reading. The tap then saves what it has read, seals its stream and returns.
    pub shutdown: CancellationToken,
    pub poll_timer: PollTimer,
    /// The version of the link settings, which a live tap's process polls once for all links. After each change, a link
    /// fetches its declarations.
    pub links_version: watch::Sender<u32>,
}

impl TapConfig {
    /// Returns the default settings for the tap `name`.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            first_link_name: None,
            is_live: false,
            is_standby: false,
            takeover_epoch: None,
            watermark: WatermarkOptions::default(),
            max_extra_delay_ms: 0,
            home_node: None,
            records_per_second: None,
            event_time_schedule: None,
            max_batch_records: 65_536,
            batch_interval: Duration::from_millis(DEFAULT_BATCH_INTERVAL_MS),
            cross_zone_batch_interval: Duration::from_millis(DEFAULT_BATCH_INTERVAL_MS),
            startup_timeout: Some(Duration::from_secs(30)),
            shutdown: CancellationToken::new(),
            poll_timer: PollTimer::default(),
            links_version: watch::Sender::default(),
        }
    }
}

/// Plays the event time `time_ms` from `start`, so that the taps of one trace stay in step.
#[derive(Clone, Debug)]
pub struct EventTimeSchedule {
    pub start: Instant,
    pub time_ms: Range<u64>,
    /// Event time per wall time.
    pub speed: u32,
}

impl EventTimeSchedule {
    pub(crate) fn get_send_time(&self, watermark_ms: u64) -> Instant {
        self.start
            + Duration::from_millis(watermark_ms.min(self.time_ms.end).saturating_sub(self.time_ms.start)) / self.speed
    }
}
