// One key's watch, as its user sees it. Only its latest state is kept, so a slow user skips states and costs no memory.
//
// A watch's token began as a copy of its session's, and a loss outdates that copy. So after any loss, a watch gives no row until it has:
//
//  1. Inquired, with both tokens. One report then covers all that either has lost on the key's shard.
//  2. Begun afresh with the session's alone, or its rows would bring back the parts that other shards have lost.

import { cover } from "./cover.js";
import { FreshetError } from "./errors.js";
import { leaseNow } from "./lease-clock.js";
import { except, MAX_BYTES, partsOf, type Sent, type Tokens } from "./tokens.js";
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
  /** What the user has yet to be told of: the parts that nodes have taken out, and those that they put in. */
  private loss: { reason: string; out: string[]; in: string[] } | undefined;
  private inquiry: "none" | "sent" | "answered" = "none";
  private failure: FreshetError | undefined;
  /** The session's read that began the watch. */
  private began: Sent;

  constructor(
    readonly key: string,
    private readonly tokens: Tokens | undefined,
    /** Sends the watch to a node as a new one, which no earlier event can reach. */
    private readonly resend: () => void,
  ) {
    this.began = tokens?.begin() ?? { text: "", read: 0 };
    this.token = this.began.text;
  }

  /** Takes a node's word that the row is current. With no `parse`, the row is the last one. */
  cover(lease: Lease, token: string, parse?: () => unknown): void {
    if (lease !== this.lease) this.earlierDeadline = lease.deadline;
    [this.lease, this.token, this.reason] = [lease, token, "its node has not answered in time"];
    if (parse) [this.parse, this.rowIsNews] = [parse, true];
    if (this.inquiry === "sent") this.inquiry = "answered";
    this.wake?.();
  }

  /** The row stays current for as long as the lease already says, which hides a short gap. */
  uncover(reason: string): void {
    const deadline = this.lease.deadline === this.earlierDeadline ? -Infinity : this.lease.deadline;
    [this.lease, this.reason] = [{ deadline }, reason];
  }

  lose(reason: string, token: string): void {
    this.loss = { reason, out: [...(this.loss?.out ?? []), ...except(this.token, token)], in: [...(this.loss?.in ?? []), ...except(token, this.token)] };
    if (this.inquiry === "sent") this.inquiry = "answered";
    this.dropRow(token, reason);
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
    const loss = this.settleLoss();
    if (loss) return new Update(null, loss);
    if (this.failure) throw this.failure;
    if (now >= this.lease.deadline) {
      if (this.toldNotCurrent) return undefined;
      this.toldNotCurrent = this.rowIsNews = true;
      return new Update(null, new FreshetError("not_current", this.reason, this.key));
    }
    if (!this.parse || !this.rowIsNews) return undefined;
    this.toldNotCurrent = this.rowIsNews = false;
    this.tokens?.advance(this.began, this.token);
    return new Update(this.parse());
  }

  /** Takes the next of the steps that follow a loss, and returns the error if it is time to tell the user. */
  private settleLoss(): FreshetError | undefined {
    const { tokens, loss } = this;
    const goesOn = tokens && !this.failure;
    if (goesOn && this.inquiry === "none" && (loss || (this.parse && this.rowIsNews && tokens.predatesLoss(this.began)))) {
      this.inquiry = "sent";
      this.beginAgain(tokens, this.token);
    }
    if (goesOn && this.inquiry !== "answered") return undefined;
    const missedLoss = tokens?.predatesLoss(this.began);
    if (loss) tokens?.forget({ text: loss.out.join(","), read: 0 }, except(loss.in.join(","), loss.out.join(",")).join(","));
    // If the session has heard of another loss meanwhile, the answer may be older than that.
    [this.loss, this.inquiry] = [undefined, goesOn && missedLoss && !loss ? "sent" : "none"];
    if (goesOn) this.beginAgain(tokens, this.inquiry === "sent" ? this.token : "");
    return loss && new FreshetError("write_lost", loss.reason, this.key);
  }

  private beginAgain(tokens: Tokens, own: string): void {
    this.began = tokens.begin();
    this.dropRow(cover([...partsOf(this.began.text), ...except(own, this.began.text)], MAX_BYTES).join(","), "it is asking again after a lost write");
    this.resend();
  }

  private dropRow(token: string, reason: string): void {
    [this.token, this.parse, this.digest] = [token, undefined, Buffer.alloc(DIGEST_BYTES)];
    this.uncover(reason);
  }
}
