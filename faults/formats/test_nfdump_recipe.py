"""The manual's command delivers no output for a damaged file of nfcapd, so that the tap marks it as missing."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

MANUAL_PATH = Path(__file__).parents[2] / "docs/operating/nfdump.md"


@pytest.mark.skipif(not shutil.which("nfdump"), reason="nfdump is not installed")
def test_empty_nfcapd_file_is_not_delivered(tmp_path: Path) -> None:
    command = re.search(r"```sh\n([^`]*nfdump -r [^\n]*)", MANUAL_PATH.read_text())[1]
    (tmp_path / re.search(r"nfcapd\.\d+", command)[0]).touch()
    result = subprocess.run(["bash", "-c", command.replace("/var/lib/flows", ".")], cwd=tmp_path, check=False)
    assert result.returncode == 1
    assert not list(tmp_path.glob("*.json"))
