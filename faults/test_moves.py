"""`records move` gives the results of a cluster that got the records on the other link."""

import json
import os
import signal

import pytest

from flow_encoding import HOUR, INTERVAL, START, Exporter, build_key, build_record, encode_csv, format_time
from guard_support import create_token, send_request
from interval_checker import INTERVAL_BYTES, MESSAGE_COUNT, encode_messages, list_samples
from known_support import expire_first_hours, restore_backup
from test_billing_retry import RETRY_TIMEOUT, pause_serving_node

MINUTES = range(0, 60, 5)


def list_move_options(*options, tap="a", to_tap="b", start=START, end=START + HOUR):
    return [
        "records",
        "move",
        "--tap",
        tap,
        "--to-tap",
        to_tap,
        "--from",
        start,
        "--to",
        end,
        "--reason",
        "t1",
        *options,
    ]


def move_records(cluster, *options, **arguments):
    summary = cluster.query_json(*list_move_options(*options, "--confirm", **arguments))
    cluster.wait_until_published()
    return summary


def build_requests(**columns):
    """Returns 12 records of 100 bytes, one in each interval."""
    columns = {"direction": "out", "server_name": "video.example", **columns}
    return [build_record(START + 60 + index * INTERVAL, 100, build_key(index), **columns) for index in range(12)]


def build_replies():
    keys = (build_key(index).swap_endpoints() for index in range(12))
    return [build_record(START + 61 + index * INTERVAL, 1000, key, direction="in") for index, key in enumerate(keys)]


def publish_halves(cluster):
    cluster.start_nodes("a", "b", "c")
    cluster.send_file("requests.csv", encode_csv(build_requests()))
    cluster.send_file("replies.csv", encode_csv(build_replies()), name="b")
    cluster.publish_hours()


def get_report(cluster):
    return cluster.query_json("report", "--hour", START)[0]


def list_counters(cluster):
    return {
        row["tap"]: (row["bytes"], row["withdrawn_bytes"], row["added_bytes"]) for row in get_report(cluster)["taps"]
    }


def list_partial_minutes(cluster, link):
    return [minute for minute, coverage, _ in list_samples(cluster, link) if coverage == "partial"]


def test_preview_changes_nothing_and_swap_gives_one_version(cluster):
    publish_halves(cluster)
    preview = cluster.run_command(*list_move_options("--swap")).stdout
    for text in ("From a to b: 1200 bytes", "From b to a: 12000 bytes", "interfaces", "filtered_bytes", "--confirm"):
        assert text in preview
    assert get_report(cluster)["version"] == 1

    assert move_records(cluster, "--swap")["total_bytes"] == 13_200
    report = get_report(cluster)
    assert (report["version"], report["reason"]) == (2, "records moved: t1")
    assert any("were moved to tap b: t1" in note for note in report["notes"])
    assert cluster.get_link_bytes() == {("b", "out"): 1200, ("a", "in"): 12_000}
    assert list_counters(cluster) == {"a": (12_000, 1200, 12_000), "b": (1200, 12_000, 1200)}
    assert any("MoveRecords" in path.read_text() for path in cluster.data_directory.glob("node-*/audit.jsonl"))
    cluster.run_command("versions", "verify")


