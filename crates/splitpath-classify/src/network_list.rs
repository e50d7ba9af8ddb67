//! The stored form of a table from addresses to networks.

use anyhow::{Context, Result, bail, ensure};
use ipnet::{IpNet, Ipv4Subnets, Ipv6Subnets};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_record::is_valid_as_number;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

const FORMAT_VERSION: u8 = 1;
pub const MAX_PREFIX_COUNT: usize = 4_000_000;
pub const MAX_NETWORK_NAME_BYTES: usize = 128;
pub const MAX_ENCODED_NETWORK_BYTES: usize = 32 << 20;
/// Of the names or the ranges, after decompression.
const MAX_DECOMPRESSED_BYTES: u64 = 256 << 20;
/// The last address of IPv4 and of IPv6.
const MAX_ADDRESSES: [u128; 2] = [u32::MAX as u128, u128::MAX];

/// The name of each AS number that has one.
pub type NetworkNames = BTreeMap<u32, std::sync::Arc<str>>;

/// Each field is a zstd frame of one postcard value, so that a reader of the names need not decode the ranges.
#[derive(Serialize, Deserialize)]
struct EncodedNetworks<'a> {
    names: &'a [u8],
    ranges: &'a [u8],
}

/// For IPv4 and IPv6: the distance of each range from the one before it, and its AS number.
type EncodedRanges = [Vec<(u128, u32)>; 2];

/// Divides the addresses among AS numbers. 0 stands for no network.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct NetworkList {
    /// For IPv4 and IPv6: the ascending starts of the ranges, with their AS numbers. Lower addresses have no network.
    pub(crate) ranges: [Vec<(u128, u32)>; 2],
}

/// Returns the index of the family of `prefix`, and its first and last address. An IPv4-mapped prefix is one of IPv4.
fn get_bounds(prefix: &IpNet) -> (usize, u128, u128) {
    match prefix {
        IpNet::V4(prefix) => (
            0,
            prefix.network().to_bits().into(),
            prefix.broadcast().to_bits().into(),
        ),
        IpNet::V6(prefix) => match [prefix.network(), prefix.broadcast()].map(|address| address.to_ipv4_mapped()) {
            [Some(first), Some(last)] => (0, first.to_bits().into(), last.to_bits().into()),
            _ => (1, prefix.network().to_bits(), prefix.broadcast().to_bits()),
        },
    }
}

/// Begins a range at `start`, which is not before the last one.
fn push_range(ranges: &mut Vec<(u128, u32)>, start: u128, number: u32) {
    ranges.pop_if(|last| last.0 == start);
    if ranges.last().map_or(0, |last| last.1) != number {
        ranges.push((start, number));
    }
}

fn compress_value(value: &impl Serialize) -> Vec<u8> {
    let encoded = postcard::to_vec(value).expect("a table serializes to memory without errors");
    zstd::bulk::compress(&encoded, zstd::DEFAULT_COMPRESSION_LEVEL).expect("zstd accepts any input")
}

fn decompress_value<T: DeserializeOwned>(frame: &[u8]) -> Result<T> {
    let mut encoded = Vec::new();
    (zstd::Decoder::with_buffer(frame)?.take(MAX_DECOMPRESSED_BYTES)).read_to_end(&mut encoded)?;
    Ok(postcard::from_bytes_exact(&encoded)?)
}

fn split_frames(encoded: &[u8]) -> Result<EncodedNetworks<'_>> {
    match encoded.split_first().context("the network table is empty")? {
        (&FORMAT_VERSION, body) => Ok(postcard::from_bytes_exact(body)?),
        (version, _) => bail!("the network table has format version {version}, which this release does not know"),
    }
}

/// Returns the names in the result of [`NetworkList::encode_with_names`].
pub fn decode_network_names(encoded: &[u8]) -> Result<NetworkNames> {
    decompress_value(split_frames(encoded)?.names)
}

