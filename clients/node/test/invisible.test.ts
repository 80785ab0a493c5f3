// No statement fails, waits without end or changes its result because it is wrapped.

import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { after, before, test, type TestContext } from "node:test";
import pg from "pg";
import Cursor from "pg-cursor";
import type { Cache } from "../src/index.js";
import { eventually, PATIENCE_MS, PUT, Sandbox } from "./sandbox.js";

const box = new Sandbox();
let cache: Cache;
let hasty: Cache;
let plain: pg.Pool;
before(async () => {
  await box.start("--shards", "1", "--nodes", "1");
  [cache, hasty, plain] = [await box.connect(), await box.connect({ timeoutMs: 100 }), box.pool()];
});
after(() => box.close());

async function open(t: TestContext, wrapper: Cache | undefined, config?: pg.ClientConfig): Promise<pg.Client> {
  const client = new pg.Client({ connectionString: box.dsn(), ...config }).on("error", () => undefined);
  t.after(() => void client.connection.stream.destroy());
  return (wrapper?.wrap(client) ?? client).connect();
}

const pidOf = (client: pg.Client | pg.PoolClient) => (client as unknown as { processID: number }).processID;
const isSaved = async (id: number) => (await plain.query("SELECT FROM trips WHERE id = $1", [id])).rowCount === 1;

function freeze(t: TestContext, pids: number[]): () => void {
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  const thaw = () => pids.splice(0).forEach((pid) => process.kill(pid, "SIGCONT"));
  t.after(thaw);
  return thaw;
}

for (const [id, pipeline] of [[1, true], [2, false]] as const) {
  test(`a COMMIT that end follows at once commits, ${pipeline ? "in" : "outside"} pipeline mode`, async (t) => {
    const client = await open(t, cache, { pipeline });
    await cache.session(async () => {
      await client.query("BEGIN");
      await client.query(PUT, [id, "new"]);
      const [commit] = await Promise.allSettled([client.query("COMMIT"), client.end()]);
      assert.equal(commit.status, pipeline ? "fulfilled" : "rejected");
    });
    await eventually("the row is there", () => isSaved(id));
  });
}

test("a COMMIT keeps to its query_timeout, and then commits as it would unwrapped", async (t) => {
  const client = await open(t, cache);
  await cache.session(async () => {
    await client.query("BEGIN");
    await client.query(PUT, [3, "new"]);
    const thaw = freeze(t, [pidOf(client)]);
    let failure: unknown;
    client.query({ text: "COMMIT", query_timeout: 50 } as pg.QueryConfig).catch((error: unknown) => (failure = error));
    await eventually("the COMMIT fails", () => failure);
    assert.match(String(failure), /Query read timeout/);
    thaw();
  });
  await eventually("the row is there", () => isSaved(3));
});

test("a transaction that logs nothing takes no ticket, which would make its commit wait for replicas", async (t) => {
  const hasTicket = (client: pg.Client, sql: string) =>
    cache.session(async (session) => {
      for (const text of ["BEGIN", sql, "COMMIT"]) await client.query(text);
      return session.token.includes("f2.");
    });
  const logged = "INSERT INTO uncached DEFAULT VALUES";
  assert.equal(await hasTicket(await open(t, cache), "SELECT pg_current_xact_id()"), false);
  for (const kind of ["TEMP", "UNLOGGED"]) {
    const client = await open(t, cache);
    const create = () => client.query(`CREATE ${kind} TABLE fleeting (id int)`);
    if (kind === "UNLOGGED") await create();
    await eventually("the connection gives tickets", () => hasTicket(client, logged));
    if (kind === "TEMP") await create();
    assert.equal(await hasTicket(client, "INSERT INTO fleeting VALUES (1)"), false, kind);
    await client.query("DROP TABLE fleeting");
  }
});

test("a token that comes too late is cancelled, and never the statement after it", async (t) => {
  const client = await open(t, hasty);
  const notices: unknown[] = [];
  client.on("notice", (notice) => notices.push(notice));
  await client.query("SELECT 1");
  // This token would wait without end.
  const obstacle = await open(t, undefined);
  await obstacle.query("BEGIN; LOCK freshet.shard");
  for (let round = 0; round < 3; round++) {
    let slept = false;
    void hasty.session(() => client.query("SELECT version()")).then(() => client.query("SELECT pg_sleep(0.05)")).then(() => (slept = true));
    await eventually("the next statement has run", () => slept);
  }
  assert.deepEqual(notices, []);
});

test("a token is cancelled though the server begins it only after the first request to", async (t) => {
  const client = await open(t, hasty);
  await hasty.session(() => client.query("SELECT version()"));
  await client.query("DISCARD PLANS");
  const obstacle = await open(t, undefined);
  await obstacle.query("BEGIN; LOCK freshet.shard");
  const { stream } = client.connection;
  client.connection.prependOnceListener("readyForQuery", () => stream.cork());
  const dials = t.mock.method(net, "connect");
  await hasty.session(() => client.query("SELECT version()"));
  await once(dials.mock.calls.at(-1)?.result as net.Socket, "close");
  stream.uncork();
  let answered = false;
  void client.query("SELECT 1").then(() => (answered = true));
  await eventually("the next statement has run", () => answered);
});

