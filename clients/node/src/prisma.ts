// Prisma runs the transactions that were asked for in one tick together, in the context of whoever asked first:
//
//  1. Sessions A and B each call prisma.$transaction([...]) in the same tick.
//  2. Every statement of both reaches the driver as A's.
//  3. B reads, with no token for its write.
//
// The driver cannot see B until the result of the statement that commits wakes it. So the token goes to each session which that result wakes.

import { promiseHooks } from "node:v8";
import { current } from "./session.js";
import type { Tokens } from "./tokens.js";

/** Whether a query has the shape that Prisma's adapter gives each of its own. */
export function isFromPrisma({ values, rowMode, types }: { values?: unknown; rowMode?: unknown; types?: unknown }): boolean {
  return rowMode === "array" && types !== undefined && values !== undefined;
}

let watches = 0;

/** Delivers a result, and calls `woken` once for each session that settles a promise before the promise jobs have run out. */
export function watchWaking(deliver: () => void, woken: (tokens: Tokens) => void): void {
  const seen = new Set<Tokens>();
  const stop = promiseHooks.onSettled(() => {
    const tokens = current.getStore();
    if (!tokens || seen.has(tokens)) return;
    seen.add(tokens);
    woken(tokens);
  }) as () => void;
  watches++;
  // A tick that a promise job asks for comes after all such jobs.
  queueMicrotask(() => {
    process.nextTick(() => {
      stop();
      watches--;
    });
  });
  deliver();
}

/** Does something out of any watch's sight. A session that only inherits the transaction's connection has no part in it. */
export function unwatched(work: () => void): void {
  if (watches > 0) process.nextTick(work);
  else work();
}
