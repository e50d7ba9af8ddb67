"""VE3: a link file's new profile for a whole router must apply to it, beside a stored profile of one domain."""

import pytest

from flow_encoding import START, Exporter, format_time
from interval_checker import INTERVAL_BYTES, assert_exact_and_complete, encode_messages

CARD_PROFILE = '[link.a.exporter.card2]\naddresses = ["127.0.0.1"]\ndomains = [2]\nsampling_interval = 10\n'
ROUTER_PROFILE = '[link.a.exporter.edge]\naddresses = ["127.0.0.1"]\nsampling_interval = 10\n'


@pytest.mark.parametrize("repeats_card_profile", [True, False], ids=["control", "omitted-profile"])
def test_new_profile_of_router_scales_all_domains(cluster, repeats_card_profile):
    """Both domains have the sampling interval 10, whether the omitted profile stays or is removed."""
    cluster.start_nodes()
    cluster.run_command("links", "apply", cluster.write_file("links.toml", CARD_PROFILE.encode()))
    path = cluster.write_file("links.toml", (ROUTER_PROFILE + CARD_PROFILE * repeats_card_profile).encode())
    cluster.run_command("links", "apply", path, "--from", format_time(START))
    exports = [encode_messages(Exporter(domain=domain), first_key=domain * 10_000) for domain in (1, 2)]
    content = b"".join(message for pair in zip(*exports, strict=True) for message in pair)
    cluster.send_file("flows.ipfix", content, "--exporter", "127.0.0.1")
    assert_exact_and_complete(cluster, 2 * 10 * INTERVAL_BYTES)
