//! Rejects a live tap's records that are over a day ahead. No watermark would reach them, so they would fill the disks.

use splitpath_record::time::DAY_MS;
use splitpath_record::{AlarmKind, BatchBuilder, SourceProgress, SourceQuality};

const CAUSE: &str = "records that end over a day after the clock are rejected, and the time of their arrival is partial; \
                     correct the exporter's date, or pass --allow-future for a synthetic trace";
/// The alarm lasts this long after the latest rejection.
const ALARM_DURATION_MS: u64 = DAY_MS / 24;

#[derive(Default)]
pub(crate) struct FutureRecordFilter {
    now_ms: u64,
    /// The source's watermark after the previous batch.
    watermark_ms: u64,
    rejected_at_ms: Option<u64>,
}

impl FutureRecordFilter {
    /// `now_ms` is the later one of the tap's and the cluster's clock, so that one slow clock loses no record.
    pub fn set_time(&mut self, now_ms: u64, builder: &mut BatchBuilder) {
        self.now_ms = now_ms;
        builder.set_max_end_ms(now_ms + DAY_MS);
    }

    /// Counts the rejections of the batch that ends at `progress`, whose watermark is `max_delay_ms` behind its input.
    pub fn report_rejections(&mut self, builder: &mut BatchBuilder, progress: &mut SourceProgress, max_delay_ms: u64) {
        let previous_ms = std::mem::replace(&mut self.watermark_ms, progress.watermark_ms);
        let rejections = builder.take_future_rejections();
        if rejections.rejected_records == 0 {
            return;
        }
        if self.rejected_at_ms.replace(self.now_ms).is_none() {
            tracing::warn!("{CAUSE}");
        }
        // The records belong to the time of their neighbours in the input, or to that before their arrival.
        progress.quality += rejections;
        let watermark_ms = match progress.watermark_ms {
            0 => self.now_ms.saturating_sub(max_delay_ms),
            watermark_ms => watermark_ms,
        };
        let start_ms = if previous_ms == 0 {
            watermark_ms
        } else {
            previous_ms.min(watermark_ms)
        };
        builder.add_quality(start_ms..watermark_ms + max_delay_ms + 1, SourceQuality::new_mark());
    }

    pub fn get_alarm(&self) -> Option<(AlarmKind, String)> {
        let is_recent = (self.rejected_at_ms).is_some_and(|time_ms| self.now_ms < time_ms + ALARM_DURATION_MS);
        is_recent.then(|| (AlarmKind::LostInput, CAUSE.to_owned()))
    }
}
