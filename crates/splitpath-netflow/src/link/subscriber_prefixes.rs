//! `--subscriber-prefix`: the direction of a record that has none, from its addresses.

use super::row_group::{filter_rows, visit_rows};
use crate::values::CHUNK_ROW_COUNT;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask8x64, mask64x8};
use ipnet::IpNet;
use splitpath_record::column_lanes::{find_ipv4_lanes, load_addresses};
use splitpath_record::{Address, Direction, ROW_CAPACITY, Record, RecordColumns};
use std::hint::select_unpredictable;
use std::sync::Arc;

/// With more ranges in a family, a binary search for each address is faster than vector comparisons with them all.
const MAX_SCANNED_RANGE_COUNT: usize = 24;

/// Sorted, disjoint (first, last) addresses of one family. There is at least one pair, which may be an empty range.
#[derive(Debug)]
struct AddressRanges<T>(Vec<(T, T)>);

impl<T: Copy + Ord + From<u8>> AddressRanges<T> {
    fn new(mut ranges: Vec<(T, T)>) -> Self {
        // Two prefixes are disjoint or nested, and the outer one sorts first.
        ranges.sort_by_key(|&(first, last)| (first, std::cmp::Reverse(last)));
        ranges.dedup_by(|inner, outer| inner.1 <= outer.1);
        ranges.extend(ranges.is_empty().then_some((1.into(), 0.into())));
        Self(ranges)
    }

    /// The result is unpredictable, so nothing here branches on it.
    #[inline(always)]
    fn contains(&self, number: T) -> bool {
        let (first, last) = match &self.0[..] {
            [range] => *range,
            ranges => ranges[ranges[..ranges.len() - 1].partition_point(|&(_, last)| last < number)],
        };
        (first <= number) & (number <= last)
    }
}

/// A set of addresses. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct SubscriberPrefixes {
    /// Those of IPv4 and of IPv6. They are separate, so that `::/0` has no IPv4.
    ranges: Arc<(AddressRanges<u32>, AddressRanges<u128>)>,
}

#[inline(always)]
fn get_ipv4_bits(address: &Address) -> u32 {
    u32::from_be_bytes(address.0.as_chunks().0[3])
}

impl SubscriberPrefixes {
    /// Returns `None` if `prefixes` is empty.
    pub fn new(prefixes: &[IpNet]) -> Option<Self> {
        let mut ipv4_ranges = Vec::new();
        let mut ipv6_ranges = Vec::new();
        for prefix in prefixes {
            let [first, last] = [prefix.network(), prefix.broadcast()].map(Address::from);
            match first.is_ipv4() {
                true => ipv4_ranges.push((get_ipv4_bits(&first), get_ipv4_bits(&last))),
                false => ipv6_ranges.push((u128::from_be_bytes(first.0), u128::from_be_bytes(last.0))),
            }
        }
        (!prefixes.is_empty()).then(|| Self {
            ranges: Arc::new((AddressRanges::new(ipv4_ranges), AddressRanges::new(ipv6_ranges))),
        })
    }

    #[inline(always)]
    fn contains(&self, address: &Address) -> bool {
        match address.is_ipv4() {
            true => self.ranges.0.contains(get_ipv4_bits(address)),
            false => self.ranges.1.contains(u128::from_be_bytes(address.0)),
        }
    }

