"""Flows are checked against the routers' interface counters."""

import re
import shutil
import subprocess
import time

import pytest

from cluster_driver import contains_bytes, find_values, is_port_bound, poll_until
from flow_encoding import (
    HOUR,
    INTERVAL,
    START,
    Exporter,
    build_flow,
    build_key,
    build_record,
    encode_csv,
    format_time,
)
from known_support import build_clock_environment, set_node_settings, withdraw_records

PACKET_COUNT = 10_000
PACKET_BYTES = 700
INTERVAL_BYTES = PACKET_COUNT * PACKET_BYTES
COUNTER_BYTES = PACKET_COUNT * (PACKET_BYTES + 18)
EXTENSION_ENTRY = ".1.3.6.1.2.1.31.1.1.1"
V2_SECRETS = 'community = "secret-community"'
V3_SECRETS = 'user = "tap"\nauth_password = "secret-auth"\nprivacy_password = "secret-privacy"'


def encode_flows(percents, start=START, first_key=0):
    """Returns one inbound record for each interval, with that percentage of its traffic."""
    records = [
        build_record(
            start + index * INTERVAL,
            INTERVAL_BYTES * percent // 100,
            build_key(first_key + index),
            packets=PACKET_COUNT * percent // 100,
            direction="in",
        )
        for index, percent in enumerate(percents)
    ]
    return encode_csv(records)


def import_counters(cluster, interval_bytes=COUNTER_BYTES, interval_count=12, **run_options):
    rows = (
        f"{format_time(START + index * INTERVAL)},{index * interval_bytes},0" for index in range(interval_count + 1)
    )
    path = cluster.write_file("counters.csv", "\n".join(["time,ifHCInOctets,ifHCOutOctets", *rows]).encode())
    return cluster.run_command("counters", "import", "--link", "a", path, **run_options)


def list_inbound_rows(cluster):
    rows = cluster.query_json("reconcile", "--link", "a", "--from", START, "--to", START + 2 * HOUR)["rows"]
    return [row for row in rows if row["direction"] == "in"]


def list_alarms(cluster, kind):
    return [alarm["message"] for alarm in cluster.query_json("status")["conditions"] if alarm["kind"] == kind]


def count_partial_intervals(cluster, **time_range):
    return cluster.get_statement(**time_range)["range"]["partial_sample_count"]


def issue_bill(cluster, check=True):
    """The contract covers only the hour at START."""
    period = ["--from", format_time(START), "--to", format_time(START + HOUR)]
    cluster.run_command("contracts", "set", "a", "--currency", "EUR", "--price", 1, *period)
    return cluster.run_command("bills", "issue", "a", "--month", format_time(START)[:7], check=check)


@pytest.mark.parametrize("is_imported_first", [True, False], ids=["before-flows", "after-report"])
@pytest.mark.parametrize(
    ("percents", "partial_count"),
    [([100] * 12, 0), ([70] * 12, 12), ([200] * 12, 12), ([100] * 4 + [75] * 2 + [100] * 6, 4)],
    ids=["control", "missing-family", "two-meters", "ten-minutes"],
)
def test_imported_counters_mark_mismatch(cluster, is_imported_first, percents, partial_count):
    """K7 and N321: a failed meter, line card or interface field shows only here."""
    cluster.start_nodes()
    if is_imported_first:
        import_counters(cluster)
        cluster.stop_nodes()
        cluster.start_nodes()
    cluster.send_file("flows.csv", encode_flows(percents))
    cluster.publish_hours()
    if not is_imported_first:
        assert cluster.is_complete() and cluster.get_statement()["checked_periods"] == []
        import_counters(cluster)

    flow_bytes = INTERVAL_BYTES * sum(percents) // 100
    (row,) = list_inbound_rows(cluster)
    assert (row["counter_bytes"], row["flow_bytes"]) == (12 * COUNTER_BYTES, flow_bytes)
    assert cluster.get_total_bytes() == flow_bytes
    assert count_partial_intervals(cluster) >= partial_count and cluster.is_complete() == (partial_count == 0)
    assert len(list_alarms(cluster, "counter_mismatch")) == (partial_count > 0)
    period = {"link": "a", "from": format_time(START), "to": format_time(START + HOUR)}
    assert cluster.get_statement()["checked_periods"] == [period]
    assert cluster.query_json("report")[0]["version"] == (1 if is_imported_first else 2)
    assert bool(issue_bill(cluster, check=False).returncode) == (partial_count > 0)
    cluster.run_command("versions", "verify")


