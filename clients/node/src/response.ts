// Tells when a response's head is made and when its body ends, and leaves both as the handler gave them.

import { EventEmitter } from "node:events";
import type { OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";
import type { Socket } from "node:net";

type Method = (this: unknown, ...args: unknown[]) => unknown;
type GivenHeaders = OutgoingHttpHeaders | OutgoingHttpHeader[];

/** Calls a listener just before the head is made. It finds the status and all headers on the response, and may change them. */
export function beforeHead(response: ServerResponse, listener: () => void): void {
  // The second is an old name, which does not call the first.
  for (const name of ["writeHead", "writeHeader"]) {
    const writeHead = (Reflect.get(response, name) as Method | undefined)?.bind(response);
    if (!writeHead) continue;
    Reflect.set(response, name, (status: number, reason?: string | GivenHeaders, headers?: GivenHeaders) => {
      if (response.headersSent) return writeHead(status, reason, headers);
      setHeaders(response, typeof reason === "string" ? headers : (headers ?? reason));
      response.statusCode = status;
      listener();
      return typeof reason === "string" && response.statusCode === status ? writeHead(status, reason) : writeHead(response.statusCode);
    });
  }
}

/** As in Node's own writeHead, the given headers replace earlier ones, and a name may come twice. */
function setHeaders(response: ServerResponse, given: GivenHeaders | undefined): void {
  const seen = new Set<string>();
  for (const [name, value] of pairsOf(given ?? {})) {
    if (!name) continue;
    const earlier = seen.has(name.toLowerCase()) ? response.getHeader(name) : undefined;
    response.setHeader(name, earlier === undefined ? value : [earlier, value].flat().map(String));
    seen.add(name.toLowerCase());
  }
}

function pairsOf(given: GivenHeaders): [string, OutgoingHttpHeader][] {
  const listed = (list: OutgoingHttpHeader[]) => (Array.isArray(list[0]) ? list : list.flatMap((name, i) => (i % 2 ? [] : [[name, list[i + 1]]])));
  return (Array.isArray(given) ? listed(given) : Object.entries(given)) as [string, OutgoingHttpHeader][];
}

/**
 * Calls `handed` when the handler ends the body, and `ended` when the response's own `end` is reached.
 * Later middleware, such as compression, puts its `end` between the two, and may make the head there.
 */
export function onEnd(response: ServerResponse, handed: () => void, ended: () => void): void {
  const after = (listener: () => void, end: Method): Method =>
    function (...args) {
      listener();
      return end.apply(this, args);
    };
  let end = after(handed, after(ended, response.end.bind(response) as Method));
  Object.defineProperty(response, "end", {
    configurable: true,
    enumerable: true,
    get: () => end,
    set(this: object, later: Method) {
      // An object that inherits from the response inherits this setter too.
      if (Object.hasOwn(this, "end")) end = after(handed, later);
      else Object.defineProperty(this, "end", { configurable: true, enumerable: true, writable: true, value: later });
    },
  });
}

/** For each connection, the listeners of its responses that have yet to close. */
const unclosed = new WeakMap<EventEmitter, Set<() => void>>();

/** Calls a listener when the response or its connection has closed. A response that was never given the socket, as an upgrade's, does not hear of that. */
export function onClose(response: ServerResponse, socket: Socket | undefined, listener: () => void): void {
  if (response.destroyed || response.writableEnded || socket?.closed) return listener();
  response.once("close", listener);
  if (!(socket instanceof EventEmitter)) return;
  const listeners = unclosed.get(socket) ?? new Set();
  if (!unclosed.has(socket)) unclosed.set(socket.once("close", callEach(listeners)), listeners);
  listeners.add(listener);
  response.once("close", () => listeners.delete(listener));
}

/** Made here, it keeps no response alive. */
const callEach = (listeners: Set<() => void>) => () => listeners.forEach((listener) => listener());

/** Node keeps a head as text until the body's first byte. This changes a header there, and does nothing if that is too late. */
export function amendHead(response: ServerResponse & { _header?: unknown; _headerSent?: unknown }, name: string, was: string, value: string): void {
  if (response._headerSent !== false || typeof response._header !== "string") return;
  response._header = response._header.replace(`\r\n${name}: ${was}\r\n`, () => `\r\n${name}: ${value}\r\n`);
}
