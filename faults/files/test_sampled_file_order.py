"""An IPFIX file without options is scaled by the rate of its own time, refused or marked."""

import pytest

from flow_encoding import INTERVAL, START, Exporter, build_flow, build_key
from interval_checker import MESSAGE_COUNT, MESSAGE_PERIOD, assert_measured_intervals_exact, get_export_time
from known_support import list_interval_bytes

MESSAGE_BYTES = 100_000
FILE_MESSAGE_COUNT = INTERVAL // MESSAGE_PERIOD


def encode_files(second_interval=100, convention="same-domain"):
    """Returns the messages of 12 files. File 0 announces a sampling interval of 100, and file 6 `second_interval`."""
    exporter, files = Exporter(), [[] for _ in range(12)]
    announcer, scope_element = (Exporter(domain=2), 144) if convention == "other-domain" else (exporter, 149)
    for index in range(MESSAGE_COUNT):
        if convention == "restarting-numbers" and index % FILE_MESSAGE_COUNT == 0:
            exporter.sequence = 0
        messages, export_time = files[index // FILE_MESSAGE_COUNT], get_export_time(index)
        interval = 100 if index < MESSAGE_COUNT // 2 else second_interval
        if index in (0, MESSAGE_COUNT // 2):
            fields = [(scope_element, 4, 1), (34, 4, interval)]
            messages.append(announcer.encode_records(fields, template_id=300, scope_count=1, export_time=export_time))
        flow = build_flow(MESSAGE_BYTES // interval, build_key(index), START + index * MESSAGE_PERIOD, 1)
        messages.append(exporter.encode_records(flow, export_time=export_time))
    return files


def send_files(cluster, files, indexes):
    for index in indexes:
        cluster.send_file(f"{index}.ipfix", b"".join(files[index]), check=False)


def withdraw_intervals(cluster, indexes):
    time_range = ["--from", START + indexes.start * INTERVAL, "--to", START + indexes.stop * INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *time_range, "--reason", "test", "--confirm")


@pytest.mark.parametrize(
    ("indexes", "second_interval"),
    [
        (range(12), 1000),
        ([0, 1, 2, *range(4, 12), 3], 1000),
        ([*range(6), *range(7, 12), 6], 1000),
        ([*range(1, 6), 0], 100),
    ],
    ids=["control", "late-file", "late-rate-change", "late-first-file"],
)
def test_reordered_files_are_scaled_or_marked(cluster, indexes, second_interval):
    cluster.start_nodes()
    send_files(cluster, encode_files(second_interval), indexes)
    assert_measured_intervals_exact(cluster, FILE_MESSAGE_COUNT * MESSAGE_BYTES)


@pytest.mark.parametrize("second_interval", [100, 1000], ids=["control", "changed-rate"])
def test_withdrawn_file_gets_its_own_rate(cluster, second_interval):
    cluster.start_nodes()
    files = encode_files(second_interval)
    send_files(cluster, files, range(12))
    withdraw_intervals(cluster, range(3, 4))
    send_files(cluster, files, [3])
    assert_measured_intervals_exact(cluster, FILE_MESSAGE_COUNT * MESSAGE_BYTES)


@pytest.mark.parametrize("indexes", [range(5), range(2, 5)], ids=["control", "files-without-options"])
def test_files_that_replace_sampled_live_input_are_scaled_or_marked(cluster, indexes):
    """The live tap misses the messages of file 3. The operator withdraws the marked intervals, and sends them again."""
    cluster.start_nodes()
    files = encode_files()
    cluster.export_datagrams(message for messages in files[:3] + files[4:] for message in messages)
    withdraw_intervals(cluster, indexes)
    send_files(cluster, files, indexes)
    assert_measured_intervals_exact(cluster, FILE_MESSAGE_COUNT * MESSAGE_BYTES)


@pytest.mark.parametrize(
    "indexes", [range(12), [0, 1, 2, *range(5, 9), 3, 4, *range(9, 12)]], ids=["control", "late-files"]
)
@pytest.mark.parametrize("convention", ["other-domain", "restarting-numbers"])
def test_late_files_get_rate_of_their_time(cluster, convention, indexes):
    cluster.start_nodes()
    send_files(cluster, encode_files(1000, convention), indexes)
    cluster.publish_hours()
    assert list_interval_bytes(cluster, 12) == [FILE_MESSAGE_COUNT * MESSAGE_BYTES] * 12
    assert cluster.get_statement("a")["range"]["partial_sample_count"] == 0


def test_rate_of_other_domain_at_end_of_file_leaves_no_mark(cluster):
    cluster.start_nodes()
    files = encode_files(1000, "other-domain")
    files[5].append(files[6].pop(0))
    send_files(cluster, files, range(12))
    assert_measured_intervals_exact(cluster, FILE_MESSAGE_COUNT * MESSAGE_BYTES)
    assert cluster.get_statement("a")["range"]["partial_sample_count"] == 0


def test_late_rate_change_of_other_domain_is_marked(cluster):
    cluster.start_nodes()
    send_files(cluster, encode_files(1000, "other-domain"), [*range(6), *range(7, 12), 6])
    assert_measured_intervals_exact(cluster, FILE_MESSAGE_COUNT * MESSAGE_BYTES)