@pytest.mark.parametrize("remedy", ["late-records", "corrected-import", "tolerance", "withdrawal"])
def test_marks_are_decided_again_in_new_version(cluster, remedy):
    cluster.start_nodes()
    cluster.send_file("flows.csv", encode_flows([80] * 12))
    cluster.publish_hours()
    for _ in range(2):
        import_counters(cluster)
    marked = cluster.get_statement()["range"]
    assert (marked["partial_sample_count"], marked["versions"][0]["version"]) == (12, 2)

    if remedy == "late-records":
        cluster.send_file("late.csv", encode_flows([20] * 12, first_key=100))
    elif remedy == "corrected-import":
        import_counters(cluster, COUNTER_BYTES * 80 // 100)
    elif remedy == "tolerance":
        cluster.run_command("links", "set-counter-tolerance", 25, "a")
    else:
        withdraw_records(cluster)
        cluster.send_file("right.csv", encode_flows([100] * 12))
    cluster.wait_until_published()

    assert cluster.is_complete()
    assert list_alarms(cluster, "counter_mismatch") == []
    assert not any("counters" in note for note in cluster.query_json("report")[0]["notes"])
    assert cluster.get_statement("a", "--as-of", marked["as_of"])["range"]["partial_sample_count"] == 12


def test_counters_lift_no_other_mark(cluster):
    cluster.start_nodes()
    messages = Exporter().encode_stream(120)
    cluster.send_file("gap.ipfix", b"".join(messages[:60] + messages[61:]))
    cluster.publish_hours()
    partial_count = count_partial_intervals(cluster)
    import_counters(cluster)
    assert 0 < partial_count < count_partial_intervals(cluster)
    import_counters(cluster, 10_000)
    assert count_partial_intervals(cluster) == partial_count


def test_hidden_wraps_of_imported_counters_are_no_mismatch(cluster):
    cluster.start_nodes()
    cluster.send_file("flows.csv", encode_flows([100_000] * 12))
    cluster.publish_hours()
    counts = (index * 1000 * COUNTER_BYTES % 2**32 for index in range(13))
    rows = (f"{format_time(START + index * INTERVAL)},{count},0" for index, count in enumerate(counts))
    path = cluster.write_file("counters.csv", "\n".join(["time,in,out", *rows]).encode())
    cluster.run_command("counters", "import", "--link", "a", "--unit", "counter32", path)
    assert cluster.is_complete() and cluster.get_statement()["checked_periods"] == []


class Router:
    """Debian's snmpd with one interface of index 11, and a live tap that polls it under a clock that the test sets."""

    def __init__(self, cluster, secrets, *tap_options):
        self.cluster = cluster
        self.port = next(cluster.free_ports)
        self.directory = cluster.directory / "snmpd"
        self.directory.mkdir()
        self.octets = 5000
        self.packets = 0
        self.write_counters()
        self.start_agent()
        cluster.write_file("snmp.toml", f'[[router]]\naddress = "127.0.0.1:{self.port}"\n{secrets}\n'.encode())
        self.set_clock(START - 100)
        environment = build_clock_environment(self.directory / "offset") | {"FAKETIME_NO_CACHE": "1"}
        options = ["--interface", 11, "--snmp-config", "snmp.toml", *tap_options]
        self.tap = cluster.start_listener(*options, **environment)

    def start_agent(self):
        if not shutil.which("snmpd"):
            pytest.skip("snmpd is not installed")
        script = f'echo "$2" >>{self.directory}/requests; grep "^$2 " {self.directory}/values | tr " " "\\n"'
        (self.directory / "get.sh").write_text(script)
        lines = [
            "rocommunity secret-community 127.0.0.1",
            "createUser tap SHA-256 secret-auth AES secret-privacy",
            "rouser tap priv",
            f"pass {EXTENSION_ENTRY} /bin/sh {self.directory}/get.sh",
            # The test's clock runs faster than the agent's.
            "override -rw .1.3.6.1.2.1.1.3.0 timeticks 4000000000",
        ]
        (self.directory / "snmpd.conf").write_text("\n".join(lines) + "\n")
        modules = "pass,override,vacm_conf,usmConf,snmpEngine"
        arguments = ["-f", "-C", "-I", modules, "-c", "snmpd.conf", "-Lf", "log", f"udp:127.0.0.1:{self.port}"]
        environment = {"SNMP_PERSISTENT_DIR": str(self.directory / "state"), "MIBS": "", "PATH": "/usr/bin:/bin"}
        self.agent = subprocess.Popen([shutil.which("snmpd"), *arguments], cwd=self.directory, env=environment)
        self.cluster.resources.callback(self.agent.wait)
        self.cluster.resources.callback(self.agent.kill)
        self.cluster.wait_until(lambda: is_port_bound(self.port, "udp"), "snmpd to listen")

    def write_counters(self):
        values = {1: "string et-0/0/1", 6: f"counter64 {self.octets % 2**64}", 7: f"counter64 {self.packets}"}
        values |= {10: "counter64 0", 11: "counter64 0"}
        lines = (f"{EXTENSION_ENTRY}.{column}.11 {value}\n" for column, value in values.items())
        (self.directory / "values").write_text("".join(lines))

    def set_clock(self, timestamp):
        """The clock stands still at `timestamp`."""
        path = self.directory / "next-offset"
        path.write_text(time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(timestamp)))
        path.rename(self.directory / "offset")

    def count_polls(self):
        path = self.directory / "requests"
        return path.read_text().count(f"{EXTENSION_ENTRY}.13.11\n") if path.exists() else 0

    def poll_boundary(self, index):
        self.write_counters()
        for offset in (-2, 3):
            poll_count = self.count_polls()
            self.set_clock(START + index * INTERVAL + offset)
            self.cluster.wait_until(lambda count=poll_count: self.count_polls() > count, f"the poll at {index}")
            # The agent logs a request before it answers. The tap discards an answer that arrives after a clock step.
            time.sleep(0.2)

    def poll_intervals(self, indexes, percent=100):
        """Adds the traffic of the interval before each boundary, and polls there."""
        self.cluster.wait_until(self.count_polls, "the first poll")
        for index in indexes:
            self.octets += COUNTER_BYTES * percent // 100
            self.packets += PACKET_COUNT * percent // 100
            self.poll_boundary(index)

    def stop_tap(self):
        """The tap reports each poll at once, but nothing shows that the leader has it."""
        time.sleep(3)
        self.cluster.assert_running(self.tap)
        self.tap.stop_process()


