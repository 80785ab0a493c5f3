import assert from "node:assert/strict";
import { test } from "node:test";
import type { Cache } from "../src/index.js";
import { Skew } from "../src/skew.js";
import { parseChanges } from "../src/watch-wire.js";
import { Status } from "../src/wire.js";
import { pair } from "./fake.js";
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
