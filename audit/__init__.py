"""Checks the promises of docs/reference/guarantees.md against what clients sent and received. See README.md."""

import sys
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parent.parent
# The random load uses the fault suite's encoders and oracle.
sys.path += [str(REPOSITORY_DIRECTORY / "faults"), str(REPOSITORY_DIRECTORY / "faults/reference")]
