// Reads rows with Keyv, and tells a failure from an absent row: node main.mjs HOST:PORT KEY...
import KeyvRedis, { createCluster } from "@keyv/redis";
import Keyv from "keyv";

// JSON.parse rounds an integer past 2^53, which would turn an id into another row's. This gives it as a string, as pg does.
function parseRow(row) {
  const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
  const rounds = (text) => /^-?\d+$/.test(text) && !Number.isSafeInteger(Number(text));
  return JSON.parse(row.replace(stringOrNumber, (text) => (rounds(text) ? `"${text}"` : text)));
}

const [address, ...keys] = process.argv.slice(2);
const cluster = createCluster({ rootNodes: [{ url: `redis://${address}` }] });

// Both layers turn an error into undefined, as for an absent row, unless they are told to throw.
const cache = new Keyv({
  store: new KeyvRedis(cluster, { throwOnErrors: true }),
  throwOnErrors: true,
  // Keyv would prefix each key, and look for the row inside an envelope of its own.
  namespace: undefined,
  useKeyPrefix: false,
  deserialize: (row) => ({ value: parseRow(row) }),
});

for (const key of keys) {
  try {
    const trip = await cache.get(key);
    console.log(trip ? `trip ${trip.id} is ${trip.status}` : "absent");
  } catch (failure) {
    console.log(failure.message.startsWith("TRYAGAIN") ? "try again" : "failed");
  }
}
await cache.disconnect();
