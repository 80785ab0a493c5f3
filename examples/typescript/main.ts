// Writes a trip to PostgreSQL, and reads it back at once through Freshet.
//
//   freshet sandbox up --dir /tmp/freshet --shards 2 --nodes 2
//   (cd ../../clients/node && npm ci --ignore-scripts) && npm install && npm start /tmp/freshet/sandbox.json
import { readFileSync } from "node:fs";
import { connect, key } from "freshet";
import pg from "pg";

type Sandbox = { nodes: { addr: string }[]; shards: { members: { dsn: string; role: string }[] }[] };
type Trip = { id: number | bigint; status: string };

const sandbox: Sandbox = JSON.parse(readFileSync(process.argv[2], "utf8"));
const cache = await connect({ addrs: sandbox.nodes.map((node) => node.addr), timeoutMs: 5000 });
const shards = sandbox.shards.map(({ members }) => {
  const primary = members.find((member) => member.role === "primary")!;
  return cache.wrap(new pg.Pool({ connectionString: primary.dsn }));
});

const id = 1792000031379712217n;
await cache.session(async () => {
  const db = shards[await cache.shardOf(key("trips", id))];
  for (const status of ["requested", "riding", "done"]) {
    await db.query("INSERT INTO trips (id, status) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET status = $2", [id, status]);
    const trip = await cache.get<Trip>(key("trips", id));
    console.log(`wrote ${status}, read ${trip?.status} of trip ${trip?.id}`);
  }
});

cache.close();
await Promise.all(shards.map((pool) => pool.end()));
