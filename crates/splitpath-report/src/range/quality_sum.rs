//! Sums the source quality of several links. A tap process states each loss of its export on all its links.

use std::collections::{BTreeMap, BTreeSet};

use splitpath_record::{SourceQuality, TapId};

use super::RegisteredTap;

/// Returns the sum of `qualities`, which cover one hour. Counters that are equal on links of one export count once.
pub(super) fn sum_link_qualities(
    qualities: BTreeMap<TapId, SourceQuality>,
    taps: &BTreeMap<TapId, RegisteredTap>,
) -> SourceQuality {
    let mut counted_parts = BTreeSet::new();
    let mut sum = SourceQuality::default();
    for (tap, mut quality) in qualities {
        if let Some(first_link) = taps[&tap].first_link {
            for part in list_shared_parts(quality) {
                if !counted_parts.insert((first_link, part)) {
                    quality -= part;
                }
            }
        }
        sum += quality;
    }
    sum
}

/// Returns the counters that all links of an export can have. A rejection can also concern one link, so it is
/// compared by itself.
fn list_shared_parts(quality: SourceQuality) -> [SourceQuality; 2] {
    let rejections = SourceQuality {
        rejected_records: quality.rejected_records,
        rejected_bytes: quality.rejected_bytes,
        ..SourceQuality::default()
    };
    let mut losses = SourceQuality {
        clock_steps: quality.clock_steps,
        loss_marks: 0,
        ..quality.to_losses()
    };
    losses -= rejections;
    [rejections, losses]
}