impl NetworkList {
    /// Gives each address the number of its longest prefix. Fails if a prefix occurs with two numbers.
    pub fn from_prefixes(mut prefixes: Vec<(IpNet, u32)>) -> Result<Self> {
        prefixes.sort_unstable_by_key(|(prefix, number)| {
            let (family, first, last) = get_bounds(prefix);
            (family, first, std::cmp::Reverse(last), *number)
        });
        for pair in prefixes.windows(2) {
            let [(prefix, number), (other_prefix, other_number)] = [pair[0], pair[1]];
            ensure!(
                get_bounds(&prefix) != get_bounds(&other_prefix) || number == other_number,
                "prefix {prefix} has both AS {number} and AS {other_number}"
            );
        }
        let mut list = Self::default();
        for (family, ranges) in list.ranges.iter_mut().enumerate() {
            // The last address and the number of each prefix that contains the current one, outermost first.
            let mut enclosing = Vec::<(u128, u32)>::new();
            let bounds = prefixes.iter().map(|(prefix, number)| (get_bounds(prefix), *number));
            for next in bounds.filter(|(bounds, _)| bounds.0 == family).map(Some).chain([None]) {
                let is_closed = |last: u128| next.is_none_or(|((_, first, _), _)| last < first);
                while let Some((last, _)) = enclosing.pop_if(|outer| is_closed(outer.0)) {
                    if last < MAX_ADDRESSES[family] {
                        push_range(ranges, last + 1, enclosing.last().map_or(0, |outer| outer.1));
                    }
                }
                if let Some(((_, first, last), number)) = next {
                    push_range(ranges, first, if is_valid_as_number(number) { number } else { 0 });
                    enclosing.push((last, if is_valid_as_number(number) { number } else { 0 }));
                }
            }
        }
        Ok(list)
    }

    /// Returns the AS numbers that have an address.
    pub fn list_networks(&self) -> BTreeSet<u32> {
        let numbers = self.ranges.iter().flatten().map(|&(_, number)| number);
        numbers.filter(|&number| number != 0).collect()
    }

    /// Returns the disjoint prefixes of each network that `is_selected`.
    pub(crate) fn list_prefixes(&self, is_selected: impl Fn(u32) -> bool) -> BTreeMap<u32, Vec<IpNet>> {
        let mut prefixes = BTreeMap::<u32, Vec<IpNet>>::new();
        for (family, ranges) in self.ranges.iter().enumerate() {
            for (index, &(first, number)) in ranges.iter().enumerate().filter(|(_, range)| is_selected(range.1)) {
                let last = ranges.get(index + 1).map_or(MAX_ADDRESSES[family], |next| next.0 - 1);
                let output = prefixes.entry(number).or_default();
                if family == 0 {
                    output.extend(Ipv4Subnets::new((first as u32).into(), (last as u32).into(), 0).map(IpNet::V4));
                } else {
                    output.extend(Ipv6Subnets::new(first.into(), last.into(), 0).map(IpNet::V6));
                }
            }
        }
        prefixes
    }

    pub fn encode_with_names(&self, names: &NetworkNames) -> Vec<u8> {
        let ranges: EncodedRanges = self.ranges.each_ref().map(|ranges| {
            let mut previous_start = 0;
            let encode_range = |&(start, number)| (start - std::mem::replace(&mut previous_start, start), number);
            ranges.iter().map(encode_range).collect()
        });
        let frames = EncodedNetworks {
            names: &compress_value(names),
            ranges: &compress_value(&ranges),
        };
        postcard::to_vec(&(FORMAT_VERSION, frames)).expect("a table serializes to memory without errors")
    }

    pub fn decode(encoded: &[u8]) -> Result<Self> {
        let mut ranges: EncodedRanges = decompress_value(split_frames(encoded)?.ranges)?;
        for (ranges, max_address) in ranges.iter_mut().zip(MAX_ADDRESSES) {
            ensure!(
                ranges.len() <= 2 * MAX_PREFIX_COUNT,
                "the network table has {} ranges; the limit is {}",
                ranges.len(),
                2 * MAX_PREFIX_COUNT
            );
            let mut previous_start = 0;
            for (index, (start, number)) in ranges.iter_mut().enumerate() {
                let sum = start.checked_add(previous_start).filter(|&sum| sum <= max_address);
                *start = sum
                    .filter(|_| (index == 0 || *start > 0) && (*number == 0 || is_valid_as_number(*number)))
                    .context("the network table has a range that is empty, out of bounds or of a reserved AS")?;
                previous_start = *start;
            }
        }
        Ok(Self { ranges })
    }
}
