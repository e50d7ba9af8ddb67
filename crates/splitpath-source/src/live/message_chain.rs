//! Consecutive messages of one stream, which the extra links of a link group get as one.

use splitpath_netflow::DividedRows;
use splitpath_record::{MessageRange, StatedAssumption};

/// What the extra links need of some messages, besides their range.
#[derive(Default)]
pub(super) struct MessageContent {
    pub rows: DividedRows,
    /// Those that apply to each link's records of the messages.
    pub undated_assumptions: Vec<StatedAssumption>,
}

/// Like a run of messages, it has one export time, and its ends are the only boundaries that a proof knows.
pub(super) struct MessageChain {
    pub range: MessageRange,
    pub is_complete: bool,
    pub content: MessageContent,
}

impl MessageChain {
    /// Moves the next message here and returns true, if a link can treat it like the earlier ones.
    pub fn try_append(&mut self, range: &MessageRange, is_complete: bool, content: &mut MessageContent) -> bool {
        let is_continued = self.is_complete
            && is_complete
            && self.range.is_continued_by(range)
            && self.range.export_time_ms == range.export_time_ms
            && self.range.record_time_ms.is_none()
            && range.record_time_ms.is_none()
            && self.content.undated_assumptions == content.undated_assumptions;
        if is_continued {
            self.range.append_range(range);
            self.content.rows.append_rows(&mut content.rows);
            content.undated_assumptions.clear();
        }
        is_continued
    }
}
