import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type pg from "pg";
import type { Cache, Row, Update } from "../src/index.js";
import { eventually, PATIENCE_MS, PUT, Sandbox, statusOf } from "./sandbox.js";

const box = new Sandbox();
let cache: Cache;
let pool: pg.Pool;
before(async () => {
  await box.start("--shards", "1", "--nodes", "3", "--copies", "2", "--zones", "3", "--async", "--replicas", "1");
  cache = await box.connect({ zone: "z0" });
  pool = cache.wrap(box.pool());
});
after(() => box.close());

type Updates = AsyncGenerator<Update<Row>, void>;
const watch = (key: string): Updates => cache.watch(key, { signal: AbortSignal.timeout(PATIENCE_MS) });

/** Returns the next update. It passes over a lapse, which a crowded machine can cause at any time. */
async function next(updates: Updates): Promise<Update<Row>> {
  for (;;) {
    const { value } = await updates.next();
    assert.ok(value, "the watch has ended");
    if (value.error?.code !== "not_current") return value;
  }
}

/** Follows trips whose status is a revision, and keeps what each watch last said. */
function follow(t: TestContext, ids: number[]) {
  const stop = new AbortController();
  const said = new Map<number, number | string>();
  const ended = Promise.all(
    ids.map(async (id) => {
      let seen = 0;
      for await (const update of cache.watch(`trips:${id}`, { signal: stop.signal })) {
        if (!update.error) {
          assert.equal(update.row?.id, id);
          assert.ok(Number(update.row.status) >= seen, `trip ${id} went back`);
          seen = Number(update.row.status);
        }
        said.set(id, update.error?.code ?? seen);
      }
    }),
  );
  t.after(() => (stop.abort(), ended));
  return (wanted: number | string) => Promise.race([ended, eventually(`all say ${wanted}`, () => ids.every((id) => said.get(id) === wanted))]);
}

test("a watch gives the row now and after each change, with its bytes, until its loop is left", async () => {
  const updates = watch("samples:1");
  assert.equal((await next(updates)).row, null);
  await pool.query("INSERT INTO samples (id, photo) VALUES (1, '\\x00ff')");
  await eventually("the row comes", async () => Buffer.of(0, 255).equals(((await next(updates)).row?.photo ?? Buffer.of()) as Buffer));
  await pool.query("DELETE FROM samples");
  await eventually("the row goes", async () => (await next(updates)).row === null);
  assert.deepEqual(await updates.return(), { done: true, value: undefined });
});

test("a wrong key, an abort and a closed cache each end a watch", async () => {
  await assert.rejects(next(watch("nowhere:1")), { code: "invalid", key: "nowhere:1" });
  const [other, stop] = [await box.connect(), new AbortController()];
  const [aborted, closed] = [other.watch("trips:1", { signal: stop.signal }), other.watch("trips:1")];
  await Promise.all([next(aborted), next(closed)]);
  const waiting = [next(aborted), next(closed)] as const;
  stop.abort();
  await assert.rejects(waiting[0], { message: "the watch has ended" });
  other.close();
  await assert.rejects(waiting[1], { code: "closed" });
  assert.throws(() => other.watch("trips:1"), { code: "closed" });
});

test("under a late stream, a watch begins from its session's write, and gives the session what it has seen", async (t) => {
  await pool.query(PUT, [2, "old"]);
  await eventually("the row is cached", async () => (await statusOf(cache, 2)) === "old");
  t.after(await box.delayStream());
  await cache.session(async () => {
    await pool.query(PUT, [2, "own"]);
    assert.equal((await next(watch("trips:2"))).row?.status, "own");
  });
  // A row that no node has yet is read from the database, ahead of the stream. Only a stall of seconds lets its token expire.
  let id = 10;
  await eventually("a session gets a token", async () => {
    await pool.query(PUT, [++id, "another's"]);
    return cache.session(async (session) => (await next(watch(`trips:${id}`))).row && session.token);
  });
});

test("a watch reports a write that a failover undoes, and goes on with the row that survived", async () => {
  await pool.query(PUT, [4, "kept"]);
  await box.cutOffReplica("SELECT FROM trips WHERE id = 4");
  await cache.session(async () => {
    await pool.query(PUT, [4, "undone"]);
    const updates = watch("trips:4");
    assert.equal((await next(updates)).row?.status, "undone");
    await box.fault("{do: primary_crash, shard: 0, promote_after_s: 0}");
    let update: Update<Row>;
    while (!(update = await next(updates)).error) assert.equal(update.row?.status, "undone");
    assert.throws(() => update.row, { code: "write_lost" });
    assert.equal((await next(updates)).row?.status, "kept");
  });
});

test("watches leave a frozen and a killed node, and say so while no node answers", async (t) => {
  const db = box.pool();
  const ids = Array.from({ length: 3000 }, (_, i) => 1000 + i); // They do not fit in one call.
  const token = (await db.query<{ token: string }>("WITH rows AS (INSERT INTO trips SELECT unnest($1::int[]), '0') SELECT freshet.ticket() AS token", [ids])).rows[0]?.token;
  const allSay = await cache.session(() => follow(t, ids), token);
  const write = (revision: number) => db.query("UPDATE trips SET status = $1 WHERE id >= 1000", [revision]).then(() => allSay(revision));
  await allSay(0);
  await box.whileFrozen([0], () => write(1));
  await box.whileFrozen([0, 1, 2], () => allSay("not_current"));
  await allSay(1);
  await box.fault("{do: node_kill, node: 0}");
  await write(2);
});
