// A session follows its code through the async context. But a library that queues callbacks, or calls them from its own socket,
// runs them in the context of whoever came before: with no session, or with one that has finished.
//
// While any session is open, such code is *adrift*: it may be that session's. So it reads strictly, and whenever it writes or sees
// a recent write, every open session gets the strict part. The real token would tell strangers of its loss.

import { AsyncLocalStorage } from "node:async_hooks";
import { FreshetError } from "./errors.js";
import { isWellFormed, partsOf, type Sent, Tokens } from "./tokens.js";

/** The session of the code that is running. The caches of several stores share it, as they may share a token. */
export const current = new AsyncLocalStorage<Scope | undefined>();

let openScopes = 0;
/** The open sessions that have been given a token. */
const holders = new Set<Scope>();
/** Counts what has been written or seen adrift. */
let strays = 0;

/** Notes a write that no session has been told of. */
export function noteStray(): void {
  strays++;
}

/** Runs a change of tokens that is only a guess, and so no stray. */
export function asGuess<T>(change: () => T): T {
  const before = strays;
  const result = change();
  strays = before;
  return result;
}

/** Writes whose sessions are being looked for. Each counts as a stray while it is here. */
export const unclaimed = new Set<object>();

/** A session's tokens, for as long as its request or its call of `cache.session` lasts, and afterwards. */
export class Scope extends Tokens {
  private finished = false;
  /** The strays that it has covered. */
  private covered = strays;
  /** The strict part that it was given for being adrift, which is no news. */
  private precaution = "";
  /** A node's report of a lost write, which a stray read has brought to light and nobody has been told of. */
  untoldLoss: { sent: Sent; next: string } | undefined = undefined;

  /** A scope that the application opens within a request has that as its `outer` one. */
  private constructor(
    private readonly isRequest: boolean,
    private readonly outer?: Scope,
  ) {
    super();
    openScopes++;
  }

  static ofRequest(): Scope {
    return new Scope(true);
  }

  static ofWork(): Scope {
    const around = current.getStore();
    return new Scope(false, around?.isRequest ? around : around?.outer);
  }

  /** The scope for a read by the calling code. With none, the read is a plain one. */
  static ofReader(): Scope | undefined {
    const own = current.getStore();
    if (own || openScopes === 0) return own;
    const stray = new Scope(false);
    stray.finish();
    return stray;
  }

  /** How many sessions have yet to finish. */
  static get open(): number {
    return openScopes;
  }

  /** The open sessions that may have a write to lose. */
  static get holders(): ReadonlySet<Scope> {
    return holders;
  }

  get isOpen(): boolean {
    return !this.finished;
  }

  /** Whether it is an open request's session, or one within that. */
  get isInRequest(): boolean {
    return (this.isRequest ? this : this.outer)?.isOpen ?? false;
  }

  get isAdrift(): boolean {
    return this.finished && openScopes > 0;
  }

  belongsTo(request: Scope): boolean {
    return this === request || this.outer === request;
  }

  finish(): void {
    if (this.finished) return;
    this.coverStrays();
    this.finished = true;
    openScopes--;
    holders.delete(this);
  }

  /** Call this only if the user will now be told of a loss. */
  acceptLoss(): void {
    if (this.untoldLoss) this.forget(this.untoldLoss.sent, this.untoldLoss.next);
    this.untoldLoss = undefined;
  }

  /** Prepares for a call that has no strict mode. */
  beStrictIfAdrift(): this {
    if (this.isAdrift) this.precaution = super.addStrictPart();
    return this;
  }

  override get text(): string {
    this.coverStrays();
    return super.text;
  }

  override add(token: string): void {
    super.add(token);
    if (token && !this.finished) holders.add(this);
    if (this.finished && partsOf(token).some((part) => part !== this.precaution)) noteStray();
  }

  override addStrictPart(): string {
    if (this.finished) noteStray();
    return super.addStrictPart();
  }

  private coverStrays(): void {
    if (this.finished || (this.covered === strays && unclaimed.size === 0)) return;
    this.covered = strays;
    super.addStrictPart();
  }
}

/** Ties a function to the calling code's session, or to none. AsyncResource.bind would cost more than the rest of a wrapped query. */
export function inSession<Args extends unknown[], Result>(work: (...args: Args) => Result): (...args: Args) => Result {
  const tokens = current.getStore();
  return (...args) => current.run(tokens, work, ...args);
}

/** One user's line of writes and reads. Its reads reflect its writes, and its reads of a key never go backwards. */
export interface Session {
  /** All that the session has to remember, as text that is safe in an HTTP header. `cache.session(work, token)` resumes it in any process. */
  readonly token: string;
  /** Makes the session cover another token too, such as one from `SELECT freshet.token()`. */
  add(token: string): void;
}

export function sessionOf(tokens: Tokens): Session {
  return {
    get token() {
      return tokens.text;
    },
    add(token) {
      if (!isWellFormed(token)) throw new FreshetError("invalid", "the token is malformed; pass on only what Freshet has given");
      tokens.add(token);
    },
  };
}
