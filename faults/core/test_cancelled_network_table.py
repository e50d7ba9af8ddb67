"""`corrections cancel` names the commands that it undoes (docs/operating/corrections.md)."""

import re

import pytest

from flow_encoding import HOUR, START, build_records, encode_csv, format_time
from store_driver import DirectoryStore, prepare_store

pytestmark = pytest.mark.slow

# Each hour needs a checkpoint, however fast it is published.
ENGINE_TABLE = "[engine]\nretention_ms = 3000\ncheckpoint_bytes = 1\n"


def evict_first_hour(cluster):
    """Returns the store. During its outage, a correction of the hour at START waits."""
    store = DirectoryStore(cluster)
    prepare_store(cluster, **store.settings)
    cluster.start_nodes()
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-?.toml"):
        path.write_text(re.sub(r"(?m)^\[engine\]\n", "", path.read_text()) + "\n" + ENGINE_TABLE)
    cluster.start_nodes()
    for hour in range(5):
        records = build_records(range(120), 1000, START + hour * HOUR, direction="out")
        cluster.send_file(f"{hour}.csv", encode_csv(records))
        cluster.publish_hours(START + (hour + 1) * HOUR)
    cluster.wait_until(
        lambda: (cluster.query_json("status")["local_from"] or "") > format_time(START + HOUR), "eviction"
    )
    return store


@pytest.mark.parametrize("is_retroactive", [True, False], ids=["past-table", "control"])
def test_cancellation_keeps_or_names_network_table(cluster, is_retroactive):
    evict_first_hour(cluster).start_outage()
    cluster.write_file("web.toml", b'[[rule]]\nlabel = "web"\nserver_port = [443]\n')
    cluster.write_file("networks.csv", b"prefix,as,name\n198.51.100.0/24,64500,Example\n")
    cluster.run_command("rules", "reclassify", "web.toml")
    options = ["--from", format_time(START)] if is_retroactive else []
    cluster.run_command("networks", "import", "networks.csv", *options)
    cluster.wait_until(lambda: cluster.query_json("status")["correction"], "the correction")

    result = cluster.run_command("corrections", "cancel")

    periods = cluster.run_command("networks", "list").stdout
    has_table = periods.splitlines()[-1].startswith("network table")
    assert has_table or "network" in result.stdout + result.stderr, f"{result.stdout!r}, and now: {periods!r}"
