"""Stalls the corrections of a node, while its live work continues."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
# The option `__WALL` of waitpid(2).
WAIT_ALL = 0x40000000


def send_ptrace_request(request: int, thread_id: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None):
        raise OSError(ctypes.get_errno(), f"ptrace request {request} failed for thread {thread_id}")


@contextmanager
def suspend_background_threads(*pids: int) -> Iterator[None]:
    """Stops the low-priority threads of the node processes `pids`, as a saturated CPU would.

    A node starts those threads with its first correction.
    """
    with ExitStack() as resources:
        for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()):
            # Other threads can exit during the scan.
            with suppress(FileNotFoundError, ProcessLookupError):
                if (path / "comm").read_text() == "background\n":
                    thread_id = int(path.name)
                    send_ptrace_request(PTRACE_SEIZE, thread_id)
                    send_ptrace_request(PTRACE_INTERRUPT, thread_id)
                    os.waitpid(thread_id, WAIT_ALL)
                    resources.callback(send_ptrace_request, PTRACE_DETACH, thread_id)
        yield
