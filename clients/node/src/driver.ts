// As much of node-postgres as is used, so that the package does not depend on it.

import type { EventEmitter } from "node:events";
import type { Socket } from "node:net";

export interface Result {
  command: string | null;
  rowCount: number | null;
}
export type Callback = (error: Error | null | undefined, result?: Result | Result[]) => void;

export interface Config {
  text?: string | undefined;
  values?: unknown;
  rowMode?: unknown;
  types?: unknown;
  callback?: unknown;
}

export type Method = (...args: unknown[]) => unknown;

/** A query that drives the connection itself, such as a cursor or a COPY. */
export interface Submittable extends Config {
  submit: Method;
  cursor?: Config;
  handleError?: Method;
  handleReadyForQuery?: Method;
}

export type Release = (discard?: Error | boolean) => void;

export interface Client extends EventEmitter {
  release?: Release;
  connection: EventEmitter & { stream: Socket; query(text: string): void };
  host: string;
  port: number;
  processID: number | null;
  secretKey: number | null;
  /** The server has answered all of the statement that the driver last began. */
  readyForQuery?: boolean;
  connect: Method;
  query: Method;
  end: Method;
}

export interface Pool extends EventEmitter {
  Client: { prototype: object };
  connect: (callback?: (error: Error | undefined, client?: Client, release?: Release) => void) => unknown;
  query: Method;
  end: Method;
}
