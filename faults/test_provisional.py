"""Provisional traffic and the alarms of a link."""

import json
import re
import shlex
import signal
import subprocess
import time
import urllib.parse
import urllib.request
from collections import Counter
from datetime import datetime
from pathlib import Path
from random import Random

import pytest

from cluster_driver import is_port_bound, send_datagrams
from flow_encoding import HOUR, INTERVAL, REPLY, START, Exporter, build_flow, build_key, build_record, encode_csv

RULES_PATH = Path(__file__).parents[1] / "deploy/prometheus/alerts.yml"
RANGE = ("--from", START, "--to", START + HOUR)
PHASE_DURATION = 2 * INTERVAL


def parse_time(text):
    return int(datetime.fromisoformat(text).timestamp())


def query_provisional(cluster, *options):
    traffic = cluster.query_json("traffic", "--provisional", *options)
    assert traffic["is_provisional"] and traffic["total_bytes"] == sum(row["bytes"] for row in traffic["rows"])
    return traffic


def sum_rows(traffic, *columns):
    sums = Counter()
    for row in traffic["rows"]:
        sums[tuple(parse_time(row[name]) if name == "time" else row[name] for name in columns)] += row["bytes"]
    return dict(sums)


def get_http_address(cluster, index):
    return re.search('http_address = "(.*)"', (cluster.data_directory / f"node-{index}.toml").read_text())[1]


def fetch_text(address, path):
    with urllib.request.urlopen(f"http://{address}/{path}", timeout=30) as response:
        return response.read().decode()


