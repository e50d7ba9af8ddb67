"""The ranges of a network table must be read or refused, even if most rows have none (VF3)."""

import pytest

from field_support import get_remote_networks
from test_field_network_tables import OWN_TABLE, import_tables


@pytest.mark.parametrize("name_count", [0, 2], ids=["control", "rows-with-only-names"])
def test_range_is_read_or_refused(cluster, name_count):
    table = "start_ip,end_ip,asn,name\n198.51.100.0,198.51.100.255,64500,Example Video\n"
    table += "".join(f",,{64501 + index},Example {index}\n" for index in range(name_count))
    if import_tables(cluster, table.encode(), OWN_TABLE, check=False).returncode == 0:
        assert get_remote_networks(cluster, ["198.51.100.7", "203.0.113.7"]) == [64500, 64511]