def test_second_move_and_withdrawal_take_the_moved_records(cluster):
    publish_halves(cluster)
    move_records(cluster, "--reverse-direction")
    assert cluster.get_link_bytes() == {("b", "in"): 13_200}
    assert get_report(cluster)["taps"][1]["outcomes"]["split_bytes"] == 0
    assert move_records(cluster, tap="b", to_tap="c", end=START + HOUR // 2)["total_bytes"] == 6600
    period = ["--from", START, "--to", START + INTERVAL, "--reason", "t2", "--confirm"]
    assert cluster.query_json("records", "withdraw", "--tap", "c", *period)["total_bytes"] == 1100
    cluster.wait_until_published()
    assert list_counters(cluster) == {"a": (0, 1200, 0), "b": (6600, 6600, 1200), "c": (5500, 1100, 6600)}


def test_http_moves_records_for_an_administrator_only(cluster):
    publish_halves(cluster)
    body = {"tap": "a", "to_tap": "a", "from": format_time(START), "to": format_time(START + HOUR), "reason": "t1"}
    confirmed = {**body, "reverse_direction": True, "confirm": True}
    assert send_request(cluster, "moves", "POST", confirmed, create_token(cluster, "reader", "viewer")[0])[0] == 403
    token, _ = create_token(cluster, "admin", "operator")
    assert send_request(cluster, "moves", "POST", body, token)[0] == 400
    status, response = send_request(cluster, "moves", "POST", confirmed, token)
    assert (status, json.loads(response)["total_bytes"]) == (200, 1200)
    cluster.wait_until_published()
    cluster.run_tap("requests.csv")
    cluster.wait_until_published()
    assert cluster.get_link_bytes() == {("a", "in"): 1200, ("b", "in"): 12_000}


def test_http_request_with_the_same_key_is_carried_out_once(cluster):
    """A second swap would undo the first, and a second withdrawal would take the records that were sent since."""
    publish_halves(cluster)
    token, _ = create_token(cluster, "admin", "operator")
    body = {"tap": "a", "from": format_time(START), "to": format_time(START + HOUR), "reason": "t1", "confirm": True}
    for _ in range(2):
        swap = {**body, "to_tap": "b", "swap": True}
        assert send_request(cluster, "moves?idempotency_key=k1", "POST", swap, token)[0] == 200
        cluster.wait_until_published()
        assert cluster.get_link_bytes() == {("b", "out"): 1200, ("a", "in"): 12_000}

    assert send_request(cluster, "withdrawals?idempotency_key=k2", "POST", body, token)[0] == 200
    cluster.wait_until_published()
    cluster.send_file("new.csv", encode_csv([build_record(START + 60, 7, build_key(999), direction="in")]))
    assert send_request(cluster, "withdrawals?idempotency_key=k2", "POST", body, token)[0] == 200
    expected = {("b", "out"): 1200, ("a", "in"): 7}
    cluster.wait_until(lambda: cluster.get_link_bytes() == expected, f"the bytes {expected}")


def test_invalid_move_is_refused(cluster):
    publish_halves(cluster)
    for arguments, cause in [
        (list_move_options(to_tap="absent"), "absent"),
        (list_move_options(to_tap="a"), "same tap"),
        (list_move_options("--swap", "--reverse-direction", to_tap="a"), "same tap"),
        (list_move_options(start=START + 1), "5-minute interval"),
        (list_move_options(end=START), "not after the start"),
    ]:
        assert cause in cluster.run_command(*arguments, "--confirm", check=False).stderr
    expire_first_hours(cluster)
    assert "has left retention" in cluster.run_command(*list_move_options("--confirm"), check=False).stderr
    assert get_report(cluster)["version"] == 1


@pytest.mark.parametrize("is_reversed", [False, True], ids=["same_direction", "reversed"])
def test_destination_recognises_moved_records_and_source_accepts_them_again(cluster, is_reversed):
    publish_halves(cluster)
    direction = "in" if is_reversed else "out"
    move_records(cluster, *["--reverse-direction"] * is_reversed, to_tap="c")
    new_record = build_record(START + 5, 7, build_key(99), direction=direction)
    cluster.send_file("again.csv", encode_csv([*build_requests(direction=direction), new_record]), name="c")
    cluster.run_tap("requests.csv")
    cluster.wait_until_published()
    assert cluster.get_link_bytes() == {("a", "out"): 1200, ("b", "in"): 12_000, ("c", direction): 1207}


def test_destination_refuses_moved_records_past_retention_until_their_withdrawal(cluster):
    publish_halves(cluster)
    move_records(cluster, to_tap="c")
    expire_first_hours(cluster)
    assert "records withdraw --tap c" in cluster.run_tap("requests.csv", name="c", check=False).stderr
    period = ["--from", START, "--to", START + HOUR, "--reason", "t2", "--confirm"]
    cluster.run_command("records", "withdraw", "--tap", "c", *period)
    cluster.run_tap("requests.csv", name="c")
    cluster.wait_until_published()
    assert list_counters(cluster)["c"] == (1200, 1200, 1200)


def test_marks_of_rejected_records_move(cluster):
    cluster.start_nodes("a", "b")
    records = [*build_requests(), build_record(START + 4 * INTERVAL + 100, "invalid", build_key(99))]
    cluster.run_tap("--stdin", stdin=encode_csv(records).decode())
    cluster.send_file("replies.csv", encode_csv(build_replies()), name="b")
    cluster.publish_hours()
    partial_minutes = list_partial_minutes(cluster, "a")
    assert partial_minutes
    move_records(cluster, "--swap")
    assert [list_partial_minutes(cluster, link) for link in "ab"] == [[], partial_minutes]


@pytest.mark.parametrize("other_domain", [1, 2], ids=["one_router", "two_routers"])
def test_swap_moves_a_sequence_gap_that_later_messages_fill(cluster, other_domain):
    cluster.start_nodes("a", "b")
    messages = encode_messages(Exporter(sequence=5000))
    cluster.send_file("a.ipfix", b"".join(messages[:192] + messages[198:]))
    other_messages = encode_messages(Exporter(domain=other_domain, sequence=5000), first_key=1 << 16)
    cluster.send_file("b.ipfix", b"".join(other_messages), name="b")
    cluster.publish_hours()
    assert [list_partial_minutes(cluster, link) for link in "ab"] == [[30], []]
    move_records(cluster, "--swap")
    assert list_samples(cluster, "a") == [(minute, "measured", INTERVAL_BYTES) for minute in MINUTES]
    assert list_partial_minutes(cluster, "b") == [30]
    if other_domain == 2:
        cluster.send_file("rest.ipfix", b"".join(messages[192:198]), name="b")
        cluster.wait_until_published()
        assert list_samples(cluster, "b") == [(minute, "measured", INTERVAL_BYTES) for minute in MINUTES]


def test_swap_of_two_misdirected_files_completes_both_links(cluster):
    """Minutes 20 to 40 of each router went to the link of the other."""
    cluster.start_nodes("a", "b")
    exports = [encode_messages(Exporter(domain=domain, sequence=5000), first_key=domain << 16) for domain in (1, 2)]
    for link, (own, other) in zip("ab", [exports, exports[::-1]], strict=True):
        for index, messages in enumerate([own[:120], other[120:240], own[240:]]):
            cluster.send_file(f"{link}{index}.ipfix", b"".join(messages), name=link)
    cluster.publish_hours()
    assert all(list_partial_minutes(cluster, link) for link in "ab")
    move_records(cluster, "--swap", start=START + 1200, end=START + 2400)
    for link in "ab":
        assert list_samples(cluster, link) == [(minute, "measured", INTERVAL_BYTES) for minute in MINUTES], (
            cluster.list_unproven(name=link)
        )
    assert get_report(cluster)["version"] == 2


def test_gap_at_the_start_of_the_range_moves_to_an_empty_link(cluster):
    cluster.start_nodes("a", "b")
    messages = encode_messages(Exporter(sequence=5000))
    cluster.send_file("a.ipfix", b"".join(messages[:114] + messages[126:MESSAGE_COUNT]))
    cluster.publish_hours()
    move_records(cluster, start=START + 1200)
    assert [list_partial_minutes(cluster, link) for link in "ab"] == [[15], [20]]


def test_withdrawal_of_the_messages_after_a_gap_keeps_its_marks(cluster):
    cluster.start_nodes()
    messages = encode_messages(Exporter(sequence=5000))
    cluster.send_file("a.ipfix", b"".join(messages[:114] + messages[126:]))
    cluster.publish_hours()
    period = ["--from", START + 1200, "--to", START + HOUR]
    cluster.run_command("records", "withdraw", "--tap", "a", *period, "--reason", "t1", "--confirm")
    cluster.wait_until_published()
    assert list_partial_minutes(cluster, "a") == [15]


def test_partial_swap_of_one_router_and_its_reversal_keep_both_links_complete(cluster):
    cluster.start_nodes("a", "b")
    for index, link in enumerate("ab"):
        messages = encode_messages(Exporter(sequence=5000), first_key=index << 16)
        cluster.send_file(f"{link}.ipfix", b"".join(messages), name=link)
    cluster.publish_hours()
    for _ in range(2):
        move_records(cluster, "--swap", start=START + 1200, end=START + 2400)
        assert [list_partial_minutes(cluster, link) for link in "ab"] == [[], []]


@pytest.mark.slow
@pytest.mark.parametrize("delay", [0, 0.005, 0.05])
def test_swap_takes_effect_once_if_its_node_hangs(cluster, delay):
    """The client repeats the request on another node. A second swap would undo the first."""
    publish_halves(cluster)
    process, pid = pause_serving_node(cluster, delay, *list_move_options("--swap", "--confirm"))
    assert process.wait(RETRY_TIMEOUT) == 0
    os.kill(pid, signal.SIGCONT)
    cluster.publish_hours(START + 4 * HOUR, timeout=90)
    assert list_counters(cluster) == {"a": (12_000, 1200, 12_000), "b": (1200, 12_000, 1200)}


def test_move_survives_a_restore(cluster):
    publish_halves(cluster)
    move_records(cluster, to_tap="c")
    cluster.run_command("backup", "backup.tar.gz")
    restore_backup(cluster)
    cluster.wait_until_published()
    assert cluster.run_tap("requests.csv", name="c", check=False).returncode
    cluster.wait_until_published()
    assert list_counters(cluster) == {"a": (0, 1200, 0), "b": (12_000, 0, 0), "c": (1200, 0, 1200)}