def divide_bytes(start, end, byte_count):
    """Returns the bytes by the start of their minute, rounded like the cut at interval boundaries."""
    minutes = range(start - start % 60, max(end, start + 1), 60)
    counted = [0, *(byte_count * (minute - start) // (end - start) for minute in minutes[1:]), byte_count]
    return {minute: counted[index + 1] - counted[index] for index, minute in enumerate(minutes)}


class Router:
    """Exports records between the links a and b and other interfaces, and keeps their bytes by minute."""

    def __init__(self, cluster):
        self.exporter, self.sender, self.random = Exporter(), cluster.open_sender(), Random(46)
        self.minute_bytes = Counter()
        self.record_count = 0

    def send_record(self, start, duration, byte_count, interfaces, *taps):
        self.record_count += 1
        flow = build_flow(byte_count, build_key(self.record_count), start, duration)
        fields = [*flow, (10, 4, interfaces[0]), (14, 4, interfaces[1])]
        send_datagrams(self.sender, [self.exporter.encode_records(fields, export_time=start + duration)], *taps)
        for interface, direction in zip(interfaces, ("in", "out"), strict=True):
            if link := {11: "a", 12: "b"}.get(interface):
                for minute, minute_bytes in divide_bytes(start, start + duration, byte_count).items():
                    self.minute_bytes[minute, link, direction] += minute_bytes

    def send_random_records(self, first_start, count, *taps):
        for start in sorted(first_start + self.random.randrange(INTERVAL) for _ in range(count)):
            duration, byte_count = self.random.choice([0, 7, 60, 200]), self.random.randrange(10**4, 10**9)
            self.send_record(start, duration, byte_count, self.random.sample([1, 11, 12], 2), *taps)


@pytest.mark.slow
def test_complete_time_equals_version_1_across_failover_restart_and_takeover(cluster):
    """Each phase's tap has a watermark near the phase's start, and receives the records of the next phase."""
    cluster.start_nodes("a", "b")
    router, answers = Router(cluster), []

    def start_tap(phase, *options, **tap_options):
        max_delay = int(time.time()) - START - phase * PHASE_DURATION
        mappings = ["--interface", 11, "--interface", "12=b", "--max-extra-delay", 0]
        return cluster.start_listener(*mappings, *options, max_delay=max_delay, **tap_options)

    def has_all_minutes():
        answers.append(query_provisional(cluster, *RANGE, "--step", "5m"))
        minutes = query_provisional(cluster, *RANGE, "--step", "1m")
        return sum_rows(minutes, "time", "link", "direction") == +router.minute_bytes

    def send_phase(phase, *taps):
        router.send_random_records(START + (phase + 1) * PHASE_DURATION - 60, 150, *taps)
        cluster.wait_until(has_all_minutes, f"the records of phase {phase}", timeout=90)

    tap = start_tap(0)
    send_phase(0, tap)
    tap.stop_process(signal.SIGKILL)
    tap = start_tap(1, port=tap.port)
    send_phase(1, tap)
    leader = next(node["name"] for node in cluster.query_json("status")["nodes"] if node["role"] == "leader")
    cluster.stop_node(int(leader.removeprefix("node-")), signal.SIGKILL)
    cluster.wait_until(cluster.has_leader, "a new leader")
    send_phase(1, tap)
    tap.stop_process()
    tap = start_tap(2, port=tap.port)
    send_phase(2, tap)
    standby = start_tap(2, "--standby", spool_directory="spool-standby")
    cluster.wait_until(lambda: all(link["standby_count"] for link in cluster.query_json("status")["taps"]), "standbys")
    send_phase(2, tap, standby)
    tap.stop_process(signal.SIGKILL)
    send_phase(2, standby)
    standby.stop_process()
    cluster.publish_hours(timeout=90)
    assert has_all_minutes()

    assert [report["version"] for report in cluster.query_json("report", "--hour", START)] == [1]
    published = cluster.query_json("traffic", *RANGE, "--step", "5m", "--group-by", "link,direction,label")
    columns = ("time", "link", "direction")
    assert sum_rows(answers[-1], *columns, "label") == sum_rows(published, *columns, "label")
    complete_times = set()
    for answer in answers:
        bounds = {
            link["link"]: parse_time(link["complete_until"]) for link in answer["links"] if link["complete_until"]
        }
        complete_times.update(bounds.values())
        actual, expected = (
            {key: value for key, value in sum_rows(traffic, *columns).items() if key[0] < bounds.get(key[1], 0)}
            for traffic in (answer, published)
        )
        assert actual == expected
    assert any(START + PHASE_DURATION < bound < START + HOUR for bound in complete_times)


def test_counters_wait_for_no_other_tap_and_labels_follow_the_join(cluster):
    cluster.start_nodes("a", "b")
    records = [
        build_record(START + 30, 6000, duration=60, direction="out", server_name="video.example"),
        build_record(START + 30, 2**62, REPLY, duration=20, direction="in", server_name=""),
        build_record(START + 1900, 7, build_key(1), direction="", server_name=""),
    ]
    cluster.send_file("a.csv", encode_csv(records), "--until", START + 1000)
    traffic = query_provisional(cluster, *RANGE)
    pending = {("in", "pending"): 2**62, ("out", "pending"): 6000, ("unknown", "pending"): 7}
    assert sum_rows(traffic, "direction", "label") == pending
    states = [(link["link"], link["state"], link["complete_until"] is None) for link in traffic["links"]]
    assert states == [("a", "files", False), ("b", "stopped", True)]
    minutes = query_provisional(cluster, *RANGE, "--step", "1m", "--direction", "out")
    assert sum_rows(minutes, "time") == {(START,): 3000, (START + 60,): 3000}
    assert parse_time(minutes["links"][0]["complete_until"]) % 60 == 0
    assert cluster.query_json("report") == []

    cluster.publish_hours()
    labels = sum_rows(query_provisional(cluster, *RANGE, "--group-by", "label"), "label")
    assert labels == {("video",): 2**62 + 6000, ("unclassified-one-sided",): 7}
    assert [alarm["kind"] for alarm in cluster.query_json("status")["conditions"]] == ["impossible_record"]


def test_open_hour_has_labels_as_far_as_the_join_has_come(cluster):
    cluster.start_nodes("a", "b")
    cluster.stop_nodes()
    for path in cluster.data_directory.glob("node-*.toml"):
        path.write_text(re.sub(r"(?s)\[engine\].*", "", path.read_text()) + "\n[engine]\ncommit_interval_ms = 1\n")
    cluster.start_nodes()
    records = [build_record(START + offset, offset, build_key(offset), direction="out") for offset in (100, 2000)]
    cluster.send_file("a.csv", encode_csv(records), "--until", START + 2400)
    cluster.run_tap("--until", START + 900, name="b")
    expected = {("unclassified-one-sided",): 100, ("pending",): 2000}
    cluster.wait_until(lambda: sum_rows(query_provisional(cluster, *RANGE), "label") == expected, "the first label")


def test_withdrawn_records_disappear_and_their_replacements_count(cluster):
    cluster.start_nodes("a", "b")
    records = [build_record(START + offset, offset, build_key(offset)) for offset in (100, 400)]
    cluster.send_file("wrong.csv", encode_csv(records))
    assert query_provisional(cluster, *RANGE)["total_bytes"] == 500
    withdrawn_range = ["--from", START, "--to", START + INTERVAL]
    cluster.run_command("records", "withdraw", "--tap", "a", *withdrawn_range, "--reason", "wrong", "--confirm")
    assert query_provisional(cluster, *RANGE)["total_bytes"] == 400
    cluster.send_file("right.csv", encode_csv([build_record(START + 100, 30)]))
    assert query_provisional(cluster, *RANGE)["total_bytes"] == 430


def test_moved_records_count_on_their_new_link_in_their_new_direction(cluster):
    cluster.start_nodes("a", "b")
    records = [build_record(START + offset, offset, build_key(offset), direction="out") for offset in (100, 400)]
    cluster.send_file("a.csv", encode_csv(records))
    cluster.publish_hours()
    assert sum_rows(query_provisional(cluster, *RANGE), "link", "direction") == {("a", "out"): 500}
    moved_range = ["--from", START, "--to", START + INTERVAL, "--reverse-direction"]
    cluster.run_command(
        "records", "move", "--tap", "a", "--to-tap", "b", *moved_range, "--reason", "wrong", "--confirm"
    )
    assert sum_rows(query_provisional(cluster, *RANGE, "--link", "b"), "link", "direction") == {("b", "in"): 100}
    cluster.wait_until_published()
    label = "unclassified-one-sided"
    expected = {("a", "out", label): 400, ("b", "in", label): 100}
    assert sum_rows(query_provisional(cluster, *RANGE), "link", "direction", "label") == expected


def test_every_node_serves_what_the_command_prints(cluster):
    cluster.start_nodes("=a")
    cluster.send_file("a.csv", encode_csv([build_record(START + 100, 500)]), name="=a")
    expected = cluster.run_command("traffic", "--provisional", *RANGE, "--step", "1m", "--format", "csv").stdout
    assert "is_provisional" in expected and ",'=a," in expected
    path = f"api/v1/traffic/provisional?from={START}&to={START + HOUR}&step=1m&format=csv"
    assert [fetch_text(get_http_address(cluster, index), path) for index in (1, 2, 3)] == [expected] * 3


def test_invalid_query_is_refused_with_its_cause(cluster):
    cluster.start_nodes()
    for options, cause in [
        ("--provisional --last 7h", "limit of 6 hours"),
        ("--provisional --last 0s", "is empty"),
        ("--provisional --last soon", "not a duration"),
        ("--provisional --last 5m --from 2027-01-01", "cannot be combined"),
        ("--provisional --from 9999-12-30T20:00Z --to 9999-12-30T21:00Z", "after the year 2099"),
        ("--provisional --step 1m --group-by label", "5-minute intervals"),
        ("--provisional --step day", "1m, 5m or hour"),
        ("--provisional --month 2027-01", "no calendar periods"),
        ("--provisional --link c", "neither a link nor a group"),
        ("--provisional --group-by application", "only published"),
        ("--provisional --application films", "no application"),
        ("--last 30m", "--provisional"),
    ]:
        result = cluster.run_command("traffic", *options.split(), check=False)
        assert result.returncode and cause in result.stderr, options
    cluster.send_file("a.csv", encode_csv([build_record(START, 1)]))
    cluster.publish_hours()
    assert "only provisional" in cluster.run_command("traffic", "--step", "1m", check=False).stderr


def start_prometheus(cluster, interval="5s"):
    """Returns a function that evaluates a query, and returns the value of each series by its labels."""
    targets = [get_http_address(cluster, index) for index in (1, 2, 3)]
    config = {
        "global": {"scrape_interval": interval, "evaluation_interval": interval},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "splitpath", "static_configs": [{"targets": targets}]}],
    }
    cluster.write_file("prometheus.yml", json.dumps(config).encode())
    port = next(cluster.free_ports)
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address=127.0.0.1:{port}"]
    process = subprocess.Popen(["prometheus", *options], cwd=cluster.directory, stderr=subprocess.DEVNULL)
    cluster.resources.callback(process.wait)
    cluster.resources.callback(process.kill)

    def evaluate_query(query):
        try:
            answer = json.loads(fetch_text(f"127.0.0.1:{port}", f"api/v1/query?query={urllib.parse.quote(query)}"))
        except OSError:
            return {}
        return {tuple(series["metric"].values()): float(series["value"][1]) for series in answer["data"]["result"]}

    cluster.wait_until(lambda: is_port_bound(port, "tcp"), "Prometheus to listen")
    return evaluate_query


