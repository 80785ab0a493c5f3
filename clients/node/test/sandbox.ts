import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import pg from "pg";
import { type Cache, connect, FreshetError, type Options } from "../src/index.js";

export const path = (relative: string) => fileURLToPath(new URL(relative, import.meta.url));
export const run = promisify(execFile);
export const freshet = process.env.FRESHET ?? path("../../../bin/freshet");
/** This only bounds how long a failing test hangs. */
export const PATIENCE_MS = 60_000;
export const PUT = "INSERT INTO trips VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET status = $2";

export async function eventually(what: string, holds: () => unknown): Promise<void> {
  for (const deadline = Date.now() + PATIENCE_MS; !(await holds()); await setTimeout(20)) {
    if (Date.now() > deadline) throw new Error(`gave up waiting until ${what}`);
  }
}

/** Repeats a call while it is refused, as a crowded machine can make any. A refusal leaves the session as it was. */
export async function retried<T>(call: () => Promise<T>): Promise<T> {
  for (const deadline = Date.now() + PATIENCE_MS; ; await setTimeout(20)) {
    try {
      return await call();
    } catch (error) {
      if (!(error instanceof FreshetError && error.code === "refused") || Date.now() > deadline) throw error;
    }
  }
}

export const statusOf = async (cache: Cache, id: number) => (await retried(() => cache.get(`trips:${id}`)))?.status;

export async function stop(child: ChildProcess): Promise<void> {
  if (child.exitCode === null && child.signalCode === null && child.kill()) await once(child, "exit");
}

export async function freeAddr(): Promise<string> {
  const server = net.createServer();
  await new Promise<void>((listening) => server.listen(0, "127.0.0.1", listening));
  const { port } = server.address() as net.AddressInfo;
  await new Promise((closed) => server.close(closed));
  return `127.0.0.1:${port}`;
}

interface Info {
  nodes: { name: string; addr: string; http: string; zone: string; pid: number }[];
  shards: { members: { name: string; dsn: string; tier_url: string; role: string }[] }[];
}

/** A real cluster, and all that the tests have opened on it. */
export class Sandbox {
  readonly dir = mkdtempSync(join(tmpdir(), "freshet-node-"));
  readonly infoFile = join(this.dir, "sandbox.json");
  private readonly cleanups: (() => unknown)[] = [() => rmSync(this.dir, { recursive: true, force: true })];
  private log = "";

  async start(...flags: string[]): Promise<void> {
    const files = ["--schema", path("schema.sql"), "--tables", path("tables.yaml")];
    const child = this.spawn(freshet, "sandbox", "up", "--dir", this.dir, "--ports", process.env.FRESHET_PORTS ?? "12000-29999", ...files, ...flags);
    await eventually("the sandbox is up", () => {
      if (child.exitCode !== null) throw new Error(`the sandbox failed: ${this.log}`);
      return existsSync(this.infoFile);
    });
  }

  get info(): Info {
    return JSON.parse(readFileSync(this.infoFile, "utf8")) as Info;
  }

  dsn(shard = 0): string {
    return this.info.shards[shard]?.members.find(({ role }) => role === "primary")?.dsn ?? "";
  }

  spawn(program: string, ...args: string[]): ChildProcess {
    const child = spawn(program, args, { stdio: ["ignore", "ignore", "pipe"] });
    child.stderr.on("data", (text) => (this.log += String(text)));
    process.once("exit", () => child.kill());
    this.defer(() => stop(child));
    return child;
  }

  async connect(options?: Partial<Options>): Promise<Cache> {
    const cache = await connect({ addrs: this.info.nodes.map(({ addr }) => addr), timeoutMs: PATIENCE_MS, ...options });
    this.defer(() => cache.close());
    return cache;
  }

  pool(config?: pg.PoolConfig): pg.Pool {
    const pool = new pg.Pool({ connectionString: this.dsn(), ...config });
    pool.on("error", () => undefined); // Faults end idle connections.
    this.defer(() => pool.end());
    return pool;
  }

  async fault(yaml: string): Promise<void> {
    await run(freshet, ["sandbox", "fault", "--dir", this.dir, yaml]);
  }

  /** Starts a fault, which lasts until the returned function is called. */
  async begin(kind: string, settings: string): Promise<() => Promise<void>> {
    const count = (event: string) => this.log.split("\n").filter((line) => line.includes(kind) && line.includes(event)).length;
    const before = count("begins");
    const child = this.spawn(freshet, "sandbox", "fault", "--dir", this.dir, `{do: ${kind}, ${settings}, for_s: 3600}`);
    await eventually(`${kind} begins`, () => count("begins") > before);
    return () => stop(child);
  }

  /** Holds back the changes of the first shard, so that only a token can make a read see a write at once. */
  delayStream(): Promise<() => Promise<void>> {
    return this.begin("stream_delay", "shards: [0], delay_s: 1");
  }

  /** Stops the first shard's replication, once a query finds a row on its replica. A failover then undoes later writes. */
  async cutOffReplica(query: string): Promise<void> {
    const replica = this.pool({ connectionString: this.info.shards[0]?.members.find(({ role }) => role === "replica")?.dsn });
    await eventually("the replica has the row", async () => (await replica.query(query)).rowCount === 1);
    await replica.query("ALTER SYSTEM SET primary_conninfo = ''");
    await replica.query("SELECT pg_reload_conf()");
    await eventually("the replica is cut off", async () => (await replica.query("TABLE pg_stat_wal_receiver")).rowCount === 0);
  }

  async whileFrozen(nodes: number[], work: () => Promise<unknown>): Promise<void> {
    const pids = nodes.map((node) => this.info.nodes[node]!.pid);
    for (const pid of pids) process.kill(pid, "SIGSTOP");
    await work().finally(() => pids.forEach((pid) => process.kill(pid, "SIGCONT")));
  }

  defer(cleanup: () => unknown): void {
    this.cleanups.unshift(cleanup);
  }

  async close(): Promise<void> {
    for (const cleanup of this.cleanups.splice(0)) await cleanup();
  }
}
