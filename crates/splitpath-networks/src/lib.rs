//! Reads network tables from MRT, MMDB and CSV files, which may be compressed.

mod csv_table;
mod mmdb;
mod mrt;
mod unread_columns;

use anyhow::{Context, Result, bail, ensure};
use ipnet::{IpNet, Ipv4Net};
use splitpath_classify::{
    MAX_ENCODED_NETWORK_BYTES, MAX_NETWORK_NAME_BYTES, MAX_PREFIX_COUNT, NetworkList, NetworkNames,
};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};

/// Of an MMDB or CSV file, after decompression. MRT has no such limit, since it repeats each prefix for every peer.
const MAX_FILE_BYTES: u64 = 256 << 20;

/// The prefixes and names of some files.
#[derive(Default)]
pub struct NetworkTable {
    /// 0 stands for no network.
    prefixes: BTreeMap<IpNet, u32>,
    names: NetworkNames,
}

/// A table in the form in which the cluster stores it.
pub struct EncodedTable {
    pub content: Vec<u8>,
    pub prefix_count: usize,
    pub network_count: usize,
    pub name_count: usize,
}

impl NetworkTable {
    /// Adds the content of one file. Its prefixes and names replace equal ones of earlier files.
    pub fn add_file(&mut self, input: impl Read) -> Result<()> {
        let mut input = decompress_input(input)?;
        let mut start = Vec::new();
        (input.by_ref().take(MAX_FILE_BYTES + 1).read_to_end(&mut start)).context("cannot read or decompress it")?;
        let mut file = Self::default();
        if let Some(archive) = find_archive_format(&start) {
            bail!("it is compressed or packed as {archive}; unpack it, or use gzip, bzip2 or zstd");
        } else if mmdb::is_mmdb(&start) {
            mmdb::read_mmdb(&start, &mut file).context("as MMDB")?;
        } else if mrt::is_mrt(&start) {
            mrt::read_mrt(BufReader::new((&start[..]).chain(input)), &mut file).context("as MRT")?;
        } else {
            ensure!(
                start.len() as u64 <= MAX_FILE_BYTES,
                "it is not MRT, and exceeds the limit of {MAX_FILE_BYTES} bytes for MMDB and CSV"
            );
            csv_table::read_csv(&start, &mut file)?;
        }
        ensure!(
            !file.prefixes.is_empty() || !file.names.is_empty(),
            "it has no prefixes"
        );
        self.prefixes.append(&mut file.prefixes);
        self.names.append(&mut file.names);
        self.check_size()
    }

    fn check_size(&self) -> Result<()> {
        ensure!(
            self.prefixes.len().max(self.names.len()) <= MAX_PREFIX_COUNT,
            "the table exceeds the limit of {MAX_PREFIX_COUNT} prefixes or names"
        );
        Ok(())
    }

    /// Returns the number that `prefix` had before.
    fn add_prefix(&mut self, prefix: IpNet, number: u32) -> Result<Option<u32>> {
        let previous = self.prefixes.insert(to_canonical_prefix(prefix), number);
        self.check_size().map(|()| previous)
    }

    /// Keeps the first name of each network, in one line of at most `MAX_NETWORK_NAME_BYTES`.
    fn add_name(&mut self, number: u32, name: &str) -> Result<()> {
        let name = name.trim();
        if number != 0 && !name.is_empty() {
            let shorten = || name[..name.floor_char_boundary(MAX_NETWORK_NAME_BYTES)].replace(char::is_control, " ");
            self.names.entry(number).or_insert_with(|| shorten().into());
        }
        self.check_size()
    }

    pub fn encode(self) -> Result<EncodedTable> {
        let prefix_count = self.prefixes.len();
        let list = NetworkList::from_prefixes(self.prefixes.into_iter().collect())?;
        let networks = list.list_networks();
        ensure!(!networks.is_empty(), "no prefix of the table has an AS number");
        let content = list.encode_with_names(&self.names);
        ensure!(
            content.len() <= MAX_ENCODED_NETWORK_BYTES,
            "the table takes {} bytes; the limit is {MAX_ENCODED_NETWORK_BYTES}",
            content.len()
        );
        Ok(EncodedTable {
            content,
            prefix_count,
            network_count: networks.len(),
            name_count: networks.iter().filter(|number| self.names.contains_key(number)).count(),
        })
    }
}

/// Clears the host bits, and converts an IPv4-mapped prefix.
fn to_canonical_prefix(prefix: IpNet) -> IpNet {
    match prefix.trunc() {
        IpNet::V6(prefix) if let Some(address) = prefix.addr().to_ipv4_mapped() => {
            Ipv4Net::new_assert(address, prefix.prefix_len() - 96).into()
        }
        prefix => prefix,
    }
}

/// Returns 0 for the ways in which databases state that a prefix has no network.
fn parse_network_number(text: &str) -> Result<u32> {
    match text {
        "" | "0" | "AS0" | "as0" => Ok(0),
        text => splitpath_record::parse_as_number(text),
    }
}

fn decompress_input<'a>(input: impl Read + 'a) -> Result<Box<dyn Read + 'a>> {
    let mut input = BufReader::new(input);
    Ok(match input.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(input)),
        [b'B', b'Z', b'h', b'1'..=b'9', ..] => Box::new(bzip2::bufread::MultiBzDecoder::new(input)),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => Box::new(zstd::Decoder::with_buffer(input)?),
        _ => Box::new(input),
    })
}

fn find_archive_format(content: &[u8]) -> Option<&'static str> {
    let signatures: [(usize, &[u8], _); 3] = [
        (0, b"PK\x03\x04", "zip"),
        (0, b"\xfd7zXZ\0", "xz"),
        (257, b"ustar", "tar"),
    ];
    let has_signature =
        |offset: usize, signature| content.get(offset..).is_some_and(|rest| rest.starts_with(signature));
    let is_binary = content.iter().take(512).any(|&byte| byte == 0);
    (signatures.into_iter())
        .find(|&(offset, signature, _)| is_binary && has_signature(offset, signature))
        .map(|(.., name)| name)
}
