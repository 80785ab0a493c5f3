import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { after, before, test } from "node:test";
import express from "express";
import { digest } from "../src/http.js";
import type { Cache } from "../src/index.js";
import { path, PUT, Sandbox, statusOf } from "./sandbox.js";

const box = new Sandbox();
let cache: Cache;
let url: string;
let newSession: () => typeof fetch;

before(async () => {
  await box.start("--shards", "1", "--nodes", "1");
  cache = await box.connect();
  const pool = cache.wrap(box.pool());
  const app = express().use(cache.middleware(), cache.middleware());
  app.get("/trips/:id", async (request, response) => response.json(await statusOf(cache, Number(request.params.id))));
  app.put("/trips/:id", express.text(), async (request, response) => {
    await pool.query(PUT, [request.params.id, request.body]);
    response.redirect(303, `${url}/trips/${request.params.id}`);
  });
  app.put("/streamed/:id", (request, response) => {
    let body = "";
    request.on("data", (piece) => (body += String(piece))).on("end", () => pool.query(PUT, [request.params.id, body], () => response.end()));
  });
  app.put("/gateway/:id", express.text(), async (request, response) => {
    response.json((await cache.fetch(`${url}/trips/${request.params.id}`, { method: "PUT", body: request.body as string })).status);
  });
  const contexts = { lost: AsyncLocalStorage.snapshot(), finished: await cache.session(() => AsyncLocalStorage.snapshot()) };
  for (const [name, context] of Object.entries(contexts)) {
    app.put(`/${name}/:id`, async (request, response) => {
      await context(() => pool.query(PUT, [request.params.id, request.query.status]));
      response.end();
    });
  }
  app.get("/echo", (request, response) => {
    cache.currentSession?.add(request.get("Add") ?? "");
    response.writeHead(200, request.query as Record<string, string>).end();
  });
  const server = app.listen(0, "127.0.0.1");
  await once(server, "listening");
  box.defer(() => server.close().closeAllConnections());
  url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  ({ newSession } = (await import(path("../../../examples/browser/session.mjs"))) as { newSession: typeof newSession });
  await box.delayStream();
});
after(() => box.close());

async function echo(token: string, query = "", add = "") {
  const { headers, status } = await fetch(`${url}/echo?${query}`, { headers: { "Freshet-Token": token, Add: add } });
  return { status, token: headers.get("Freshet-Token"), replaces: headers.get("Freshet-Token-Replaces"), control: headers.get("Cache-Control") };
}

for (const [id, route] of ["trips", "streamed", "gateway"].entries()) {
  test(`the browser's script sees its writes through /${route}, while it polls`, async () => {
    const browser = newSession();
    for (const status of ["a", "b", "c"]) {
      const [response] = await Promise.all([browser(`${url}/${route}/${id}`, { method: "PUT", body: status }), browser(`${url}/trips/${id}`)]);
      if (route === "trips") assert.equal(await response.json(), status);
      assert.equal(await (await browser(`${url}/trips/${id}`)).json(), status);
    }
    assert.equal((await echo("")).token, "", "the next request on the connection has a session of its own");
  });
}

test("a script that asks is given a redirect to follow", async () => {
  const { headers } = await fetch(`${url}/trips/9`, { method: "PUT", body: "a", headers: { "Freshet-Location": "?" } });
  assert.deepEqual([headers.get("Freshet-Location"), headers.get("Location")], ["/trips/9", null]);
  assert.match(headers.get("Freshet-Token") ?? "", /^f1\.0\./);
});

test("a malformed token gets status 400, and a new start", async () => {
  assert.deepEqual(await echo("no token"), { status: 400, token: "", replaces: digest("no token"), control: null });
});

test("a response that others may get names no key, and has no news of one user", async () => {
  const [keyed, note] = ["f1.0.1.1.10.dHJpcHM6NDI", "f1.65534.0.2147483648.1000000000001.LQ"];
  assert.deepEqual(await echo(`${keyed},${note}`), { status: 200, token: `f1.0.1.1.10,${note}`, replaces: digest(`${keyed},${note}`), control: null });
  assert.equal((await echo(keyed, "Cache-Control=private")).token, keyed);
  assert.equal((await echo("", "Cache-Control=public", note)).control, "no-store");
});

test("a token that the handler has set is merged", async () => {
  assert.equal((await echo("f1.0.1.1.10", "Freshet-Token=f1.1.1.1.20")).token, "f1.0.1.1.10,f1.1.1.1.20");
});

test("a long token comes as its additions and the strict part", async () => {
  const long = (shards: number) => Array.from({ length: shards }, (_, shard) => `f1.${shard}.1.1.1000`).join(",");
  const short = await echo(long(250), "", "f1.0.1.1.2000");
  assert.deepEqual([short.replaces, short.control], ["", "no-store"]);
  assert.match(short.token ?? "", /^f1\.0\.1\.1\.2000,f1\.65535\.[^,]+$/);
  // The caller's next request must fit too, so these replace its token. No part can be left out.
  assert.deepEqual(await echo(long(500)), { status: 200, token: long(500), replaces: digest(long(500)), control: null });
});

test("a user who writes and never reads has a short token that covers every write", async () => {
  const ticket = (id: number) => `f2.p.0.0.0.1.1.a.${(id * 8).toString(16)}.${id.toString(16)}`;
  await cache.session(async (user) => {
    for (let id = 1; id <= 400; id++) {
      await cache.fetch(`${url}/echo`, { headers: { Add: ticket(id) } });
      assert.ok(user.token.length <= 3072);
      const ranges = user.token.split(",").map((part) => part.split(".").slice(9).map((hex) => parseInt(hex, 16)));
      for (let write = 1; write <= id; write++) assert.ok(ranges.some(([last = 0, first = last]) => first <= write && write <= last), `write ${write} of ${id}`);
    }
  });
});

for (const [id, route] of [[20, "lost"], [21, "finished"]] as const) {
  test(`a user sees a write that a handler made in a ${route} context`, async () => {
    const browser = newSession();
    for (const status of ["a", "b", "c"]) {
      await browser(`${url}/${route}/${id}?status=${status}`, { method: "PUT" });
      assert.equal(await (await browser(`${url}/trips/${id}`)).json(), status);
    }
  });
}
