// Runs the wrapper's own queries on a connection, beneath the driver.
//
// The driver hears none of their messages, and what it writes meanwhile is held back. So it has only the application's statements
// in its queue, and their time-outs, their order and the connection's end work as they would over a slow network.

import net from "node:net";
import type { Client, Method } from "./driver.js";

/** Ends a request to cancel that can no longer hit a statement. */
const CANCEL_MS = 10_000;
const FIRST_RECANCEL_MS = 100;
const CANCEL_REQUEST_CODE = 80877102;

/** The last value that a query gave, or why it failed. */
export type Outcome = string | undefined | Error;

interface Message {
  fields?: (string | null)[];
  file?: string;
}

/** Whether a notice says that a commit has stopped waiting for its replicas. */
export const cancelsWait = (notice: unknown): boolean => (notice as Message).file === "syncrep.c";

interface Asked {
  done: (outcome: Outcome) => void;
  outcome?: Outcome;
  refusal?: unknown;
  /** The server has finished with it. */
  answered?: boolean;
}

export class Sideline {
  /** The driver's calls on the socket, while the line is taken. */
  private held: (() => void)[] | undefined;
  private asked: Asked | undefined;
  private cancelling: net.Socket | undefined;
  private gated: net.Socket | undefined;
  private abandoned = false;
  private broken = false;

  constructor(
    private readonly client: Client,
    /** Gives the driver one of the connection's events. */
    private readonly tell: Method,
    private readonly timeoutMs: number,
  ) {}

  get isTaken(): boolean {
    return this.held !== undefined;
  }

  /** Whether the connection's next user would wait for a query of ours, or find that the connection has ended during one. */
  get isStuck(): boolean {
    return this.broken || (this.abandoned && this.isTaken);
  }

  /** Runs a query on an idle connection. The line stays taken until `done` asks another or calls `free`. */
  ask(text: string, done: (outcome: Outcome) => void): void {
    const { connection } = this.client;
    if (this.broken || this.abandoned || !connection.stream.writable) return done(new Error("the connection takes no more queries"));
    this.gate(connection.stream);
    const held = this.held ?? [];
    this.held = undefined;
    connection.query(text);
    [this.held, this.asked] = [held, { done }];
  }

  free(): void {
    if (this.asked || this.cancelling) return;
    const held = this.held ?? [];
    [this.held, this.abandoned] = [undefined, false];
    for (const call of held) this.inTurn(call);
  }

  inTurn(call: () => void): void {
    if (this.held) this.held.push(call);
    else call();
  }

  /** Has the server cancel the query. The line stays taken until the server has acted, or it could cancel the application's next statement. */
  abandon(): void {
    if (!this.asked || this.abandoned) return;
    this.abandoned = true;
    this.cancel(this.asked, FIRST_RECANCEL_MS);
  }

  /** A server ignores the request if it has yet to begin the query, so this repeats it for a while. */
  private cancel(asked: Asked, againMs: number): void {
    if (asked.answered) return;
    const { host, port, processID, secretKey, connection } = this.client;
    const request = Buffer.alloc(16);
    for (const [i, field] of [request.length, CANCEL_REQUEST_CODE, processID ?? 0, secretKey ?? 0].entries()) request.writeInt32BE(field, 4 * i);
    const socket = host.startsWith("/") ? net.connect(`${host}/.s.PGSQL.${port}`) : net.connect(connection.stream.remotePort ?? port, connection.stream.remoteAddress ?? host);
    this.cancelling = socket.unref().resume().setKeepAlive(true, CANCEL_MS).setTimeout(CANCEL_MS);
    // Once the request has left, only the server's hanging up shows that it will not arrive later.
    socket.on("timeout", () => (socket.connecting || connection.stream.destroyed ? socket.destroy() : socket.setTimeout(CANCEL_MS)));
    socket.on("error", () => undefined); // The query then ends in its own time.
    socket.on("close", () => {
      this.cancelling = undefined;
      if (againMs < CANCEL_MS) setTimeout(() => this.cancel(asked, 2 * againMs), againMs).unref();
      this.free();
    });
    socket.write(request);
  }

  /** Closes the socket if the line is not free in time, as when the server is frozen. */
  hangUpSoon(): void {
    if (!this.isTaken) return;
    const timer = setTimeout(() => this.client.connection.stream.destroy(new Error("Connection terminated")), this.timeoutMs).unref();
    this.inTurn(() => clearTimeout(timer));
  }

  /** Takes each of the connection's events, and passes on those that are the driver's. */
  hear(event: string | symbol, ...args: unknown[]): unknown {
    const { asked } = this;
    // The application first gets the result that had been waiting, and can release the connection, as it would have by now.
    if (this.broken) return setImmediate(this.tell, event, ...args);
    if (!asked) return this.tell(event, ...args);
    switch (event) {
      case "rowDescription":
      case "commandComplete":
        return true;
      case "dataRow":
        if (!(asked.outcome instanceof Error)) asked.outcome = (args[0] as Message).fields?.[0] ?? undefined;
        return true;
      case "notice":
        // A failover could then discard a token's record, and report its write lost.
        if (cancelsWait(args[0])) asked.outcome = new Error("the wait for a replica was cancelled");
        return true;
      case "errorMessage":
        asked.outcome = asked.refusal = args[0] as Error;
        return true;
      case "readyForQuery":
        [this.asked, asked.answered] = [undefined, true];
        return asked.done(asked.outcome);
      case "error":
      case "end":
        [this.asked, this.broken] = [undefined, true];
        if (asked.refusal) this.hear("errorMessage", asked.refusal); // It says why the server has hung up.
        this.hear(event, ...args);
        return asked.done(asked.outcome instanceof Error ? asked.outcome : new Error("the connection has ended", { cause: args[0] }));
      default:
        return this.tell(event, ...args);
    }
  }

  private gate(stream: net.Socket): void {
    if (this.gated === stream) return;
    this.gated = stream;
    const [write, destroy] = [stream.write.bind(stream) as Method, stream.destroy.bind(stream)];
    stream.write = (...args: unknown[]) => {
      if (!this.held) return write(...args) as boolean;
      this.held.push(() => write(...args));
      return true;
    };
    // The driver believes that it has sent what is held, which may be a COMMIT.
    stream.destroy = (error) => {
      if (error || !this.held?.length || !stream.readable) return destroy(error);
      this.hangUpSoon();
      this.inTurn(destroy);
      return stream;
    };
  }
}
