"""The cache of revocations never keeps a tap or command from working (docs/operating/security.md)."""

import pytest

from cluster_driver import send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key
from guard_support import create_token


def revoke_token(cluster):
    _, token_id = create_token(cluster, "reader", "former")
    cluster.run_command("credential", "revoke", token_id)


@pytest.mark.parametrize("state_directory", ["spool-a", "."], ids=["spool_in_state_directory", "control"])
def test_tap_saves_after_revocation(cluster, state_directory):
    """systemd sets STATE_DIRECTORY. The unit passes that directory, or in the control a subdirectory, as the spool."""
    cluster.start_nodes()
    revoke_token(cluster)
    (cluster.directory / "spool-a").mkdir()
    tap = cluster.start_listener(STATE_DIRECTORY=str(cluster.directory / state_directory))
    send_datagrams(cluster.open_sender(), [Exporter().encode_records(build_flow(1000, build_key(1), START))], tap)
    cluster.wait_until_saved(tap, timeout=20)


@pytest.mark.parametrize("is_damaged", [True, False], ids=["empty_cache", "control"])
def test_tap_starts_with_damaged_cache(cluster, is_damaged):
    cluster.start_nodes()
    revoke_token(cluster)
    cluster.run_command("status")
    if is_damaged:
        (cluster.data_directory / "revoked-cache.toml").write_bytes(b"")
    cluster.wait_until_saved(cluster.start_listener(), timeout=20)
