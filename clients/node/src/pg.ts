// Gives sessions the tokens of their writes through node-postgres.
//
// The application's statements are passed on as they are, and each gets its own result or error, whatever becomes of the token.
// An explicit COMMIT takes a ticket if it can. Otherwise a token is asked for after the commit, and only on a connection that has no transaction and nothing queued.
// A session that can have neither gets the strict part, and a token too if its own statement is the one that leaves the connection idle.

import type { Callback, Client, Config, Method, Pool, Result, Submittable } from "./driver.js";
import { deliverToWriter, isFromPrisma } from "./prisma.js";
import { current, inSession, noteStray, Scope } from "./session.js";
import { cancelsWait, Sideline } from "./sideline.js";
import { isPlainCommit, mayBegin, mayCommit, mayWrite } from "./statements.js";
import { Ticketer } from "./ticket.js";
import type { Tokens } from "./tokens.js";
import { coverWoken, unwatched } from "./woken.js";

const ROW_COMMANDS = new Set<unknown>(["INSERT", "UPDATE", "DELETE", "MERGE"]);
const TOKEN = "SELECT freshet.token()";
/** Under synchronous_commit = off, this waits until the commit is durable. No read would show it sooner. */
const DURABLE_TOKEN = `SET LOCAL synchronous_commit = on; ${TOKEN}`;

export interface WrapOptions {
  /** How long a statement's result may wait for its token. */
  timeoutMs: number;
  /** Called when a session has been given a token. */
  grown: (tokens: Tokens) => void;
  onNoToken: ((reason: Error) => void) | undefined;
}

const wrapped = new WeakMap<object, Connection | undefined>();

export function wrap(target: object, options: WrapOptions): void {
  const isPool = "totalCount" in target && "Client" in target;
  if (!("getStartupConf" in (isPool ? (target as unknown as Pool).Client.prototype : target))) {
    throw new TypeError("freshet: wrap takes a Pool or a Client of node-postgres's JavaScript driver; give an ORM the wrapped pool");
  }
  if (wrapped.has(target)) return;
  if (isPool) wrapPool(target as unknown as Pool, options);
  wrapped.set(target, isPool ? undefined : new Connection(target as unknown as Client, options));
}

/** Returns a method whose callback runs in its caller's session, whatever event leads to it. */
function keepingSession(method: Method): Method {
  return (...args) => method(...args.map((arg) => (typeof arg === "function" ? inSession(arg as Method) : arg)));
}

function wrapPool(pool: Pool, options: WrapOptions): void {
  for (const name of ["query", "end"] as const) pool[name] = keepingSession(pool[name].bind(pool));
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

/** The copy's getters read the original, whose fields may be private. */
function copy(config: Config): Config {
  const prototype = Object.getPrototypeOf(config) as object | null;
  const fields: PropertyDescriptorMap = Object.getOwnPropertyDescriptors(config);
  for (let holder: object | null = config; holder && holder !== Object.prototype; holder = Object.getPrototypeOf(holder) as object | null) {
    for (const [name, field] of Object.entries(holder === config ? fields : Object.getOwnPropertyDescriptors(holder))) {
      if (!field.get || (holder !== config && Object.hasOwn(fields, name))) continue;
      fields[name] = { ...field, get: () => Reflect.get(config, name) as unknown, ...(field.set && { set: (value) => void Reflect.set(config, name, value) }) };
    }
  }
  return Object.create(prototype, fields) as Config;
}

/** As the driver does, this keeps a callback's exception out of the code that reads the socket. */
function shielded(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    process.nextTick(() => {
      throw error;
    });
  }
}

interface Statement {
  readonly config: Config;
  readonly session: Scope | undefined;
  /** That of the transaction which it commits. */
  ticket?: string | undefined;
}

/** Undefined stands for code that has no session. */
type Writer = Scope | undefined;

/** Who gets the token of a statement that commits. Prisma may have run the transaction's earlier statements in a stranger's context. */
function recipients({ config, session }: Statement, writers: Set<Writer>): Writer[] {
  return isFromPrisma(config) ? [session] : [...writers];
}

/** Prisma may have run any open session's statement in a context that has none. */
const needsToken = ({ config }: Statement, writers: Writer[]) => writers.some(Boolean) || (isFromPrisma(config) && Scope.open > 0);

class Connection {
  private readonly send: Method;
  private readonly sideline: Sideline;
  private readonly ticketer: Ticketer;
  /** What the last ReadyForQuery said. */
  private inTransaction = false;
  /** Who may have written in the open transaction, and in the one which that ReadyForQuery ended. */
  private writers = new Set<Writer>();
  private lastWriters = new Set<Writer>();
  /** Who has committed a write since the connection was last at rest, and could not be given a token. */
  private readonly owed = new Set<Writer>();
  /** The statements that are queued or running, oldest first. */
  private readonly running = new Set<Statement>();
  /** The session that is waiting for the connection to open. */
  private opener: Scope | undefined;
  private pooled: boolean | undefined;
  private tokenQuery = TOKEN;
  /** A statement of the open transaction has said that it changed rows. */
  private changedRows = false;
  /** The statement whose ticket will do, if it commits with no warning that its wait for a replica was cancelled. */
  private ticketed: Statement | undefined;

