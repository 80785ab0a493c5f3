export { type Cache, connect, type Options, type ReadOptions } from "./cache.js";
export { type ErrorCode, FreshetError } from "./errors.js";
export type { Middleware } from "./http.js";
export { key, type Row } from "./rows.js";
export type { Session } from "./session.js";
export type { Update } from "./watch.js";
