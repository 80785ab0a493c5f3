import type { Dispatcher } from "./dispatch.js";
import { FreshetError } from "./errors.js";
import { checkIsArray, checkKey, submit, type Terms } from "./reads.js";
import { SEPARATOR } from "./wire.js";

/** With the longest token, this much fits in one frame. */
const MAX_KEYS_BYTES = 32_000;

/** Asks one node for all the keys in one get. That node reads until the rows agree. */
export async function readSnapshot(dispatcher: Dispatcher, keys: readonly string[], terms: Terms): Promise<unknown> {
  checkIsArray(keys);
  if (keys.length === 0) return [];
  for (const key of keys) {
    checkKey(key);
    if (key.includes(SEPARATOR)) throw new FreshetError("invalid", "a key cannot contain a NUL", key);
  }
  const joined = keys.join(SEPARATOR);
  if (Buffer.byteLength(joined) > MAX_KEYS_BYTES) throw new FreshetError("invalid", `a snapshot's keys may have at most ${MAX_KEYS_BYTES} bytes together`);
  return new Promise((resolve, reject) => {
    // A snapshot fails as a whole, so its error names no key.
    submit(dispatcher, joined, terms, resolve, ({ code, reason }) => reject(new FreshetError(code, reason)));
  });
}
