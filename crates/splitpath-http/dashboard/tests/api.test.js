// The HTTP API against a real cluster.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { FIRST_HOUR, TestCluster, TOTAL_BYTES } from "./cluster.js";

const cluster = new TestCluster();

before(async () => {
  cluster.startNodes();
  await cluster.publishHours();
});
after(() => cluster.stopNodes());

/** @type {(path: string, nodeNumber?: number, headers?: Record<string, string>) => Promise<Response>} */
function fetchApi(path, nodeNumber = 1, headers = {}) {
  return fetch(`${cluster.getNodeUrl(nodeNumber)}api/v1/${path}`, { headers });
}

test("every node sends the bytes that the command line prints, in every format", async () => {
  const equivalents = [
    ["hours", "report"],
    ["versions", "versions list"],
    [`hours/${FIRST_HOUR}/diff`, `versions diff --hour ${FIRST_HOUR}`],
    ["traffic?group_by=link,label&step=5m&direction=in", "traffic --group-by link,label --step 5m --direction in"],
    ["statement?month=2027-01&time_zone=Asia/Kolkata", "statement --month 2027-01 --time-zone Asia/Kolkata"],
  ];
  for (const [path, command] of equivalents) {
    for (const format of ["table", "json", "csv", "xlsx"]) {
      const expected = cluster.runCommand(...command.split(" "), "--format", format);
      for (const nodeNumber of [1, 2, 3]) {
        const response = await fetchApi(`${path}${path.includes("?") ? "&" : "?"}format=${format}`, nodeNumber);
        assert.ok(expected.equals(Buffer.from(await response.arrayBuffer())), `${path} as ${format}`);
      }
    }
  }
  assert.ok((await (await fetchApi("statement")).text()).includes(`"total_bytes": ${TOTAL_BYTES},`));
});

test("an ETag is valid on every node until the result changes", async () => {
  const headers = { "If-None-Match": (await fetchApi("statement")).headers.get("etag") ?? "" };
  assert.equal((await fetchApi("statement", 2, headers)).status, 304);
  cluster.runCommand("links", "remove-group", "peer");
  assert.equal((await fetchApi("statement", 2, headers)).status, 200);
  assert.equal((await fetchApi("statement?links_version=2", 3, headers)).status, 304);
});

test("an invalid request gets its status and cause", async () => {
  /** @type {[string, number, RegExp][]} */
  const cases = [
    ["traffic?lable=web", 400, /unknown parameter "lable"/],
    ["traffic?group_by=subscriber", 400, /subscriber/],
    ["statement?month=January", 400, /"January" is not a month/],
    ["hours/2027-01-04T12:00:00Z", 404, /is not published/],
    [`hours/${FIRST_HOUR}?version=3`, 404, /version 3/],
  ];
  for (const [path, status, cause] of cases) {
    const response = await fetchApi(path);
    assert.equal(response.status, status, path);
    assert.match((await response.json()).error, cause);
  }
});

test("the OpenAPI description has working paths and no dangling reference", async () => {
  const text = await (await fetchApi("openapi.json")).text();
  const { paths, components } = JSON.parse(text);
  assert.ok("/api/v1/statement" in paths);
  cluster.runCommand("contracts", "set", "clients", "--currency=USD", "--price=1");
  /** @type {Record<string, string>} */
  const queries = {
    "/api/v1/comparison": "?from=2027-01-04T11:00&to=2027-01-04T12:00",
    "/api/v1/savings": "?link=clients",
  };
  for (const path of Object.keys(paths).filter((path) => paths[path].get)) {
    const example = path.replace("{hour}", FIRST_HOUR).replace("{link}", "clients").replace("{month}", "2027-01");
    const query = queries[path] ?? "";
    assert.equal((await fetchApi(example.replace("/api/v1/", "") + query)).status, 200, path);
  }
  for (const [, name] of text.matchAll(/#\/components\/schemas\/(\w+)/g)) assert.ok(name in components.schemas, name);
});

test("the digest chain is intact on every node", () => {
  assert.equal(
    cluster
      .runCommand("versions", "verify")
      .toString()
      .match(/intact: 3 versions/g)?.length,
    3,
  );
});
