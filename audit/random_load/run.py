"""Runs all threads of the random load. Odd seeds cancel withdrawals, and even ones reclassify."""

import threading
import time
import traceback
from collections.abc import Callable
from random import Random

from audit import client
from audit.history import append_operation
from audit.random_load.clients import LoadClients
from audit.random_load.injection import LoadFaults
from audit.random_load.records import (
    ROUND_SECONDS,
    TAPS,
)
from audit.random_load.taps import LoadTaps


class LoadRun(LoadTaps, LoadClients, LoadFaults):
    def start_thread(
        self, function: Callable[..., None], *arguments: object, stop_event: threading.Event | None = None
    ) -> threading.Thread:
        random = Random(self.random.getrandbits(64))

        def run_function() -> None:
            while True:
                try:
                    function(random, *arguments)
                except Exception:
                    self.record_operation("harness_error", text=traceback.format_exc())
                    time.sleep(1)
                if not stop_event or stop_event.is_set():
                    return

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def run_load(self) -> None:
        try:
            self.start_cluster()
            taps = [self.start_thread(self.run_tap, tap) for tap in TAPS] + [self.start_thread(self.run_router)]
            tasks = [
                self.inject_fault,
                self.schedule_tap_fault,
                self.change_rules,
                self.check_token,
                self.send_outliers,
                self.schedule_retirement,
                self.restore_silent_tap,
                *[self.change_bill] * 2,
                *[self.write_register] * 4,
            ]
            writers = [self.start_thread(task, stop_event=self.stop_event) for task in tasks]
            readers = [
                self.start_thread(self.read_results, index, stop_event=self.reader_stop_event) for index in range(7)
            ]
            readers.append(self.start_thread(self.restart_exited_taps, stop_event=self.reader_stop_event))
            readers += [self.start_thread(self.follow_feed), self.start_thread(self.run_exporter)]
            time.sleep(self.round_count * ROUND_SECONDS)
            self.stop_event.set()
            for thread in taps + writers:
                thread.join(max(0, self.deadline + 20 - time.time()))
            self.read_final_state()
            self.reader_stop_event.set()
            for thread in readers:
                thread.join(40)
        finally:
            self.kill_processes(".*")
            for process in list(client.running_commands):
                process.kill()
            for operation in list(self.operations):
                append_operation(self.history_path, dict(operation))
            self.record_log_errors(self.directory)
            for path in [*self.directory.glob("*.csv"), *self.directory.glob("watched/sent/*")]:
                path.unlink()
