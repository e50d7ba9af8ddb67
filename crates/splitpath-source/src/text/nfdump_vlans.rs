//! Reads a VLAN id of 0 beside another id. nfdump prints it both for an untagged side and for an absent element.

use crate::DecodeOptions;
use crate::defects::Defects;
use splitpath_netflow::Collector;
use splitpath_record::SourceQuality;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::Range;

/// The rows of further exporters stay ambiguous.
const MAX_EVIDENCE_COUNT: usize = 4096;

pub(super) struct VlanEvidence {
    /// No option says which element is absent.
    is_needed: bool,
    /// A mapping names a VLAN. Otherwise the ids only separate copies, and the evidence of earlier input applies too.
    pub selects_links: bool,
    /// Each exporter with the sides on which it has stated an id.
    tagged_sides: BTreeSet<(Option<IpAddr>, usize)>,
}

impl VlanEvidence {
    pub fn new(options: &DecodeOptions) -> Self {
        Self {
            selects_links: options.link.names_vlan(),
            is_needed: ![58, 59].into_iter().any(|id| options.exporter.maps_element(id)),
            tagged_sides: BTreeSet::new(),
        }
    }

    /// Adds a row that has an id on the sides `is_tagged`. Returns whether its other side may lack the element.
    pub fn add_row(&mut self, exporter: Option<IpAddr>, is_tagged: [bool; 2], collector: &mut Collector) -> bool {
        if !self.is_needed || is_tagged == [false; 2] {
            return false;
        }
        let tagged_sides = match self.selects_links {
            true => &mut self.tagged_sides,
            false => &mut collector.tagged_sides,
        };
        if tagged_sides.len() < MAX_EVIDENCE_COUNT {
            tagged_sides.extend((0..2).filter(|&side| is_tagged[side]).map(|side| (exporter, side)));
        }
        (0..2).any(|side| !is_tagged[side] && !tagged_sides.contains(&(exporter, side)))
    }
}

/// Makes the intervals of an ambiguous row partial on every link, since it can belong to another one.
pub(super) fn report_ambiguous_row(time_ms: Range<u64>, byte_count: u64, defects: &mut Defects) {
    let cause = "a VLAN id of 0 beside another id is read as an absent element, so its intervals are partial; if the exporter \
                 sends only one id, give --field ignore=59 or --field ignore=58 for the other. If it sends both in \
                 NetFlow v9, nfcapd may have stored the second as the first; export IPFIX";
    let estimate = SourceQuality {
        estimated_bytes: byte_count.into(),
        ..SourceQuality::default()
    };
    for quality in [estimate, SourceQuality::new_mark()] {
        defects.add_interval_quality(time_ms.clone(), quality, &"nfdump", cause);
    }
}
