// Drives ioredis, node-redis or valkey-glide for the tests: node adapter.js CLIENT SETTINGS ADDRESS...
// Each line of input is a request, and gets one line of output. See client in clients_test.go.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { GlideClusterClient, Logger, TimeoutError } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [name, settings, ...addresses] = process.argv.slice(2);
const password = process.env.PASSWORD;
const ca = settings === "secured" && readFileSync(process.env.CERTIFICATE);

const clients = {
  async ioredis() {
    const options = {
      tuned: { slotsRefreshInterval: 1000, redisOptions: { commandTimeout: 1500 } },
      replicas: { scaleReads: "all" },
      secured: { redisOptions: { password, tls: { ca } } },
    };
    const cache = new Cluster(addresses, options[settings]);
    cache.on("error", () => {});
    return {
      get: async (key) => [await cache.get(key)],
      mget: (...keys) => cache.mget(keys),
      fcall: (fn, key, token) => cache.fcall_ro(fn, 1, key, token),
      keyless: async (fn, ...args) => [await cache.fcall_ro(fn, 0, ...args)].flat(),
      set: async (key, value) => [await cache.set(key, value)],
    };
  },

  async glide() {
    Logger.init("off");
    const options = {
      tuned: { requestTimeout: 1500, periodicChecks: { duration_in_sec: 1 }, advancedConfiguration: { connectionTimeout: 500 } },
      replicas: { readFrom: "preferReplica" },
      zoned: { readFrom: "AZAffinityReplicasAndPrimary", clientAz: "z1" },
      secured: { useTLS: true, credentials: { password }, advancedConfiguration: { tlsAdvancedConfiguration: { rootCertificates: ca } } },
    };
    const seeds = addresses.map((address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) }));
    const connect = () => GlideClusterClient.createClient({ addresses: seeds, ...options[settings] });
    let cache = await connect();
    // It keeps a frozen node in its map, even with periodic checks.
    const renew = async (error) => {
      if (settings === "tuned" && error instanceof TimeoutError) {
        const old = cache;
        cache = await connect();
        old.close();
      }
      throw error;
    };
    return {
      get: async (key) => [await cache.get(key).catch(renew)],
      mget: (...keys) => cache.mget(keys),
      fcall: (fn, key, token) => cache.fcallReadonly(fn, [key], [token]),
      keyless: async (fn, ...args) => [await cache.fcallReadonly(fn, [], args)].flat(),
      set: async (key, value) => [await cache.set(key, value)],
    };
  },

  async "node-redis"() {
    const options = {
      tuned: {
        topologyRefreshOnReconnectionAttemptStrategy: 100,
        defaults: {
          pingInterval: 500,
          disableOfflineQueue: true,
          socket: { connectTimeout: 500, socketTimeout: 1500, reconnectStrategy: 200 },
        },
      },
      secured: { defaults: { password, socket: { tls: true, ca } } },
    };
    const rootNodes = addresses.map((address) => ({ url: `${ca ? "rediss" : "redis"}://${address}` }));
    const cache = createCluster({ rootNodes, ...options[settings] });
    cache.on("error", () => {});
    await cache.connect();
    return {
      get: async (key) => [await cache.get(key)],
      mget: (...keys) => cache.mGet(keys),
      fcall: (fn, key, token) => cache.fCallRo(fn, { keys: [key], arguments: [token] }),
      keyless: async (fn, ...args) => [await cache.fCallRo(fn, { arguments: args })].flat(),
      set: async (key, value) => [await cache.set(key, value)],
    };
  },
};

const client = await clients[name]();
for await (const line of createInterface({ input: process.stdin })) {
  const [verb, ...args] = JSON.parse(line);
  const result = await client[verb](...args).then((values) => ({ values }), (error) => ({ error: String(error) }));
  console.log(JSON.stringify(result));
}
process.exit();
