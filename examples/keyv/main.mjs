// Reads rows with Keyv, and tells a failure from an absent row: node main.mjs HOST:PORT KEY...
import KeyvRedis, { createCluster } from "@keyv/redis";
import Keyv from "keyv";

const [address, ...keys] = process.argv.slice(2);
const cluster = createCluster({ rootNodes: [{ url: `redis://${address}` }] });

// Both layers turn an error into undefined, as for an absent row, unless they are told to throw.
const cache = new Keyv({
  store: new KeyvRedis(cluster, { throwOnErrors: true }),
  throwOnErrors: true,
  // Keyv would prefix each key, and look for the row inside an envelope of its own.
  namespace: undefined,
  useKeyPrefix: false,
  deserialize: (row) => ({ value: JSON.parse(row) }),
});

for (const key of keys) {
  try {
    console.log((await cache.get(key))?.status ?? "absent");
  } catch (failure) {
    console.log(failure.message.startsWith("TRYAGAIN") ? "try again" : "failed");
  }
}
await cache.disconnect();
