// Prisma runs the transactions that were asked for in one tick together, in the context of whoever asked first:
//
//  1. Sessions A and B each call prisma.$transaction([...]) in the same tick.
//  2. Every statement of both reaches the driver as A's.
//  3. B reads, with no token for its write.
//
// The driver cannot see B until the result of the statement that commits wakes it. That result also wakes A, and whoever waits for B,
// and B's token would tell them of B's lost write. So the token goes to the session in which Prisma's request resumes.
// The others get the strict part. A writer therefore sees its write even if a release of Prisma hides which session it is.

import { promiseHooks } from "node:v8";
import { asGuess, current, noteStray, type Scope, unclaimed } from "./session.js";
import type { Tokens } from "./tokens.js";
import { whileJobsRun } from "./woken.js";

/** Whether a query has the shape that Prisma's adapter gives each of its own. */
export function isFromPrisma({ values, rowMode, types }: { values?: unknown; rowMode?: unknown; types?: unknown }): boolean {
  return rowMode === "array" && types !== undefined && values !== undefined;
}

/** The method of Prisma's RequestHandler that awaits a batch in its caller's context. Minifiers keep the names of methods. */
const PRISMA_REQUEST = "request";

/**
 * Delivers the result of a statement that ran in the context of `first`, and may have committed. It sorts the sessions that settle
 * a promise before the promise jobs have run out. `give` is called at once, since the writer may go on within those jobs.
 */
export function deliverToWriter(deliver: () => void, first: Scope | undefined, give: (writer: Tokens) => void, done: (writer: Tokens) => void): void {
  let writer = first;
  const takeBack = asGuess(() => first?.onTrial(() => give(first)));
  if (!first?.isOpen) unclaimed.add(deliver);
  const seen = new Set([first]);
  const stop = promiseHooks.onSettled(function settled() {
    const woken = current.getStore();
    if (seen.has(woken)) return;
    seen.add(woken);
    if (writer === first && callerOf(settled) === PRISMA_REQUEST) {
      unclaimed.delete(deliver);
      if (takeBack) asGuess(takeBack);
      writer = woken;
      if (woken) give(woken);
      else noteStray();
    } else {
      woken?.addStrictPart();
    }
  }) as () => void;
  whileJobsRun(stop, () => {
    if (unclaimed.delete(deliver)) noteStray();
    if (writer) done(writer);
  });
  current.run(first, deliver);
}

/** Returns the name of the function that called a running one. */
function callerOf(running: () => void): string | null | undefined {
  const saved = { prepareStackTrace: Reflect.get(Error, "prepareStackTrace") as unknown, stackTraceLimit: Error.stackTraceLimit };
  const trace: { stack?: NodeJS.CallSite[] } = {};
  // Reflect.set does not throw where Error is frozen.
  Reflect.set(Error, "prepareStackTrace", (_: unknown, sites: NodeJS.CallSite[]) => sites);
  Reflect.set(Error, "stackTraceLimit", 4);
  Error.captureStackTrace(trace, running);
  const sites = Array.isArray(trace.stack) ? trace.stack : [];
  for (const [name, value] of Object.entries(saved)) Reflect.set(Error, name, value);
  // Node calls several hooks through a function of its own.
  return sites.find((site) => !site.getFileName()?.startsWith("node:"))?.getFunctionName();
}
