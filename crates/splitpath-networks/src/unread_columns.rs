//! Decides whether the columns of a CSV table that are not read have addresses or prefix lengths.

use anyhow::{Result, bail};
use ipnet::IpNet;
use std::net::Ipv6Addr;

const REMEDY: &str = "give each prefix whole, such as 192.0.2.0/24, in a column named prefix";
/// An address as a decimal or hexadecimal integer has at least this many digits, unless it is in 0.0.0.0/8.
const MIN_INTEGER_ADDRESS_LENGTH: usize = 7;

/// The prefix column of one row.
#[derive(Clone, Copy)]
pub enum PrefixField {
    Empty,
    /// An address without a length.
    Address(IpNet),
    Whole(IpNet),
}

/// A note or a count can resemble an address, so the majority of the rows decides what a column holds.
#[derive(Default)]
pub struct UnreadColumns {
    row_count: usize,
    ambiguous_row_count: usize,
    first_ambiguous_column: Option<String>,
}

/// Returns whether `field` has only addresses, prefixes or ranges.
fn is_address_text(field: &str) -> bool {
    let is_number = |word: &str| word.parse::<u8>().is_ok();
    let is_address = |word: &str| word.split('.').map(is_number).eq([true; 4]) || word.parse::<Ipv6Addr>().is_ok();
    let words = field.split(|character: char| !character.is_alphanumeric() && !".:".contains(character));
    let mut words = words.filter(|word| !word.is_empty());
    words.next().is_some_and(is_address) && words.all(|word| is_address(word) || is_number(word))
}

fn is_integer_address(field: &str) -> bool {
    let digits = field.trim_start_matches("0x");
    digits.len() >= MIN_INTEGER_ADDRESS_LENGTH && digits.bytes().all(|byte| byte.is_ascii_hexdigit())
}

impl UnreadColumns {
    /// `fields` has the name and the value of each unread column. Fails if one is a prefix that the table would lack.
    pub fn add_row(&mut self, prefix: PrefixField, fields: &[(&str, &str)]) -> Result<()> {
        let is_other_prefix = |field: &str| match (field.parse::<IpNet>(), prefix) {
            (Err(_), _) => false,
            (Ok(_), PrefixField::Empty) => true,
            (Ok(other), PrefixField::Address(prefix) | PrefixField::Whole(prefix)) => !other.contains(&prefix),
        };
        if let Some((column_name, _)) = fields.iter().find(|(_, field)| is_other_prefix(field)) {
            bail!("the column {column_name:?} has prefixes, but is not read; {REMEDY}");
        }
        let find_field = |is_selected: fn(&str) -> bool| fields.iter().find(|(_, field)| is_selected(field));
        let find_integer_range = || {
            let mut pairs = fields.array_windows();
            pairs.find_map(|[start, end]| (is_integer_address(start.1) && is_integer_address(end.1)).then_some(start))
        };
        let is_length = |field: &str| {
            field
                .trim_start_matches('/')
                .starts_with(|first: char| first.is_ascii_digit())
        };
        let ambiguous = match prefix {
            PrefixField::Empty => find_field(is_address_text).or_else(find_integer_range),
            PrefixField::Address(_) => find_field(is_address_text).or_else(|| find_field(is_length)),
            PrefixField::Whole(_) => None,
        };
        let is_only_name = matches!(prefix, PrefixField::Empty) && fields.iter().all(|(_, field)| field.is_empty());
        self.row_count += usize::from(!is_only_name);
        if let Some((column_name, _)) = ambiguous {
            self.ambiguous_row_count += 1;
            self.first_ambiguous_column
                .get_or_insert_with(|| (*column_name).to_owned());
        }
        Ok(())
    }

    /// Fails if most rows lack a whole prefix, and have what may be its addresses or its length in another column.
    pub fn check_rows(self) -> Result<()> {
        match self.first_ambiguous_column {
            Some(column_name) if 2 * self.ambiguous_row_count > self.row_count => bail!(
                "the column {column_name:?} seems to have addresses or prefix lengths, but is not read; {REMEDY}, or \
                 delete that column"
            ),
            _ => Ok(()),
        }
    }
}
