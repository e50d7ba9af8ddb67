"""Which machine of a scenario runs what, and the files that all its machines need."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from audit import scenarios
from audit.probes import FILE_TAP, PROBE_RULES, PROBE_TAPS, WATCH_TAP
from audit.router import ROUTER_TAPS, SAMPLED_TAP, Routers
from audit.scenarios import SCENARIOS, WATCHED_LINK, Scenario
from audit.workload import RULES_FILE_NAME, Schedule, read_schedule, write_live_workload

DEPLOYMENT_FILE_NAME = "deployment.json"
FIRST_RELAY_PORT = 4800
# The object store. Separate machines must share this directory of the deployment.
STORE_DIRECTORY_NAME = "store"
NETWORK_PREFIXES = [*(f"{16 * index}.0.0.0/4" for index in range(14)), "2000::/3", "fd00:a0d2::/32"]


@dataclass(frozen=True)
class Deployment:
    scenario: Scenario
    schedule: Schedule
    # The gateways, then the client machine.
    hosts: list[str]

    def list_tap_hosts(self, tap: str) -> list[str]:
        """Returns the host of `tap`, and that of its standby if it has one."""
        if tap in (FILE_TAP, WATCH_TAP):
            return self.hosts[:1]
        if tap in (*PROBE_TAPS, WATCHED_LINK) or not self.scenario.has_standbys:
            return self.hosts[-1:]
        gateway_count = self.scenario.gateway_count
        index = self.schedule.live_taps.index(tap)
        return [self.hosts[(index + offset) % gateway_count] for offset in (0, gateway_count // 2)]

    def get_relay_port(self, tap: str, host: str | None = None) -> int:
        """Returns the port on which `host` gets the messages of `tap`, or else the one that its exporter sends to."""
        return FIRST_RELAY_PORT + 10 * self.schedule.live_taps.index(tap) + [*self.hosts, None].index(host)


def read_deployment(directory: Path) -> Deployment:
    fields = json.loads((directory / DEPLOYMENT_FILE_NAME).read_text())
    return Deployment(SCENARIOS[fields["scenario"]], read_schedule(directory), fields["hosts"])


def write_deployment(binary: Path, directory: Path, name: str, hosts: list[str], rate_per_node: int, seed: int) -> None:
    scenario = SCENARIOS[name]
    if len(hosts) != scenario.gateway_count + 1:
        raise ValueError(f"the scenario {name} needs {scenario.gateway_count + 1} hosts, got {hosts}")
    options = f"{scenarios.TRACE_OPTIONS} {scenario.trace_options}".split()
    options += [f"--rate={rate_per_node * scenario.gateway_count}", f"--seed={seed}"]
    rounds = (scenarios.ROUND_COUNT, scenarios.LATE_ROUNDS)
    schedule = write_live_workload(
        binary,
        directory,
        *rounds,
        PROBE_RULES,
        options,
        scenarios.WATERMARK_DELAY_MS,
        ROUTER_TAPS,
        scenario.has_plausible_probes,
    )
    (directory / DEPLOYMENT_FILE_NAME).write_text(json.dumps({"scenario": name, "hosts": hosts}))
    repeated_text = Routers(schedule).format_records(SAMPLED_TAP, schedule.start_ms + scenarios.REPEATED_DURATION_MS)
    (directory / scenarios.REPEATED_FILE_NAME).write_text(repeated_text)
    rows = (f"{prefix},{number},network-{number}\n" for number, prefix in enumerate(NETWORK_PREFIXES, 64_512))
    (directory / scenarios.NETWORKS_FILE_NAME).write_text("prefix,as,name\n" + "".join(rows))

    deployment = Deployment(scenario, schedule, hosts)
    tap_hosts = {tap: deployment.list_tap_hosts(tap) for tap in [*schedule.live_taps, *PROBE_TAPS]}
    # Taps on the client machine use its own credential.
    placements = [tap if names[0] == hosts[-1] else f"{tap}@{names[0]}" for tap, names in tap_hosts.items()]
    command = [str(binary), "provision", f"--output-dir={directory}", f"--rules={directory / RULES_FILE_NAME}"]
    command += ["--data-dir=volume/node", "--taps", ",".join(placements)]
    if scenario.has_standbys:
        command += ["--standbys", ",".join(f"{tap}@{host}" for tap, names in tap_hosts.items() for host in names[1:])]
    if scenario.zones:
        zoned_hosts = [f"{host}@{zone}" for host, zone in zip(hosts, scenario.zones, strict=True)]
        command += ["--hosts", ",".join(zoned_hosts), "--vote-only", hosts[-1]]
    else:
        command += ["--hosts", ",".join(hosts[:-1])]
    if scenario.has_object_store:
        store_directory = directory.absolute() / STORE_DIRECTORY_NAME
        store_directory.mkdir()
        (directory / "store.toml").write_text(f'[object_store]\nurl = "{store_directory.as_uri()}"\n')
        command += [f"--object-store={directory}/store.toml"]
    subprocess.run(command, check=True)
    for path in directory.glob("hosts/*/node.toml"):
        path.write_text(path.read_text().replace("[engine]", f"[engine]\n{scenario.engine_settings}"))