  constructor(
    private readonly client: Client,
    private readonly options: WrapOptions,
  ) {
    this.send = client.query.bind(client);
    const [connect, end] = [keepingSession(client.connect.bind(client)), keepingSession(client.end.bind(client))];
    const emit = client.connection.emit.bind(client.connection) as Method;
    this.sideline = new Sideline(client, (event, ...args) => current.run(this.sessionOf(event), emit, event, ...args), options.timeoutMs);
    this.ticketer = new Ticketer(this.sideline);
    client.connection.emit = (event: string | symbol, ...args: unknown[]) => Boolean(current.run(undefined, () => this.sideline.hear(event, ...args)));
    client.query = (config, values, callback) => this.query(config, values, callback);
    client.connect = (...args) => {
      this.opener = current.getStore();
      return connect(...args);
    };
    client.end = (...args) => {
      if (this.running.size === 0) this.sideline.hangUpSoon();
      return end(...args);
    };
    client.connection.on("notice", (notice) => {
      if (cancelsWait(notice)) this.ticketed = undefined;
    });
    client.connection.prependListener("readyForQuery", ({ status }: { status: string }) => {
      [this.inTransaction, this.opener] = [status !== "I", undefined];
      if (!this.inTransaction) [this.lastWriters, this.writers] = [this.writers, new Set()];
    });
  }

  get isStuck(): boolean {
    return this.sideline.isStuck && this.running.size === 0;
  }

  /** The server has answered all that it was sent. */
  private get isIdle(): boolean {
    return this.running.size === 0 && this.client.readyForQuery === true && !this.sideline.isTaken;
  }

  /** A message belongs to the statement that it answers, and not to the session that happened to open the socket. */
  private sessionOf(event: unknown): Scope | undefined {
    const [oldest] = this.running;
    return event === "notification" ? undefined : (this.opener ?? oldest?.session);
  }

  private query(given: unknown, values: unknown, callback: unknown): unknown {
    if (typeof given !== "string" && (typeof given !== "object" || given === null)) return this.send(given, values, callback);
    const original: Config = typeof given === "string" ? { text: given } : given;
    if ("submit" in original && typeof original.submit === "function") return this.submit(original as Submittable, values, callback);

    if (typeof values === "function") [values, callback] = [undefined, callback ?? values];
    callback ??= original.callback;
    if (callback && typeof callback !== "function") return this.send(given, values, callback);
    // An older driver stores our callback in the object, which the application may use again.
    const config = typeof given === "string" ? original : copy(original);
    if (callback) return this.run(config, values, inSession(callback as Callback));
    return promised((done) => this.run(config, values, done));
  }

  /** Every statement but a Submittable goes to the driver here. */
  private run(config: Config, values: unknown, done: Callback): void {
    const statement: Statement = { config, session: current.getStore() };
    let ticketError: Error | undefined;
    const ended: Callback = (failure, result) => {
      const results = [result ?? []].flat();
      // The COMMIT of a spoiled transaction rolls back with no error. But one whose ticket only outlasted the driver's timeout commits.
      const undone = results[0]?.command === "COMMIT" ? undefined : ticketError;
      const error = failure ?? undone;
      const writers = this.end(statement, error ? undefined : results) ?? this.stillOwed(statement);
      const deliver = () => (undone ? done(error) : done(failure, result));
      if (!writers) deliver();
      else if (error || !needsToken(statement, writers)) this.finish(statement, writers, undefined, deliver);
      else if (this.ticketed === statement) this.finish(statement, writers, statement.ticket, deliver);
      else this.awaitToken(writers, (token) => this.finish(statement, writers, token, deliver));
    };
    if (this.wantsTicket(statement)) {
      this.ticketer.take(this.changedRows, (outcome) => {
        if (outcome instanceof Error) ticketError = outcome;
        else if (outcome) [statement.ticket, this.ticketed] = [outcome, statement];
      });
    }
    this.begin(statement, config, values, ended);
  }

  /** Returns a statement's session if a token can now be taken for its earlier write. A stranger's statement does not wait for one. */
  private stillOwed({ session }: Statement): Writer[] | undefined {
    if (this.inTransaction || !this.isIdle) return undefined;
    const isOwed = this.owed.has(session);
    this.owed.clear();
    return isOwed ? [session] : undefined;
  }

  private begin(statement: Statement, ...args: unknown[]): void {
    this.running.add(statement);
    try {
      this.send(...args);
    } catch (error) {
      this.running.delete(statement);
      throw error;
    }
  }

  private wantsTicket(statement: Statement): boolean {
    if (!this.inTransaction || !this.isIdle || !isPlainCommit(statement.config.text) || this.writers.size === 0) return false;
    return needsToken(statement, recipients(statement, this.writers)) && this.ticketer.isWorthAsking();
  }

