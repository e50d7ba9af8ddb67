"""`links apply` changes what running taps count, without a restart or a lost datagram (docs/operating/links.md)."""

import os
import re
import select
import signal
import subprocess
import time

import pytest

from cluster_driver import is_port_bound, send_datagrams
from flow_encoding import START, Exporter, build_flow, build_key, format_time

INTERFACES = (11, 12, 13)


def format_links(**indexes_by_link):
    tables = []
    for link, indexes in indexes_by_link.items():
        interfaces = ", ".join(f"{{ index = {index} }}" for index in indexes)
        tables.append(f'[link.{link}]\ntap = "a"\ninterfaces = [{interfaces}]\n')
    return "".join(tables)


def apply_links(cluster, text, *options, check=True):
    return cluster.run_command("links", "apply", cluster.write_file("links.toml", text.encode()), *options, check=check)


def encode_message(exporter, index, byte_count=1000):
    """Returns one record for each of INTERFACES, and one between two others."""
    start = START + 1 + index % 3500
    records = [
        [*build_flow(byte_count, build_key(4 * index + offset), start), (10, 4, interface), (14, 4, 1)]
        for offset, interface in enumerate((*INTERFACES, 2))
    ]
    return exporter.encode_records(*records, export_time=start + 20)


def list_mapped_links(cluster):
    return {row["interface"]: row["link"] for row in cluster.query_json("exporters", "list") if row["link"]}


class Router:
    def __init__(self, cluster, *taps):
        self.cluster, self.taps, self.exporter, self.message_count = cluster, taps, Exporter(), 0
        self.sender = cluster.open_sender()

    def send_messages(self, count):
        for _ in range(count):
            send_datagrams(self.sender, [encode_message(self.exporter, self.message_count)], *self.taps)
            self.message_count += 1

    def send_until_mapped(self, expected):
        def is_mapped():
            self.send_messages(10)
            return list_mapped_links(self.cluster) == expected

        self.cluster.wait_until(is_mapped, f"the mappings {expected}")


def stop_and_count_bytes(cluster, tap, *links):
    """Returns the inbound bytes by link."""
    cluster.wait_until_saved(tap)
    tap.stop_process()
    assert tap.process.returncode == 0
    cluster.tap_names = list(links)
    cluster.publish_hours()
    return {link: byte_count for (link, _), byte_count in cluster.get_link_bytes().items()}


def test_links_are_added_and_remapped_while_messages_arrive(cluster):
    cluster.start_nodes()
    tap = cluster.start_listener("--interface", 11, "--interface", 12, "--interface", 13)
    router = Router(cluster, tap)
    router.send_until_mapped({"11": "a", "12": "a", "13": "a"})
    apply_links(cluster, format_links(a=[11], b=[12, 13]))
    router.send_until_mapped({"11": "a", "12": "b", "13": "b"})
    assert cluster.has_diagnostic("overrides --interface 12")
    apply_links(cluster, format_links(a=[11], b=[12], c=[13]))
    router.send_until_mapped({"11": "a", "12": "b", "13": "c"})
    apply_links(cluster, format_links(a=[11, 13], b=[], c=[12]))
    router.send_until_mapped({"11": "a", "12": "c", "13": "a"})
    assert all(cluster.get_tap_status(link)["last_change"].startswith("added from") for link in "bc")
    link_bytes = stop_and_count_bytes(cluster, tap, "a", "b", "c")
    assert sum(link_bytes.values()) == 3000 * router.message_count and all(link_bytes[link] for link in "abc")
    assert [(cluster.get_defects(link).get("loss_marks"), cluster.list_unproven(name=link)) for link in "abc"] == [
        (None, [])
    ] * 3


def test_added_link_counts_nothing_from_before_the_first_mapping(cluster):
    cluster.start_nodes()
    tap = cluster.start_listener()
    router = Router(cluster, tap)
    router.send_messages(50)
    cluster.wait_until_saved(tap)
    apply_links(cluster, format_links(a=[11], b=[12]))
    cluster.wait_until(lambda: cluster.get_watermark("b"), "a watermark of the new link")
    router.send_messages(20)
    assert stop_and_count_bytes(cluster, tap, "a", "b")["b"] == 20_000
    assert cluster.get_total_bytes() == 50 * 4000 + 20 * 2000


def test_crashed_tap_decodes_each_message_with_the_mapping_of_its_arrival(cluster):
    """The second process starts without the cluster, so it needs its copy."""
    cluster.start_nodes()
    apply_links(cluster, format_links(a=[11]))
    tap = cluster.start_listener()
    router = Router(cluster, tap)
    router.send_until_mapped({"11": "a"})
    cluster.wait_until_saved(tap)
    earlier_count = router.message_count
    apply_links(cluster, format_links(a=[11], b=[12]))
    cluster.wait_until(lambda: cluster.get_watermark("b"), "a watermark of the new link")
    cluster.stop_nodes()
    router.send_messages(20)
    time.sleep(1)
    tap.stop_process(signal.SIGKILL)
    router.taps = (cluster.start_listener(port=tap.port),)
    router.send_messages(20)
    cluster.start_nodes()
    assert stop_and_count_bytes(cluster, router.taps[0], "a", "b") == {"a": 1000 * (earlier_count + 40), "b": 40_000}


