"""A renewal on the page "Contracts" changes only the terms that were edited, as the page says."""

import itertools
import json
import shutil
import subprocess

import pytest

BROWSER_OPTIONS = [
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-background-networking",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--remote-debugging-pipe",
]


class BrowserPage:
    """One page of Chromium, which reads the DevTools protocol from descriptor 3 and writes it to descriptor 4."""

    def __init__(self, cluster, fragment):
        if not shutil.which("chromium"):
            pytest.skip("chromium is not installed")
        command = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "-", *BROWSER_OPTIONS]
        command.append(f"--user-data-dir={cluster.directory / 'browser'}")
        self.cluster = cluster
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        # The browser exits when its input is closed.
        cluster.resources.callback(self.process.communicate, timeout=60)
        self.request_ids = itertools.count()
        self.session = {}
        target = self.call_method("Target.createTarget", url=f"http://127.0.0.1:{cluster.base_port + 1}/#{fragment}")
        self.session = self.call_method("Target.attachToTarget", flatten=True, **target)

    def call_method(self, method, **parameters):
        request = {"id": next(self.request_ids), "method": method, "params": parameters, **self.session}
        self.process.stdin.write(json.dumps(request).encode() + b"\0")
        self.process.stdin.flush()
        while True:
            response = json.loads(b"".join(iter(lambda: self.process.stdout.read(1) or b"\0", b"\0")))
            if response.get("id") == request["id"]:
                return response.get("result", {})

    def run_on_element(self, selector, statements):
        """Waits for the element `selector`, and runs `statements` with it as `element`."""
        query = f"document.querySelector({json.dumps(selector)})"
        expression = f"(element => {{ if (!element) return false; {statements}; return true; }})({query})"
        self.cluster.wait_until(
            lambda: self.call_method("Runtime.evaluate", expression=expression).get("result", {}).get("value"), selector
        )

    def fill_input(self, selector, value):
        event = "new Event('input', {bubbles: true})"
        self.run_on_element(selector, f"element.value = {json.dumps(value)}; element.dispatchEvent({event})")


def save_price(cluster, from_time):
    """Edits only the price, to 0.15, and the field From."""
    token = cluster.run_command("credential", "token", "--role", "admin", "--name", "planner").stdout.strip()
    page = BrowserPage(cluster, "contracts?link=a")
    form = "form[aria-label='Save contract']"
    page.fill_input("input[type=password]", token)
    page.fill_input(f"{form} [name=price]", "0.15")
    page.fill_input(f"{form} [name=from]", from_time)
    page.run_on_element(f"{form} button", "element.click()")
    page.run_on_element("[role=alertdialog] button.primary", "element.click()")


@pytest.mark.parametrize("raise_date", ["2090-03-01", "2020-03-01"], ids=["scheduled_commit", "control"])
def test_renewal_inherits_last_commit(cluster, raise_date):
    """The commit rises from 50 to 70 Gbit/s on `raise_date`. The renewal edits only the price."""
    cluster.start_nodes()
    cluster.run_command("contracts", "set", "a", "--currency", "USD", "--price", "0.20", "--commit", "50G")
    cluster.run_command("contracts", "set", "a", "--commit", "70G", "--from", raise_date)
    cluster.run_command("contracts", "end", "a", "--from", "2090-07-01")
    save_price(cluster, "2090-07-01T00:00")

    def get_last_terms():
        return cluster.query_json("contracts", "list")["contracts"][-1]["terms"]

    cluster.wait_until(lambda: get_last_terms()["price"] == "0.15", "the renewal")
    assert get_last_terms()["commit_bits_per_second"] == 70 * 10**9


def test_backdated_contract_takes_shown_currency(cluster):
    cluster.start_nodes()
    cluster.run_command("contracts", "set", "a", "--currency", "EUR", "--price", "0.20", "--from", "2020-03-01")
    save_price(cluster, "2020-01-01T00:00")
    cluster.wait_until(lambda: len(cluster.query_json("contracts", "list")["contracts"]) == 2, "the earlier contract")
    terms = [contract["terms"] for contract in cluster.query_json("contracts", "list")["contracts"]]
    assert [(item["currency"], float(item["price"])) for item in terms] == [("EUR", 0.15), ("EUR", 0.2)]
