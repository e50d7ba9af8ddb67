"""VB1 to VB4: further layouts of network tables are misread, and healthy ones that 0.5.0 reads are refused."""

import struct

import pytest

from field_support import (
    encode_mrt_record,
    encode_path_attributes,
    encode_peer_table,
    encode_rib_record,
    get_remote_networks,
)
from flow_encoding import START
from test_field_network_tables import OWN_TABLE, import_tables

ATTRIBUTES = encode_path_attributes([64496, 64500])
DUMP = encode_peer_table(1) + encode_rib_record("203.0.113.0/24", [(0, [64496, 64511])])
ADDRESSES = ["198.51.100.7", "203.0.113.7"]


@pytest.mark.parametrize(
    ("columns", "values"),
    [
        pytest.param("ip_from,ip_to", "3325256704,3325256959", id="control"),
        pytest.param("network_start_integer,network_last_integer", "3325256704,3325256959", id="geolite-integer"),
        pytest.param("network_start_hex,network_last_hex", "c6336400,c63364ff", id="geolite-hex"),
        pytest.param("start,end", "3325256704,3325256959", id="start-end"),
        pytest.param("start_ip,end_ip", "198.051.100.000,198.051.100.255", id="zero-padded"),
        pytest.param("prefix,length", "198.51.100.0,24.0", id="float-length"),
        pytest.param("network,netmask", "198.51.100.0,0xffffff00", id="hex-netmask"),
        pytest.param("prefix6,prefix", "198.51.100.0/24,2001:db8::/32", id="second-prefix-column"),
    ],
)
def test_addresses_are_read_or_refused(cluster, columns, values):
    """VB1."""
    table = f"{columns},autonomous_system_number,autonomous_system_organization\n{values},64500,Example Video\n"
    if import_tables(cluster, table.encode(), OWN_TABLE, check=False).returncode == 0:
        assert get_remote_networks(cluster, ADDRESSES) == [64500, 64511]


@pytest.mark.parametrize(
    "table",
    [
        pytest.param(b"asn,name,looking_glass\n64511,Example,https://lg.example/\n", id="control"),
        pytest.param(b"asn,name,looking_glass\n64511,Example,http://192.0.2.10/lg\n", id="url-with-address"),
        pytest.param(b"asn,name,notes\n64511,Example,peering at 192.0.2.10\n", id="note-with-address"),
        pytest.param(b"asn,name,membership_start\n64511,Example,2019\n", id="membership-start"),
        pytest.param(b"id,prefix,as\n1,198.51.100.0/24,64500\n2,192.0.2.53,64501\n", id="host-beside-id"),
    ],
)
def test_unrelated_column_is_ignored(cluster, table):
    """VB2."""
    import_tables(cluster, OWN_TABLE, table)


@pytest.mark.parametrize(
    "attributes",
    [
        pytest.param(ATTRIBUTES, id="control"),
        pytest.param(ATTRIBUTES[:2] + bytes([14]) + ATTRIBUTES[3:], id="origin-length-covers-path"),
        pytest.param(ATTRIBUTES[:2] + bytes([99]) + ATTRIBUTES[3:], id="origin-length-exceeds-entry"),
        pytest.param(ATTRIBUTES[:6] + bytes([99]) + ATTRIBUTES[7:], id="path-length-exceeds-entry"),
    ],
)
def test_damaged_attribute_length_is_refused(cluster, attributes):
    """VB3: one length byte is damaged, so the parser does not find the AS path."""
    body = struct.pack(">IB3BHHIH", 0, 24, 198, 51, 100, 1, 0, START, len(attributes)) + attributes
    if import_tables(cluster, DUMP + encode_mrt_record(2, body), check=attributes == ATTRIBUTES).returncode == 0:
        assert get_remote_networks(cluster, ADDRESSES) == [64500, 64511]


@pytest.mark.parametrize("is_generic", [False, True], ids=["control", "rib-generic"])
def test_unicast_route_in_generic_record_is_read_or_refused(cluster, is_generic):
    """VB3: a RIB_GENERIC record with AFI 1 and SAFI 1 has a unicast IP route."""
    entries = struct.pack(">HHIH", 1, 0, START, len(ATTRIBUTES)) + ATTRIBUTES
    body = struct.pack(">I", 1) + struct.pack(">HB", 1, 1) * is_generic + bytes([24, 198, 51, 100]) + entries
    if import_tables(cluster, DUMP + encode_mrt_record(6 if is_generic else 2, body), check=False).returncode == 0:
        assert get_remote_networks(cluster, ADDRESSES) == [64500, 64511]


@pytest.mark.parametrize("prefix", ["0.0.0.0/0", "::ffff:0:0/96"], ids=["control", "ipv4-mapped"])
def test_mapped_default_route_names_no_origin(cluster, prefix):
    """VB4."""
    import_tables(cluster, DUMP + encode_rib_record(prefix, [(0, [64496])]))
    assert get_remote_networks(cluster, ADDRESSES) == ["unknown", 64511]