def test_link_is_pending_until_a_reissued_credential_covers_it(cluster):
    cluster.start_nodes()
    issue_command = ["credential", "issue", "--role", "tap", "--name", "a", "--output"]
    cluster.run_command(*issue_command, "cluster/tap.pem")
    client_text = (cluster.data_directory / "client.toml").read_text()
    (cluster.data_directory / "tap.toml").write_text(re.sub("credential = .*", 'credential = "tap.pem"', client_text))
    tap = cluster.start_listener("--interface", 11, SPLITPATH_CLUSTER="cluster/tap.toml")
    text = format_links(a=[11], b=[12])
    assert 'lacks the links ["b"]' in apply_links(cluster, text, "--dry-run").stderr
    assert len(cluster.query_json("status")["taps"]) == 1
    apply_links(cluster, text)
    router = Router(cluster, tap)
    cluster.wait_until(
        lambda: any("lacks the links" in alarm for alarm in cluster.query_json("status")["alarms"]), "an alarm"
    )
    router.send_until_mapped({"11": "a"})
    assert cluster.get_tap_status("b")["last_change"].startswith("pending")
    cluster.run_command(*issue_command, "cluster/new.pem", "--extra-links", "b")
    (cluster.data_directory / "new.pem").rename(cluster.data_directory / "tap.pem")
    router.send_until_mapped({"11": "a", "12": "b"})
    cluster.wait_until(lambda: cluster.get_tap_status("b")["last_change"].startswith("added from"), "the activation")
    assert stop_and_count_bytes(cluster, tap, "a", "b")["b"] > 0


def test_credential_of_cluster_up_lacks_no_link(cluster):
    cluster.start_nodes()
    assert "credential" not in apply_links(cluster, format_links(a=[11], b=[12])).stderr


@pytest.mark.parametrize("concurrent_change", ["activation", "capacity"])
def test_activation_of_pending_link_is_no_concurrent_change(cluster, concurrent_change):
    """The command waits at its question about the link that two contracts would bill."""
    cluster.start_nodes()
    apply_links(cluster, format_links(a=[11], b=[12]) + '[group.peers]\nlinks = ["b"]')
    for name in ("a", "peers"):
        cluster.run_command("contracts", "set", name, "--currency", "USD", "--price", 1)
    terminal, follower = (cluster.resources.enter_context(os.fdopen(end, "r+b", buffering=0)) for end in os.openpty())
    command = [cluster.binary, "links", "apply", cluster.write_file("peers.toml", b'[group.peers]\nlinks = ["a", "b"]')]
    process = subprocess.Popen(command, cwd=cluster.directory, env=cluster.environment, stdin=follower, stderr=follower)
    cluster.resources.callback(process.wait)
    cluster.resources.callback(process.kill)
    output = bytearray()

    def has_output(text):
        output.extend(terminal.read(4096) if select.select([terminal], [], [], 0)[0] else b"")
        return text in output

    cluster.wait_until(lambda: has_output(b"Continue?"), "the question")
    cluster.start_listener()
    cluster.wait_until(lambda: cluster.get_tap_status("b")["last_change"].startswith("added from"), "the activation")
    if concurrent_change == "capacity":
        cluster.run_command("links", "set-capacity", "10G", "b")
    terminal.write(b"y\n")
    is_stored = concurrent_change == "activation"
    cluster.wait_until(lambda: has_output(b"now at version" if is_stored else b"changed concurrently"), "the result")
    assert (process.wait(40) == 0) == is_stored
    assert ('links = ["a", "b"]' in cluster.run_command("links", "export").stdout) == is_stored


def test_pending_link_delays_no_report(cluster):
    cluster.start_nodes()
    apply_links(cluster, "[link.b]\ninterfaces = [{ index = 12 }]")
    cluster.send_file("flows.ipfix", encode_message(Exporter(), 0))
    cluster.publish_hours()
    assert cluster.get_total_bytes() == 4000 and not cluster.query_json("status")["alarms"]


def test_interfaces_are_listed_and_selected_by_name_without_being_counted(cluster):
    cluster.start_nodes()
    apply_links(cluster, format_links(a=[]))
    tap = cluster.start_listener()
    router = Router(cluster, tap)
    table = [[(10, 4, index), (82, 16, name)] for index, name in {11: b"Te0/1.200", 40: b"Te0/4"}.items()]
    send_datagrams(
        router.sender, [router.exporter.encode_records(*table, template_id=300, scope_count=1, export_time=START)], tap
    )
    router.send_messages(11)
    cluster.wait_until_saved(tap)

    def get_rows():
        return {row["interface"]: (row["name"], row["in_rate"]) for row in cluster.query_json("exporters", "list")}

    cluster.wait_until(lambda: get_rows().get("11") == ("Te0/1.200", 8800), "the rate")
    assert get_rows()["40"] == ("Te0/4", None) and "Te0/1.200" in cluster.run_command("status").stdout
    apply_links(cluster, '[link.a]\ninterfaces = [{ exporter = "127.0.0.1", name = "Te0/1.200" }]')
    assert 'name = "Te0/1.200", index = 11' in cluster.run_command("links", "export").stdout
    cluster.wait_until(lambda: not get_rows().get("11", (None, None))[1], "the new mapping")
    router.send_messages(5)
    assert stop_and_count_bytes(cluster, tap, "a") == {"a": 5000}