@pytest.mark.slow
def test_cut_link_fires_its_alert_while_another_tap_is_stopped(cluster):
    """The link a has 8 Mbit/s inbound, the link b is cut, the tap of c stops, and d is fed by files."""
    cluster.start_nodes("a", "b", "c", "d")
    cluster.run_command("links", "set-capacity", "8M", "a")
    cluster.run_command("links", "set-capacity", "100G", "b")
    evaluate_query = start_prometheus(cluster)
    tap = cluster.start_listener("--interface", 11, "--interface", "12=b", max_delay=600)
    stopped_tap = cluster.start_listener(name="c", max_delay=600)
    cluster.send_file("d.csv", encode_csv([build_record(int(time.time()) - 60, 1000)]), name="d")
    cluster.wait_until_saved(stopped_tap)
    stopped_tap.stop_process(signal.SIGKILL)
    router, sent_until = Router(cluster), int(time.time()) - 240

    def send_until(condition, description, has_second_link=False):
        def send_and_check():
            nonlocal sent_until
            for start in range(sent_until, sent_until := int(time.time())):
                router.send_record(start, 0, 10**6, (11, 12 if has_second_link else 1), tap)
            return condition()

        cluster.wait_until(send_and_check, description, timeout=240)

    def list_link_alarms():
        conditions = cluster.query_json("status")["conditions"]
        return {(alarm["kind"], alarm["tap"]): alarm["message"] for alarm in conditions}

    def list_states():
        return [link["state"] for link in query_provisional(cluster, "--last", "30m")["links"]]

    # The tap learns for 10 s how often a link has records.
    cluster.wait_until_saved(tap)
    cut_time = time.time() + 30
    send_until(lambda: time.time() > cut_time, "the time of the cut", has_second_link=True)
    alerts_query = 'sum by (tap) (ALERTS{alertname="SplitpathSilentLink", alertstate="firing"})'
    assert ("silent_link", "b") not in list_link_alarms()
    send_until(lambda: evaluate_query(alerts_query), "the alert")
    print(f"the alert fired {time.time() - cut_time:.0f} s after the last record")
    assert (evaluate_query(alerts_query), list_states()) == ({("b",): 1}, ["live", "silent", "stopped", "files"])
    rates_query = 'sum by (direction, link) (splitpath_link_bytes_per_second{direction!="unknown", link!="d"})'
    rates = {("in", "a"): 10**6, ("out", "a"): 0, ("in", "b"): 0, ("out", "b"): 0}
    send_until(lambda: evaluate_query(rates_query) == rates, f"the rates {rates}")
    utilization_query = 'sum by (tap) (ALERTS{alertname="SplitpathHighUtilization"})'
    send_until(lambda: evaluate_query(utilization_query) == {("a",): 1}, "the alert of the full link")

    remedy = re.search("`splitpath (.*)`", list_link_alarms()["silent_link", "b"])[1]
    outage = ["--from", int(cut_time) // INTERVAL * INTERVAL, "--to", (int(cut_time) // HOUR + 2) * HOUR]
    assert shlex.split(remedy)[:4] == ["links", "declare-outage", "b", "--from"]
    cluster.run_command("links", "declare-outage", "b", *outage)
    send_until(lambda: ("silent_link", "b") not in list_link_alarms(), "the end of the alarm")
    assert list_states()[1] == "outage"
    send_until(lambda: list_states()[1] == "live", "the link's return", has_second_link=True)
