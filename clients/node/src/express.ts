// Express passes a request from layer to layer in the context of whoever calls `next`. For a queue that is the request before,
// and for a session store it is the store's socket. So each layer is made to run in the session of its own request.

import type { IncomingMessage } from "node:http";
import { current, type Scope } from "./session.js";

interface Router {
  stack?: object[];
}
/** Express 4 has the first, and throws for the second. */
interface App {
  _router?: Router;
  router?: Router;
}
type Layer = Record<string, ((this: unknown, ...args: unknown[]) => unknown) | undefined>;

/** A layer's methods in Express 5 and 4, each with the place of the request among its arguments. */
const METHODS = { handleRequest: 0, handleError: 1, handle_request: 0, handle_error: 1 };

export const sessions = new WeakMap<IncomingMessage, Scope>();
const tied = new WeakSet<Layer>();

/** Does nothing unless the request is Express's. */
export function tieLayers({ app }: IncomingMessage & { app?: App }): void {
  const first = (app?._router ?? app?.router)?.stack?.[0];
  const layer = first && (Object.getPrototypeOf(first) as Layer);
  if (!layer || tied.has(layer)) return;
  tied.add(layer);
  for (const [name, place] of Object.entries(METHODS)) {
    const handle = layer[name];
    if (!handle) continue;
    layer[name] = function (...args) {
      const own = sessions.get(args[place] as IncomingMessage);
      return !own || current.getStore()?.belongsTo(own) ? handle.apply(this, args) : current.run(own, () => handle.apply(this, args));
    };
  }
}
