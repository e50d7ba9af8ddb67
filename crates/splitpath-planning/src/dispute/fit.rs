//! Estimates how a peer's samples derive from ours: orientation, time shift and framing (journal/design/disputes.md).

use std::ops::RangeInclusive;

/// 14 hours, the largest offset of a time zone, and one interval for samples that are stamped with their end.
pub(super) const MAX_SHIFT: isize = 14 * 12 + 1;
/// A shift or a swap must leave at most this share of the error. Traffic repeats daily, so near ties are common.
const REQUIRED_ERROR_SHARE: f64 = 0.9;
/// Smaller relative errors are rounding.
const NEGLIGIBLE_ERROR: f64 = 1e-6;
const FRAMING_BYTES: RangeInclusive<f64> = 0.0..=200.0;
/// Fewer common samples fit almost any shift.
const MIN_SHIFT_SAMPLE_COUNT: usize = 12;

/// Inbound and outbound values by interval index. `None` where an interval cannot be compared.
pub(super) type DirectionValues = [Option<[f64; 2]>];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Alignment {
    /// The peer's interval `index` is our interval `index - shift`.
    pub shift: isize,
    /// The peer's inbound traffic is our outbound.
    pub is_swapped: bool,
}

impl Alignment {
    /// Returns (our interval index, our direction, the peer's value) for each value that both have.
    fn iter_pairs(
        self,
        own: &DirectionValues,
        peer: &DirectionValues,
    ) -> impl Iterator<Item = (usize, usize, f64)> + Clone {
        let intervals = peer.iter().enumerate().filter_map(move |(index, values)| {
            let own_index = index.checked_add_signed(-self.shift)?;
            own.get(own_index)?.and(*values).map(|values| (own_index, values))
        });
        intervals.flat_map(move |(index, values)| {
            [0, 1].map(|direction| (index, direction, values[direction ^ usize::from(self.is_swapped)]))
        })
    }
}

fn get_value(values: &DirectionValues, index: usize, direction: usize) -> f64 {
    values[index].map_or(0.0, |values| values[direction])
}

/// The sum of the absolute differences between `scale` times the first values and the second, relative to the second.
fn compute_error(pairs: impl Iterator<Item = (f64, f64)>, scale: f64) -> f64 {
    let (error, sum) = pairs.fold((0.0, 0.0), |(error, sum), (own, peer)| {
        (error + (own * scale - peer).abs(), sum + peer)
    });
    error / f64::max(sum, 1.0)
}

/// [`compute_error`] with the scale that makes the sums equal.
fn compute_scaled_error(pairs: impl Iterator<Item = (f64, f64)> + Clone) -> f64 {
    let (own_sum, peer_sum) = pairs
        .clone()
        .fold((0.0, 0.0), |sums, (own, peer)| (sums.0 + own, sums.1 + peer));
    compute_error(pairs, peer_sum / f64::max(own_sum, 1.0))
}

/// Returns the alignment under which the curves have the most similar shape, whatever their scale.
pub(super) fn find_alignment(own: &DirectionValues, peer: &DirectionValues) -> Alignment {
    let unshifted_count = Alignment::default().iter_pairs(own, peer).count();
    let compute_alignment_error = |alignment: Alignment| {
        let pairs = alignment
            .iter_pairs(own, peer)
            .map(|(index, direction, value)| (get_value(own, index, direction), value));
        let has_overlap =
            alignment.shift == 0 || pairs.clone().count() >= (unshifted_count / 2).max(2 * MIN_SHIFT_SAMPLE_COUNT);
        let change_count = i32::from(alignment.shift != 0) + i32::from(alignment.is_swapped);
        has_overlap.then(|| {
            (
                alignment,
                (compute_scaled_error(pairs) + NEGLIGIBLE_ERROR) / REQUIRED_ERROR_SHARE.powi(change_count),
            )
        })
    };
    let shifts = (0..=MAX_SHIFT).flat_map(|distance| [distance, -distance]).skip(1);
    let alignments = shifts.flat_map(|shift| [false, true].map(|is_swapped| Alignment { shift, is_swapped }));
    alignments
        .filter_map(compute_alignment_error)
        .min_by(|left, right| left.1.total_cmp(&right.1))
        .unwrap_or_default()
        .0
}

pub(super) struct FramingFit {
    pub byte_count: u16,
    /// False if packet sizes vary so little that a constant factor fits as well.
    pub is_distinct: bool,
}

/// Returns the bytes per packet that the peer adds, unless the difference follows the bytes rather than the packets.
pub(super) fn find_framing(
    alignment: Alignment,
    own: &DirectionValues,
    packets: &DirectionValues,
    peer: &DirectionValues,
) -> Option<FramingFit> {
    let triples = alignment.iter_pairs(own, peer).map(|(index, direction, value)| {
        (
            get_value(own, index, direction),
            get_value(packets, index, direction),
            value,
        )
    });
    let mut excesses: Vec<_> = triples
        .clone()
        .filter(|(_, packets, _)| *packets > 0.0)
        .map(|(own, packets, peer)| (peer - own) / packets)
        .collect();
    excesses.sort_unstable_by(f64::total_cmp);
    // The median ignores the intervals that differ for another reason.
    let byte_count = Some(excesses.get(excesses.len() / 2)?.round()).filter(|median| FRAMING_BYTES.contains(median))?;
    let framed_error = compute_error(
        triples
            .clone()
            .map(|(own, packets, peer)| (own + byte_count * packets, peer)),
        1.0,
    ) + NEGLIGIBLE_ERROR;
    let scaled_error = compute_scaled_error(triples.map(|(own, _, peer)| (own, peer))) + NEGLIGIBLE_ERROR;
    (byte_count == 0.0 || framed_error * REQUIRED_ERROR_SHARE <= scaled_error).then_some(FramingFit {
        byte_count: byte_count as u16,
        is_distinct: byte_count == 0.0 || framed_error <= scaled_error * REQUIRED_ERROR_SHARE,
    })
}
