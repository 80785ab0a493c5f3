import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { chmodSync, existsSync, writeFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { after, before, test } from "node:test";
import { PrismaPg } from "@prisma/adapter-pg";
import pg from "pg";
import Cursor from "pg-cursor";
import type { Cache, Session } from "../src/index.js";
import { PrismaClient } from "./prisma/client/client.js";
import { eventually, PUT, Sandbox, statusOf } from "./sandbox.js";

const box = new Sandbox();
let cache: Cache;
let pool: pg.Pool;
let plain: pg.Pool;
let prisma: PrismaClient;
before(async () => {
  await box.start("--shards", "1", "--nodes", "2");
  cache = await box.connect();
  [pool, plain] = [cache.wrap(box.pool({ max: 2 })), box.pool()];
  prisma = new PrismaClient({ adapter: new PrismaPg(cache.wrap(box.pool({ max: 2 }))), transactionOptions: { maxWait: 60_000, timeout: 60_000 } });
  await box.delayStream();
});
after(() => box.close());

const STRICT = /^f1\.65535\.[^,]*$/;
const TOKEN = /^f1\.0\.[^,]*$/;
const TICKET = /^f2\.p\.0\.[^,]*$/;
const REAL = /^(f1|f2\.p)\.0\.[^,]*$/;
const outside = AsyncLocalStorage.snapshot();
let lastId = 0;

/** Returns a trip that the nodes have cached, so that a read with no token would miss its next write. */
async function cachedTrip(): Promise<number> {
  const id = ++lastId;
  await plain.query(PUT, [id, "old"]);
  await eventually("the trip is cached", async () => (await cache.get(`trips:${id}`, { strict: true }).catch(() => null))?.status === "old");
  return id;
}

async function seesItsWrite(token: RegExp, write: (id: number) => Promise<unknown>): Promise<void> {
  const id = await cachedTrip();
  await cache.session(async (session) => {
    await write(id);
    assert.match(session.token, token);
    assert.equal(await statusOf(cache, id), "new");
  });
}

async function onClient(...statements: string[]): Promise<void> {
  const client = await pool.connect();
  try {
    for (const statement of statements) await client.query(statement);
  } finally {
    client.release();
  }
}

const update = (id: number) => `UPDATE trips SET status = 'new' WHERE id = ${id}`;
const viaPrisma = (id: number) => ({ where: { id }, data: { status: "new" } });

const withTokens: Record<string, (id: number) => Promise<unknown>> = {
  "a statement with parameters": (id) => pool.query(PUT, [id, "new"]),
  "a named statement": (id) => pool.query(Object.freeze({ name: "put", text: PUT, values: [id, "new"] })),
  "a callback": (id) => new Promise((done) => pool.query(update(id), done)),
  "a function": (id) => pool.query("SELECT put($1, 'new')", [id]),
  "a WITH": (id) => pool.query(`WITH t AS (${update(id)} RETURNING id) SELECT * FROM t`),
  "a script": (id) => pool.query(`BEGIN; ${update(id)}; COMMIT; SELECT 1`),
  "a transaction that is too weak for a ticket": (id) => onClient("BEGIN", "SET LOCAL synchronous_commit = off", update(id), "COMMIT"),
  "a transaction whose role may not take tickets": async (id) => {
    await plain.query("CREATE ROLE ticketless; GRANT ALL ON trips TO ticketless; REVOKE EXECUTE ON FUNCTION freshet.try_ticket FROM PUBLIC");
    await onClient("BEGIN", "SET LOCAL ROLE ticketless", update(id), "COMMIT");
  },
  "a transaction whose ticket times out": async (id) => {
    const obstacle = await plain.connect();
    await obstacle.query("BEGIN; ALTER SEQUENCE freshet.ticketed CACHE 1");
    await onClient("BEGIN", update(id), "SET LOCAL statement_timeout = '1s'", "COMMIT");
    await obstacle.query("ROLLBACK");
    obstacle.release();
  },
  "a transaction while tickets are off": async (id) => {
    await plain.query("SELECT freshet.switch_tickets(false)");
    await onClient("BEGIN", update(id), "COMMIT");
    await plain.query("SELECT freshet.switch_tickets(true)");
  },
  "synchronous_commit = off": (id) => cache.wrap(box.pool({ options: "-c synchronous_commit=off" })).query(update(id)),
  "Prisma's update": (id) => prisma.trip.update(viaPrisma(id)),
};
for (const [name, write] of Object.entries(withTokens)) test(`a session sees its write through ${name}`, () => seesItsWrite(TOKEN, write));

const withTickets: Record<string, (id: number) => Promise<unknown>> = {
  "a transaction": (id) => onClient("BEGIN", update(id), "SAVEPOINT a", "ROLLBACK TO a", "END"),
  "Prisma's batch": (id) => prisma.$transaction([prisma.trip.update(viaPrisma(id)), prisma.trip.count()]),
  "Prisma's interactive transaction": (id) => prisma.$transaction((tx) => tx.trip.update(viaPrisma(id))),
  "a COMMIT that has statements queued behind it": async (id) => {
    const client = await pool.connect();
    for (const sql of ["BEGIN", update(id)]) await client.query(sql);
    const results = await Promise.all(["COMMIT", "BEGIN", "SELECT 1", "ROLLBACK"].map((sql) => client.query(sql)));
    assert.deepEqual(results.map(({ command }) => command), ["COMMIT", "BEGIN", "SELECT", "ROLLBACK"]);
    client.release();
  },
};
for (const [name, write] of Object.entries(withTickets)) test(`a session has a ticket after ${name}`, () => seesItsWrite(TICKET, write));

/** Runs a statement while the replicas are held back, and cancels the wait for them. */
async function withWaitCancelled(client: pg.PoolClient, sql: string): Promise<pg.QueryResult> {
  const senders = (await plain.query<{ pid: number }>("SELECT pid FROM pg_stat_replication WHERE sync_state <> 'async'")).rows;
  const { processID } = client as unknown as { processID: number };
  const cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = $1";
  for (const { pid } of senders) process.kill(pid, "SIGSTOP");
  try {
    const result = client.query(sql);
    await eventually("the commit waits", async () => (await plain.query(cancel, [processID])).rowCount === 1);
    return await result;
  } finally {
    for (const { pid } of senders) process.kill(pid, "SIGCONT");
  }
}

test("a commit whose wait for a replica is cancelled gets no ticket", async () => {
  const reasons: Error[] = [];
  const hasty = await box.connect({ timeoutMs: 100, onNoToken: (reason) => reasons.push(reason) });
  const client = await hasty.wrap(box.pool()).connect();
  await hasty.session(async (session) => {
    for (const sql of ["BEGIN", "SET LOCAL client_min_messages = error", "INSERT INTO uncached DEFAULT VALUES", "SELECT freshet.prepare_watch()"]) await client.query(sql);
    assert.equal((await withWaitCancelled(client, "COMMIT")).command, "COMMIT");
    assert.match(session.token, STRICT);
  });
  client.release();
  await eventually("the application is told", () => reasons.length === 1);
});

test("a token whose own wait for a replica is cancelled is not used", async () => {
  // On PostgreSQL 16, freshet.token waits for its record only in the commit, as this stand-in does on any release.
  const url = Object.assign(new URL(box.dsn()), { pathname: "/sixteen" });
  await plain.query("CREATE DATABASE sixteen");
  const reasons: Error[] = [];
  const client = await (await box.connect({ onNoToken: (reason) => reasons.push(reason) })).wrap(box.pool({ connectionString: url.href })).connect();
  try {
    await client.query(`CREATE SCHEMA freshet; CREATE TABLE records (token text);
      CREATE FUNCTION freshet.token() RETURNS text LANGUAGE sql AS $$ INSERT INTO records VALUES ('f1.0.1.1.1') RETURNING token $$`);
    await cache.session(async (session) => {
      assert.equal((await withWaitCancelled(client, "DELETE FROM records WHERE false")).command, "DELETE");
      assert.match(session.token, STRICT);
    });
    await eventually("the application is told", () => reasons.length === 1);
    await cache.session(async (session) => {
      await client.query("DELETE FROM records");
      assert.equal(session.token, "f1.0.1.1.1");
    });
  } finally {
    client.release();
  }
});

const withoutTokens: Record<string, (id: number) => Promise<unknown>> = {
  "a procedure that commits and then fails": (id) => assert.rejects(pool.query(`CALL put_and_fail(${id}, 'new')`), /too late/),
  "a role that may not take tokens": async (id) => {
    await plain.query("CREATE ROLE writer; GRANT ALL ON trips TO writer; REVOKE EXECUTE ON FUNCTION freshet.token FROM PUBLIC");
    await cache.wrap(box.pool({ options: "-c role=writer" })).query(update(id));
  },
};
const withLateTokens: Record<string, (id: number) => Promise<unknown>> = {
  "COMMIT AND CHAIN": (id) => onClient("BEGIN", update(id), "COMMIT AND CHAIN", "SELECT 1", "ROLLBACK"),
  "a statement that has a transaction queued behind it": async (id) => {
    const client = await pool.connect();
    await Promise.all([client.query(update(id)), client.query("BEGIN; INSERT INTO uncached DEFAULT VALUES")]);
    await client.query("SELECT 1; SAVEPOINT a"); // This fails if the transaction has.
    await client.query("ROLLBACK");
    client.release();
  },
  "a cursor": async (id) => {
    const client = await pool.connect();
    const cursor = client.query(new Cursor(`${update(id)} RETURNING status`));
    assert.deepEqual(await cursor.read(10), [{ status: "new" }]);
    await cursor.close();
    await client.query("SELECT 1");
    client.release();
  },
};
for (const [name, write] of Object.entries(withoutTokens)) test(`a session reads strictly after ${name}`, () => seesItsWrite(STRICT, write));
for (const [name, write] of Object.entries(withLateTokens)) {
  test(`a session reads strictly, and has a token by which it would hear of a loss, after ${name}`, () => seesItsWrite(/^f1\.65535\.[^,]*,f1\.0\.[^,]*$/, write));
}

test("a session sees a write that a queue ran in another open session", async () => {
  let finish = (): unknown => undefined;
  const strangers = await new Promise<typeof outside>((opened) => void cache.session(() => new Promise((done) => (opened(AsyncLocalStorage.snapshot()), (finish = () => done(0))))));
  await seesItsWrite(STRICT, (id) => strangers(() => pool.query(update(id))).then()).finally(finish);
});

test("a session sees a write that a queue ran in no session or a finished one, though its result wakes nobody", async () => {
  for (const context of [outside, await cache.session(() => AsyncLocalStorage.snapshot())]) {
    for (const write of [(id: number) => pool.query(update(id)), (id: number) => prisma.trip.update(viaPrisma(id))]) {
      await seesItsWrite(STRICT, (id) => context(async () => (await write(id), pool.query("SELECT 1"))));
    }
  }
});

test("a session sees a write that a view makes", { todo: "journal/bugs/uescape-call.md" }, async () => {
  const id = await cachedTrip();
  await plain.query(`CREATE VIEW writing AS SELECT put(${id}, 'new')::text`);
  assert.notEqual(await cache.session(async (session) => (await pool.query("SELECT * FROM writing"), session.token)), "");
});

for (const [name, fault] of Object.entries({ dies: (stream: { destroy(): void }) => stream.destroy(), hangs: (stream: { pause(): void }) => stream.pause() })) {
  test(`a write succeeds though its connection ${name} before the token comes`, async () => {
    const reasons: Error[] = [];
    const hasty = await box.connect({ timeoutMs: 100, onNoToken: (reason) => reasons.push(reason) });
    const failing = hasty.wrap(box.pool({ max: 1 }));
    failing.once("acquire", (client) => {
      const { connection } = client as unknown as pg.Client;
      connection.once("readyForQuery", () => fault(connection.stream));
      box.defer(() => connection.stream.destroy());
    });
    await seesItsWrite(STRICT, async (id) => assert.equal((await failing.query(update(id))).rowCount, 1));
    if (name === "hangs") assert.equal(failing.totalCount, 0, "the next statement must not get that connection");
    await eventually("the application is told", () => reasons.length === 1);
  });
}

const pgbouncer = [...(process.env.PATH ?? "").split(delimiter), "/usr/sbin"].map((dir) => join(dir, "pgbouncer")).find(existsSync);
test("a session has a token and reads strictly behind PgBouncer in transaction mode", { skip: !pgbouncer && !process.env.CI && "pgbouncer is not installed" }, async () => {
  const { hostname, port, username, password, pathname } = new URL(box.dsn());
  const [file, database] = [join(box.dir, "pgbouncer.ini"), pathname.slice(1)];
  chmodSync(box.dir, 0o777); // PgBouncer will not run as root.
  writeFileSync(file, `[databases]\n${database} = host=${hostname} port=${port} user=${username} password=${password}\n[pgbouncer]\npool_mode = transaction\nauth_type = any\nunix_socket_dir = ${box.dir}\n`);
  box.spawn(pgbouncer ?? "pgbouncer", ...(process.getuid?.() === 0 ? ["-u", "nobody"] : []), file);
  const pooled = cache.wrap(box.pool({ connectionString: undefined, host: box.dir, port: 6432, user: username, database }));
  await eventually("PgBouncer answers", () => pooled.query("SELECT 1").catch(() => false));
  const both = /^f1\.0\.[^,]*,f1\.65535\.[^,]*$/;
  await seesItsWrite(both, (id) => pooled.query(`SET synchronous_commit = off; ${update(id)}`));
  await seesItsWrite(both, (id) => pooled.query(`RESET synchronous_commit; ${update(id)}`));
  await seesItsWrite(TICKET, async (id) => {
    const client = await pooled.connect();
    for (const sql of ["BEGIN", update(id), "COMMIT"]) await client.query(sql);
    client.release();
  });
});

test("statements give the same results and errors as without the wrapper", async () => {
  const script = [
    "TRUNCATE uncached RESTART IDENTITY", "VACUUM uncached", "UPDATE trips SET status = '' WHERE id = -1", "", "COMMIT",
    "INSERT INTO uncached (code) VALUES (1) RETURNING *", "SELECT lastval()", "SHOW synchronous_commit",
    "BEGIN", "INSERT INTO uncached (code) VALUES (1)", "COMMIT", "BEGIN", "SELECT 1 / 0", "COMMIT",
    "BEGIN", "INSERT INTO uncached (code) VALUES (2)", "COMMIT", "SELECT lastval()", "BEGIN", "DELETE FROM uncached", "SELECT 1 / 0", "COMMIT",
    "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY", "SELECT count(*) FROM uncached", "COMMIT",
    "CREATE INDEX CONCURRENTLY sample ON uncached (code)", "DROP INDEX sample; SELECT 2", "SET synchronous_commit = off", "DELETE FROM uncached",
    "SHOW synchronous_commit", "SET default_transaction_read_only = on", "SELECT version() = ''", "DISCARD ALL", "nonsense",
  ];
  const outcomes = async (client: pg.Client) => {
    const all: unknown[] = [];
    client.on("notice", ({ message }) => all.push(message));
    await client.connect();
    const brief = (result: pg.QueryResult) => [result].flat().map(({ command, rowCount, rows }) => [command, rowCount, rows]);
    for (const sql of script) all.push(await client.query(sql).then(brief, String));
    await client.end();
    return all;
  };
  assert.deepEqual(await cache.session(() => outcomes(cache.wrap(new pg.Client(box.dsn())))), await outcomes(new pg.Client(box.dsn())));
});

test("reads, rollbacks and code outside a session ask for no token", async () => {
  await cache.session(async (session) => {
    await onClient("SELECT count(*) FROM trips", "BEGIN", "SELECT 1", "COMMIT", "BEGIN", update(1), "ROLLBACK", "BEGIN", "COMMIT");
    await prisma.trip.findMany();
    assert.equal(session.token, "");
  });
  const client = await pool.connect();
  const { rows } = await client.query<{ pid: number }>("INSERT INTO uncached DEFAULT VALUES RETURNING pg_backend_pid() AS pid");
  const last = await plain.query<{ query: string }>("SELECT query FROM pg_stat_activity WHERE pid = $1", [rows[0]?.pid]);
  client.release();
  assert.match(last.rows[0]?.query ?? "", /^INSERT/);
});

const crowds: Record<string, [write: (id: number) => Promise<unknown>, read: () => Promise<unknown>]> = {
  "a pool's query": [(id) => pool.query(update(id)), () => pool.query("SELECT 1")],
  "callbacks": [
    (id) => new Promise((done) => pool.query("SELECT 1", () => pool.query(update(id), done))),
    () => new Promise((done) => pool.query("SELECT 1", () => pool.query("SELECT 2", done))),
  ],
  "Prisma's batches": [(id) => prisma.$transaction([prisma.trip.update(viaPrisma(id)), prisma.trip.count()]), () => prisma.trip.count()],
  "Prisma's batches of one": [(id) => prisma.$transaction([prisma.trip.update(viaPrisma(id))]), () => prisma.trip.count()],
  "Prisma's interactive transactions": [
    (id) => prisma.$transaction((tx) => tx.trip.update(viaPrisma(id))),
    () => prisma.$transaction((tx) => tx.trip.findUnique({ where: { id: 1 } })),
  ],
};
for (const [name, [write, read]] of Object.entries(crowds)) {
  test(`sessions that start in one tick and share connections keep their own tokens, with ${name}`, async () => {
    const ids = await Promise.all(Array.from({ length: 10 }, cachedTrip));
    const writer = (id: number) =>
      cache.session(async (session) => {
        await write(id);
        assert.notEqual(session.token, "");
        assert.equal(await statusOf(cache, id), "new");
      });
    const reader = () => cache.session(async (session) => (await read(), session));
    const sessions = await Promise.all(ids.flatMap((id) => [writer(id), reader()]));
    assert.deepEqual(sessions.flatMap((session) => (session ? [session.token] : [])), ids.map(() => ""));
  });
}

const batches: Record<string, (id: number) => Promise<unknown>> = {
  "batch": (id) => prisma.$transaction([prisma.trip.update(viaPrisma(id)), prisma.trip.count()]),
  "batch of one": (id) => prisma.$transaction([prisma.trip.update(viaPrisma(id))]),
};
// Another user's token would tell a session of that user's lost write.
const withoutStrictPart = ({ token }: Session) => token.split(",").filter((part) => !STRICT.test(part)).join(",");
const beginTick = () => cache.session(async (session) => (await prisma.trip.findUnique({ where: { id: 1 } }), session));

for (const [name, write] of Object.entries(batches)) {
  test(`a reader that begins a tick gets no token of another session's Prisma ${name}`, async () => {
    const id = await cachedTrip();
    const [reader, writer] = await Promise.all([beginTick(), cache.session(async (session) => (await write(id), session))]);
    assert.equal(withoutStrictPart(reader), "");
    assert.match(writer.token, REAL);
  });

  test(`a reader that begins a tick gets no token of a Prisma ${name} that has no session`, async () => {
    const id = await cachedTrip();
    const [reader] = await Promise.all([beginTick(), write(id)]);
    assert.equal(withoutStrictPart(reader), "");
  });
}

for (const [name, write] of Object.entries({ ...batches, update: (id: number) => prisma.trip.update(viaPrisma(id)).then() })) {
  test(`a session that waits for its turn behind a Prisma ${name} leaves the token to the writer`, async () => {
    const id = await cachedTrip();
    let writing: Promise<unknown> | undefined;
    const [writer, waiter] = await Promise.all([
      cache.session(async (session) => (await (writing = write(id)), session)),
      cache.session(async (session) => (await writing, session)),
    ]);
    assert.equal(withoutStrictPart(waiter), "");
    assert.match(writer.token, REAL);
  });
}

test("a session sees a Prisma batch that ran in no session's context", () =>
  seesItsWrite(REAL, (id) => Promise.all([outside(() => prisma.trip.findUnique({ where: { id } }).then()), prisma.$transaction([prisma.trip.update(viaPrisma(id))])])));

test("a session whose statement failed in the driver gets no token of the connection's next user", async () => {
  const single = cache.wrap(box.pool({ max: 1 }));
  const text = `${update(await cachedTrip())} RETURNING id`;
  const types = { getTypeParser: () => () => assert.fail("unreadable") };
  for (const config of [{ text, types }, { text, values: "no array" as unknown as [] }]) {
    const client = await single.connect();
    const failed = await cache.session(async (session) => (await assert.rejects(client.query(config)), session));
    client.release();
    await cache.session(() => single.query(text));
    assert.match(failed.token, STRICT);
  }
});

test("a session sees a write whose script began a transaction and then failed", () =>
  seesItsWrite(/f2\.p\.0\./, async (id) => {
    const client = await pool.connect();
    await assert.rejects(client.query(`BEGIN; ${update(id)}; SAVEPOINT a; SELECT 1 / 0`));
    await client.query("ROLLBACK TO a");
    await client.query("COMMIT");
    client.release();
  }));

const callbacks: Record<string, (client: pg.Client, called: () => void) => unknown> = {
  "connect's callback": (client, called) => client.connect(called),
  "the event of connecting": (client, called) => client.once("connect", called).connect(),
  "end's callback": (client, called) => client.connect().then(() => client.end(called)),
  "a cursor's callback": async (client, called) => {
    const cursor = (await client.connect()).query(new Cursor("SELECT generate_series(1, 9)"));
    cursor.read(1, () => (called(), void cursor.close()));
  },
  "a query's rows": async (client, called) => (await client.connect()).query(new pg.Query("SELECT 1")).on("row", called),
  "a pool's report of a broken connection": (_, called) => {
    const broken = cache.wrap(box.pool());
    broken.once("acquire", (client) => setImmediate(() => (client as unknown as pg.Client).connection.stream.destroy()));
    broken.query("SELECT pg_sleep(10)", called);
  },
};
for (const [name, start] of Object.entries(callbacks)) {
  test(`a session goes on in ${name}`, async (t) => {
    const client = cache.wrap(new pg.Client(box.dsn())).on("error", () => undefined);
    t.after(() => client.end());
    const own = "f1.0.1.1.10";
    assert.equal(await cache.session(() => new Promise((resolve) => void start(client, () => resolve(cache.currentSession?.token.split(",")[0]))), own), own);
  });
}

test("a connection's events do not belong to the session that opened it", async () => {
  const fresh = cache.wrap(box.pool());
  const client = await cache.session(() => fresh.connect());
  const during = new Promise((resolve) => client.once("notice", () => resolve(cache.currentSession)));
  await client.query("COMMIT");
  client.release();
  assert.equal(await during, undefined);
});

// It comes last, since it takes the shard's quorum away.
test("a commit whose list of standbys is emptied gets no ticket", { todo: "journal/bugs/TKT5.md" }, async (t) => {
  const hasty = await box.connect({ timeoutMs: 100 });
  const client = await hasty.wrap(box.pool()).connect();
  t.after(() => client.release());
  const senders = (await plain.query<{ pid: number }>("SELECT pid FROM pg_stat_replication WHERE sync_state <> 'async'")).rows;
  const { processID } = client as unknown as { processID: number };
  const token = await hasty.session(async (session) => {
    for (const sql of ["BEGIN", "INSERT INTO uncached DEFAULT VALUES"]) await client.query(sql);
    for (const { pid } of senders) process.kill(pid, "SIGSTOP");
    try {
      const commit = client.query("COMMIT");
      await eventually("the commit waits", async () => (await plain.query("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = $1", [processID])).rowCount === 1);
      for (const sql of ["ALTER SYSTEM SET synchronous_standby_names = ''", "SELECT pg_reload_conf()"]) await plain.query(sql);
      await commit;
    } finally {
      for (const { pid } of senders) process.kill(pid, "SIGCONT");
    }
    return session.token;
  });
  assert.doesNotMatch(token, /f2\./);
});
