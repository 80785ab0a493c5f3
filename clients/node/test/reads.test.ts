import assert from "node:assert/strict";
import { cpSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type pg from "pg";
import { type Cache, key } from "../src/index.js";
import { eventually, path, PUT, retried, run, Sandbox, statusOf } from "./sandbox.js";

const box = new Sandbox();
let cache: Cache;
let shards: pg.Pool[];
before(async () => {
  await box.start("--shards", "2", "--nodes", "3", "--copies", "2", "--zones", "3");
  cache = await box.connect({ addrs: [box.info.nodes[0]!.addr.replace("127.0.0.1", "localhost")], zone: "z1" });
  shards = [0, 1].map((shard) => cache.wrap(box.pool({ connectionString: box.dsn(shard) })));
});
after(() => box.close());

const put = async (id: number, status: string) => shards[await retried(() => cache.shardOf(`trips:${id}`))]!.query(PUT, [id, status]);
const ids = Array.from({ length: 200 }, (_, id) => id);

test("values arrive exactly", () =>
  cache.session(async () => {
    const id = 2n ** 62n + 2n;
    await shards[0]!.query(
      `INSERT INTO samples VALUES ($1, '{1, -9007199254740993}', 12345678901234567890.10, 1e300, '2024-02-29 10:00:00.123456+00', 'AAEC 🚕',
        '\\x0001ff', '{{"\\\\x02", NULL}}', ('AAEC', '\\x03'), '{"big": 123456789012345678901234567890, "text": "AAEC"}')`,
      [id],
    );
    assert.deepEqual(await retried(() => cache.get(key("samples", id))), {
      id,
      counts: [1, -9007199254740993n],
      fare: "12345678901234567890.10",
      ratio: 1e300,
      at: "2024-02-29T10:00:00.123456Z",
      note: "AAEC 🚕",
      photo: Buffer.of(0, 1, 255),
      photos: [[Buffer.of(2), null]],
      stamp: { name: "AAEC", seal: Buffer.of(3) },
      extra: { big: 123456789012345678901234567890n, text: "AAEC" },
    });
  }));

test("a large row, a list and an absent row are read", () =>
  cache.session(async () => {
    const long = "é".repeat(1_500_000);
    await put(1001, long);
    await shards[1]!.query("INSERT INTO stops VALUES (7, 2), (7, 1)");
    assert.ok((await statusOf(cache, 1001)) === long);
    assert.deepEqual(await retried(() => cache.getList("stops:7")), [{ trip: 7, number: 1 }, { trip: 7, number: 2 }]);
    assert.deepEqual(await retried(() => cache.getList("stops:8")), []);
    assert.equal(await retried(() => cache.get("trips:-1")), null);
    await assert.rejects(retried(() => cache.getList("trips:-1")), { code: "invalid" });
  }));

test("a wrong key is an error that says why, also in a session", async () => {
  await assert.rejects(cache.get("trips:042"), { code: "invalid", retryable: false, message: /trips:42/ });
  await assert.rejects(cache.session(() => cache.getMany(["trips:1", "tirps:1"]), "f1.0.1.1.1"), { code: "invalid", key: "tirps:1" });
  await assert.rejects(cache.shardOf("trips:x"), { code: "invalid" });
  await assert.rejects(cache.get(42 as unknown as string), { code: "invalid" });
  await assert.rejects(cache.getMany("trips:1" as unknown as string[]), { code: "invalid", message: /array of keys/ });
});

test("a session of many writes stays short, and its multi-get has them all", async () => {
  const token = await cache.session(async (session) => {
    for (const id of ids) await put(id, `many ${id}`);
    await eventually("the token is short", () => session.token.length < 2048);
    return session.token;
  });
  await cache.session(async (session) => {
    const rows = await retried(() => cache.getMany([...ids, -1].map((id) => `trips:${id}`)));
    assert.deepEqual(rows, [...ids.map((id) => ({ id, status: `many ${id}` })), null]);
    assert.ok(session.token.length < 2048);
    await eventually("the token is empty again", async () => (await statusOf(cache, 1)) && session.token === "");
  }, token);
});

test("a token that the nodes cannot read does not fail the session", async () => {
  await put(2000, "before");
  await cache.session(async (session) => {
    assert.equal(await statusOf(cache, 2000), "before");
    await eventually("the strict part is gone", async () => (await statusOf(cache, 2000)) && session.token === "");
  }, "f1.nonsense");
  await assert.rejects(cache.session(() => 0, "no token"), { code: "invalid" });
});

test("a strict read has anyone's write", async () => {
  const end = await box.delayStream();
  for (const status of ["a", "b", "c"]) {
    await put(3000, status);
    assert.equal((await retried(() => cache.get("trips:3000", { strict: true })))?.status, status);
  }
  await end();
});

test("the packed package runs the example outside the checkout", async () => {
  const dir = join(box.dir, "example");
  for (const file of ["main.ts", "package.json"]) cpSync(path(`../../../examples/typescript/${file}`), join(dir, file));
  await run("npm", ["pack", "--silent", "--pack-destination", dir], { cwd: path("..") });
  const packed = readdirSync(dir).find((name) => name.endsWith(".tgz"));
  writeFileSync(join(dir, "package.json"), readFileSync(join(dir, "package.json"), "utf8").replace(/file:[^"]*/, `file:${packed}`));
  await run("npm", ["install", "--prefer-offline", "--no-audit", "--no-fund"], { cwd: dir });
  const { stdout } = await run("npm", ["--silent", "start", box.infoFile], { cwd: dir });
  assert.equal(stdout, ["requested", "riding", "done"].map((status) => `wrote ${status}, read ${status} of trip 1792000031379712217\n`).join(""));
});
