// Carries sessions between services in the Freshet-Token header, as docs/protocol.md describes.

import type { EventEmitter } from "node:events";
import type { IncomingMessage, OutgoingHttpHeaders, ServerResponse } from "node:http";
import { cover, isNote, withoutKey } from "./cover.js";
import { sessions, tieLayers } from "./express.js";
import { amendHead, beforeHead, onClose, onEnd } from "./response.js";
import { current, Scope } from "./session.js";
import { except, isStrictPart, isWellFormed, partsOf, type Sent, strictPart, type Tokens } from "./tokens.js";

const TOKEN = "Freshet-Token";
const REPLACES = "Freshet-Token-Replaces";
const LOCATION = "Freshet-Location";
/** Nginx takes 4 KB of headers in a response, and 8 KB in a request's header. */
const MAX_RESPONSE_BYTES = 3 << 10;
const MAX_REQUEST_BYTES = 7 << 10;
const STRICT_PART_BYTES = 40;

export type Middleware = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

export const middleware: Middleware = (request, response, next) => {
  const known = sessions.get(request);
  if (known) return current.run(known, next);

  const received = text(request.headers[TOKEN.toLowerCase()]);
  if (!isWellFormed(received)) {
    response.writeHead(400, { [TOKEN]: "", [REPLACES]: digest(received), "Content-Type": "text/plain" }).end(`malformed ${TOKEN} header\n`);
    return;
  }
  const tokens = Scope.ofRequest();
  tokens.add(received);
  sessions.set(request, tokens);
  tieLayers(request);
  emitIn(tokens, request);
  emitIn(tokens, response);
  answerWith(tokens, received, request, response);
  current.run(tokens, next);
};

/** A stream's events would otherwise have no session, and so would a handler that waits for the body. */
function emitIn(tokens: Scope, stream: EventEmitter): void {
  const emit = stream.emit.bind(stream);
  stream.emit = (event: string | symbol, ...args: unknown[]) => current.run(tokens, emit, event, ...args);
}

/** Makes the response return the session, and finish it. */
function answerWith(tokens: Scope, received: string, request: IncomingMessage, response: ServerResponse): void {
  const sent = tokens.begin();
  const origin = request.headers[LOCATION.toLowerCase()] ? originOf(request) : undefined;
  let bodyIsWhole = false;
  let takeBackStrictPart: (() => void) | undefined;
  beforeHead(response, () => {
    // A reverse proxy has passed the request's header on, and put the other service's in the response.
    merge(tokens, received, sent, request.method, (name) => (response.hasHeader(name) ? text(response.getHeader(name)) : null));
    if (response.statusCode >= 500) tokens.acceptLoss();
    // The token no longer has the lost part, so this is the only response that can tell of it.
    if (tokens.toldOfLoss && response.statusCode >= 500) [response.statusCode, response.statusMessage] = [409, "Conflict"];
    const [held, exact] = [tokens.text, stamp(tokens, received, request.method, response)];
    if (origin) moveLocation(origin, response);
    if (bodyIsWhole) return;
    // The rest of the body may show rows that no header can name any more.
    const covering = withStrictPart(partsOf(exact), held);
    response.setHeader(TOKEN, covering);
    takeBackStrictPart = () => void (tokens.text === held && amendHead(response, TOKEN, covering, exact));
  });
  const handed = () => {
    if (bodyIsWhole) return;
    bodyIsWhole = true;
    // The handler has gone on in a stranger's session, which has the tokens of what it did there.
    if (current.getStore()?.belongsTo(tokens) === false) tokens.addStrictPart();
    takeBackStrictPart?.();
  };
  onEnd(response, handed, () => tokens.finish());
  onClose(response, request.socket, () => tokens.finish());
}

/** Sets the response's headers, and returns its token. One that is too long even when joined goes whole, since a proxy's refusal is at least seen. */
function stamp(tokens: Tokens, received: string, method: string | undefined, response: ServerResponse): string {
  const shared = mayBeShared(method, response.getHeaders());
  const forCaller = (parts: string[]) => cover(shared ? [...new Set(parts.map(withoutKey))] : parts, MAX_RESPONSE_BYTES - STRICT_PART_BYTES);
  const added = except(tokens.text, received);
  const whole = forCaller(partsOf(tokens.text)).join(",");
  // The caller then keeps its own parts, which after a loss it must not.
  const additions = whole.length > MAX_RESPONSE_BYTES && !tokens.toldOfLoss ? withStrictPart(forCaller(added), tokens.text) : undefined;
  const onlyAdditions = additions !== undefined && additions.length < whole.length && received.length + additions.length < MAX_REQUEST_BYTES;

  // Another user with the same token would take this response for their own, with its news of a loss or of this user's reads.
  if (shared && (tokens.toldOfLoss || added.some(isNote) || onlyAdditions)) forbidStoring(response);
  // A cache takes each header of a 304 by itself, so neither may go without the other.
  const token = onlyAdditions ? additions : whole;
  response.setHeader(TOKEN, token);
  response.setHeader(REPLACES, onlyAdditions ? "" : digest(received));
  return token;
}

const withStrictPart = (parts: string[], held: string) => [...parts.filter((part) => !isStrictPart(part)), strictPart(partsOf(held))].join(",");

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

/** What fetch reads of its second argument. They may be getters, as a Request's are. */
const FETCH_OPTIONS = "body cache credentials dispatcher duplex headers integrity keepalive method mode priority redirect referrer referrerPolicy signal".split(" ");

/** It makes no Request of its own, since one that nobody holds stops following its signal. */
export async function fetchInSession(input: string | URL | Request, init?: RequestInit): Promise<Response> {
  const tokens = Scope.ofReader()?.beStrictIfAdrift();
  const request = typeof input === "object" && "headers" in input ? input : undefined;
  // Any option at all makes fetch forget a Request's referrer.
  const options: RequestInit = init ? { ...init } : request ? { referrer: request.referrer, referrerPolicy: request.referrerPolicy } : {};
  for (const name of FETCH_OPTIONS) if (init && name in init) Reflect.set(options, name, Reflect.get(init, name));
  if ((options.redirect ?? request?.redirect) !== "error") options.redirect = "manual";
  if (!tokens) return fetch(input, options);

  const method = (options.method ?? request?.method ?? "GET").toUpperCase();
  const sent = tokens.begin();
  const header = cover(partsOf(sent.text), MAX_REQUEST_BYTES).join(",");
  const headers = new Headers(options.headers ?? request?.headers);
  headers.set(TOKEN, header);
  try {
    const response = await fetch(input, { ...options, headers });
    merge(tokens, header, sent, method, (name) => response.headers.get(name));
    return response;
  } catch (error) {
    if (!isRead(method)) tokens.addStrictPart(); // The service may have written.
    throw error;
  }
}

/** A request that has been destroyed has no socket. */
const originOf = ({ socket, headers }: IncomingMessage) => `${"encrypted" in Object(socket) ? "https" : "http"}://${headers.host ?? ""}`;

/** A browser hides a redirect and its token from a script, which therefore asks to follow it itself. */
function moveLocation(origin: string, response: ServerResponse): void {
  const location = text(response.getHeader("Location"));
  if (!location || ![301, 302, 303, 307, 308].includes(response.statusCode)) return;
  // The request's origin may be the address behind a proxy, which corrects only Location. After a second slash or a tab, a browser would see a host.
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
