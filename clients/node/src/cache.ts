import { performance } from "node:perf_hooks";
import type { ClusterOptions } from "./cluster.js";
import { Dispatcher } from "./dispatch.js";
import { FreshetError } from "./errors.js";
import { fetchInSession, type Middleware, middleware } from "./http.js";
import { splitAddress } from "./link.js";
import { wrap } from "./pg.js";
import { checkIsArray, checkKey, read, shorten, type Terms } from "./reads.js";
import type { Row } from "./rows.js";
import { current, Scope, type Session, sessionOf } from "./session.js";
import { readSnapshot } from "./snapshot.js";
import type { Tokens } from "./tokens.js";
import type { Update } from "./watch.js";
import { closedError, Watcher } from "./watcher.js";
import { Mode } from "./wire.js";

export interface Options extends ClusterOptions {
  /** How long a read may take, and a write may wait for its token. The default is 1000. */
  timeoutMs?: number | undefined;
  /** Told why a committed write got no token. The write stands, and its session reads strictly for 2 s. */
  onNoToken?: ((reason: Error) => void) | undefined;
}

export interface ReadOptions {
  /** Reflect every write acknowledged before the call, by anyone. That takes a few milliseconds more. */
  strict?: boolean | undefined;
  /** Reflect every transaction of the key's shard that the session's causal reads and snapshots have seen, and all earlier ones. */
  causal?: boolean | undefined;
  timeoutMs?: number | undefined;
}

/** Connects to a cluster, and from then on reconnects by itself. Make one cache for the process. */
export async function connect(options: Options): Promise<Cache> {
  const { addrs, timeoutMs = 1000 } = options;
  const given: unknown = addrs;
  if (!Array.isArray(given) || addrs.length === 0 || !addrs.every((addr) => splitAddress(addr))) {
    throw new FreshetError("invalid", 'addrs must list some nodes as host:port, such as ["127.0.0.1:7400"]');
  }
  if (!isTimeout(timeoutMs)) throw badTimeout();
  const dispatcher = new Dispatcher({ ...options, addrs: [...addrs] });
  await dispatcher.start();
  return new Cache(dispatcher, timeoutMs, options.onNoToken);
}

const isTimeout = (ms: number) => typeof ms === "number" && ms > 0 && ms < 2 ** 31;
const badTimeout = () => new FreshetError("invalid", "timeoutMs must be a positive number of milliseconds");

/**
 * A read reflects every write that was acknowledged more than 2 s before it. In a session, it also reflects
 * the session's own writes. It fails only with a FreshetError.
 */
export class Cache {
  private watcher: Watcher | undefined;
  private closed = false;

  /** @internal */
  constructor(
    private readonly dispatcher: Dispatcher,
    private readonly timeoutMs: number,
    private readonly onNoToken: Options["onNoToken"],
  ) {}

  /** Returns a key's row, or null if there is none. */
  get<T = Row>(key: string, options?: ReadOptions): Promise<T | null> {
    const terms = this.terms(options, 0);
    return terms instanceof FreshetError ? Promise.reject(terms) : (read(this.dispatcher, key, terms) as Promise<T | null>);
  }

  /** Returns a row or null for each key, in order, or fails if any key does. It may show half a transaction. */
  async getMany<T = Row>(keys: readonly string[], options?: ReadOptions): Promise<(T | null)[]> {
    checkIsArray(keys);
    const terms = this.terms(options, keys.length > 1 ? 1 + Math.floor(Math.random() * 0xffff) : 0);
    if (terms instanceof FreshetError) throw terms;
    const reads = keys.map((key) => read(this.dispatcher, key, terms) as Promise<T | null>);
    try {
      return await Promise.all(reads);
    } catch (first) {
      // A loss is reported only once, so another key's error must not hide it.
      const errors = (await Promise.allSettled(reads)).flatMap((each) => (each.status === "rejected" ? [each.reason as FreshetError] : []));
      throw errors.find(({ code }) => code === "write_lost") ?? errors.find(({ retryable }) => !retryable) ?? first;
    }
  }

  /** Is getMany that shows each shard at one position in its log, and so no half transaction. In a session it is causal. */
  async getSnapshot<T = Row>(keys: readonly string[], options?: Pick<ReadOptions, "timeoutMs">): Promise<(T | null)[]> {
    const terms = this.terms(options, 0);
    if (terms instanceof FreshetError) throw terms;
    if (options && "strict" in options && options.strict) throw new FreshetError("invalid", "a snapshot cannot be strict");
    const tokens = Scope.ofReader()?.beStrictIfAdrift();
    return (await readSnapshot(this.dispatcher, keys, { ...terms, tokens, mode: Mode.Snapshot })) as (T | null)[];
  }

