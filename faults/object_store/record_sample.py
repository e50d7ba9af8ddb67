"""Records the sample of test_stored_sample.py in $SPLITPATH_SAMPLE_DIRECTORY. pytest runs it only if it is named."""

import json
import os
import tarfile
from pathlib import Path

from flow_encoding import HOUR, INTERVAL, format_time
from store_driver import wait_for_backup
from test_stored_log import wait_for_checkpoint_uploads
from test_stored_sample import FIRST_HOUR, encode_halves, prepare_sample_store, query_without_notes

HOUR_COUNT = 3
PERIOD = f"--from {format_time(FIRST_HOUR)} --to {format_time(FIRST_HOUR + HOUR_COUNT * HOUR)}"
# A restore adds a version of the link settings, so these queries name the recorded one.
RANGE_QUERIES = [
    "statement",
    "reconcile",
    "traffic --group-by remote-as,link",
    "traffic --group-by evidence",
    "traffic --group-by link,reverse-link",
]
LINKS = b"""
[exporter.edge]
addresses = ["192.0.2.1"]
active_timeout = "60s"

[link.a]
interfaces = [{ exporter = "edge", index = 11 }]
"""


def publish_hours(cluster):
    """The first hour lacks its replies."""
    for hour in range(FIRST_HOUR, FIRST_HOUR + HOUR_COUNT * HOUR, HOUR):
        until = ["--until", hour + HOUR + 30]
        cluster.send_file(f"a-{hour}.csv", encode_halves(hour, "a"), *until)
        files = [cluster.write_file(f"b-{hour}.csv", encode_halves(hour, "b"))] if hour > FIRST_HOUR else []
        cluster.run_tap(*until, *files, name="b")
        cluster.wait_until_published()


def test_record_sample(cluster):
    store = prepare_sample_store(cluster)
    cluster.start_nodes("a", "b")
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-*.toml"):
        settings = "[engine]\ncheckpoint_bytes = 1\ncorrection_interval_ms = 100\n"
        path.write_text(path.read_text().replace("[engine]\n", settings))
    cluster.start_nodes()
    table = cluster.write_file("networks.csv", b"prefix,as,name\n198.51.100.0/24,64500,Example\n")
    cluster.run_command("networks", "import", table, "--from", FIRST_HOUR)
    publish_hours(cluster)

    counters = (f"{format_time(FIRST_HOUR + HOUR + index * INTERVAL)},0,{index * 50}" for index in range(13))
    path = cluster.write_file("counters.csv", "\n".join(["time,ifHCInOctets,ifHCOutOctets", *counters]).encode())
    cluster.run_command("counters", "import", "--link", "a", path)
    period = ["--from", FIRST_HOUR + 2 * HOUR, "--to", FIRST_HOUR + 2 * HOUR + INTERVAL]
    cluster.run_command("records", "move", "--tap", "b", "--to-tap", "a", *period, "--reason", "swapped", "--confirm")
    cluster.wait_until_published()
    cluster.run_command("links", "apply", cluster.write_file("links.toml", LINKS))
    cluster.run_command("contracts", "set", "a", "--currency", "EUR", "--commit", "1G", "--price", "0.85")
    cluster.run_command("bills", "issue", "a", "--month", "2027-01", "--allow-incomplete")
    wait_for_checkpoint_uploads(cluster, store)
    wait_for_backup(cluster)
    links_version = cluster.query_json("links", "list")["version"]
    queries = [f"{query} {PERIOD} --links-version {links_version}" for query in RANGE_QUERIES]
    queries += [f"report {PERIOD}", "bills show a --month 2027-01"]
    outputs = {query: query_without_notes(cluster, query) for query in queries}
    cluster.stop_nodes()

    output_directory = Path(os.environ["SPLITPATH_SAMPLE_DIRECTORY"])
    (output_directory / "expected" / "object-store.json").write_text(json.dumps(outputs, indent=2) + "\n")
    with tarfile.open(output_directory / "object-store.tar.gz", "w:gz") as archive:
        for prefix in store.directory.iterdir():
            archive.add(prefix, prefix.name)
