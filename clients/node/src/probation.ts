const FIRST_TERM_MS = 500;
const LONGEST_TERM_MS = 8000;
/** A node need be prompt for only this much of its term, or a network that delays a few pings would keep it out. */
const LONGEST_PROOF_MS = 2000;
const RELAPSE_WITHIN_MS = 10_000;

/**
 * A node that is short of CPU time answers in bursts, so one reply does not show that it is well. After failing reads that another node answered,
 * it gets only those that no better node can take. Terms are partly random, so its clients return one by one, and a relapse doubles the term.
 */
export class Probation {
  until = -Infinity;
  private termMs = 0;

  /** Starts a term, or prolongs the one that runs. */
  impose(now: number): void {
    const running = now < this.until;
    if (!running) this.termMs = now - this.until < RELAPSE_WITHIN_MS ? Math.min(2 * this.termMs, LONGEST_TERM_MS) : FIRST_TERM_MS;
    const least = running ? Math.min(this.termMs, LONGEST_PROOF_MS) : this.termMs;
    this.until = Math.max(this.until, now + least * (1 + Math.random()));
  }
}
