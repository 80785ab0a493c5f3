// Gives sessions the tokens of their writes through node-postgres.
//
// The application's statements are passed on as they are, and each gets its own result or error, whatever becomes of the token.
// A ticket is asked for just before an explicit COMMIT, in a savepoint, where a failure cannot undo the write.
// Otherwise a token is asked for after the commit, and only on a connection that has no transaction and nothing queued.
// A session that can have neither gets the strict part.

import type { EventEmitter } from "node:events";
import { deliverToWriter, isFromPrisma, unwatched } from "./prisma.js";
import { current, inSession } from "./session.js";
import { isPlainCommit, mayBegin, mayCommit, mayWrite } from "./statements.js";
import type { Tokens } from "./tokens.js";

/** A transaction that has not written gets none, since its commit would then wait for replicas. */
const TICKET = "SAVEPOINT freshet_commit; SELECT CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL THEN freshet.try_ticket() END";
const RETREAT = "ROLLBACK TO freshet_commit";
const IN_FAILED_TRANSACTION = "25P02";
/** A connection that has had so many commits in a row with no ticket asks only at every so many, which saves the others a round trip. */
const PATIENCE = 16;
const TOKEN = "SELECT freshet.token()";
/** Under synchronous_commit = off, this waits until the commit is durable. No read would show it sooner. */
const DURABLE_TOKEN = `SET LOCAL synchronous_commit = on; ${TOKEN}`;
const asText = { getTypeParser: () => String };

export interface WrapOptions {
  /** How long a statement's result may wait for its token. */
  timeoutMs: number;
  /** Called when a session has been given a token. */
  grown: (tokens: Tokens) => void;
  onNoToken: ((reason: Error) => void) | undefined;
}

// These describe as much of node-postgres as is used, so that the package does not depend on it.

interface Result {
  command: string | null;
  rows: (string | null)[][];
}
type Callback = (error: Error | null | undefined, result?: Result | Result[]) => void;

interface Config {
  text?: string | undefined;
  values?: unknown;
  rowMode?: unknown;
  types?: unknown;
  callback?: unknown;
}

/** A query that drives the connection itself, such as a cursor or a COPY. */
interface Submittable extends Config {
  submit: unknown;
  cursor?: Config;
  handleError?: (...args: unknown[]) => unknown;
  handleReadyForQuery?: (...args: unknown[]) => unknown;
}

type Release = (discard?: Error | boolean) => void;

interface Client extends EventEmitter {
  release?: Release;
  connection: EventEmitter;
  processID: number | null;
  query: (config: unknown, values?: unknown, callback?: unknown) => unknown;
}

interface Pool extends EventEmitter {
  Client: { prototype: object };
  connect: (callback?: (error: Error | undefined, client?: Client, release?: Release) => void) => unknown;
}

const wrapped = new WeakMap<object, Connection | undefined>();

export function wrap(target: object, options: WrapOptions): void {
  const isPool = "totalCount" in target && "Client" in target;
  if (!("getStartupConf" in (isPool ? (target as unknown as Pool).Client.prototype : target))) {
    throw new TypeError("freshet: wrap takes a Pool or a Client of node-postgres, and not of pg-native");
  }
  if (wrapped.has(target)) return;
  if (isPool) wrapPool(target as unknown as Pool, options);
  wrapped.set(target, isPool ? undefined : new Connection(target as unknown as Client, options));
}

function wrapPool(pool: Pool, options: WrapOptions): void {
  const connect = pool.connect.bind(pool);
  pool.prependListener("acquire", (client: Client) => wrap(client, options));
  // The pool calls back in the context of whoever released a connection, and its query method goes on from there.
  pool.connect = (callback) => {
    if (!callback) return promised<Client>((done) => pool.connect(done));
    const bound = inSession(callback);
    return connect((error, client, release) => {
      if (client && release) {
        // A token can wait for replicas without end, and the connection's next user must not wait behind it.
        client.release = (discard) => release(wrapped.get(client)?.isStuck ? true : discard);
      }
      unwatched(() => bound(error, client, client?.release ?? release));
    });
  };
}

