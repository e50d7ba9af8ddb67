//! Which records of a tap arrive behind its watermark, and by how much event time.

use crate::random::Random;
use splitpath_record::Record;

/// One in `divisor` records is late, evenly spread up to `delay_ms`.
#[derive(Clone, Copy, Debug)]
pub struct Lateness {
    pub divisor: u64,
    pub delay_ms: u64,
}

#[derive(Clone, Debug, Default)]
pub struct LatenessModel {
    /// A rare class with a long delay beside a common one with a short delay gives a heavy tail.
    pub classes: Vec<Lateness>,
    /// All records of the tap are this late, in addition.
    pub tap_delay_ms: u64,
    /// A record that would arrive at or after this event time is not late.
    pub until_ms: u64,
}

impl From<Lateness> for LatenessModel {
    fn from(class: Lateness) -> Self {
        Self {
            classes: vec![class],
            tap_delay_ms: 0,
            until_ms: u64::MAX,
        }
    }
}

impl LatenessModel {
    /// Returns the watermark at which `record` arrives, without `tap_delay_ms`, if it is in one of the classes.
    #[inline]
    pub(crate) fn find_arrival_ms(&self, record: &Record) -> Option<u64> {
        let mut random = Random::new(record.start_ms, record.byte_count << 16 | u64::from(record.source.port));
        let class = self
            .classes
            .iter()
            .find(|class| random.draw_below(class.divisor) == 0)?;
        Some(record.start_ms + 1 + random.draw_below(class.delay_ms)).filter(|&time_ms| time_ms < self.until_ms)
    }
}