test("a pool leaves no backend behind with a token's query, and gives its next user none", async (t) => {
  const pool = hasty.wrap(box.pool({ max: 1, application_name: "abandoning" }));
  const obstacle = await open(t, undefined);
  await obstacle.query("BEGIN; LOCK freshet.shard");
  for (let round = 0; round < 3; round++) await hasty.session(() => pool.query("SELECT version()"));
  await eventually("they are gone", async () => (await plain.query("SELECT FROM pg_stat_activity WHERE application_name = 'abandoning' AND state = 'active'")).rowCount === 0);
});

test("the driver's query_timeout does not end a token's query behind the wrapper's back", async (t) => {
  const reasons: Error[] = [];
  const patient = await box.connect({ timeoutMs: 1000, onNoToken: (reason) => reasons.push(reason) });
  const client = await open(t, patient, { query_timeout: 1 });
  const obstacle = await open(t, undefined);
  await obstacle.query("BEGIN; LOCK freshet.shard");
  await patient.session(() => client.query({ text: "SELECT version()", query_timeout: 60_000 } as pg.QueryConfig));
  await eventually("the application is told", () => reasons.length > 0);
  assert.match(String(reasons[0]), /did not come in time/);
});

for (const pipeline of [false, true]) {
  test(`a pg.Query's query_timeout does not count the wait for its token, ${pipeline ? "in" : "outside"} pipeline mode`, async (t) => {
    const client = await open(t, cache, { pipeline, query_timeout: 1000 });
    const obstacle = await open(t, undefined);
    await obstacle.query("BEGIN; LOCK freshet.shard");
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const outcomes: string[] = [];
    await cache.session(async (session) => {
      const query = new pg.Query("SELECT version()", [], (error) => outcomes.push(String(error ?? "done")));
      const answered = once(client.connection, "readyForQuery");
      const ended = new Promise((done) => query.once("end", done));
      client.query(query);
      await answered;
      t.mock.timers.tick(1000);
      t.mock.timers.reset();
      await obstacle.query("ROLLBACK");
      await ended;
      assert.deepEqual(outcomes, ["done"]);
      assert.match(session.token, /f1\.0\./);
    });
  });
}

test("a request to cancel never hits the next statement, however late it is", async (t) => {
  const client = await open(t, hasty);
  await hasty.session(() => client.query("SELECT version()"));
  await client.query("DISCARD PLANS");
  const obstacle = await open(t, undefined);
  await obstacle.query("BEGIN; LOCK freshet.shard");
  // This proxy keeps the request.
  const proxy = net.createServer({ allowHalfOpen: true }).listen(0, "127.0.0.1");
  t.after(() => proxy.close());
  await once(proxy, "listening");
  const { remotePort = 0 } = client.connection.stream as net.Socket;
  const { port } = proxy.address() as net.AddressInfo;
  Object.defineProperty(client.connection.stream, "remotePort", { value: port });
  const dials = t.mock.method(net, "connect");
  const accepted = once(proxy, "connection") as Promise<[net.Socket]>;
  await hasty.session(() => client.query("SELECT version()"));
  const [near] = await accepted;
  const [request] = (await once(near, "data")) as [Buffer];
  await obstacle.query("ROLLBACK");
  const stateIs = async (condition: string) => (await plain.query(`SELECT FROM pg_stat_activity WHERE pid = $1 AND ${condition}`, [pidOf(client)])).rowCount === 1;
  await eventually("the token's query has ended", () => stateIs("state = 'idle'"));

  await obstacle.query("SELECT pg_advisory_lock(1)");
  const next = client.query("SELECT pg_advisory_xact_lock(1)").then(() => "done", String);
  const socket = dials.mock.calls.find((dial) => Number(dial.arguments[0]) === port)?.result as net.Socket;
  socket.emit("timeout");
  if (socket.destroyed) await eventually("the next statement waits", () => stateIs("wait_event = 'advisory'"));
  const far = net.connect(remotePort, "127.0.0.1").resume();
  far.write(request);
  await once(far, "close");
  near.end();
  await eventually("the next statement has begun", () => stateIs("query LIKE '%advisory%'"));
  await obstacle.query("SELECT pg_advisory_unlock(1)");
  assert.equal(await next, "done");
});

