//! The dimensions that are stored beside the traffic cells, each in sections of its own (journal/design/networks.md).
//!
//! Owners count only the traffic whose value is known. The rest of a traffic cell has [`UNKNOWN_VALUE`], so every grouping
//! has the same total, also in a version without these sections.

mod cells;
mod ended;
mod indexed;
mod listing;
mod section;
mod value_run;

use serde::{Deserialize, Serialize};

use crate::{ClassDetail, Dimensions};

pub(crate) use cells::SparseCells;
pub(crate) use ended::EndedNetworks;
pub use listing::PublishedNetworks;
pub(crate) use listing::{build_sparse_sections, read_sparse_cells};
pub(crate) use section::{SparseSection, list_sparse_sections};
pub use section::{SparseTable, read_sparse_table};

pub const UNKNOWN_VALUE: u32 = 0;
/// Stands for all values that a section does not list.
pub const UNLISTED_VALUE: u32 = u32::MAX;

/// Those of the traffic cells that the sparse sections divide.
pub(crate) const TRAFFIC_DIMENSIONS: Dimensions = Dimensions::new(true, true, ClassDetail::Label);

/// A dimension whose values are 32-bit numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SparseDimension {
    /// The value is that of an [`Evidence`](splitpath_record::Evidence).
    Evidence,
    /// The value is 1 plus the tap of a split flow's other half.
    ReverseLink,
    /// The value is an AS number.
    RemoteAs,
}

/// How a [`SparseDimension`] is stored.
struct Definition {
    /// The other dimensions of each section, and the most values that it lists. Each level covers the later ones.
    levels: &'static [(Dimensions, usize)],
    /// The first level lists this many values, even if they exceed the size budget.
    min_listed_count: usize,
}

impl SparseDimension {
    /// In the order in which they take from the size budget of a version.
    const ALL: [Self; 3] = [Self::Evidence, Self::ReverseLink, Self::RemoteAs];

    fn get_definition(self) -> Definition {
        const BY_LABEL: Dimensions = TRAFFIC_DIMENSIONS;
        const BY_INTERVAL: Dimensions = Dimensions::new(true, true, ClassDetail::None);
        const BY_LINK_AND_LABEL: Dimensions = Dimensions::new(false, true, ClassDetail::Label);
        const BY_LINK: Dimensions = Dimensions::new(false, true, ClassDetail::None);
        const BY_HOUR: Dimensions = Dimensions::new(false, false, ClassDetail::None);
        let (levels, min_listed_count): (&[_], _) = match self {
            Self::Evidence => (&[(BY_LABEL, usize::MAX), (BY_LINK_AND_LABEL, usize::MAX)], usize::MAX),
            Self::ReverseLink => (&[(BY_INTERVAL, usize::MAX), (BY_LINK, usize::MAX)], usize::MAX),
            Self::RemoteAs => (&[(BY_LABEL, 256), (BY_LINK, 512), (BY_HOUR, 4096)], 100),
        };
        Definition {
            levels,
            min_listed_count,
        }
    }

    /// Returns the dimensions with which this one can be combined.
    pub fn get_finest_dimensions(self) -> Dimensions {
        self.get_definition().levels[0].0
    }
}