async function promised<T>(start: (done: (error: Error | null | undefined, value?: T) => void) => void): Promise<T | undefined> {
  try {
    return await new Promise((resolve, reject) => start((error, value) => (error ? reject(error) : resolve(value))));
  } catch (error) {
    if (error instanceof Error) Error.captureStackTrace(error); // As node-postgres does, so that the stack leads to the application.
    throw error;
  }
}

const copy = (config: Config) => Object.create(Object.getPrototypeOf(config) as object | null, Object.getOwnPropertyDescriptors(config)) as Config;

interface Statement {
  readonly config: Config;
  readonly session: Tokens | undefined;
  ended: boolean;
  /** That of the transaction which it commits. */
  ticket?: string | undefined;
}

/** Undefined stands for code that has no session. */
type Writers = Set<Tokens | undefined>;

/** Who gets the token of a statement that commits. Prisma may have run the transaction's earlier statements in a stranger's context. */
function recipients({ config, session }: Statement, writers: Writers): Tokens[] {
  return (isFromPrisma(config) ? [session] : [...writers]).filter((tokens) => tokens !== undefined);
}

class Connection {
  private readonly send: Client["query"];
  /** What the last ReadyForQuery said. */
  private inTransaction = false;
  /** Who may have written in the open transaction, and in the one which that ReadyForQuery ended. */
  private writers: Writers = new Set();
  private lastWriters: Writers = new Set();
  /** Statements that are queued or running, ours included. */
  private running = 0;
  private asking = false;
  private pooled: boolean | undefined;
  private tokenQuery = TOKEN;
  private commitsWithNoTicket = 0;
  /** While a COMMIT waits for its ticket, these send it and the statements behind it. */
  private held: (() => void)[] | undefined;
  /** The statement whose ticket will do, if it commits with no warning that its wait for a replica was cancelled. */
  private ticketed: Statement | undefined;
  /** That warning has come since our last query began. A failover could then discard a token's record, and report its write lost. */
  private waitWasCancelled = false;
  /** Ends the wait for a token, if there is one. */
  private giveUp: ((reason: Error) => void) | undefined;

  constructor(
    private readonly client: Client,
    private readonly options: WrapOptions,
  ) {
    this.send = client.query.bind(client);
    const [emit, receive] = [client.emit.bind(client), client.connection.emit.bind(client.connection)];
    client.query = (config, values, callback) => this.query(config, values, callback);
    client.emit = (event: string | symbol, ...args: unknown[]) => {
      // A pool fails its query when the connection does. That query has committed, so its result must get there first.
      if (event === "error") this.giveUp?.(args[0] as Error);
      return emit(event, ...args);
    };
    // All that the server's messages lead to would otherwise belong to the session that happened to open the connection.
    client.connection.emit = (event: string | symbol, ...args: unknown[]) => current.run(undefined, receive, event, ...args);
    client.connection.on("notice", ({ file }: { file?: string }) => {
      if (file === "syncrep.c") [this.ticketed, this.waitWasCancelled] = [undefined, true];
    });
    client.connection.prependListener("readyForQuery", ({ status }: { status: string }) => {
      this.inTransaction = status !== "I";
      if (!this.inTransaction) [this.lastWriters, this.writers] = [this.writers, new Set()];
    });
  }

  /** Whether all that it runs is a query of ours, for which nobody waits any more. */
  get isStuck(): boolean {
    return this.asking && this.running === 1 && !this.giveUp;
  }