  /** Returns the rows of a table that is declared with `by`. */
  async getList<T = Row>(key: string, options?: ReadOptions): Promise<T[]> {
    const rows = await this.get<unknown>(key, options);
    if (!Array.isArray(rows)) throw new FreshetError("invalid", "the table has one row for each key; read it with get", key);
    return rows as T[];
  }

  /**
   * Yields a key's row or list now, and after each change. Within 2 s of a write, it has yielded that or a newer one, or the error `not_current`.
   * It may skip states. It begins from the caller's session, and ends quietly when the signal aborts.
   */
  watch<T = Row>(key: string, { signal }: { signal?: AbortSignal | undefined } = {}): AsyncGenerator<Update<T>, void, undefined> {
    checkKey(key);
    if (this.closed) throw closedError(key);
    const tokens = Scope.ofReader()?.beStrictIfAdrift();
    // Otherwise its sockets and timers would keep this caller's session.
    this.watcher ??= current.run(undefined, () => new Watcher(this.dispatcher.cluster));
    return this.watcher.follow(key, tokens, signal, this.grown) as AsyncGenerator<Update<T>, void, undefined>;
  }

  /** Returns the number of the shard that owns a key: write its row there. It asks a node, and follows a move within 2 s. */
  async shardOf(key: string, options?: Pick<ReadOptions, "timeoutMs">): Promise<number> {
    const terms = this.terms(options, 0);
    if (terms instanceof FreshetError) throw terms;
    return (await read(this.dispatcher, key, { ...terms, mode: Mode.ShardOf, tokens: undefined, isAdrift: false })) as number;
  }

  /** Runs some work in a new session, which follows it through every await and callback. With a token, it resumes that one's session. */
  async session<T>(work: (session: Session) => T | PromiseLike<T>, token = ""): Promise<T> {
    const tokens = Scope.ofWork();
    const session = sessionOf(tokens);
    session.add(token);
    // An ORM's query starts only when it is awaited, which must be within the session.
    return current.run(tokens, async () => await work(session)).finally(() => tokens.finish());
  }

  /** The session of the calling code, if it has one. */
  get currentSession(): Session | undefined {
    const tokens = current.getStore();
    return tokens && sessionOf(tokens);
  }

  /** Makes a Pool or a Client of node-postgres tell each session of its writes, and returns the same object. */
  wrap<T extends { query: unknown; connect: unknown }>(poolOrClient: T): T {
    wrap(poolOrClient, { timeoutMs: this.timeoutMs, onNoToken: this.onNoToken, grown: this.grown });
    return poolOrClient;
  }

  /** Gives each request of Express or node:http the session of its Freshet-Token header. Finish writes before the response ends. */
  middleware(): Middleware {
    return middleware;
  }

  /** Is fetch for your own services, and carries the session there and back. It returns a redirect, since following one would hide its token. */
  fetch(input: string | URL | Request, init?: RequestInit): Promise<Response> {
    return fetchInSession(input, init);
  }

  /** Fails the waiting reads and the watches, and closes all connections. */
  close(): void {
    this.closed = true;
    this.dispatcher.close();
    this.watcher?.close();
  }

  private readonly grown = (tokens: Tokens) => {
    if (tokens.isLong) void shorten(this.dispatcher, tokens, performance.now() + this.timeoutMs);
  };

  /** Returns an error if the options are wrong. */
  private terms(options: ReadOptions | undefined, lot: number): Terms | FreshetError {
    const timeoutMs = options?.timeoutMs ?? this.timeoutMs;
    if (!isTimeout(timeoutMs)) return badTimeout();
    if (options?.causal && !current.getStore()) return new FreshetError("invalid", "a causal read needs a session");
    const tokens = Scope.ofReader();
    if (options?.causal) tokens?.beStrictIfAdrift();
    const began = performance.now();
    const isAdrift = tokens?.isAdrift ?? false;
    const usual = !tokens ? Mode.Bounded : isAdrift ? Mode.Strict : Mode.Session;
    return { mode: options?.strict ? Mode.Strict : options?.causal ? Mode.Causal : usual, lot, tokens, isAdrift, began, deadline: began + timeoutMs };
  }
}
