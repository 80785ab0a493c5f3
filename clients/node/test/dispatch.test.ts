import assert from "node:assert/strict";
import net from "node:net";
import { test } from "node:test";
import { connect } from "../src/index.js";
import { Mode, Status } from "../src/wire.js";
import { FakeNode, pair } from "./fake.js";
import { eventually, PATIENCE_MS } from "./sandbox.js";

const troubles: Record<string, (node: FakeNode) => void> = {
  "is frozen": (node) => (node.frozen = true),
  "holds it": (node) => (node.reply = () => "hold"),
  "refuses it": (node) => (node.reply = () => ({ status: Status.Refused, text: "no proof" })),
  "has given up its slot": (node) => (node.reply = () => ({ status: Status.Elsewhere })),
  "dies with it": (node) => (node.reply = () => (node.hangUp(), "hold")),
};
for (const [name, trouble] of Object.entries(troubles)) {
  test(`a read goes to another node when the first ${name}`, async (t) => {
    const { near, cache } = await pair(t);
    trouble(near);
    assert.deepEqual(await cache.get("t:1"), { from: "far" });
  });
}

test("only a background cache marks its reads", async (t) => {
  for (const background of [false, true]) {
    const node = await new FakeNode("near").start(t);
    const cache = await connect({ addrs: [node.addr], timeoutMs: PATIENCE_MS, background });
    t.after(() => cache.close());
    await cache.getMany(["t:1", "t:2"]);
    assert.deepEqual(node.asked[0], { mode: Mode.Bounded, key: "t:1", token: "" });
    assert.equal(node.lastWasBackground, background);
  }
});

test("new reads avoid a frozen node", async (t) => {
  const { near, far, cache } = await pair(t);
  near.frozen = true;
  await cache.getMany(["t:1", "t:2"]);
  far.asked.length = 0;
  const writes = t.mock.method(net.Socket.prototype, "write");
  await Promise.all(Array.from({ length: 100 }, (_, id) => cache.get(`t:${id}`)));
  const gets = writes.mock.calls.filter((call) => String(call.arguments[0]).includes("t:"));
  // The fake nodes write in this process too, and the bytes of their clocks can spell anything.
  const asked = gets.map((call) => `127.0.0.1:${(call.this as net.Socket).remotePort}`).filter((addr) => [near.addr, far.addr].includes(addr));
  assert.deepEqual(asked, [far.addr], "they share one write, too");
  assert.equal(far.asked.length, 100);
  assert.deepEqual([...near.sockets].map(({ destroyed }) => destroyed), [false], "that must not wait for a hang-up");
});

test("after a lone read, a crowd takes at most one more write, and the next crowd or a multi-get none", async (t) => {
  const node = await new FakeNode("near").start(t);
  const cache = await connect({ addrs: [node.addr], timeoutMs: PATIENCE_MS });
  t.after(() => cache.close());
  const keys = Array.from({ length: 100 }, (_, id) => `crowd:${id}`);
  const writes = t.mock.method(net.Socket.prototype, "write");
  const writesFor = async (read: () => Promise<unknown>) => {
    writes.mock.resetCalls();
    await read();
    return writes.mock.calls.filter((call) => String(call.arguments[0]).includes("crowd:")).length;
  };
  const crowd = () => Promise.all(keys.map((key) => cache.get(key)));
  await cache.get("t:1");
  assert.equal(await writesFor(() => cache.getMany(keys)), 1);
  await cache.get("t:1");
  assert.ok((await writesFor(crowd)) <= 2);
  assert.equal(await writesFor(crowd), 1);
});

test("a slow node gets only pings, until it is prompt again", async (t) => {
  const { near, cache } = await pair(t);
  [near.delayMs, near.asked.length] = [250, 0];
  await eventually("it has been late often", async () => (await cache.get("t:1")) && near.delays >= 10);
  assert.ok(near.asked.length < 5, `it was asked ${near.asked.length} times`);
  near.delayMs = 0;
  await eventually("it is read again", async () => (await cache.get("t:1"))?.from === "near");
});

test("a refusal has its reason, and is asked of each node once", async (t) => {
  const { near, far, cache } = await pair(t);
  near.reply = far.reply = () => ({ status: Status.Refused, text: "shard 3 is at its limit" });
  await assert.rejects(cache.get("t:2"), { name: "FreshetError", code: "refused", retryable: true, key: "t:2", reason: "shard 3 is at its limit" });
  for (const { asked } of [near, far]) assert.ok(asked.filter(({ key }) => key === "t:2").length <= 1);
});

test("a read ends at its deadline, or when the cache is closed", async (t) => {
  const { near, far, cache } = await pair(t);
  near.frozen = far.frozen = true;
  await assert.rejects(cache.get("t:1", { timeoutMs: 20 }), { code: "unavailable", retryable: true });
  const waiting = cache.get("t:1");
  cache.close();
  await assert.rejects(waiting, { code: "closed", retryable: false });
  await assert.rejects(cache.get("t:1"), { code: "closed" });
});

test("an answer is not taken from a node whose clock has stood still", async (t) => {
  const { near, cache } = await pair(t);
  near.lostMs = 100_000;
  near.reply = () => ({ status: Status.Found, text: '{"from":"the past"}', freshMs: 0 });
  assert.deepEqual(await cache.get("t:1"), { from: "far" });
});

test("another key's refusal does not hide a lost write", async (t) => {
  const { near, far, cache } = await pair(t);
  near.reply = far.reply = ({ key }) => ({ status: key === "t:lost" ? Status.Lost : Status.Invalid });
  await cache.session(async (session) => {
    session.add("f1.0.1.1.1");
    await assert.rejects(cache.getMany(["x".repeat(2000), "t:lost"]), { code: "write_lost", retryable: false });
    assert.equal(session.token, "");
  });
});

test("a strict read and a session's read say so", async (t) => {
  const { near, far, cache } = await pair(t);
  await cache.get("t:strict", { strict: true });
  await cache.session(() => cache.get("t:own"), "f1.0.1.1.1");
  const asked = (wanted: string) => [...near.asked, ...far.asked].find(({ key }) => key === wanted);
  assert.equal(asked("t:strict")?.mode, Mode.Strict);
  assert.deepEqual(asked("t:own"), { mode: Mode.Session, key: "t:own", token: "f1.0.1.1.1" });
});

test("an address that passes to another cluster is not read from", async (t) => {
  const node = await new FakeNode("a").start(t);
  const cache = await connect({ addrs: [node.addr] });
  t.after(() => cache.close());
  node.cluster = "2";
  node.hangUp();
  await eventually("the stranger is named", async () => /another cluster/.test(await cache.get("t:1", { timeoutMs: 50 }).then(() => assert.fail("it was read"), String)));
});

test("connecting says what is wrong", async (t) => {
  await assert.rejects(connect({ addrs: ["redis://127.0.0.1"] }), { code: "invalid", message: /host:port/ });
  const node = await new FakeNode("a").start(t);
  await assert.rejects(connect({ addrs: [node.addr], timeoutMs: NaN }), { code: "invalid", message: /timeoutMs/ });
  const old = net.createServer((socket) => socket.resume().end("-NOPROTO this node speaks version 1\r\n"));
  await new Promise<void>((listening) => old.listen(0, "127.0.0.1", listening));
  t.after(() => old.close());
  await assert.rejects(connect({ addrs: [`127.0.0.1:${(old.address() as net.AddressInfo).port}`] }), { code: "invalid", message: /upgrade the nodes/ });
});
