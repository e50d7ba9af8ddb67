"""Restores the object store that a release wrote. record_sample.py records it, and samples/README.md describes it."""

import json
import tarfile
from pathlib import Path

import pytest

from flow_encoding import HOUR, build_key, build_record, encode_csv
from store_driver import DirectoryStore, list_store_alarms, prepare_store, restore_from_store
from test_stored_log import FLOW_COUNT, list_rows

SAMPLES_DIRECTORY = Path(__file__).parents[2] / "samples"
RELEASES = ["0.5.0"]
FIRST_HOUR = 1_799_020_800  # 2027-01-04T00:00:00Z
REQUEST_BYTES = 100
REPLY_BYTES = 1000
# The sample's data is synthetic, so its key is public. Its log must not expire as the sample ages.
STORE_KEY = b"5" * 64
STORE_RETENTION = "3660d"


def prepare_sample_store(cluster) -> DirectoryStore:
    store = DirectoryStore(cluster)
    key_path = cluster.directory / cluster.write_file("sample.key", STORE_KEY)
    prepare_store(cluster, **store.settings, key_file=str(key_path), retention=STORE_RETENTION)
    return store


def encode_halves(hour: int, tap_name: str) -> bytes:
    """Returns the requests (tap a) or the replies (tap b) of FLOW_COUNT flows in the hour at `hour`."""
    keys = {hour + 60 + 600 * index: build_key(index) for index in range(FLOW_COUNT)}
    if tap_name == "a":
        columns = {"server_name": "video.example", "direction": "out"}
        return encode_csv([build_record(start, REQUEST_BYTES, key, **columns) for start, key in keys.items()])
    replies = [
        build_record(start + 1, REPLY_BYTES, key.swap_endpoints(), direction="in") for start, key in keys.items()
    ]
    return encode_csv(replies)


def query_without_notes(cluster, command: str):
    """A restore adds a note to the results for the hours before it."""
    output = cluster.run_command(*command.split(), "--format", "json").stdout
    return json.loads(output, object_hook=lambda fields: {key: fields[key] for key in fields if key != "notes"})


def select_recorded_keys(actual, expected):
    """Returns `actual` without the object keys that a later release has added."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: select_recorded_keys(value, expected[key]) for key, value in actual.items() if key in expected}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(select_recorded_keys, actual, expected))
    return actual


@pytest.mark.parametrize("release", RELEASES)
def test_restored_sample_has_its_results_and_stays_correctable(cluster, release):
    store = prepare_sample_store(cluster)
    cluster.start_nodes("a", "b")
    cluster.destroy_nodes(1, 2, 3)
    with tarfile.open(SAMPLES_DIRECTORY / release / "object-store.tar.gz") as archive:
        archive.extractall(store.directory, filter="data")
        prefix = archive.getnames()[0]
    restore_from_store(cluster, "--backup", prefix)

    outputs = json.loads((SAMPLES_DIRECTORY / release / "expected" / "object-store.json").read_text())
    for command, expected in outputs.items():
        assert select_recorded_keys(query_without_notes(cluster, command), expected) == expected, command
    cluster.run_command("versions", "verify")

    cluster.publish_hours(FIRST_HOUR + 4 * HOUR)
    cluster.send_file("late.csv", encode_halves(FIRST_HOUR, "b"), name="b")
    expected_row = (FLOW_COUNT * (REQUEST_BYTES + REPLY_BYTES), FLOW_COUNT)
    cluster.wait_until(lambda: list_rows(cluster).get((FIRST_HOUR, "video")) == expected_row, "the correction")
    traffic = cluster.query_json("traffic", "--from", FIRST_HOUR, "--to", FIRST_HOUR + HOUR, "--group-by", "remote-as")
    assert {row["remote_as"]: row["bytes"] for row in traffic["rows"] if row["bytes"]} == {64500: expected_row[0]}
    assert not list_store_alarms(cluster)
