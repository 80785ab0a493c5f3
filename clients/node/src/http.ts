// Carries sessions between services in the Freshet-Token header, as docs/protocol.md describes.

import type { EventEmitter } from "node:events";
import type { IncomingMessage, OutgoingHttpHeaders, ServerResponse } from "node:http";
import onHeaders from "on-headers";
import { current } from "./session.js";
import { isNote, isStrictPart, isWellFormed, partsOf, type Sent, strictPart, Tokens, withoutKey } from "./tokens.js";

const TOKEN = "Freshet-Token";
const REPLACES = "Freshet-Token-Replaces";
const LOCATION = "Freshet-Location";
/** Nginx takes 4 KB of headers in a response, and 8 KB in a request's header. */
const MAX_RESPONSE_BYTES = 3 << 10;
const MAX_REQUEST_BYTES = 7 << 10;
const STRICT_PART_BYTES = 40;

export type Middleware = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

const sessions = new WeakMap<IncomingMessage, Tokens>();

export const middleware: Middleware = (request, response, next) => {
  const known = sessions.get(request);
  if (known) return current.run(known, next);

  const received = text(request.headers[TOKEN.toLowerCase()]);
  if (!isWellFormed(received)) {
    response.writeHead(400, { [TOKEN]: "", [REPLACES]: digest(received), "Content-Type": "text/plain" }).end(`malformed ${TOKEN} header\n`);
    return;
  }
  const tokens = new Tokens();
  tokens.add(received);
  const sent = tokens.begin();
  sessions.set(request, tokens);
  emitIn(tokens, request);
  emitIn(tokens, response);
  onHeaders(response, () => {
    // A reverse proxy has passed the request's header on, and put the other service's in the response.
    merge(tokens, received, sent, request.method, (name) => (response.hasHeader(name) ? text(response.getHeader(name)) : null));
    stamp(tokens, received, request.method, response);
    if (request.headers[LOCATION.toLowerCase()]) moveLocation(request, response);
  });
  current.run(tokens, next);
};

/** A stream's events would otherwise have no session, and so would a handler that waits for the body. */
function emitIn(tokens: Tokens, stream: EventEmitter): void {
  const emit = stream.emit.bind(stream);
  stream.emit = (event: string | symbol, ...args: unknown[]) => current.run(tokens, emit, event, ...args);
}

function stamp(tokens: Tokens, received: string, method: string | undefined, response: ServerResponse): void {
  const shared = mayBeShared(method, response.getHeaders());
  const forCaller = (parts: string[]) => (shared ? [...new Set(parts.map(withoutKey))] : parts).join(",");
  const had = new Set(partsOf(received));
  const parts = partsOf(tokens.text);
  const added = parts.filter((part) => !had.has(part));
  const whole = forCaller(parts);
  const tooLong = whole.length > MAX_RESPONSE_BYTES;
  // The caller then keeps its own parts, which after a loss it must not.
  const onlyAdditions = tooLong && !tokens.toldOfLoss && received.length + Math.min(forCaller(added).length, MAX_RESPONSE_BYTES) < MAX_REQUEST_BYTES;

  // Another user with the same token would take this response for their own, with its news of a loss or of this user's reads.
  if (shared && (tokens.toldOfLoss || added.some(isNote) || onlyAdditions)) forbidStoring(response);
  // A cache takes each header of a 304 by itself, so neither may go without the other.
  response.setHeader(TOKEN, tooLong ? cut(onlyAdditions ? forCaller(added) : whole, MAX_RESPONSE_BYTES, parts) : whole);
  response.setHeader(REPLACES, onlyAdditions ? "" : digest(received));
}

/** Returns as much of a token as fits beside the strict part, which stands for all that a session holds. */
function cut(token: string, bytes: number, held: string[]): string {
  const kept = `${token},`.slice(0, bytes - STRICT_PART_BYTES);
  return [...partsOf(kept.slice(0, kept.lastIndexOf(",") + 1)), strictPart(held)].join(",");
}

