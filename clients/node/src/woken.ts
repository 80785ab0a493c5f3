// A queue can run one session's write in the context of another that is still open. The driver then sees only the stranger.
// But the writer is waiting for the result, so every other session that the result wakes gets the strict part.

import { promiseHooks } from "node:v8";
import { current, type Scope } from "./session.js";

let watches = 0;

/** Keeps a hook of V8's on until the promise jobs have run out. */
export function whileJobsRun(stop: () => void, done?: () => void): void {
  watches++;
  afterJobs(() => {
    stop();
    watches--;
    done?.();
  });
}

/** A tick that a promise job asks for comes after all such jobs. */
const afterJobs = (work: () => void) => queueMicrotask(() => process.nextTick(work));

/** Call this just before the result of a write is delivered. */
export function coverWoken(writers: Iterable<Scope | undefined>): void {
  const seen = new Set(writers);
  const stop = promiseHooks.onBefore(() => {
    const woken = current.getStore();
    if (seen.has(woken)) return;
    seen.add(woken);
    woken?.addStrictPart();
  }) as () => void;
  whileJobsRun(stop);
}

/** Does something out of any watch's sight. A session that only inherits the write's connection has no part in it. */
export function unwatched(work: () => void): void {
  if (watches > 0) afterJobs(work);
  else work();
}
