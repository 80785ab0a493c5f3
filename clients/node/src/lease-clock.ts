// The clock of watches' leases. performance.now() stands still while the machine is suspended, and the wall clock does not.

import { performance } from "node:perf_hooks";

/** Less than this is taken for the two clocks' rounding and drift. */
const LEAST_SUSPEND_MS = 20;

let wallLead = Date.now() - performance.now();
let suspendedMs = 0;

/** Is performance.now() plus all suspends. A step of the wall clock counts too if it is forward, and ends leases early once. */
export function leaseNow(): number {
  const now = performance.now();
  const lead = Date.now() - now;
  if (lead - wallLead > LEAST_SUSPEND_MS) suspendedMs += lead - wallLead;
  wallLead = lead;
  return now + suspendedMs;
}