    /// Returns `record` with its own direction, or else the one that its addresses give.
    #[inline(always)]
    pub fn assign_direction<'a>(&self, mut record: Record<'a>) -> Record<'a> {
        if record.direction == Direction::Unknown {
            record.direction = self.find_direction(&record.source.address, &record.destination.address);
        }
        record
    }

    /// Sets the directions of the forward halves of `row_bits`, and those of their reverse halves.
    pub(super) fn find_directions(
        &self,
        columns: &RecordColumns,
        row_bits: u64,
        directions: &mut [[Direction; CHUNK_ROW_COUNT]; 2],
    ) {
        dispatch!(Level::new(), simd => {
            let source_bits = self.find_contained_rows(simd, &columns.addresses[0], row_bits);
            let destination_bits = self.find_contained_rows(simd, &columns.addresses[1], row_bits);
            let [sources, destinations] = [expand_bits(simd, source_bits), expand_bits(simd, destination_bits)];
            for index in 0..CHUNK_ROW_COUNT {
                directions[0][index] = select_direction(sources[index] != 0, destinations[index] != 0);
                directions[1][index] = select_direction(destinations[index] != 0, sources[index] != 0);
            }
        });
    }

    /// `contains` for the rows of `row_bits`.
    #[inline(always)]
    fn find_contained_rows<S: Simd>(&self, simd: S, addresses: &[Address; ROW_CAPACITY], row_bits: u64) -> u64 {
        let (ipv4_ranges, ipv6_ranges) = (&self.ranges.0.0, &self.ranges.1.0);
        if ipv4_ranges.len().max(ipv6_ranges.len()) > MAX_SCANNED_RANGE_COUNT {
            let mut bits = 0;
            visit_rows(row_bits.into(), |index| {
                bits |= u64::from(self.contains(&addresses[index])) << index
            });
            return bits;
        }
        filter_rows(
            row_bits.into(),
            #[inline(always)]
            |group_index| {
                let words = load_addresses(simd, addresses, group_index);
                let (is_ipv4, high, low) = (find_ipv4_lanes(words), words[0].swap_bytes(), words[1].swap_bytes());
                let mut is_contained = mask64x8::splat(simd, false);
                for &(first, last) in ipv4_ranges {
                    let numbers = low & u64::from(u32::MAX);
                    is_contained |= is_ipv4 & numbers.simd_ge(u64::from(first)) & numbers.simd_le(u64::from(last));
                }
                for &(first, last) in if is_ipv4.all_true() { &[][..] } else { ipv6_ranges } {
                    let [first_high, last_high] = [(first >> 64) as u64, (last >> 64) as u64];
                    let is_from_first = high.simd_gt(first_high) | high.simd_eq(first_high) & low.simd_ge(first as u64);
                    let is_up_to_last = high.simd_lt(last_high) | high.simd_eq(last_high) & low.simd_le(last as u64);
                    is_contained |= !is_ipv4 & is_from_first & is_up_to_last;
                }
                is_contained
            },
        ) as u64
    }

    #[inline(always)]
    fn find_direction(&self, source: &Address, destination: &Address) -> Direction {
        select_direction(self.contains(source), self.contains(destination))
    }
}

#[inline(always)]
fn select_direction(has_source: bool, has_destination: bool) -> Direction {
    let direction = select_unpredictable(has_source, Direction::Out, Direction::In);
    select_unpredictable(has_source == has_destination, Direction::Unknown, direction)
}

/// Returns a byte for each bit, which is 0 if that is.
#[inline(always)]
fn expand_bits<S: Simd>(simd: S, bits: u64) -> [i8; CHUNK_ROW_COUNT] {
    mask8x64::from_bitmask(simd, bits).to_vector().to_array()
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::Endpoint;
    use std::net::IpAddr;

    #[test]
    fn direction_needs_exactly_one_subscriber_address() {
        let prefixes = ["10.1.0.0/16", "10.0.0.7/8", "10.0.0.0/24", "192.0.2.0/24", "::/0"];
        let mut networks = Vec::from_iter(prefixes.map(|text| text.parse().unwrap()));
        let prefixes = SubscriberPrefixes::new(&networks).unwrap();
        networks.extend(
            (0..=MAX_SCANNED_RANGE_COUNT).map(|index| format!("172.16.{index}.0/25").parse::<IpNet>().unwrap()),
        );
        let many_prefixes = SubscriberPrefixes::new(&networks).unwrap();
        for (addresses, direction, expected) in [
            (["11.0.0.0", "10.255.255.255"], Direction::Unknown, Direction::In),
            (["10.0.0.0", "9.255.255.255"], Direction::Unknown, Direction::Out),
            (["10.0.0.0", "9.255.255.255"], Direction::In, Direction::In),
            (["10.2.0.0", "192.0.2.1"], Direction::Unknown, Direction::Unknown),
            (["8.8.8.8", "192.0.3.1"], Direction::Unknown, Direction::Unknown),
            (["8.8.8.8", "2001:db8::1"], Direction::Unknown, Direction::In),
        ] {
            let [source, destination] = addresses.map(|text| Endpoint {
                address: text.parse::<IpAddr>().unwrap().into(),
                port: 0,
            });
            let record = Record {
                source,
                destination,
                direction,
                ..Record::default()
            };
            assert_eq!(prefixes.assign_direction(record).direction, expected, "{addresses:?}");
            let mut columns = RecordColumns::default();
            columns.set_record(9, &record, &mut Vec::new());
            for prefixes in [&prefixes, &many_prefixes] {
                let mut directions = [[Direction::Unknown; _]; 2];
                prefixes.find_directions(&columns, 1 << 9, &mut directions);
                assert_eq!(
                    directions[0][9],
                    prefixes.find_direction(&source.address, &destination.address)
                );
                assert_eq!(
                    directions[1][9],
                    prefixes.find_direction(&destination.address, &source.address)
                );
            }
        }
    }
}
