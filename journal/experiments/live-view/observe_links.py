"""Runs 100 links of one router in real time, and times the live view (journal/design/provisional-traffic.md).

It adds the links under load, remaps them, cuts one while another tap is stopped, and kills the leader. It then waits for
the hour's report, and compares each earlier provisional answer with version 1.

Usage: SPLITPATH_BINARY=... PYTHONPATH=faults observe_links.py RECORDS_PER_SECOND [remap]
With `remap`, it only adds and remaps the links, and then closes the hour itself.
"""

import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from random import Random

import test_provisional as helpers
from cluster_driver import Cluster, LiveTap, is_port_bound, reserve_ports
from flow_encoding import HOUR, INTERVAL, Exporter, FlowSet

LINK_COUNT = 100
RECORDS_PER_MESSAGE = 25
ACTIVE_TIMEOUT = 60
FIELDS = [(8, 4), (12, 4), (7, 2), (11, 2), (4, 1), (152, 8), (153, 8), (1, 8), (2, 8), (10, 4), (14, 4)]
RECORD = struct.Struct(">IIHHBQQQQII")
LINKS = ["a", *(f"link{index:03}" for index in range(1, LINK_COUNT))]
WAIT_SCRIPT = Path(__file__).with_name("wait_for_silent_link.mjs")


def log_event(message):
    print(time.strftime("%T"), message, flush=True)


