// A session follows its code through the async context. But a library that queues callbacks, or calls them from its own socket,
// runs them in the context of whoever came before: with no session, or with one that has finished.
//
// While any request is open, such code is *adrift*: it may be that request's. So it reads strictly, and whenever it writes or sees
// a recent write, every open request gets the strict part. The real token would tell strangers of its loss.

import { AsyncLocalStorage } from "node:async_hooks";
import { FreshetError } from "./errors.js";
import { isWellFormed, partsOf, Tokens } from "./tokens.js";

/** The session of the code that is running. The caches of several stores share it, as they may share a token. */
export const current = new AsyncLocalStorage<Scope | undefined>();

let openRequests = 0;
let openScopes = 0;
/** Counts what has been written or seen adrift. */
let strays = 0;

/** Notes a write that no session has been told of. */
export function noteStray(): void {
  strays++;
}

/** A session's tokens, for as long as its request or its call of `cache.session` lasts, and afterwards. */
export class Scope extends Tokens {
  private finished = false;
  /** The strays that a request has covered. */
  private covered = strays;
  /** The strict part that it was given for being adrift, which is no news. */
  private precaution = "";

  /** A scope that the application opens within a request has that as its `outer` one. */
  private constructor(
    private readonly isRequest: boolean,
    private readonly outer?: Scope,
  ) {
    super();
    openScopes++;
  }

  static ofRequest(): Scope {
    openRequests++;
    return new Scope(true);
  }

  static ofWork(): Scope {
    const around = current.getStore();
    return new Scope(false, around?.isRequest ? around : around?.outer);
  }

  /** The scope for a read by the calling code. With none, the read is a plain one. */
  static ofReader(): Scope | undefined {
    const own = current.getStore();
    if (own || openRequests === 0) return own;
    const stray = new Scope(false);
    stray.finish();
    return stray;
  }

  /** How many sessions have yet to finish. */
  static get open(): number {
    return openScopes;
  }

  get isOpen(): boolean {
    return !this.finished;
  }

  get isAdrift(): boolean {
    return this.finished && openRequests > 0;
  }

  belongsTo(request: Scope): boolean {
    return this === request || this.outer === request;
  }

  finish(): void {
    if (this.finished) return;
    this.coverStrays();
    this.finished = true;
    openScopes--;
    if (this.isRequest) openRequests--;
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
    if (this.finished && partsOf(token).some((part) => part !== this.precaution)) noteStray();
  }

  override addStrictPart(): string {
    if (this.finished) noteStray();
    return super.addStrictPart();
  }

  private coverStrays(): void {
    if (!this.isRequest || this.finished || this.covered === strays) return;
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
