/** The promise of freshness. Nodes keep more than SLACK_MS inside it. */
const BOUND_MS = 2000;
const SLACK_MS = 50;
/** Clocks may differ in rate by this much. */
const DRIFT = 0.01;

/**
 * Notices time that a node's clock did not count, as when a hypervisor freezes its machine and hides the pause.
 * Such a node wakes up believing that its proofs are recent.
 *
 * A request arrives after it was sent, so sent minus arrived is a lower bound on how far this process's clock
 * is ahead of the node's. Delay only lowers that offset. It rises when the node loses time.
 */
export class Skew {
  sampledAt = 0;
  private offset = 0;
  /** What the node proved before wokeAt, by its own clock, is older by lostMs than it believes. */
  private wokeAt = 0;
  private lostMs = 0;

  /** Takes a connection's first sample, with how far the node's wall clock was behind ours. */
  meet(sent: number, arrived: number, behindMs: number): void {
    if (this.sampledAt > 0) {
      // The name may now be that of a node whose clock is far ahead, and all of that lead could be lost unseen.
      this.offset = Math.min(this.offset, sent - arrived);
    } else {
      this.offset = sent - arrived;
      if (behindMs > SLACK_MS) [this.wokeAt, this.lostMs] = [arrived, behindMs];
    }
    this.sample(sent, arrived);
  }

  sample(sent: number, arrived: number): void {
    const excess = sent - arrived - this.offset;
    if (excess > SLACK_MS) {
      this.lostMs = excess + (arrived - this.wokeAt > BOUND_MS ? 0 : this.lostMs);
      this.offset += excess;
      this.wokeAt = arrived;
    } else {
      const drift = Math.max(sent - this.sampledAt, 0) * DRIFT;
      this.offset += Math.min(Math.max(excess, -drift), drift);
    }
    this.sampledAt = Math.max(this.sampledAt, sent);
  }

  /** Whether an answer may be too old, though the node gave it so much freshness as of the request's arrival. */
  doubts(arrived: number, freshMs: number): boolean {
    return this.left(arrived, freshMs) < 0;
  }

  /** How much of that freshness is real. */
  left(arrived: number, freshMs: number): number {
    return arrived + freshMs - BOUND_MS < this.wokeAt ? freshMs - this.lostMs : freshMs;
  }
}