def test_standby_takes_over_with_the_stored_links(cluster):
    cluster.start_nodes()
    taps = [cluster.start_listener("--standby", "--interface", 11, spool_directory="first")]
    cluster.wait_until(cluster.get_watermark, "the first watermark")
    taps.append(cluster.start_listener("--standby", "--interface", 11, spool_directory="second"))
    apply_links(cluster, format_links(a=[11], b=[12]))
    cluster.wait_until(lambda: cluster.get_tap_status("b")["standby_count"], "a standby of the new link")
    router = Router(cluster, *taps)
    router.send_messages(20)
    taps[0].stop_process(signal.SIGKILL)
    router.send_messages(20)
    cluster.wait_until_saved(taps[1])
    cluster.wait_for_watermark("b", time.time() - taps[1].max_delay, 40)
    assert stop_and_count_bytes(cluster, taps[1], "a", "b") == {"a": 40_000, "b": 40_000}


def test_watched_directory_and_files_use_the_stored_interfaces(cluster):
    cluster.start_nodes()
    apply_links(cluster, format_links(a=[11]))
    exporter = Exporter()
    cluster.send_file("0.ipfix", encode_message(exporter, 0))
    tap = cluster.start_tap("--watch", "watched")
    path = cluster.add_watched_file("1.ipfix", encode_message(exporter, 1))
    cluster.wait_until(lambda: not path.exists(), "the first file")
    apply_links(cluster, format_links(a=[11, 13], b=[12]))
    cluster.wait_until(lambda: cluster.get_watermark("b"), "a watermark of the new link")
    path = cluster.add_watched_file("2.ipfix", encode_message(exporter, 2))
    cluster.wait_until(lambda: not path.exists(), "the second file")
    assert stop_and_count_bytes(cluster, tap, "a", "b") == {"a": 4000, "b": 1000}
    assert "--interface" in cluster.send_file("3.ipfix", encode_message(exporter, 3), check=False).stderr


@pytest.mark.parametrize(
    ("text", "options", "cause"),
    [
        (format_links(b=[12], c=[12]), [], "line 3: the interface 12 also belongs"),
        (format_links(b=[12]) + "capacity = 'fast'", [], "line 4: invalid capacity"),
        (format_links(a=[12]), ["--from", format_time(START)], "which is past"),
        (format_links(b=[12]), ["--expected-digest", "0"], "nothing was stored"),
    ],
    ids=["conflict", "capacity", "past", "digest"],
)
def test_invalid_file_changes_nothing(cluster, text, options, cause):
    cluster.start_nodes()
    result = apply_links(cluster, text, *options, check=False)
    status = cluster.query_json("status")
    assert result.returncode and cause in result.stderr
    assert (len(status["taps"]), status["links_version"]) == (1, 0)


def test_exported_file_is_applied_without_a_change(cluster):
    cluster.start_nodes()
    profile = '[exporter.edge]\naddresses = ["192.0.2.1"]\nactive_timeout = "60s"\n'
    apply_links(cluster, profile + format_links(a=[11], b=[12]) + 'capacity = "10G"\n[group.peers]\nlinks = ["a", "b"]')
    assert 'active_timeout = "60s"' in cluster.run_command("exporters", "show", "--link", "b").stdout
    assert cluster.query_json("links", "list")["capacities"] == {"b": 10**10}
    assert "Nothing was stored" in apply_links(cluster, cluster.run_command("links", "export").stdout).stderr


@pytest.mark.parametrize(
    ("address", "expected_delay"), [("127.0.0.1", 120), ("127.0.0.2", 600)], ids=["declared", "other"]
)
def test_default_max_delay_follows_the_declared_active_timeout(cluster, address, expected_delay):
    cluster.start_nodes()
    port = next(cluster.free_ports)
    cluster.start_process("tap", "--name", "a", "--spool-dir", "spool", "--listen-udp", f"127.0.0.1:{port}")
    cluster.wait_until(lambda: is_port_bound(port, "udp"), "the listener")
    now = int(time.time())
    message = Exporter().encode_records(build_flow(1000, start=now - 20), export_time=now)
    cluster.open_sender(address).sendto(message, ("127.0.0.1", port))
    cluster.wait_for_watermark("a", now + 1 - 600, 40)
    cluster.declare_exporter(addresses=["127.0.0.1"], active_timeout="60s")
    # The tap polls its declarations every 3 s.
    cluster.wait_for_watermark("a", time.time() + 8 - expected_delay, 40)
    assert cluster.get_watermark() <= time.time() - expected_delay
