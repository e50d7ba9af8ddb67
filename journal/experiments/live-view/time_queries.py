"""Runs scripts/measure_live.py, and queries the last collector as Prometheus (every 15 s) and an open live page do.

Usage: PYTHONPATH=scripts time_queries.py ARGUMENTS_OF_MEASURE_LIVE. The trace must start at the present time.
"""

import sys
import threading
import time
import tomllib
import urllib.request

import measure_live

PAGE_QUERIES = [f"last=30m&{query}" for query in ("step=1m", "group_by=link,label", "step=5m&group_by=label")]


def send_queries(addresses, stop):
    for second in range(5, 10**6, 5):
        if stop.wait(5):
            return
        paths = [f"{address}/metrics" for address in addresses] * (second % 15 == 0)
        paths += [f"{addresses[0]}/api/v1/traffic/provisional?{query}" for query in PAGE_QUERIES] * (second % 10 == 0)
        for path in paths:
            started_at = time.monotonic()
            size = len(urllib.request.urlopen(f"http://{path}").read())
            print(f"{path}: {size} bytes in {time.monotonic() - started_at:.3f} s", file=sys.stderr)


class QueriedSplitpath(measure_live.Splitpath):
    def __init__(self, export, directory, binary, node_count, cleanup):
        super().__init__(export, directory, binary, node_count, cleanup)
        self.stop = threading.Event()
        if int(directory.name) == sys.argv.count("--collector") - 1:
            paths = sorted(directory.glob("node-*.toml"))
            addresses = [tomllib.loads(path.read_text())["http_address"] for path in paths]
            threading.Thread(target=send_queries, args=(addresses, self.stop), daemon=True).start()
        measure_live.run_command(binary, "links", "set-capacity", self.client, "100T", *export.taps)

    def finish_run(self):
        self.stop.set()
        return super().finish_run()


def run_command(*arguments, run_original=measure_live.run_command):
    return run_original(*arguments, *["--allow-future"] * str(arguments[-1]).startswith("--until"))


measure_live.run_command = run_command
measure_live.Splitpath = QueriedSplitpath
measure_live.main()
