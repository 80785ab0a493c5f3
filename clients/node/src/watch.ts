// One key's watch, as its user sees it. Only its latest state is kept, so a slow user skips states and costs no memory.

import { FreshetError } from "./errors.js";
import { leaseNow } from "./lease-clock.js";
import type { Sent, Tokens } from "./tokens.js";
import { DIGEST_BYTES } from "./watch-wire.js";

/** How long a new watch may go without a row before its user is told. */
const FIRST_ROW_MS = 1000;

/** What a watch yields: a row, or an error that does not end the watch. */
export class Update<T> {
  /** @internal */
  constructor(
    private readonly value: T | null,
    /** `not_current` says that the last row may be stale, and `write_lost` that the next may be older. A row follows either. */
    readonly error?: FreshetError,
  ) {}

  /** The row, or null if there is none. It throws the error if there is one, which so cannot pass for an absent row. */
  get row(): T | null {
    if (this.error) throw this.error;
    return this.value;
  }
}

/** Says until when its watches are current, by leaseNow(). */
export interface Lease {
  readonly deadline: number;
}

export class Watch {
  /** With these another node takes the watch over. */
  digest: Buffer = Buffer.alloc(DIGEST_BYTES);
  token: string;
  /** Why the watch may not be current. */
  reason = "no node has answered";
  /** Set while the user waits. */
  wake: (() => void) | undefined;

  private lease: Lease = { deadline: leaseNow() + FIRST_ROW_MS };
  /** The deadline that the lease had before it covered this watch, and which so says nothing of it. */
  private earlierDeadline: number | undefined;
  /** It parses anew for each update, since the user may change a row. */
  private parse: (() => unknown) | undefined;
  private rowIsNews = false;
  private toldNotCurrent = false;
  private loss: { reason: string; token: string } | undefined;
  private failure: FreshetError | undefined;
  /** The session's read that began the watch, with the token that the watch last gave the session. */
  private given: Sent;

  constructor(
    readonly key: string,
    private readonly tokens: Tokens | undefined,
  ) {
    this.given = tokens?.begin() ?? { text: "", read: 0 };
    this.token = this.given.text;
  }

  /** Takes a node's word that the row is current. With no `parse`, the row is the last one. */
  cover(lease: Lease, token: string, parse?: () => unknown): void {
    if (lease !== this.lease) this.earlierDeadline = lease.deadline;
    [this.lease, this.token, this.reason] = [lease, token, "its node has not answered in time"];
    if (parse) [this.parse, this.rowIsNews] = [parse, true];
    this.wake?.();
  }

  /** The row stays current for as long as the lease already says, which hides a short gap. */
  uncover(reason: string): void {
    const deadline = this.lease.deadline === this.earlierDeadline ? -Infinity : this.lease.deadline;
    [this.lease, this.reason] = [{ deadline }, reason];
  }

  lose(reason: string, token: string): void {
    [this.loss, this.token, this.parse, this.digest] = [{ reason, token }, token, undefined, Buffer.alloc(DIGEST_BYTES)];
    this.uncover(reason);
    this.wake?.();
  }

  fail(error: FreshetError): void {
    this.failure ??= error;
    this.wake?.();
  }

  /** Wakes the user if the watch has stopped being current, or is so again. */
  review(now: number): void {
    if (now < this.lease.deadline === this.toldNotCurrent) this.wake?.();
  }

  /** Returns what the user has yet to hear, if anything. */
  take(now: number): Update<unknown> | undefined {
    if (this.loss) {
      const { reason, token } = this.loss;
      this.tokens?.forget(this.given, token);
      [this.loss, this.given] = [undefined, { ...this.given, text: token }];
      return new Update(null, new FreshetError("write_lost", reason, this.key));
    }
    if (this.failure) throw this.failure;
    if (now >= this.lease.deadline) {
      if (this.toldNotCurrent) return undefined;
      this.toldNotCurrent = this.rowIsNews = true;
      return new Update(null, new FreshetError("not_current", this.reason, this.key));
    }
    if (!this.parse || !this.rowIsNews) return undefined;
    this.toldNotCurrent = this.rowIsNews = false;
    this.tokens?.advance(this.given, this.token);
    this.given = { ...this.given, text: this.token };
    return new Update(this.parse());
  }
}
