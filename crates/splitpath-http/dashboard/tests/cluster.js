// A real cluster with two published hours, one of them corrected. Its totals exceed 2^64.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const BINARY = process.env.SPLITPATH_BINARY ?? join(import.meta.dirname, "../../../../target/debug/splitpath");
/** Detects a hang. No test measures speed. */
export const TIMEOUT_MS = 120_000;

export const HTML_LABEL = "<img src=x onerror=alert(1)>";
export const FORMULA_APPLICATION = "=1+1";
export const HTML_TAP = "<b>tap&#";
export const FIRST_HOUR = "2027-01-04T10:00:00Z";
export const LARGE_BYTES = 2n ** 63n - 25n;
export const LATE_BYTES = 2n ** 53n + 1n;
export const TOTAL_BYTES = 3n * LARGE_BYTES + LATE_BYTES + 4n * 101n;

const RULES = `[[rule]]\nlabel = "${HTML_LABEL}"\napplication = "${FORMULA_APPLICATION}"\nserver_port = [443]\n`;
/** The start time and the server port of each flow. The server half of the last one is late. */
const FLOWS = [
  ["10:01", "443"],
  ["10:31", "80"],
  ["11:01", "443"],
  ["10:41", "443"],
];

export class TestCluster {
  directory = mkdtempSync(join(tmpdir(), "splitpath-dashboard-"));

  /** Runs the binary against this cluster and returns its output. @type {(...args: string[]) => Buffer} */
  runCommand(...args) {
    const env = { ...process.env, SPLITPATH_CLUSTER: "client.toml" };
    return execFileSync(BINARY, args, {
      cwd: this.directory,
      env,
      stdio: "pipe",
      timeout: TIMEOUT_MS,
      maxBuffer: Infinity,
    });
  }

  /** @type {(nodeNumber: number) => string} */
  getNodeUrl(nodeNumber) {
    const config = readFileSync(join(this.directory, `node-${nodeNumber}.toml`), "utf8");
    return `http://${config.match(/http_address = "(.*)"/)?.[1]}/`;
  }

  /** @type {(nodeNumber: number, signal: NodeJS.Signals) => void} */
  signalNode(nodeNumber, signal) {
    process.kill(Number(readFileSync(join(this.directory, `node-${nodeNumber}.pid`), "utf8")), signal);
  }

  /** @type {(taps?: string[]) => void} */
  startNodes(taps = ["clients", HTML_TAP]) {
    writeFileSync(join(this.directory, "rules.toml"), RULES);
    this.runCommand("cluster", "up", "--nodes=3", `--taps=${taps}`, "--rules=rules.toml", "--data-dir=.");
  }

  /** Node 1 then serves HTTPS. @returns {void} */
  restartWithHttps() {
    this.runCommand("cluster", "down", "--data-dir=.");
    const path = join(this.directory, "node-1.toml");
    writeFileSync(path, readFileSync(path, "utf8").replace(/^credential = (.*)$/m, "$&\nhttps_certificate = $1"));
    this.startNodes();
  }

  /** @returns {Promise<void>} */
  async publishHours() {
    this.runCommand("links", "set-capacity", "100G", "clients", HTML_TAP);
    this.runCommand("links", "set-group", "peer", "clients", HTML_TAP);
    const times = FLOWS.map(([time]) => `2027-01-04T${time}:00Z,`.repeat(2));
    const clientHalves = FLOWS.map(
      ([, port], index) => `${times[index]}10.0.0.${index},192.0.2.1,50000,${port},out,101`,
    );
    const serverHalves = FLOWS.map(([, port], index) => `${times[index]}192.0.2.1,10.0.0.${index},${port},50000,in,`);
    this.sendRecords("clients", "clients.csv", clientHalves);
    this.sendRecords(
      HTML_TAP,
      "servers.csv",
      serverHalves.slice(0, -1).map((row) => row + LARGE_BYTES),
    );
    await this.waitForVersionCount(2);
    this.sendRecords(
      HTML_TAP,
      "late.csv",
      serverHalves.slice(-1).map((row) => row + LATE_BYTES),
    );
    await this.waitForVersionCount(3);
  }

  /** @returns {void} */
  stopNodes() {
    this.runCommand("cluster", "down", "--data-dir=.");
    rmSync(this.directory, { recursive: true });
  }

  /** @type {(tap: string, fileName: string, rows: string[], until?: string) => void} */
  sendRecords(tap, fileName, rows, until = "2027-01-04T12:01:00Z") {
    const header = "protocol,start,end,src_ip,dst_ip,src_port,dst_port,direction,bytes\n";
    writeFileSync(join(this.directory, fileName), header + rows.map((row) => `tcp,${row}\n`).join(""));
    this.runCommand("tap", "--name", tap, `--until=${until}`, fileName);
  }

  /** @type {(count: number) => Promise<void>} */
  async waitForVersionCount(count) {
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    while (JSON.parse(this.runCommand("versions", "list", "--format=json").toString()).length < count) {
      await sleep(100, undefined, { signal });
    }
  }
}