def send_export(cluster, percents, until):
    """Sends IPFIX records with these percentages of each interval's traffic."""
    exporter = Exporter()
    messages = []
    for index, percent in enumerate(percents):
        start = START + index * INTERVAL
        flow = build_flow(INTERVAL_BYTES * percent // 100, build_key(index), start + 10)
        fields = [field for field in flow if field[0] != 2]
        fields += [(2, 8, PACKET_COUNT * percent // 100), (10, 4, 11), (14, 4, 12)]
        messages.append(exporter.encode_records(*[fields] * (percent > 0), export_time=start + 30))
    cluster.send_file("flows.ipfix", b"".join(messages), "--interface", 11, "--until", format_time(until))


@pytest.mark.parametrize(
    ("secrets", "percent"),
    [(V2_SECRETS, 100), (V3_SECRETS, 100), (V2_SECRETS, 70), (V3_SECRETS, 10)],
    ids=["control", "control-v3", "missing-address-family", "unannounced-rate"],
)
def test_polled_counters_raise_alarm_before_report_and_block_bill(cluster, secrets, percent):
    """A live tap's next step ends a span after a minute. Here the file's last step must do so."""
    cluster.start_nodes()
    set_node_settings(cluster, "engine", commit_interval_ms=1)
    router = Router(cluster, secrets)
    router.poll_intervals(range(13))
    router.stop_tap()

    send_export(cluster, [percent] * 12, START + 3 * INTERVAL)
    assert poll_until(lambda: list_alarms(cluster, "counter_mismatch"), 20) == (percent < 100)
    assert cluster.get_total_bytes() == 0

    cluster.publish_hours()
    (row,) = list_inbound_rows(cluster)
    assert (row["counter_bytes"], row["difference_percent"]) == (12 * COUNTER_BYTES, percent - 100)
    assert row["framing_bytes"] == 12 * 18 * PACKET_COUNT * percent // 100
    assert bool(issue_bill(cluster, check=False).returncode) == (percent < 100)
    assert not contains_bytes(cluster.data_directory, b"secret-")
    assert b"secret-" not in cluster.tap_log_path.read_bytes()


@pytest.mark.parametrize(("fault", "interval_count"), [("wrap", 12), ("reset", 11), ("no-answer", 10)])
def test_counter_fault_is_no_mismatch(cluster, fault, interval_count):
    cluster.start_nodes()
    router = Router(cluster, V3_SECRETS)
    router.octets = 2**64 - 6 * COUNTER_BYTES - 1 if fault == "wrap" else 10**12
    router.poll_intervals(range(6))
    if fault == "reset":
        router.octets = router.packets = 0
    if fault == "no-answer":
        router.agent.kill()
        router.agent.wait()
        router.set_clock(START + 6 * INTERVAL - 2)
        time.sleep(1)
        router.set_clock(START + 6 * INTERVAL + 3)
        cluster.wait_until(lambda: list_alarms(cluster, "unread_counters"), "the alarm")
        assert "127.0.0.1" not in str(list_alarms(cluster, "unread_counters"))
        router.start_agent()
    router.poll_intervals(range(7 if fault == "no-answer" else 6, 13))
    router.stop_tap()
    send_export(cluster, [100] * 12, START + HOUR + 30)
    cluster.publish_hours()

    (row,) = list_inbound_rows(cluster)
    assert (row["interval_count"], row["difference_percent"]) == (interval_count, 0)
    assert cluster.is_complete() and not list_alarms(cluster, "unread_counters")


@pytest.mark.parametrize("name", ["et-0/0/1", "et-0/0/2"], ids=["confirmed-name", "other-name"])
def test_unchanged_counters_prove_outage(cluster, name):
    cluster.start_nodes()
    router = Router(cluster, V2_SECRETS, "--confirm-interface", f"11={name}")
    router.poll_intervals(range(5))
    router.poll_intervals(range(5, 7), percent=0)
    router.poll_intervals(range(7, 13))
    router.stop_tap()
    cluster.send_file("flows.csv", encode_flows([100] * 4))
    cluster.send_file("rest.csv", encode_flows([100] * 6, START + 6 * INTERVAL, first_key=100))
    cluster.publish_hours()
    coverage = cluster.get_statement()["range"]
    assert (coverage["partial_sample_count"], coverage["unmeasured_sample_count"]) == (0, 2 * (name != "et-0/0/1"))


def test_polls_outlast_restart_of_all_nodes(cluster):
    cluster.start_nodes()
    router = Router(cluster, V2_SECRETS)
    router.poll_intervals(range(12))
    cluster.stop_nodes()
    cluster.start_nodes()
    router.poll_intervals([12])
    router.stop_tap()
    send_export(cluster, [50] * 12, START + HOUR + 30)
    cluster.publish_hours()
    assert list_inbound_rows(cluster)[0]["interval_count"] == 12 == count_partial_intervals(cluster)


def test_wrong_secret_raises_alarm_at_start(cluster):
    cluster.start_nodes()
    Router(cluster, V3_SECRETS.replace("secret-auth", "secret-wrong"))
    cluster.wait_until(lambda: list_alarms(cluster, "unread_counters"), "the alarm")
    assert not re.search("secret-", str(find_values(cluster.query_json("status"), "message")))


def test_polls_outlast_change_of_mappings_and_restart_of_all_nodes(cluster):
    def add_link(link, index):
        """The agent lacks `index`, so the link's alarm follows the samples of link a to the leader."""
        text = f'[link.{link}]\ntap = "a"\ninterfaces = [{{ index = {index} }}]'
        cluster.run_command("links", "apply", cluster.write_file("links.toml", text.encode()))
        cluster.wait_until(lambda: f'"{link}"' in str(list_alarms(cluster, "unread_counters")), f"the alarm of {link}")

    cluster.start_nodes()
    router = Router(cluster, V2_SECRETS)
    router.poll_intervals(range(4))
    # A mapping applies from the time of its command on.
    router.set_clock((time.time() + HOUR) // INTERVAL * INTERVAL + 100)
    add_link("b", 12)
    cluster.stop_nodes()
    cluster.start_nodes()
    add_link("c", 13)
    router.stop_tap()
    send_export(cluster, [100] * 12, START + HOUR + 30)
    cluster.publish_hours()
    assert list_inbound_rows(cluster)[0]["interval_count"] == 3