  private query(given: unknown, values: unknown, callback: unknown): unknown {
    if (typeof given !== "string" && (typeof given !== "object" || given === null)) return this.send(given, values, callback);
    const original: Config = typeof given === "string" ? { text: given } : given;
    if ("submit" in original && typeof original.submit === "function") return this.submit(original, values, callback);

    if (typeof values === "function") [values, callback] = [undefined, callback ?? values];
    callback ??= original.callback;
    if (callback && typeof callback !== "function") return this.send(given, values, callback);
    // An older driver stores our callback in the object, which the application may use again. Its fields can be getters.
    const config = typeof given === "string" ? original : copy(original);
    if (callback) return this.run(config, values, inSession(callback as Callback));
    return promised((done) => this.run(config, values, done));
  }

  /** Every statement but a Submittable goes to the driver here. */
  private run(config: Config, values: unknown, done: Callback): void {
    const statement: Statement = { config, session: current.getStore(), ended: false };
    let ticketError: Error | undefined;
    const ended: Callback = (failure, result) => {
      const results = [result ?? []].flat();
      // The COMMIT of a spoiled transaction rolls back with no error. But one whose ticket only outlasted the driver's timeout commits.
      const undone = results[0]?.command === "COMMIT" ? undefined : ticketError;
      const error = failure ?? undone;
      const writers = this.end(statement, error ? undefined : results);
      const deliver = () => (undone ? done(error) : done(failure, result));
      if (!writers) deliver();
      else if (error || writers.length === 0) this.finish(statement, writers, undefined, deliver);
      else if (this.ticketed === statement) this.finish(statement, writers, statement.ticket, deliver);
      else this.awaitToken((token) => this.finish(statement, writers, token, deliver));
    };
    const wantsTicket = this.wantsTicket(statement);
    if (wantsTicket) this.held = [];
    this.inTurn(() => this.send(config, values, ended));
    this.running++;
    if (!wantsTicket) return;
    this.takeTicket((outcome) => {
      if (outcome instanceof Error) ticketError = outcome;
      else if (outcome) [statement.ticket, this.ticketed, this.commitsWithNoTicket] = [outcome, statement, 0];
      const held = this.held ?? [];
      this.held = undefined;
      for (const send of held) send();
    });
  }

  private inTurn(send: () => void): void {
    if (this.held) this.held.push(send);
    else send();
  }

  private wantsTicket(statement: Statement): boolean {
    const isNextToRun = this.inTransaction && this.running === 0;
    if (!isNextToRun || !isPlainCommit(statement.config.text) || this.writers.size === 0) return false;
    if (recipients(statement, this.writers).length === 0) return false;
    const misses = this.commitsWithNoTicket++;
    return misses < PATIENCE || misses % PATIENCE === 0;
  }

  /** Calls back with a ticket, or with none. An error says that the attempt may have spoiled the transaction, as when the connection is lost. */
  private takeTicket(done: (outcome: string | undefined | Error) => void): void {
    this.sendOwn(TICKET, (error, ticket) => {
      if (!error || ("code" in error && error.code === IN_FAILED_TRANSACTION)) done(ticket);
      else this.sendOwn(RETREAT, (failure) => done(failure ? error : undefined));
    });
  }

  /** A Submittable tells of its own end, which cannot wait for a token. */
  private submit(query: Submittable, values: unknown, callback: unknown): unknown {
    const statement: Statement = { config: { text: query.text ?? query.cursor?.text }, session: current.getStore(), ended: false };
    for (const name of ["handleError", "handleReadyForQuery"] as const) {
      const handle = inSession(query[name]?.bind(query) ?? ((): unknown => undefined));
      query[name] = (...args) => {
        const writers = this.end(statement, name === "handleError" ? undefined : []);
        for (const tokens of writers ?? []) tokens.addStrictPart();
        return handle(...args);
      };
    }
    this.inTurn(() => this.send(query, values, callback));
    this.running++;
    return query;
  }

