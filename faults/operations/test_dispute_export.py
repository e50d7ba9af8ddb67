"""The dashboard's exports hold what the page shows, at the same versions (docs/operating/dashboard.md)."""

import json

import pytest

from flow_encoding import INTERVAL, START, build_key, build_rate_records, encode_csv
from test_dashboard_renewal import BrowserPage


@pytest.mark.parametrize("has_correction", [False, True], ids=["control", "corrected-hour"])
def test_dispute_export_has_displayed_rate(cluster, has_correction):
    """The page shows 100 Mbit/s. A correction adds 50 Mbit/s before the export."""
    cluster.start_nodes()
    cluster.send_file("first.csv", encode_csv(build_rate_records(START, [100] * 12, direction="in")))
    cluster.publish_hours()
    samples = "time,in_mbps,out_mbps\n" + "".join(f"{START + index * INTERVAL},110,0\n" for index in range(12))
    page = BrowserPage(cluster, "dispute?link=a")
    page.run_on_element(
        "input[type=file]",
        f"""const transfer = new DataTransfer();
        transfer.items.add(new File([{json.dumps(samples)}], 'peer.csv'));
        element.files = transfer.files;
        element.dispatchEvent(new Event('change', {{bubbles: true}}))""",
    )
    rate_check = "if (!element.innerText.includes('100,000,000 bit/s')) return false"
    page.run_on_element("body", rate_check)
    if has_correction:
        cluster.send_file("late.csv", encode_csv(build_rate_records(START, [50] * 12, build_key(1), direction="in")))
        cluster.wait_until(lambda: cluster.get_billable_rate() == 150_000_000, "the correction")
    download_directory = cluster.directory / "downloads"
    page.call_method("Browser.setDownloadBehavior", behavior="allow", downloadPath=str(download_directory))
    button = "[...element.querySelectorAll('button')].find(button => /csv/i.test(button.innerText))"
    page.run_on_element("body", f"{rate_check}; {button}.click()")
    cluster.wait_until(lambda: any(path.stat().st_size for path in download_directory.glob("*.csv")), "the export")
    (path,) = download_directory.glob("*.csv")
    assert "100000000" in path.read_text(), path.read_text()