  /** A Submittable's user may go on before the token has come, as a cursor's does with the last row. So it gets the strict part first. */
  private submit(query: Submittable, values: unknown, callback: unknown): unknown {
    const statement: Statement = { config: { text: query.text ?? query.cursor?.text }, session: current.getStore() };
    // The driver stops its query_timeout in a callback that it puts around the application's. The wait for a token must not count.
    let muted = false;
    const mutable = (given: unknown): unknown =>
      typeof given !== "function"
        ? given
        : function (this: unknown, ...args: unknown[]): unknown {
            return muted ? undefined : given.apply(this, args);
          };
    let driversCallback: unknown = undefined;
    const stopTimeout = () => {
      muted = true;
      if (typeof driversCallback === "function") driversCallback.call(query);
      muted = false;
    };
    for (const name of ["handleError", "handleReadyForQuery"] as const) {
      const handle = inSession(query[name]?.bind(query) ?? ((): unknown => undefined));
      query[name] = (...args) => {
        const writers = this.end(statement, name === "handleError" ? undefined : []);
        if (!writers) return handle(...args);
        const hasToken = name === "handleReadyForQuery" && needsToken(statement, writers);
        this.finish(statement, writers, undefined, () => hasToken || handle(...args));
        if (!hasToken) return undefined;
        stopTimeout();
        this.awaitToken(writers, (token) => this.finish(statement, writers, token, () => handle(...args)));
        return undefined;
      };
    }
    // A COPY stream takes over the socket's data, which must not be ours.
    if ("pipe" in query && this.sideline.isTaken) {
      const submit = query.submit.bind(query);
      query.submit = (...args) => this.sideline.inTurn(() => submit(...args));
    }
    if (query.callback) query.callback = mutable(query.callback);
    this.begin(statement, query, mutable(values), mutable(callback));
    driversCallback = query.callback;
    return query;
  }

  /** Notes the end of a statement, which has no results if it failed. If it may have committed a write, this returns the sessions that wrote. */
  private end(statement: Statement, results: Result[] | undefined): Writer[] | undefined {
    if (!this.running.delete(statement)) return undefined; // The driver can call back twice, as after its own timeout.
    const { config, session } = statement;
    // An error of the driver's own has no ReadyForQuery to come, which would end its session's time as a writer.
    const failedAlone = !results && !this.inTransaction && !mayBegin(config.text);
    if (failedAlone) return mayWrite(config.text) ? [session] : undefined;

    // The server's error comes before its ReadyForQuery, and a result just after.
    const writers = results && !this.inTransaction ? this.lastWriters : this.writers;
    if (mayWrite(config.text)) writers.add(session);

    const rolledBack = results?.length === 1 && results[0]?.command === "ROLLBACK";
    const saysCommit = results?.length ? results.some(({ command }) => command === "COMMIT") : mayCommit(config.text);
    this.changedRows = this.inTransaction && !saysCommit && (this.changedRows || Boolean(results?.some(({ command, rowCount }) => rowCount && ROW_COMMANDS.has(command))));
    if (writers.size === 0 || rolledBack || (this.inTransaction && !saysCommit)) return undefined;
    return recipients(statement, writers);
  }

  private finish({ config, session, ticket }: Statement, writers: Writer[], token: string | undefined, deliver: () => void): void {
    const give = (tokens: Tokens) => {
      if (token !== undefined) tokens.add(token);
      // A pooler may have sent the token's query to another server than the one that committed.
      if (token === undefined || (this.pooled && token !== ticket)) tokens.addStrictPart();
    };
    if (isFromPrisma(config)) return deliverToWriter(deliver, session, give, this.options.grown);
    if (writers.includes(undefined)) noteStray();
    for (const tokens of writers) {
      if (!tokens) continue;
      give(tokens);
      this.options.grown(tokens);
    }
    if (Scope.open > (session?.isOpen ? 1 : 0)) coverWoken([...writers, session]);
    deliver();
  }

  /** Calls back exactly once, with a token for all that this connection has committed, or with none. */
  private awaitToken(writers: Writer[], done: (token: string | undefined) => void): void {
    let waiting = true;
    const end = (outcome: string | Error) => {
      if (!waiting) return;
      waiting = false;
      clearTimeout(timer);
      const { onNoToken } = this.options;
      if (typeof outcome !== "string" && onNoToken) current.run(undefined, setImmediate, () => onNoToken(outcome));
      shielded(() => done(typeof outcome === "string" ? outcome : undefined));
    };
    const timer = setTimeout(() => {
      this.sideline.abandon();
      end(new Error("the token did not come in time"));
    }, this.options.timeoutMs);
    if (this.inTransaction || !this.isIdle) {
      for (const writer of writers) this.owed.add(writer);
      return end(new Error("the connection has gone on to other statements"));
    }
    this.owed.clear();
    this.takeToken((outcome) => {
      this.sideline.free();
      end(outcome);
    });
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
    this.sideline.ask(text, (outcome) => done(outcome ?? new Error(`${text} gave no value`)));
  }
}
