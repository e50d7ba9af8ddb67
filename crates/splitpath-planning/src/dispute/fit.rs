//! Estimates how a peer's samples derive from ours: orientation, time shift and framing (journal/design/dispute-fit.md).

use std::ops::RangeInclusive;

/// 14 hours, the largest offset of a time zone, and one interval for samples that are stamped with their end.
pub(super) const MAX_SHIFT: isize = 14 * 12 + 1;
/// A shift or a swap must leave at most this share of the error. Traffic repeats daily, so near ties are common.
const REQUIRED_ERROR_SHARE: f64 = 0.9;
/// Smaller relative errors are rounding.
const NEGLIGIBLE_ERROR: f64 = 1e-6;
const FRAMING_BYTES: RangeInclusive<f64> = 0.0..=200.0;
/// Fewer common intervals fit almost any shift, framing or factor.
pub(super) const MIN_FIT_INTERVAL_COUNT: usize = 12;

/// Inbound and outbound values by interval index. `None` where an interval cannot be compared.
pub(super) type DirectionValues = [Option<[f64; 2]>];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Alignment {
    /// The peer's interval `index` is our interval `index - shift`.
    pub shift: isize,
    /// The peer's inbound traffic is our outbound.
    pub is_swapped: bool,
}

/// The values of one interval that both sides have, in our orientation.
#[derive(Clone, Copy)]
struct SamplePair {
    own_index: usize,
    own: [f64; 2],
    peer: [f64; 2],
}

impl SamplePair {
    /// Returns the sum of the absolute differences between the peer's values and `scale` times ours.
    fn compute_distance(&self, scale: f64) -> f64 {
        (self.own[0] * scale - self.peer[0]).abs() + (self.own[1] * scale - self.peer[1]).abs()
    }
}

impl Alignment {
    fn list_pairs(self, own: &DirectionValues, peer: &DirectionValues) -> Vec<SamplePair> {
        let pairs = peer.iter().enumerate().filter_map(|(index, values)| {
            let own_index = index.checked_add_signed(-self.shift)?;
            let (own, [first, second]) = own.get(own_index)?.zip(*values)?;
            let peer = if self.is_swapped {
                [second, first]
            } else {
                [first, second]
            };
            Some(SamplePair { own_index, own, peer })
        });
        pairs.collect()
    }
}

fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let index = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(index, f64::total_cmp).1)
}

/// Returns the typical factor from our values to the peer's.
fn find_scale(pairs: &[SamplePair]) -> f64 {
    let ratios = pairs
        .iter()
        .map(|pair| (pair.peer[0] + pair.peer[1]) / (pair.own[0] + pair.own[1]));
    find_median(ratios).unwrap_or(1.0)
}

/// Returns the mean distance of `pairs` at their own scale, in units of `typical_sum`. No interval adds more than 1.
fn compute_shape_error(pairs: &[SamplePair], typical_sum: f64) -> f64 {
    let scale = find_scale(pairs);
    let distances = pairs
        .iter()
        .map(|pair| (pair.compute_distance(scale) / typical_sum).min(1.0));
    distances.sum::<f64>() / pairs.len().max(1) as f64 + NEGLIGIBLE_ERROR
}

/// Returns the alignment under which the curves have the most similar shape, whatever their scale.
pub(super) fn find_alignment(own: &DirectionValues, peer: &DirectionValues) -> Alignment {
    let typical_sum = find_median(peer.iter().flatten().map(|values| values[0] + values[1])).unwrap_or(1.0);
    let unshifted_count = Alignment::default().list_pairs(own, peer).len();
    let min_shifted_count = (unshifted_count / 2).max(MIN_FIT_INTERVAL_COUNT);
    let shifts = (0..=MAX_SHIFT).flat_map(|distance| [distance, -distance]).skip(1);
    let alignments = shifts.flat_map(|shift| [false, true].map(|is_swapped| Alignment { shift, is_swapped }));
    let candidates = alignments.filter_map(|alignment| {
        let pairs = alignment.list_pairs(own, peer);
        let change_count = i32::from(alignment.shift != 0) + i32::from(alignment.is_swapped);
        (alignment.shift == 0 || pairs.len() >= min_shifted_count).then(|| {
            let error = compute_shape_error(&pairs, typical_sum);
            (alignment, error, error / REQUIRED_ERROR_SHARE.powi(change_count))
        })
    });
    let mut candidates = Vec::from_iter(candidates);
    candidates.sort_by(|left, right| left.2.total_cmp(&right.2));
    // A shift also moves samples out of the overlap, which is no gain. It must beat no shift on the samples it keeps.
    let is_gain = |&(alignment, error, _): &(Alignment, f64, f64)| {
        let has_value =
            |values: &DirectionValues, index: Option<usize>| index.and_then(|index| *values.get(index)?).is_some();
        let mut pairs = Alignment { shift: 0, ..alignment }.list_pairs(own, peer);
        pairs.retain(|pair| {
            has_value(own, pair.own_index.checked_add_signed(-alignment.shift))
                && has_value(peer, pair.own_index.checked_add_signed(alignment.shift))
        });
        alignment.shift == 0 || error <= compute_shape_error(&pairs, typical_sum) * REQUIRED_ERROR_SHARE
    };
    candidates.into_iter().find(is_gain).unwrap_or_default().0
}

pub(super) struct FramingFit {
    pub byte_count: u16,
    /// False if packet sizes vary so little that a constant factor fits as well.
    pub is_distinct: bool,
}

/// Returns the bytes per packet that the peer adds, unless the difference follows the bytes rather than the packets.
/// Its medians ignore the intervals that differ for another reason.
pub(super) fn find_framing(
    alignment: Alignment,
    own: &DirectionValues,
    packets: &DirectionValues,
    peer: &DirectionValues,
) -> Option<FramingFit> {
    let mut pairs = alignment.list_pairs(own, peer);
    pairs.retain(|pair| packets[pair.own_index].is_some());
    if pairs.len() < MIN_FIT_INTERVAL_COUNT {
        return None;
    }
    let get_packets = |pair: &SamplePair, direction: usize| packets[pair.own_index].unwrap_or_default()[direction];
    let excesses = pairs.iter().flat_map(|pair| {
        let directions = (0..2).filter(|&direction| get_packets(pair, direction) > 0.0);
        directions.map(|direction| (pair.peer[direction] - pair.own[direction]) / get_packets(pair, direction))
    });
    let byte_count = Some(find_median(excesses)?.round()).filter(|median| FRAMING_BYTES.contains(median))?;
    let compute_error = |byte_count: f64, scale| {
        let distances = pairs.iter().map(|pair| {
            let own = [0, 1].map(|direction| pair.own[direction] + byte_count * get_packets(pair, direction));
            SamplePair { own, ..*pair }.compute_distance(scale) / (pair.peer[0] + pair.peer[1])
        });
        Some(find_median(distances)? + NEGLIGIBLE_ERROR)
    };
    let framed_error = compute_error(byte_count, 1.0)?;
    let scaled_error = compute_error(0.0, find_scale(&pairs))?;
    (byte_count == 0.0 || framed_error * REQUIRED_ERROR_SHARE <= scaled_error).then_some(FramingFit {
        byte_count: byte_count as u16,
        is_distinct: byte_count == 0.0 || framed_error <= scaled_error * REQUIRED_ERROR_SHARE,
    })
}
