import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { type Cache, FreshetError } from "../src/index.js";
import { eventually, freeAddr, freshet, PUT, retried, run, Sandbox, statusOf } from "./sandbox.js";

async function sandbox(t: TestContext, ...flags: string[]): Promise<Sandbox> {
  const box = new Sandbox();
  t.after(() => box.close());
  await box.start("--shards", "1", ...flags);
  return box;
}

for (const copies of ["2", "all"]) {
  test(`with ${copies} copies, sessions see their writes while the nearest node is frozen, killed and restarted`, async (t) => {
    const box = await sandbox(t, "--nodes", "3", "--zones", "3", "--copies", copies);
    const cache = await box.connect({ zone: "z0", addrs: [box.info.nodes[0]!.addr] });
    const pool = cache.wrap(box.pool());
    let [rounds, going] = [0, true];
    const users = Promise.all(
      Array.from({ length: 8 }, (_, id) =>
        cache.session(async () => {
          for (let revision = 0; going; revision++, rounds++) {
            await pool.query(PUT, [id, String(revision)]);
            assert.equal(await statusOf(cache, id), String(revision));
          }
        }),
      ),
    ).finally(() => (going = false));
    const goOn = (until = rounds + 100) => Promise.race([users, eventually("the users go on", () => rounds > until)]);

    await goOn();
    await box.whileFrozen([0], goOn);
    await goOn();
    await box.fault("{do: node_kill, node: 0}");
    await goOn();
    await box.fault("{do: node_restart, node: 0}");
    // Only the node that has come back is left to answer.
    await box.fault("{do: node_kill, node: 1}");
    await box.fault("{do: node_kill, node: 2}");
    await goOn();
    going = false;
    await users;
  });
}

test("a write that a failover undoes is reported once", async (t) => {
  const box = await sandbox(t, "--nodes", "1", "--async", "--replicas", "1");
  const cache = await box.connect();
  const pool = cache.wrap(box.pool());
  await pool.query(PUT, [1, "kept"]);
  await box.cutOffReplica("TABLE trips");

  await cache.session(async () => {
    await pool.query(PUT, [1, "undone"]);
    await box.fault("{do: primary_crash, shard: 0, promote_after_s: 0}");
    await eventually("the new primary is served", async () => (await cache.session(() => statusOf(cache, 1))) === "kept");
    await assert.rejects(statusOf(cache, 1), { code: "write_lost", retryable: false });
    assert.equal(await statusOf(cache, 1), "kept");
  });
});

test("a node is read with TLS and a password, and not without", async (t) => {
  const box = await sandbox(t, "--nodes", "0", "--replicas", "0");
  const [cert, key, config] = ["node.crt", "node.key", "node.yaml"].map((name) => join(box.dir, name)) as [string, string, string];
  await run("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=node", "-addext", "subjectAltName=IP:127.0.0.1", "-out", cert, "-keyout", key]);
  const [listen, password] = [await freeAddr(), "a reader's secret, with é"];
  const settings = { listen, http: await freeAddr(), peer: await freeAddr(), auth: { read: password, admin: "an operator's long secret" }, tls: { cert, key, ca: cert } };
  const members = box.info.shards[0]?.members.map(({ name, tier_url }) => ({ name, url: tier_url }));
  const tables = ["trips", "samples", { name: "stops", by: ["trip"], order: ["number"], max_rows: 8 }];
  writeFileSync(config, JSON.stringify({ ...settings, acks: "primary", interlock: "off", tables, shards: [{ members }] }));
  box.spawn(freshet, "node", "--config", config);

  const options = { addrs: [listen], password, tls: { ca: readFileSync(cert) } };
  let cache: Cache | undefined;
  await eventually("the node listens", async () => {
    cache = await box.connect(options).catch((error: FreshetError) => (error.retryable ? undefined : Promise.reject(error)));
    return cache;
  });
  const long = "x".repeat(1 << 20);
  await box.pool().query(PUT, [1, long]);
  assert.ok((await retried(() => cache!.get("trips:1", { strict: true })))?.status === long);
  await assert.rejects(box.connect({ ...options, password: "wrong" }), { code: "invalid", message: /WRONGPASS/ });
  await assert.rejects(box.connect({ ...options, tls: true }), { message: /self-signed/ });
  await assert.rejects(box.connect({ ...options, tls: false }), (error) => error instanceof FreshetError && error.message.includes("TLS"));
});