test("a query's object may have private fields", async (t) => {
  class Sql {
    #text = "SELECT 7 AS n";
    get text() {
      return this.#text;
    }
  }
  const client = new pg.Client(box.dsn());
  // Releases up to 8.16 read the object itself, where later ones read a copy.
  const query = client.query.bind(client) as (...args: unknown[]) => unknown;
  cache.wrap(Object.assign(client, { query: ({ text }: Sql, ...rest: unknown[]) => query({ text }, ...rest) }));
  t.after(() => client.end());
  await client.connect();
  assert.deepEqual((await client.query(new Sql())).rows, [{ n: 7 }]);
});

const STATEMENTS = [
  "BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE", "BEGIN READ ONLY", "COMMIT", "COMMIT", "COMMIT", "END;", "COMMIT AND CHAIN", "ROLLBACK",
  "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a", "INSERT INTO t (code) VALUES ($1) RETURNING *", "INSERT INTO t (code) VALUES ($1)", "INSERT INTO t DEFAULT VALUES",
  "UPDATE t SET code = code + 1 WHERE code = $1", "DELETE FROM t WHERE code = $1", "INSERT INTO scratch VALUES ($1)", "TRUNCATE t", "VACUUM t",
  "SELECT * FROM t ORDER BY id", "SELECT lastval()", "SELECT 1 / 0", "SELECT to_char($1::int, '9')", "nonsense", "", "NOTIFY news, 'a'",
  "DO $$ BEGIN RAISE NOTICE 'a'; END $$", "BEGIN; INSERT INTO t DEFAULT VALUES; COMMIT; SELECT 1", "SET synchronous_commit = off", "SET LOCAL synchronous_commit = local",
  "RESET synchronous_commit", "SHOW synchronous_commit", "SET client_min_messages = error", "SHOW client_min_messages",
];

/** A cursor ignores the failure of its commit, and its read then never ends, even on a plain client. So this listens for errors itself. */
function readAll(client: pg.Client, text: string, values: unknown[]): Promise<unknown> {
  return new Promise((done) => {
    const cursor = new Cursor(text, values) as Cursor & { handleError: (error: Error) => void };
    const handleError = cursor.handleError.bind(cursor);
    cursor.handleError = (error) => (handleError(error), done(String(error)));
    client.query(cursor).read(1000).then(done, () => undefined);
  });
}

test("a cursor whose commit fails leaves its connection in step", async (t) => {
  const client = await open(t, cache);
  await cache.session(async () => {
    assert.match(String(await readAll(client, "INSERT INTO uncached (code) VALUES (1), (1)", [])), /duplicate key/);
    assert.deepEqual((await client.query("SELECT 7 AS n")).rows, [{ n: 7 }]);
  });
});

/** Sends random statements in random ways, and returns all that the application sees of them, and all that they leave. */
async function play(t: TestContext, seed: number, wrapper: Cache | undefined): Promise<unknown> {
  let state = seed;
  const below = (bound: number) => ((state = (Math.imul(state, 1664525) + 1013904223) >>> 0) >>> 8) % bound;
  const pipeline = seed % 2 === 0;
  await plain.query("DROP TABLE IF EXISTS t; CREATE TABLE t (id serial, code int UNIQUE DEFERRABLE INITIALLY DEFERRED)");
  const client = await open(t, wrapper, { pipeline });
  const [outcomes, notices, notifications]: [unknown[], unknown[], unknown[]] = [[], [], []];
  client.on("notice", ({ message }) => notices.push(message)).on("notification", ({ payload }) => notifications.push(payload));
  await client.query("CREATE TEMP TABLE scratch (id int); LISTEN news");
  const brief = (result: pg.QueryResult) => [result].flat().map(({ command, rowCount, rows }) => [command, rowCount, rows]);
  const send = (): Promise<unknown> => {
    const index = below(STATEMENTS.length);
    const text = STATEMENTS[index] ?? "";
    const values = text.includes("$1") ? [below(4)] : [];
    const way = below(6);
    if (way === 0) return new Promise((done) => client.query(text, values, (error, result) => done(error ? String(error) : brief(result))));
    if (way === 1 && !pipeline && /^(INSERT|SELECT)/.test(text)) return readAll(client, text, values);
    return client.query(way === 2 && values.length > 0 ? { name: `s${index}`, text, values } : { text, values }).then(brief, String);
  };
  for (let step = 0; step < 100; step++) outcomes.push(await Promise.all(Array.from({ length: below(4) === 0 ? 3 : 1 }, send)));
  const last = client.query("COMMIT").then(brief, String);
  if (!pipeline) await last;
  await client.end();
  return { outcomes, notices, notifications, last: await last, rows: (await plain.query("SELECT * FROM t ORDER BY id")).rows };
}

for (let seed = 1; seed <= Number(process.env.FRESHET_SEEDS ?? 4); seed++) {
  test(`a wrapped and a plain client give the same results, errors, notices and commits, with seed ${seed}`, { timeout: 2 * PATIENCE_MS }, async (t) => {
    assert.deepEqual(await cache.session(() => play(t, seed, cache)), await play(t, seed, undefined));
  });
}
