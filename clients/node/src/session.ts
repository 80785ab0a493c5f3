import { AsyncLocalStorage } from "node:async_hooks";
import { FreshetError } from "./errors.js";
import { isWellFormed, type Tokens } from "./tokens.js";

/** The session of the code that is running. The caches of several stores share it, as they may share a token. */
export const current = new AsyncLocalStorage<Tokens | undefined>();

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
