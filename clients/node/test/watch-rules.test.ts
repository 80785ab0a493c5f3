import assert from "node:assert/strict";
import { test } from "node:test";
import type { Cache, Update } from "../src/index.js";
import { Skew } from "../src/skew.js";
import { parseChanges } from "../src/watch-wire.js";
import { Status } from "../src/wire.js";
import { lone, pair } from "./fake.js";
import { eventually, PATIENCE_MS } from "./sandbox.js";

/** Returns what a new watch says first: its row's zone, or its error's code. */
async function first(cache: Cache): Promise<unknown> {
  for await (const update of cache.watch("t:1", { signal: AbortSignal.timeout(PATIENCE_MS) })) return update.error?.code ?? update.row?.from;
  assert.fail("it said nothing");
}

test("a watch goes to another node when the first turns it away", async (t) => {
  const { near, cache } = await pair(t);
  await eventually("the near node is watched", async () => (await first(cache)) === "near");
  near.events = [Status.Elsewhere];
  for await (const update of cache.watch("t:1")) if (!update.error) return assert.deepEqual(update.row, { from: "far" });
});

for (const events of [[], [Status.Refused], [Status.Found, Status.Refused]]) {
  test(`a running lease does not cover a watch whose events are [${events.join()}]`, async (t) => {
    const { near, far, cache } = await pair(t);
    await eventually("a lease runs", async () => (await first(cache)) !== "not_current");
    near.events = far.events = events;
    assert.equal(await first(cache), "not_current");
  });
}

test("a crowd of watches shortens the lease by the time that it takes to tell", async (t) => {
  const { near, far, cache } = await pair(t);
  await eventually("a lease runs", async () => (await first(cache)) !== "not_current");
  const crowd = new AbortController();
  t.after(() => crowd.abort());
  near.leaseMs = far.leaseMs = 150;
  const firsts = await Promise.all(Array.from({ length: 50_000 }, () => cache.watch("t:1", { signal: crowd.signal }).next()));
  assert.equal(firsts.filter(({ value }) => value?.error?.code !== "not_current").length, 0);
});

test("a lease is not taken from a node whose clock has stood still", async (t) => {
  const { near, far, cache } = await pair(t);
  await eventually("a lease runs", async () => (await first(cache)) !== "not_current");
  near.lostMs = far.lostMs = 100_000;
  assert.equal(await first(cache), "not_current");
});

test("a process's first watch knows of the time that a node has lost since its reads began", async (t) => {
  const { node, cache } = await lone(t);
  await cache.get("t:1");
  node.lostMs = 100_000;
  assert.equal(await first(cache), "not_current");
});

/** Returns the next row, or the code of an error other than a lapse. */
async function said(updates: AsyncGenerator<Update<unknown>, void>): Promise<unknown> {
  for (;;) {
    const { value } = await updates.next();
    if (value?.error?.code !== "not_current") return value?.error?.code ?? value?.row;
  }
}

/** Answers as a node does for a key of a shard that has lost all of its parts. */
function afterLoss(shard: number, token: string, text: string) {
  const kept = token.split(",").filter((part) => !part.startsWith(`f1.${shard}.`)).join(",");
  return { status: kept === token ? Status.Found : Status.Lost, token: kept, text };
}

test("a watch does not bring back the parts that other shards have lost", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = ({ key, token }) => afterLoss(Number(key.slice(2)), token, "{}");
  let row = "[0]";
  node.watched = (token) => ({ status: Status.Found, token, text: row });
  const lost = "f1.1.1.1.10,f1.2.1.1.10";
  await cache.session(async (session) => {
    const updates = cache.watch("t:0", { signal: AbortSignal.timeout(PATIENCE_MS) });
    assert.deepEqual(await said(updates), [0]);
    for (const key of ["t:1", "t:2"]) await assert.rejects(cache.get(key), { code: "write_lost" });
    node.news.push({ status: Status.Found, token: lost, text: (row = "[1]") });
    assert.deepEqual(await said(updates), [1]);
    assert.equal(session.token, "");
  }, lost);
});

test("a watch gives no row that its session has been told is lost, and does not go back untold", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = ({ token }) => afterLoss(0, token, "[1]");
  node.watched = (token) => ({ status: Status.Found, token, text: "[2]" });
  await cache.session(async () => {
    const updates = cache.watch("t:0", { signal: AbortSignal.timeout(PATIENCE_MS) });
    assert.deepEqual(await said(updates), [2]);
    await assert.rejects(cache.get("t:0"), { code: "write_lost" });
    node.watched = (token) => afterLoss(0, token, "[1]");
    node.news.push({ status: Status.Found, token: "f1.0.1.1.10", text: "[3]" });
    assert.deepEqual([await said(updates), await said(updates), await cache.get("t:0")], ["write_lost", [1], [1]]);
  }, "f1.0.1.1.10");
});

test("a watch's report covers all that its session has lost on the shard", async (t) => {
  const { node, cache } = await lone(t);
  node.reply = ({ token }) => afterLoss(0, token, "[0]");
  node.watched = () => ({ status: Status.Found, token: "f1.0.1.1.10", text: "[1]" });
  await cache.session(async (session) => {
    const updates = cache.watch("t:0", { signal: AbortSignal.timeout(PATIENCE_MS) });
    assert.deepEqual(await said(updates), [1]);
    node.news.push({ status: Status.Found, token: "f1.0.1.1.20", text: "[2]" });
    assert.deepEqual(await said(updates), [2]);
    session.add("f1.0.1.1.30,f1.1.1.1.10");
    node.watched = (token) => afterLoss(0, token, "[0]");
    node.news.push({ status: Status.Lost });
    assert.deepEqual([await said(updates), await said(updates), await cache.get("t:0")], ["write_lost", [0], [0]]);
    assert.equal(session.token, "f1.1.1.1.10");
  });
});

test("a lease ends while the machine is suspended", async (t) => {
  const { near, far, cache } = await pair(t);
  near.leaseMs = far.leaseMs = 65_000; // Longer than this test waits.
  const updates = cache.watch("t:1", { signal: AbortSignal.timeout(PATIENCE_MS) });
  t.after(() => updates.return());
  while ((await updates.next()).value?.error);
  near.frozen = far.frozen = true;
  const wallClock = Date.now;
  t.mock.method(Date, "now", () => wallClock() + 3_600_000);
  assert.equal((await updates.next()).value?.error?.code, "not_current");
});

test("the time that a node has lost comes off a lease that was proved before it woke", () => {
  const skew = new Skew();
  skew.meet(1000, 5000, 0);
  skew.sample(3000, 6000);
  assert.deepEqual([skew.left(6000, 1400), skew.left(7000, 1400)], [400, 1400]);
});

test("no changed byte makes an event reach outside its frame", () => {
  const body = Buffer.from(`7805 07000000 00 0100 02000000 ${"01".repeat(16)} 66 7b7d`.replaceAll(" ", ""), "hex");
  assert.deepEqual(parseChanges(body), { leaseMs: 1400, events: [{ id: 7, status: Status.Found, digest: Buffer.alloc(16, 1), token: "f", text: "{}" }] });
  for (let change = 0; change < body.length * 256; change++) {
    const changed = Buffer.from(body).fill(change & 255, change >> 8, (change >> 8) + 1);
    try {
      assert.deepEqual(parseChanges(changed).events.map(({ token, text }) => token.length + text.length <= 3), [true]);
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
    }
  }
});
