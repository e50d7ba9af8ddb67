//! Finds the records of a switch that count frames without an IP packet.

use crate::element::Target;
use crate::values::RowChunk;

/// Any other EtherType can have an IP packet behind its own header, as VLAN tags and MPLS have.
fn is_without_ip(ether_type: u64) -> bool {
    // The length of an 802.3 frame (STP, CDP, IS-IS); ARP; Wake-on-LAN; RARP; MAC control; LACP and OAM; PPPoE discovery;
    // EAPOL; LLDP; MVRP and MMRP; PTP; CFM; FCoE and FIP; loopback tests.
    matches!(
        ether_type,
        1..=1500 | 0x0806 | 0x0842 | 0x8035 | 0x8808 | 0x8809 | 0x8863 | 0x888e | 0x88cc | 0x88f5..=0x88f7
            | 0x8902 | 0x8906 | 0x8914 | 0x9000
    )
}

/// Returns a bit for each such row.
#[inline(always)]
pub(super) fn find_non_ip_rows(chunk: &RowChunk) -> u64 {
    if !chunk.has_target(Target::EtherType) {
        return 0;
    }
    let to_bit = |values: crate::values::Values| u64::from(is_without_ip(values.get_or_zero(Target::EtherType)));
    (chunk.iter_rows()).fold(0, |bits, values| bits | to_bit(values) << values.index)
}