  /** Notes the end of a statement, which has no results if it failed. If it may have committed a write, this returns the sessions that wrote. */
  private end(statement: Statement, results: Result[] | undefined): Tokens[] | undefined {
    if (statement.ended) return undefined;
    statement.ended = true;
    this.running--;
    const { config, session } = statement;
    // An error of the driver's own has no ReadyForQuery to come, which would end its session's time as a writer.
    const failedAlone = !results && !this.inTransaction && !mayBegin(config.text);
    if (failedAlone) return mayWrite(config.text) ? [session].filter((tokens) => tokens !== undefined) : undefined;

    // The server's error comes before its ReadyForQuery, and a result just after.
    const writers = results && !this.inTransaction ? this.lastWriters : this.writers;
    if (mayWrite(config.text)) writers.add(session);

    const rolledBack = results?.length === 1 && results[0]?.command === "ROLLBACK";
    const saysCommit = results?.length ? results.some(({ command }) => command === "COMMIT") : mayCommit(config.text);
    if (writers.size === 0 || rolledBack || (this.inTransaction && !saysCommit)) return undefined;
    return recipients(statement, writers);
  }

  private finish({ config, session, ticket }: Statement, writers: Tokens[], token: string | undefined, deliver: () => void): void {
    const give = (tokens: Tokens) => {
      if (token !== undefined) tokens.add(token);
      // A pooler may have sent the token's query to another server than the one that committed.
      if (token === undefined || (this.pooled && token !== ticket)) tokens.addStrictPart();
    };
    if (isFromPrisma(config)) return deliverToWriter(deliver, session, give, this.options.grown);
    for (const tokens of writers) {
      give(tokens);
      this.options.grown(tokens);
    }
    deliver();
  }

  /** Calls back exactly once, with a token for all that this connection has committed, or with none. */
  private awaitToken(done: (token: string | undefined) => void): void {
    let waiting = true;
    const end = (outcome: string | Error) => {
      if (!waiting) return;
      waiting = false;
      clearTimeout(timer);
      if (this.giveUp === end) this.giveUp = undefined;
      const { onNoToken } = this.options;
      if (typeof outcome !== "string" && onNoToken) current.run(undefined, setImmediate, () => onNoToken(outcome));
      done(typeof outcome === "string" ? outcome : undefined);
    };
    const timer = setTimeout(() => end(new Error("the token did not come in time")), this.options.timeoutMs);
    this.giveUp ??= end;
    this.takeToken(end);
  }

  private takeToken(done: (outcome: string | Error) => void): void {
    if (this.pooled === undefined) {
      // A pooler makes up the process id that it tells its clients.
      return this.ask("SELECT pg_catalog.pg_backend_pid()", (pid) => {
        if (pid instanceof Error) return done(pid);
        this.pooled = Number(pid) !== this.client.processID;
        this.takeToken(done);
      });
    }
    this.ask(this.tokenQuery, (outcome) => {
      const commitWasWeak = outcome instanceof Error && outcome.message.includes("synchronous_commit");
      if (!commitWasWeak || this.tokenQuery === DURABLE_TOKEN) return done(outcome);
      this.tokenQuery = DURABLE_TOKEN;
      this.takeToken(done);
    });
  }

  /** Runs a query of our own after a commit, which has one value. */
  private ask(text: string, done: (outcome: string | Error) => void): void {
    if (this.inTransaction || this.running > 0) return done(new Error("the connection has gone on to other statements"));
    [this.asking, this.waitWasCancelled] = [true, false];
    this.sendOwn(text, (error, value) => {
      this.asking = false;
      if (this.waitWasCancelled) return done(new Error("the wait for a replica was cancelled"));
      done(error ?? value ?? new Error(`${text} gave no value`));
    });
  }

  private sendOwn(text: string, done: (error: Error | undefined, value: string | undefined) => void): void {
    let ended = false; // The driver can call back twice, as after its own timeout.
    this.running++;
    this.send({ text, rowMode: "array", types: asText }, undefined, ((error, result) => {
      if (ended) return;
      ended = true;
      this.running--;
      done(error ?? undefined, [result ?? []].flat().at(-1)?.rows[0]?.[0] ?? undefined);
    }) satisfies Callback);
  }
}
