"""The administrators and readers of the random load."""

import json
import os
import threading
import time
from random import Random

import oracle
from expected_results import START_MS
from flow_encoding import (
    format_time,
)

from audit import client
from audit.random_load.cluster import (
    LoadCluster,
)
from audit.random_load.records import (
    ROUND_MS,
    ROUND_SECONDS,
    build_rules,
    format_ms,
)
from audit.totals import HOUR_MS, INTERVAL_MS

MONTH = format_time(START_MS / 1000)[:7]
# Scales the delay between the commands of one administrator.
ADMIN_DELAY_FACTOR = float(os.environ.get("AUDIT_ADMIN_DELAY_FACTOR", "1"))
# The groupings are read for the last publication, and for every earlier one at this distance.
GROUPING_PERIOD = 10


class LoadClients(LoadCluster):
    def write_register(self, random: Random) -> None:
        node, link, value = random.choice(self.nodes), random.choice(["file1", "file2"]), next(self.identifiers)
        choice = random.randrange(4)
        if choice == 0:
            self.run_command(
                "write",
                "contracts",
                "set",
                link,
                "--price",
                value,
                "--from",
                "2000-01-01",
                node=node,
                key=f"price/{link}",
                value=value,
            )
        elif choice == 1:
            self.send_request(
                "write",
                node,
                "PUT",
                f"/contracts/{link}?from=2000-01-01",
                {"price": str(value)},
                key=f"price/{link}",
                value=value,
            )
        elif choice == 2:
            self.run_command(
                "write",
                "links",
                "set-capacity",
                f"{1000 + value}G",
                link,
                "--from",
                "2000-01-01",
                node=node,
                key=f"capacity/{link}",
                value=(1000 + value) * 10**9,
            )
        else:
            body = {"action": "set_capacity", "links": [link], "bits_per_second": (1000 + value) * 10**9}
            self.send_request(
                "write",
                node,
                "POST",
                "/links/changes?from=2000-01-01",
                body,
                key=f"capacity/{link}",
                value=(1000 + value) * 10**9,
            )
        time.sleep(random.uniform(0, 1.5) * ADMIN_DELAY_FACTOR)

    def change_rules(self, random: Random) -> None:
        generation = next(self.identifiers)
        (self.directory / f"rules-{generation}.toml").write_text(build_rules(generation))
        arguments, node = ["rules", "reclassify", f"rules-{generation}.toml"], random.choice(self.nodes)
        choice = random.random()
        if choice < 0.2:
            self.run_command("dry_run", *arguments, "--dry-run", node=node)
        elif choice < 0.5 or self.has_cancellations:
            self.retry_command("write", "rules", "activate", arguments[2], node=node, key="rules", value=generation)
        else:
            elapsed_ms = int((time.time() - self.start_time) / ROUND_SECONDS * ROUND_MS)
            start = random.randrange(START_MS, START_MS + elapsed_ms + 1, INTERVAL_MS)
            self.retry_command(
                "write", *arguments, "--from", format_ms(start), node=node, key="rules", value=generation
            )
        self.stop_event.wait(random.uniform(2, 20))

    def change_bill(self, random: Random) -> None:
        node, link, is_http = random.choice(self.nodes), random.choice(["file1", "file2"]), random.random() < 0.5
        if random.random() < 0.3:
            reason = f"void-{next(self.identifiers)}"
            if is_http:
                self.send_request(
                    "void", node, "POST", f"/bills/{link}/{MONTH}/void", {"reason": reason}, reason=reason
                )
            else:
                self.run_command(
                    "void",
                    "bills",
                    "void",
                    link,
                    "--month",
                    MONTH,
                    "--reason",
                    reason,
                    "--format",
                    "json",
                    node=node,
                    reason=reason,
                )
        elif is_http:
            self.send_request("issue", node, "POST", f"/bills/{link}/{MONTH}", {"allow_incomplete": True})
        else:
            self.run_command(
                "issue",
                "bills",
                "issue",
                "--all",
                "--month",
                MONTH,
                "--allow-incomplete",
                "--format",
                "json",
                node=node,
            )
        time.sleep(random.uniform(0, 3) * ADMIN_DELAY_FACTOR)

    def check_token(self, random: Random) -> None:
        name = f"person-{next(self.identifiers)}"
        created = self.run_command("token_add", "credential", "token", "--name", name)
        for is_revoked in (False, True):
            if not created["ok"] or (is_revoked and not self.revoke_token(name)):
                break
            for node in list(self.nodes):
                fields = {"token": created["body"].strip(), "is_revoked": is_revoked, "timeout": 30}
                threading.Thread(
                    target=self.send_request, args=("token_use", node, "GET", "/links"), kwargs=fields
                ).start()
            self.stop_event.wait(2 if is_revoked else 5)

    def revoke_token(self, name: str) -> bool:
        credential_id = client.find_credential_id(self.run_command("token_list", "credential", "list")["body"], name)
        return bool(credential_id and self.run_command("token_revoke", "credential", "revoke", credential_id)["ok"])

    def read_results(self, random: Random, reader_index: int) -> None:
        node = self.nodes[reader_index % len(self.nodes)]
        self.read_any(random, "links", "/links", "links", "list", node=node)
        self.read_any(random, "contracts", "/contracts", "contracts", "list", node=node)
        result = self.read_any(random, "report", "/hours", "report", node=node)
        for report in json.loads(result["body"]) if result["ok"] else []:
            if (report["hour"], report["version"]) not in self.seen_versions:
                self.seen_versions.append((report["hour"], report["version"]))
        choice = random.randrange(8)
        if choice == 0:
            self.read_any(random, "bills", "/bills", "bills", "list", node=node)
        elif choice == 1:
            self.read_any(
                random, "bill", f"/bills/file1/{MONTH}", "bills", "show", "file1", "--month", MONTH, node=node
            )
        elif choice == 2:
            self.run_command("rules", "rules", "export", node=node)
        elif choice == 3:
            self.read_any(random, "status", "/status", "status", node=node)
        elif self.seen_versions:
            hour, version = random.choice(self.seen_versions)
            end = format_ms(oracle.parse_timestamp_ms(hour) + 2 * HOUR_MS)
            if choice < 6:
                self.read_any(
                    random,
                    "version",
                    f"/hours/{hour}?version={version}",
                    "report",
                    "--hour",
                    hour,
                    "--version",
                    version,
                    node=node,
                    query=(hour, version),
                )
            else:
                self.read_any(
                    random,
                    "statement",
                    f"/statement?from={hour}&to={end}&link=file1",
                    "statement",
                    "--from",
                    hour,
                    "--to",
                    end,
                    "--link",
                    "file1",
                    node=node,
                )
        time.sleep(random.uniform(0.1, 0.5))

    def follow_feed(self, random: Random) -> None:
        since = 0
        while True:
            is_last = self.reader_stop_event.wait(0.5)
            result = self.read_any(random, "feed", f"/feed?since={since}", "versions", "feed", "--since", since)
            since = json.loads(result["body"])["next_since"] if result["ok"] else since
            if is_last:
                return

    def read_final_state(self) -> None:
        time.sleep(15)
        stable_count, deadline = 0, time.time() + 150
        while stable_count < 6 and time.time() < deadline:
            stable_count = stable_count + 1 if self.get_status().get("is_caught_up") else 0
            time.sleep(1)
        self.record_operation("quiescence", is_caught_up=stable_count >= 6, status=self.get_status())
        versions = json.loads(self.run_command("final_versions", "versions", "list", "--format", "json")["body"])
        self.run_command("verify", "versions", "verify")
        start, end = format_ms(START_MS), format_ms(START_MS + self.round_count * ROUND_MS)
        publications = sorted({version["publication"] for version in versions})
        for publication in publications:
            path = f"/traffic?from={start}&to={end}&step=5m&group_by=label,link,direction&as_of={publication}"
            self.send_request("traffic", self.random.choice(self.nodes), "GET", path, publication=publication)
        for version in versions:
            self.send_request(
                "version",
                self.random.choice(self.nodes),
                "GET",
                f"/hours/{version['hour']}?version={version['version']}",
                query=(version["hour"], version["version"]),
            )
        for event in [event for event in self.operations if event["kind"] == "statement" and event.get("ok")][::4]:
            limits = json.loads(event["body"])["range"]
            path = "/statement?link=file1&" + "&".join(
                f"{name}={limits[name]}" for name in ("from", "to", "as_of", "links_version")
            )
            self.send_request("reproduction", self.random.choice(self.nodes), "GET", path, original=event["body"])
        for bill in json.loads(self.send_request("bills", self.nodes[0], "GET", "/bills")["body"])["bills"]:
            self.send_request(
                "bill", self.random.choice(self.nodes), "GET", f"/bills/{bill['link']}/{MONTH}?number={bill['number']}"
            )
        for publication in publications[::-GROUPING_PERIOD]:
            for arguments in client.list_grouping_commands(start, end, publication):
                self.run_command("grouping", *arguments)
