// Measures what a read costs this process, beside ioredis from Valkey, and what a lost node costs.
//
//   node --import tsx bench/main.ts cpu VALKEY_SERVER
//   node --import tsx bench/main.ts faults COPIES [FAULT...]
//   node --import tsx bench/main.ts watches COPIES
import { setTimeout } from "node:timers/promises";
import { Redis } from "ioredis";
import { eventually, freeAddr, retried, Sandbox } from "../test/sandbox.js";

const ROWS = 2000;
const ROUNDS = 9;
const box = new Sandbox();
/** A few keys are far busier than the rest. */
const randomId = () => Math.floor(ROWS ** Math.random()) - 1;
const median = (values: number[]) => values.toSorted((a, b) => a - b)[values.length >> 1] ?? NaN;

type Read = (id: number) => Promise<unknown>;

async function fill(): Promise<string[]> {
  await box.pool().query("INSERT INTO trips SELECT id, repeat(md5(id::text), 12) FROM generate_series(0, $1::int) id", [ROWS]);
  const keys = Array.from({ length: ROWS }, (_, id) => `trips:${id}`);
  let rows: unknown[] = [];
  for (const { zone } of box.info.nodes) {
    const cache = await box.connect({ zone });
    rows = await retried(() => cache.getMany(keys, { strict: true }));
    cache.close();
  }
  return rows.map((row) => JSON.stringify(row));
}

async function check(read: Read, id: number): Promise<void> {
  if (((await read(id)) as { id: number }).id !== id) throw new Error(`the wrong row for ${id}`);
}

/** Returns the microseconds of CPU for each read. */
async function cost(read: Read, callers: number, pauseMs: number): Promise<number> {
  const [before, end] = [process.cpuUsage(), performance.now() + 400];
  let reads = 0;
  const call = async () => {
    for (; performance.now() < end; reads++) {
      await check(read, randomId());
      if (pauseMs) await setTimeout(pauseMs);
    }
  };
  await Promise.all(Array.from({ length: callers }, call));
  const { user, system } = process.cpuUsage(before);
  return (user + system) / reads;
}

async function cpu(valkeyServer: string): Promise<void> {
  await box.start("--shards", "1", "--nodes", "3", "--zones", "3");
  const rows = await fill();
  const port = Number((await freeAddr()).split(":")[1]);
  box.spawn(valkeyServer, "--port", String(port), "--bind", "127.0.0.1", "--save", "", "--dir", box.dir);
  const [plain, batching] = [false, true].map((enableAutoPipelining) => new Redis(port, "127.0.0.1", { enableAutoPipelining }).on("error", () => undefined)) as [Redis, Redis];
  box.defer(() => [plain, batching].forEach((redis) => redis.disconnect()));
  await plain.mset(rows.flatMap((row, id) => [`trips:${id}`, row]));

  const viaRedis = (redis: Redis) => async (id: number) => JSON.parse((await redis.get(`trips:${id}`)) ?? "null") as unknown;
  const rivals = [viaRedis(plain), viaRedis(batching)];
  // Sessions come last, since AsyncLocalStorage then slows every promise of the process.
  for (const inSession of [false, true]) {
    for (const [callers, pauseMs] of [[256, 0], [16, 0], [1, 0], [1, 5]] as const) {
      const rounds: number[][] = [];
      while (rounds.length <= ROUNDS) {
        // A cache is open only for its own round, or its pings would be charged to ioredis.
        const cache = await box.connect();
        const measure = () => cost((id) => cache.get(`trips:${id}`), callers, pauseMs);
        const round = [await (inSession ? cache.session(measure) : measure())];
        cache.close();
        for (const rival of rivals) round.push(await cost(rival, callers, pauseMs));
        rounds.push(round);
      }
      rounds.shift(); // The first only warms up.
      const [ours = NaN, ...theirs] = [0, 1, 2].map((column) => median(rounds.map((round) => round[column] ?? NaN)));
      const worst = Math.max(...rounds.map(([own = NaN, ...others]) => own / Math.min(...others)));
      const costs = `${ours.toFixed(1)} µs, ioredis ${theirs.map((each) => each.toFixed(1)).join(", pipelining ")}`;
      console.log(`${inSession ? "session" : "plain"}, ${callers} callers, ${pauseMs} ms apart: ${costs}; ratio ${(ours / Math.min(...theirs)).toFixed(2)}, at worst ${worst.toFixed(2)}`);
    }
  }
}

/** Reads 5,000 keys a second, and returns the seconds' worth that had no answer within 10 ms of being due. */
async function lostSeconds(read: Read, during: () => Promise<unknown>): Promise<string> {
  const PER_MS = 5;
  const reads: Promise<unknown>[] = [];
  let [late, failed] = [0, 0];
  const began = performance.now();
  const timer = setInterval(() => {
    for (let due; (due = began + reads.length / PER_MS) < performance.now(); ) {
      const limit = due + 10;
      reads.push(check(read, randomId()).then(() => (late += Number(performance.now() > limit)), () => failed++));
    }
  }, 1);
  await during();
  clearInterval(timer);
  await Promise.all(reads);
  return `${((late + failed) / PER_MS / 1000).toFixed(3)} s lost of ${(reads.length / PER_MS / 1000).toFixed(0)}, ${failed} failed`;
}

