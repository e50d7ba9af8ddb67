//! `--subscriber-prefix`: the direction of a record that has none, from its addresses.

use ipnet::IpNet;
use splitpath_record::{Address, Direction, Record};
use std::sync::Arc;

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

    #[inline(always)]
    pub(super) fn find_direction(&self, source: &Address, destination: &Address) -> Direction {
        const DIRECTIONS: &[[Direction; 2]; 2] = &[
            [Direction::Unknown, Direction::In],
            [Direction::Out, Direction::Unknown],
        ];
        DIRECTIONS[usize::from(self.contains(source))][usize::from(self.contains(destination))]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::Endpoint;
    use std::net::IpAddr;

    #[test]
    fn direction_needs_exactly_one_subscriber_address() {
        let prefixes = ["10.1.0.0/16", "10.0.0.7/8", "10.0.0.0/24", "192.0.2.0/24", "::/0"];
        let prefixes = SubscriberPrefixes::new(&prefixes.map(|text| text.parse().unwrap())).unwrap();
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
        }
    }
}
