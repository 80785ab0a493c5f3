import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type pg from "pg";
import type { Cache, Row } from "../src/index.js";
import { eventually, retried, Sandbox } from "./sandbox.js";

const box = new Sandbox();
let cache: Cache;
let pool: pg.Pool;
const keys = Array.from({ length: 8 }, (_, id) => `trips:${id}`);
const BUMP = "UPDATE trips SET status = status::int + 1 RETURNING status";
const revisionOf = (row: Row | null) => Number(row?.status);

before(async () => {
  await box.start("--shards", "1", "--nodes", "3", "--copies", "2", "--zones", "3");
  cache = await box.connect({ zone: "z0" });
  pool = cache.wrap(box.pool());
  await pool.query("INSERT INTO trips SELECT generate_series(0, 7), '0'");
  await retried(() => cache.getMany(keys, { strict: true }));
});
after(() => box.close());

test("a snapshot has rows, lists, absent rows and bytes, in the order asked", () =>
  cache.session(async () => {
    await pool.query("INSERT INTO samples (id, photo) VALUES (1, '\\x00ff'); INSERT INTO stops VALUES (1, 2)");
    const [absent, sample, stops, again] = await retried(() => cache.getSnapshot(["trips:99", "samples:1", "stops:1", "trips:99"]));
    assert.deepEqual([absent, sample?.photo, stops, again], [null, Buffer.of(0, 255), [{ trip: 1, number: 2 }], null]);
    assert.deepEqual(await retried(() => cache.getSnapshot(["trips:99"])), [null]);
    assert.deepEqual(await cache.getSnapshot([]), []);
  }));

test("a wrong snapshot or causal read is an error that says why", async () => {
  await assert.rejects(retried(() => cache.getSnapshot(["trips:1", "nowhere:1"])), { code: "invalid", key: undefined, message: /nowhere/ });
  await assert.rejects(cache.getSnapshot(["trips:1", ""]), { code: "invalid" });
  await assert.rejects(cache.getSnapshot(["trips:1\0trips:2"]), { code: "invalid", message: /NUL/ });
  await assert.rejects(cache.getSnapshot(Array<string>(9000).fill("trips:1")), { code: "invalid", message: /together/ });
  await assert.rejects(cache.get("trips:1", { causal: true }), { code: "invalid", message: /needs a session/ });
});

test("under a late stream, a snapshot has the session's write, and a causal read has what another has seen", async (t) => {
  t.after(await box.delayStream());
  await cache.session(async () => {
    const written = Number((await pool.query<Row>(BUMP)).rows[0]?.status);
    assert.deepEqual((await retried(() => cache.getSnapshot(keys))).map(revisionOf), keys.map(() => written));
  });
  // A row that no node has yet is read from the database, ahead of the stream.
  await pool.query(`INSERT INTO samples (id) VALUES (2); ${BUMP}`);
  const written = Number((await pool.query<Row>("TABLE trips")).rows[0]?.status);
  await cache.session(async () => {
    await eventually("the transaction is seen", () => retried(() => cache.get("samples:2", { causal: true })));
    for (const key of keys) assert.equal(revisionOf(await retried(() => cache.get(key, { causal: true }))), written);
  });
});

test("no snapshot is torn, and no causal read goes back, while the nearest node is frozen and killed", async () => {
  let [newest, going] = [0, true];
  const write = async () => {
    while (going) await pool.query(BUMP);
  };
  const read = async () => {
    for (let seen = 0; going; newest = Math.max(newest, seen)) {
      const revisions = (await retried(() => cache.getSnapshot(keys))).map(revisionOf);
      assert.equal(new Set(revisions).size, 1, `torn: ${revisions.join()}`);
      for (const key of keys) revisions.push(revisionOf(await retried(() => cache.get(key, { causal: true }))));
      for (const revision of revisions) {
        assert.ok(revision >= seen, `${revision} came after ${seen}`);
        seen = revision;
      }
    }
  };
  const users = Promise.all([write(), cache.session(read), cache.session(read)]).finally(() => (going = false));
  const goOn = (until = newest + 200) => Promise.race([users, eventually("the readers go on", () => newest > until || !going)]);

  await goOn();
  await box.whileFrozen([0], goOn);
  await goOn();
  await box.fault("{do: node_kill, node: 0}");
  await goOn();
  going = false;
  await users;
});