/** Takes in a response's token. The session forgets what that leaves out only if the service says that it started from the request's header. */
function merge(tokens: Tokens, header: string, sent: Sent, method: string | undefined, get: (name: string) => string | null): void {
  const [next, replaces] = [get(TOKEN), get(REPLACES)];
  if (next === null || !isWellFormed(next)) return; // A malformed token covers no write.
  if (replaces === digest(header)) {
    tokens.advance(sent, next);
  } else if (!replaces) {
    // Additions rely on the request's parts. They come with an empty hash, or with the strict part if a proxy's dropping that would matter.
    tokens.add(replaces === "" || partsOf(next).some(isStrictPart) ? `${header},${next}` : next);
  } else if (!isRead(method) || replaces === digest("")) {
    tokens.add(partsOf(next).filter((part) => !isNote(part)).join(","));
  } else if (next) {
    tokens.addStrictPart(); // A cache has kept the response, and its first user's losses are not this one's.
  }
}

export async function fetchInSession(input: string | URL | Request, init?: RequestInit): Promise<Response> {
  const tokens = current.getStore();
  const request = new Request(input, { ...init, redirect: "manual" });
  if (!tokens) return fetch(request);
  const sent = tokens.begin();
  const header = sent.text.length > MAX_REQUEST_BYTES ? cut(sent.text, MAX_REQUEST_BYTES, partsOf(sent.text)) : sent.text;
  request.headers.set(TOKEN, header);
  try {
    const response = await fetch(request);
    merge(tokens, header, sent, request.method, (name) => response.headers.get(name));
    return response;
  } catch (error) {
    if (!isRead(request.method)) tokens.addStrictPart(); // The service may have written.
    throw error;
  }
}

/** A browser hides a redirect and its token from a script, which therefore asks to follow it itself. */
function moveLocation(request: IncomingMessage, response: ServerResponse): void {
  const location = text(response.getHeader("Location"));
  if (!location || ![301, 302, 303, 307, 308].includes(response.statusCode)) return;
  // The request's origin may be the address behind a proxy, which corrects only Location. After a second slash or a tab, a browser would see a host.
  const origin = `${"encrypted" in request.socket ? "https" : "http"}://${request.headers.host ?? ""}`;
  const isOwn = location.startsWith(origin) && /^\/(?![/\\\t])/.test(location.slice(origin.length));
  response.setHeader(LOCATION, isOwn ? location.slice(origin.length) : location);
  response.removeHeader("Location");
  forbidStoring(response); // Other callers could not follow it.
}

const text = (header: string | number | string[] | undefined) => [header ?? []].flat().join(",");
const isRead = (method: string | undefined) => method === "GET" || method === "HEAD";
/** Whether a header overrides Cache-Control at a CDN. */
const speaksToCdn = (name: string) => /-cache-control$|^surrogate-control$|^x-accel-expires$/.test(name);

/** Whether a cache that serves other users might keep a response. The headers' names are in lower case. */
export function mayBeShared(method: string | undefined, headers: OutgoingHttpHeaders): boolean {
  const control = text(headers["cache-control"]).toLowerCase().replaceAll(" ", "");
  const directives = control.split(",");
  if (Object.keys(headers).some(speaksToCdn) || directives.includes("public") || control.includes("s-maxage")) return true;
  if (directives.includes("private") || directives.includes("no-store")) return false;
  return isRead(method) || control !== "" || Boolean(headers.expires);
}

function forbidStoring(response: ServerResponse): void {
  for (const name of response.getHeaderNames().filter(speaksToCdn)) response.removeHeader(name);
  response.setHeader("Cache-Control", "no-store");
}

/** The 64-bit FNV-1a hash, in hexadecimal. */
export function digest(token: string): string {
  let hash = 0xcbf29ce484222325n;
  for (let i = 0; i < token.length; i++) hash = BigInt.asUintN(64, (hash ^ BigInt(token.charCodeAt(i))) * 0x100000001b3n);
  return hash.toString(16);
}
