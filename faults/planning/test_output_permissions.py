"""Only their owner can read the files that a command creates."""

import os
import stat

import pytest

from billing_support import send_constant_rate
from flow_encoding import HOUR, START, build_rate_records, encode_csv


@pytest.fixture(autouse=True)
def default_umask():
    previous_umask = os.umask(0o022)
    yield
    os.umask(previous_umask)


def get_mode(path):
    return stat.S_IMODE(path.stat().st_mode)


@pytest.mark.parametrize("existing_mode", [None, 0o640], ids=["new-file", "control"])
def test_statement_file_is_private_unless_it_exists(cluster, tmp_path, existing_mode):
    cluster.start_nodes()
    send_constant_rate(cluster, START, START + HOUR, 100)
    cluster.publish_hours(START + HOUR)
    path = tmp_path / "statement.csv"
    if existing_mode:
        path.write_text("x" * 100_000)
        path.chmod(existing_mode)
    cluster.run_command("statement", "--output", path)
    assert get_mode(path) == (existing_mode or 0o600)
    assert path.read_text() == cluster.run_command("statement", "--format", "csv").stdout


def test_directory_of_converted_files_is_private(cluster, tmp_path):
    path = tmp_path / "records.csv"
    path.write_bytes(encode_csv(build_rate_records(START, [100])))
    output_directory = tmp_path / "converted"
    cluster.run_command("convert", path, "--output-dir", output_directory)
    assert [get_mode(path) for path in (output_directory, *output_directory.iterdir())] == [0o700, 0o600]
