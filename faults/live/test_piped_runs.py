"""Successive runs of a --stdin tap count each byte once, and in its interval."""

import contextlib
import subprocess
import time

import pytest

from cluster_driver import MAX_DELAY
from flow_encoding import (
    START,
    Exporter,
    build_flow,
    build_key,
    build_key_fields,
    build_nfdump_row,
    build_time_fields,
    encode_nfdump,
)
from interval_checker import assert_measured_intervals_exact

MINUTES = range(1, 61)


def pipe_chunks(cluster, chunks, *options, spool_directory="spool-a"):
    """Runs a --stdin tap until the end of its input, with 1 s between two `chunks`. Returns its exit status."""
    command = [cluster.binary, "tap", "--name", "a", "--spool-dir", spool_directory, "--max-delay", f"{MAX_DELAY}s"]
    with (
        cluster.tap_log_path.open("ab") as log,
        subprocess.Popen(
            [*command, "--stdin", *options],
            cwd=cluster.directory,
            env=cluster.environment,
            stdin=subprocess.PIPE,
            stderr=log,
            bufsize=0,
        ) as process,
        contextlib.suppress(BrokenPipeError),
    ):
        for chunk in chunks:
            process.stdin.write(chunk)
            time.sleep(1)
    return process.returncode


def build_interim_row(convention, minute):
    """Returns the nfdump row of a flow that has 1,000 bytes per minute from START."""
    columns = {"tcp_flags": "...AP.S."}
    byte_count = 1000 * minute if convention == "running-totals" else 1000
    if convention == "firewall-events":
        is_teardown = minute == MINUTES[-1]
        byte_count *= minute if is_teardown else 1
        columns = {"out_bytes": 0, "connect_id": 7, "event_id": 2 if is_teardown else 5}
    return build_nfdump_row(START, START + 60 * minute, byte_count, **columns)


def encode_total_message(exporter, minute):
    """Returns the running total of a flow that has 1,000 bytes per minute from START."""
    end = START + 60 * minute
    fields = [*build_time_fields(START, end), (85, 8, 1000 * minute), (86, 8, minute), (136, 1, 2)]
    return exporter.encode_records([*build_key_fields(), *fields], export_time=end)


@pytest.mark.parametrize("convention", ["running-totals", "repeated-starts", "firewall-events"])
@pytest.mark.parametrize("route", ["control", "stdin"])
def test_nfdump_flow_continues_in_next_run(cluster, route, convention):
    """`nfdump -o json | splitpath tap --stdin` runs once for each half hour. The control sends the same as files."""
    cluster.start_nodes()
    options = ["--time-zone", "UTC", *(["--running-totals"] if convention == "running-totals" else [])]
    for minutes in (MINUTES[:30], MINUTES[30:]):
        content = encode_nfdump([build_interim_row(convention, minute) for minute in minutes])
        if route == "stdin":
            assert pipe_chunks(cluster, [content], *options) == 0
        else:
            cluster.send_file(f"{minutes[0]}.json", content, *options)
    assert_measured_intervals_exact(cluster, 5000)


@pytest.mark.parametrize("spool_directory", ["spool-a", "spool-new"], ids=["control", "new-spool"])
def test_ipfix_totals_continue_on_another_host(cluster, spool_directory):
    cluster.start_nodes()
    exporter = Exporter()
    messages = [encode_total_message(exporter, minute) for minute in MINUTES]
    assert pipe_chunks(cluster, [b"".join(messages[:40])]) == 0
    assert pipe_chunks(cluster, [b"".join(messages[40:])], spool_directory=spool_directory) == 0
    assert_measured_intervals_exact(cluster, 5000)


@pytest.mark.parametrize("counters", ["control", "running-totals"])
def test_withdrawn_records_are_restored_from_pipe(cluster, counters):
    """Two flows have 1,000 bytes per minute each. In the control, both are exported as deltas."""
    cluster.start_nodes()
    exporter, content = Exporter(), b""
    for minute in MINUTES:
        end = START + 60 * minute
        flows = [build_flow(1000, build_key(index), end - 60, 60) for index in range(2 if counters == "control" else 1)]
        content += exporter.encode_records(*flows, template_id=257, export_time=end)
        if counters == "running-totals":
            content += encode_total_message(exporter, minute)
    assert pipe_chunks(cluster, [content]) == 0
    time_range = ["--from", START + 600, "--to", START + 1200]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")
    assert pipe_chunks(cluster, [content]) == 0
    assert_measured_intervals_exact(cluster, 10_000)


@pytest.mark.parametrize("row_index", [1, 0], ids=["control", "first-row-of-read"])
def test_row_without_interfaces_does_not_stop_tap(cluster, row_index):
    """One row of the third of six writes is from a template without interfaces. All others have interface 11."""
    cluster.start_nodes()
    chunks = []
    for chunk_index in range(6):
        starts = range(START + 300 * chunk_index, START + 300 * chunk_index + 10)
        rows = [build_nfdump_row(start, start + 1, 1000, input_snmp=11, output_snmp=5) for start in starts]
        if chunk_index == 2:
            del rows[row_index]["input_snmp"], rows[row_index]["output_snmp"]
        chunks.append(encode_nfdump(rows) + b"\n")
    exit_status = pipe_chunks(cluster, chunks, "--time-zone", "UTC", "--interface", "11")
    cluster.publish_hours()
    assert (exit_status, cluster.get_total_bytes()) == (0, 59_000), cluster.tap_log_path.read_text()
    assert not cluster.is_complete(start=START + 600, end=START + 900)
