// Writes a trip to PostgreSQL, and reads it back at once through Freshet.
//
//   freshet sandbox up --dir /tmp/freshet --shards 2 --nodes 2
//   npm install && npm start /tmp/freshet/sandbox.json
import { readFileSync } from "node:fs";
import { Cluster } from "ioredis";
import pg from "pg";

type Sandbox = {
  nodes: { addr: string }[];
  shards: { members: { dsn: string; role: string }[] }[];
};
type Trip = { id: number | string; status: string };

// JSON.parse rounds an integer past 2^53, which would turn an id into another row's. This gives it as a string, as pg does.
function parseRow(row: string) {
  const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
  const rounds = (text: string) => /^-?\d+$/.test(text) && !Number.isSafeInteger(Number(text));
  return JSON.parse(row.replace(stringOrNumber, (text) => (rounds(text) ? `"${text}"` : text)));
}

// A session is only its token, so it can travel in a cookie or a header.
class Session {
  constructor(private cache: Cluster, public token = "") {}

  // Commits db's transaction, and takes a token for the key in the same round trip.
  async commit(db: pg.Client, key: string): Promise<void> {
    // If the wait for a replica is cancelled, PostgreSQL reports success with only a warning.
    let warning: string | undefined;
    const listen = (notice: { file?: string; message?: string }) => {
      if (notice.file === "syncrep.c") warning = notice.message;
    };
    db.on("notice", listen);
    try {
      const reply = await db.query(`COMMIT; SELECT freshet.token(${db.escapeLiteral(key)})`);
      const [commit, select] = reply as unknown as pg.QueryResult[];
      if (commit.command !== "COMMIT") throw new Error("the transaction had failed, and was rolled back");
      if (warning) throw new Error(`the commit may not be acknowledged: ${warning}`);
      this.token += "," + select.rows[0].token;
    } finally {
      db.off("notice", listen);
    }
    if (this.token.length > 2048) {
      // The commit stands even if this fails, and the next one tries again.
      const long = this.token;
      const short = (await this.cache.fcall_ro("join", 0, long).catch(() => long)) as string;
      if (this.token === long) this.token = short;
    }
  }

  // Await each call before the next, since each replaces the token.
  async get<Row>(key: string): Promise<Row | null> {
    try {
      const [row, token] = (await this.cache.fcall_ro("get", 1, key, this.token)) as [string | null, string];
      this.token = token;
      return row === null ? null : parseRow(row);
    } catch (error) {
      // A recent write may be gone. The caller hears of it once, and the session goes on.
      this.token = /^LOST token=(\S*)/.exec((error as Error).message)?.[1] ?? this.token;
      throw error;
    }
  }
}

const sandbox: Sandbox = JSON.parse(readFileSync(process.argv[2], "utf8"));
const id = 1792000031379712217n;
const { members } = sandbox.shards[Number(id % BigInt(sandbox.shards.length))];
const db = new pg.Client(members.find((member) => member.role === "primary")!.dsn);
await db.connect();
const cache = new Cluster(sandbox.nodes.map((node) => node.addr));
const session = new Session(cache);

for (const status of ["requested", "riding", "done"]) {
  await db.query("BEGIN");
  await db.query("INSERT INTO trips (id, status) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET status = $2", [id, status]);
  await session.commit(db, `trips:${id}`);

  const trip = await session.get<Trip>(`trips:${id}`);
  console.log(`wrote ${status}, read ${trip?.status} of trip ${trip?.id}`);
}

cache.disconnect();
await db.end();
