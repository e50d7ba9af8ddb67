"""LM4, LM5: the log, the archive and the control state follow a tap's records, not its links times its exporters."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import datetime

import pytest

from limits_support import DAY, HOUR, Cluster, build_rules, open_cluster
from many_links_load import LiveLoad

MEASURED_SECONDS = 60
MAX_WARM_UP_SECONDS = 150
# The tap's --max-delay is 20 s.
MAX_WATERMARK_AGE = 45


def get_directory_bytes(cluster: Cluster, name: str) -> int:
    total_bytes = 0
    for path in (cluster.directory / "cluster/node-1" / name).rglob("*"):
        with suppress(FileNotFoundError):
            total_bytes += path.stat().st_size * path.is_file()
    return total_bytes


def is_tap_current(cluster: Cluster) -> bool:
    watermarks = [tap["watermark"] for tap in cluster.query_json("status")["taps"]]
    oldest = min(datetime.fromisoformat(watermark).timestamp() if watermark else 0 for watermark in watermarks)
    return time.time() - oldest < MAX_WATERMARK_AGE


@contextmanager
def start_load(link_count: int, router_count: int, domain_count: int) -> Iterator[LiveLoad]:
    """Yields once all links are current, because a tap that is behind writes little."""
    with open_cluster(link_count) as cluster:
        cluster.create_nodes(build_rules(50), memory_mib=2048, disk_mib=2000)
        load = LiveLoad(cluster, router_count, domain_count)
        load.start_tap()
        try:
            load.send_traffic(20)
            while not is_tap_current(cluster):
                assert load.second_count < MAX_WARM_UP_SECONDS, cluster.run_command("status").stdout
                load.send_traffic(10)
            yield load
        finally:
            load.tap.kill()
            load.tap.wait()


def measure_gb_per_day(load: LiveLoad) -> tuple[float, float]:
    """Returns the growth of the log and of the archive. What the close of an hour adds counts for that whole hour."""
    cluster = load.cluster
    published_until = cluster.query_json("status")["published_until"]
    log_bytes, archive_bytes = (get_directory_bytes(cluster, name) for name in ("storage", "reports"))
    started_at = time.time()
    load.send_traffic(MEASURED_SECONDS)
    log_bytes = get_directory_bytes(cluster, "storage") - log_bytes
    archive_bytes = get_directory_bytes(cluster, "reports") - archive_bytes
    duration = time.time() - started_at
    assert is_tap_current(cluster)
    is_near_close = started_at % HOUR < 300 or cluster.query_json("status")["published_until"] != published_until
    return log_bytes / 1e9 * DAY / duration, archive_bytes / 1e9 * DAY / (HOUR if is_near_close else duration)


@pytest.mark.slow
@pytest.mark.timed
def test_log_and_archive_of_100_links_follow_their_records() -> None:
    with start_load(100, 20, 4) as load:
        log_gb, archive_gb = measure_gb_per_day(load)
        assert log_gb <= 10 and archive_gb <= 0.1
        assert sum(row["bytes"] for row in load.close_hours()["rows"]) == load.total_bytes
        assert [tap["unproven"] for tap in load.cluster.query_json("status")["taps"] if tap["unproven"]] == []


@pytest.mark.slow
@pytest.mark.timed
def test_control_state_has_space_beside_240_links_and_384_domains() -> None:
    with start_load(240, 24, 16) as load:
        log_gb, archive_gb = measure_gb_per_day(load)
        assert log_gb <= 25 and archive_gb <= 1
        load.cluster.run_command("contracts", "set", load.cluster.links[1], "--currency", "USD", "--price", "1")
        assert load.get_tap_memory_mib() < 4096