const FAULTS: Record<string, string> = {
  none: "",
  frozen: "{node: 0, do: node_pause, for_s: 5}",
  killed: "{node: 0, do: node_kill, for_s: 5}",
  slow: "{node: 0, do: node_throttle, for_s: 12, share: 0.1}",
  cut: "{node: 0, do: node_partition, from: [store, nodes, coordinator], for_s: 5}",
  restarted: "{node: 0, do: node_restart}",
};

/** Counts lost reads from each fault until 10 s after its end. Each strikes the node that a new client prefers. */
async function faults(copies: string, chosen: string[]): Promise<void> {
  await box.start("--shards", "1", "--nodes", "3", "--zones", "3", "--copies", copies);
  await fill();
  for (const name of chosen.length > 0 ? chosen : Object.keys(FAULTS)) {
    const fault = FAULTS[name];
    if (fault === undefined) throw new Error(`the faults are ${Object.keys(FAULTS).join(", ")}`);
    const cache = await box.connect({ zone: "z0", timeoutMs: 1000 });
    const read: Read = (id) => cache.get(`trips:${id}`);
    await eventually("reads work", () => check(read, 1).then(() => true, () => false));
    await lostSeconds(read, () => setTimeout(2000));
    const strike = async () => {
      if (fault) await box.fault(fault);
      await setTimeout(10_000);
    };
    console.log(`${name}: ${await lostSeconds(read, strike)}`);
    cache.close();
  }
}

/** Watches all rows, and writes one after another. A write is missed if 2 s later its watcher has neither it nor an error. */
async function watchThrough(fault: string): Promise<string> {
  const [cache, pool, stop] = [await box.connect({ zone: "z0" }), box.pool(), new AbortController()];
  await pool.query("UPDATE trips SET status = '0'");
  await setTimeout(2000);
  const said = new Map<number, { revision: number; at: number; lapsed: boolean }>();
  const [waits, lapses, checks]: [number[], number[], Promise<boolean>[]] = [[], [], []];
  const follow = async (id: number) => {
    for await (const update of cache.watch(`trips:${id}`, { signal: stop.signal })) {
      const [last, at] = [said.get(id) ?? { revision: 0, at: 0, lapsed: false }, performance.now()];
      const revision = update.error ? last.revision : Number(update.row?.status);
      if (!(revision >= last.revision)) throw new Error(`trip ${id} went back`);
      if (last.lapsed) lapses.push(at - last.at);
      said.set(id, { revision, at, lapsed: Boolean(update.error) });
    }
  };
  const isMissed = async (revision: number, acknowledged: number) => {
    await setTimeout(2000);
    const last = said.get(revision % ROWS);
    if (last?.revision === revision && !last.lapsed) waits.push(last.at - acknowledged);
    return !last || (last.revision < revision && !last.lapsed);
  };
  const following = Promise.all(Array.from({ length: ROWS }, (_, id) => follow(id)));
  await eventually("all are watched", () => said.size === ROWS);
  const striking = (fault ? box.fault(fault) : setTimeout(0)).then(() => setTimeout(3000, "over"));
  for (let revision = 1; !(await Promise.race([striking, setTimeout(2)])); revision++) {
    await pool.query("UPDATE trips SET status = $2 WHERE id = $1", [revision % ROWS, revision]);
    checks.push(isMissed(revision, performance.now()));
  }
  const missed = (await Promise.all(checks)).filter(Boolean).length;
  stop.abort();
  await following;
  cache.close();
  const p99 = waits.toSorted((a, b) => a - b)[Math.floor(waits.length * 0.99)] ?? NaN;
  return `${missed} of ${checks.length} writes missed; p50 ${median(waits).toFixed(0)} ms, p99 ${p99.toFixed(0)}; ${lapses.length} lapses, of up to ${Math.max(0, ...lapses).toFixed(0)} ms`;
}

/** Each fault has new watches, since a watch does not return to a node that it has left. */
async function watches(copies: string): Promise<void> {
  await box.start("--shards", "1", "--nodes", "3", "--zones", "3", "--copies", copies);
  await fill();
  const late = "{do: stream_delay, shards: [0], delay_s: 5, for_s: 5}";
  for (const [name, fault] of Object.entries({ ...FAULTS, late })) console.log(`${name}: ${await watchThrough(fault)}`);
}

const [what, argument, ...rest] = process.argv.slice(2);
await (what === "cpu" ? cpu(argument ?? "valkey-server") : (what === "watches" ? watches : faults)(argument ?? "all", rest)).finally(() => box.close());