class Router(threading.Thread):
    """Each flow has an inbound and an outbound record, on one of the interfaces 1 to 100."""

    def __init__(self, cluster, tap, records_per_second):
        super().__init__(daemon=True)
        self.sender, self.address = cluster.open_sender(), ("127.0.0.1", tap.port)
        self.message_interval = RECORDS_PER_MESSAGE / records_per_second
        self.exporter, self.random = Exporter(), Random(4646)
        self.sent_bytes, self.cut, self.is_stopped = 0, None, False

    def encode_flow(self, now):
        random = self.random
        interface, end = random.randrange(LINK_COUNT) + 1, now - random.random()
        start = end - random.choice([0, 0.1, 2, 10, 55])
        if self.cut and interface == self.cut[0]:
            # Flows that began before the cut are exported until their active timeout.
            if start >= self.cut[1]:
                return []
            end = min(end, self.cut[1])
        client, server = 0x0A000000 + random.getrandbits(24), 0xC6336400 + random.getrandbits(8)
        port, times = random.choice([443, 443, 443, 53, 25, 22, 1194]), [int(start * 1000), int(end * 1000)]
        sizes = [random.randrange(10**5, 10**5 + interface * 10**6), random.randrange(10**4, 10**6)]
        self.sent_bytes += sum(sizes)
        return [
            RECORD.pack(server, client, port, 50000, 6, *times, sizes[0], sizes[0] // 1000, interface, 999),
            RECORD.pack(client, server, 50000, port, 6, *times, sizes[1], sizes[1] // 1000, 999, interface),
        ]

    def run(self):
        template = self.exporter.build_template_set(256, [(*field, 0) for field in FIELDS])
        due_time = time.time()
        while not self.is_stopped:
            due_time += self.message_interval
            time.sleep(max(0, due_time - time.time()))
            now, records = time.time(), []
            while len(records) < RECORDS_PER_MESSAGE:
                records += self.encode_flow(now)
            data_set = FlowSet(256, b"".join(records), len(records))
            self.sender.sendto(self.exporter.encode_sets(template, data_set, export_time=int(now)), self.address)


def apply_links(cluster, interfaces_by_link):
    text = '[exporter.edge]\naddresses = ["127.0.0.1"]\nactive_timeout = "60s"\n'
    for link, indexes in interfaces_by_link.items():
        interfaces = ", ".join(f'{{ exporter = "edge", index = {index} }}' for index in indexes)
        text += f'[link.{link}]\ntap = "a"\ncapacity = "10T"\ninterfaces = [{interfaces}]\n'
    started_at = time.time()
    cluster.run_command("links", "apply", cluster.write_file("links.toml", text.encode()))
    log_event(f"applied {len(interfaces_by_link)} links in {time.time() - started_at:.2f} s")


def start_default_tap(cluster, name, port):
    arguments = ["--name", name, "--spool-dir", f"spool-{name}", "--listen-udp", f"127.0.0.1:{port}"]
    tap = LiveTap(name, cluster.start_process("tap", *arguments), 2 * ACTIVE_TIMEOUT, port)
    cluster.wait_until(lambda: is_port_bound(port, "udp"), "the listener")
    return tap


def observe_cut(cluster, router, other_tap):
    evaluate_query = helpers.start_prometheus(cluster, "15s")
    time.sleep(30)
    other_tap.stop_process()
    cut_time = time.time()
    router.cut = (50, cut_time)
    browser = subprocess.Popen(["node", WAIT_SCRIPT, helpers.get_http_address(cluster, 2), str(cut_time)])
    query = 'sum by (tap) (ALERTS{alertname="SplitpathSilentLink", alertstate="firing"})'
    cluster.wait_until(lambda: evaluate_query(query), "the alert", 300)
    log_event(f"the alert of {evaluate_query(query)} fired {time.time() - cut_time:.0f} s after the cut")
    browser.wait()
    router.cut = None
    start_default_tap(cluster, "other", other_tap.port)


def time_queries(cluster, answers):
    durations = []
    for options in (["--step", "5m"], ["--step", "1m"], []):
        started_at = time.time()
        output = cluster.run_command("traffic", "--provisional", "--last", "30m", *options, "--format", "json").stdout
        durations.append(f"{time.time() - started_at:.3f}")
        answers += [json.loads(output)] * ("5m" in options)
    log_event(
        f"5m, 1m and no step took {durations} s, with {len(answers[-1]['rows'])} rows; notes {answers[-1]['notes']}"
    )


def compare_answers(cluster, answers, hour):
    published = cluster.query_json(
        "traffic", "--from", hour, "--to", hour + HOUR, "--step", "5m", "--group-by", "link,direction"
    )
    expected, cell_count = helpers.sum_rows(published, "time", "link", "direction"), 0
    for answer in answers:
        from_time = max(hour, helpers.parse_time(answer["from"]))
        bounds = {
            row["link"]: min(hour + HOUR, helpers.parse_time(row["complete_until"]))
            for row in answer["links"]
            if row["complete_until"]
        }
        cells = [
            {key: value for key, value in sums.items() if from_time <= key[0] < bounds.get(key[1], 0)}
            for sums in (helpers.sum_rows(answer, "time", "link", "direction"), expected)
        ]
        assert cells[0] == cells[1], answer["now"]
        cell_count += len(cells[0])
    log_event(f"{cell_count} complete cells of {len(answers)} answers equal version 1")


def run_observation(cluster, records_per_second, is_remap_only):
    cluster.start_nodes("a", "other")
    cluster.declare_exporter("other", active_timeout="60s")
    apply_links(cluster, {"a": range(1, LINK_COUNT + 1)})
    tap, other_tap = (start_default_tap(cluster, name, next(cluster.free_ports)) for name in ("a", "other"))
    cluster.wait_until(cluster.get_watermark, "a watermark")
    router, answers, started_at = Router(cluster, tap, records_per_second), [], time.time()
    hour = int(started_at) // HOUR * HOUR
    router.start()
    for shift in range(4):
        # A new link has samples only from the next interval on.
        time.sleep(15 + (-time.time() % INTERVAL if shift == 1 else 0))
        apply_links(cluster, {link: [(index + shift) % LINK_COUNT + 1] for index, link in enumerate(LINKS)})
    time.sleep(15)
    if not is_remap_only:
        time.sleep(180)
        observe_cut(cluster, router, other_tap)
        has_killed_leader = False
        while time.time() < hour + HOUR - 30:
            if not has_killed_leader and time.time() > min(started_at + 1800, hour + HOUR - 300):
                leader = next(
                    node["name"] for node in cluster.query_json("status")["nodes"] if node["role"] == "leader"
                )
                cluster.stop_node(int(leader[-1]), signal.SIGKILL)
                cluster.wait_until(cluster.has_leader, "a new leader")
                log_event("killed the leader")
                has_killed_leader = True
            time_queries(cluster, answers)
            time.sleep(30)
        cluster.wait_until(lambda: cluster.query_json("report", "--from", hour), "the report", 600)
        log_event(f"the report came {time.time() - hour - HOUR:.0f} s after the hour's end")
        compare_answers(cluster, answers, hour)
    router.is_stopped = True
    router.join()
    time.sleep(5)
    stopped_at = time.time()
    for process in (tap, other_tap):
        process.stop_process()
    for link in [*LINKS, "other"] * is_remap_only:
        cluster.run_command("tap", "--name", link, "--allow-future", "--until", hour + 2 * HOUR + 30)
    cluster.wait_until_published() if is_remap_only else None
    total = cluster.query_json(
        "traffic", "--provisional", "--from", int(started_at) - INTERVAL, "--group-by", "direction"
    )
    log_event(f"sent {router.sent_bytes} bytes, and {total['total_bytes']} are saved")
    log_event(f"versions: {[report['version'] for report in cluster.query_json('report')]}")
    end = int(min(stopped_at, hour + HOUR)) // INTERVAL * INTERVAL + INTERVAL * is_remap_only
    statement = cluster.query_json("statement", "--from", int(started_at) // INTERVAL * INTERVAL, "--to", end)
    usage = statement["usage"]
    log_event(f"gaps: {statement['range']['gaps'][:5]}; causes on link a: {cluster.list_unproven()}")
    for kind in ("measured", "partial", "unmeasured"):
        log_event(f"{kind} samples: {sum(row[f'{kind}_sample_count'] for row in usage if row['name'] in LINKS)}")
    log_event(f"defects: { {name: value for link in LINKS[:3] for name, value in cluster.get_defects(link).items()} }")


with ExitStack() as resources:
    directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
    log_event(f"process {os.getpid()} in {directory}")
    cluster = Cluster(directory, resources.enter_context(reserve_ports()), resources)
    run_observation(cluster, int(sys.argv[1]), "remap" in sys.argv)
