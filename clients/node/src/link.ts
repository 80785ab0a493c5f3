import net from "node:net";
import { performance } from "node:perf_hooks";
import tls from "node:tls";
import { Probation } from "./probation.js";
import { byteaColumns, type ColumnType } from "./rows.js";
import { Skew } from "./skew.js";
import { type Answer, type Get, greeting, type Holding, Inbox, Kind, Outbox, parseAnswer, parseHolding } from "./wire.js";

const DIAL_MS = 5000;
/** A node is silent once it has owed a reply for this long, and three usual round trips. */
const PATIENCE_MS = 3;
/** A silence of this many patiences would have made reads late. */
const LAPSE = 3;
const MAX_USUAL_MS = 100;
const HANG_UP_MS = 3000;
const MAX_WAIT_MS = 3000;
const MAX_REPLY_BYTES = 512;

/** All links read into this, and have copied what they keep before the next read. */
const scratch = Buffer.allocUnsafeSlow(256 << 10);

export interface LinkOptions {
  /** The nodes' `auth.read` secret. */
  password?: string | undefined;
  /** True to trust the system's authorities, or options for `tls.connect`, such as `ca`. */
  tls?: boolean | tls.ConnectionOptions | undefined;
  /** This cache's misses go after all others, as those of a scan or an export should. */
  background?: boolean | undefined;
}

/** One get on one link. */
export interface Attempt<Call> {
  readonly call: Call;
  readonly sentAt: number;
  /** When the get arrived, by the node's clock, if the node has said that it must wait. */
  heldSince: number | undefined;
  /** Its answer is no longer counted on, since the node fell silent. */
  abandoned: boolean;
}

export interface LinkEvents<Call extends Get> {
  held: (link: Link<Call>, holding: Holding) => void;
  /** `clockStood` says that the node has lost time, so that the answer may be stale. */
  answered: (link: Link<Call>, attempt: Attempt<Call>, answer: Answer, clockStood: boolean) => void;
  closed: (link: Link<Call>, error: Error) => void;
}

/** The node will not accept this client's password or version, so another dial would fail too. */
export class Rejection extends Error {}

export function splitAddress(addr: string): { host: string; port: number } | undefined {
  const [, bracketed, name, port] = /^(?:\[(.+)\]|([^:/]+)):(\d{1,5})$/.exec(addr) ?? [];
  const host = bracketed ?? name;
  return host && Number(port) < 1 << 16 ? { host, port: Number(port) } : undefined;
}

/** One connection to one node. While it awaits a reply, the gets of one turn of the event loop share a write. */
export class Link<Call extends Get> {
  readonly attempts = new Map<number, Attempt<Call>>();
  /** The bytea columns of each table that has any. */
  readonly bytea = new Map<string, ColumnType>();
  /** The owner replaces this with the node's own, which outlasts connections. */
  skew = new Skew();
  silent = false;
  draining = false;
  /** How many more of the reads that it held or refused another node has answered. */
  stalls = 0;
  /** Another node has answered one of its reads during this silence, so neither this process nor its network is to blame. */
  overtaken = false;
  readonly probation = new Probation();
  /** Takes the body of each reply to a call on the watches. */
  changed: ((body: Buffer) => void) | undefined;

  private readonly socket: net.Socket;
  private readonly outbox: Outbox;
  private readonly inbox = new Inbox((kind, data, start, end) => this.handle(kind, data, start, end));
  private readonly dialing: NodeJS.Timeout;
  /** The reply to the greeting so far, or undefined once it is whole. */
  private reply: string | undefined = "";
  private open = true;
  private lastId = 0;
  /** The node replies to each get and ping at once. This counts those that it has yet to. */
  private owed = 0;
  /** Since when it has owed a reply and sent nothing. */
  private quietSince = Infinity;
  /** The last write left only one get waiting. The next is unlikely to have company, so it is written at once. */
  private hasLoneCaller = false;
  private usualMs = 0;
  private pingedAt: number | undefined;
  /** The node's clock when it got the requests whose replies come next, and its wall clock if that has yet to be compared. */
  private arrived = 0;
  private wallMs: number | undefined;

  constructor(
    readonly addr: string,
    options: LinkOptions,
    private readonly events: LinkEvents<Call>,
  ) {
    this.outbox = new Outbox(options.background);
    const onread = { buffer: scratch, callback: (bytes: number) => this.receive(scratch.subarray(0, bytes)) };
    const target = { host: "", port: 0, ...splitAddress(addr), onread };
    this.socket = options.tls ? tls.connect({ ...(options.tls === true ? {} : options.tls), ...target }) : net.connect(target);
    this.socket.setNoDelay();
    this.socket.on("error", (error) => this.close(error));
    this.socket.on("end", () => this.close(new Error(this.reply === "" ? "it hung up; do both ends agree on TLS?" : "it hung up")));
    this.socket.write(greeting(options.password));
    this.dialing = setTimeout(() => this.close(new Error("it did not reply to the greeting")), DIAL_MS);
  }

  get patienceMs(): number {
    return PATIENCE_MS + 3 * this.usualMs;
  }

  send(call: Call, now: number, deadline: number): void {
    // The node gives up a little sooner than we do, so that its reason arrives in time.
    const left = Math.max(deadline - now, 0);
    const atOnce = this.hasLoneCaller && this.owed === 0 && this.outbox.empty && call.lot === 0;
    if (atOnce) this.owed++;
    else this.expectReply();
    this.lastId = (this.lastId + 1) & 0x3fffffff;
    this.outbox.get(this.lastId, call, Math.min(Math.floor(left - Math.min(left / 8, 20)), MAX_WAIT_MS));
    this.attempts.set(this.lastId, { call, sentAt: now, heldSince: undefined, abandoned: false });
    if (atOnce) this.flush();
  }

  /** Makes the node owe a reply, so that its silence would show. */
  ping(now: number): void {
    if (this.owed > 0) return;
    this.expectReply();
    this.outbox.ping();
    this.pingedAt = now;
  }

  /** Sends a call on the connection's watches. Its reply is not owed at once. */
  watch(entries: Buffer): void {
    this.flushSoon();
    this.outbox.watch(entries);
  }

  /** How long the lease in the reply at hand lasts, from when its call was sent. */
  leaseLength(sentAt: number, leaseMs: number): number {
    return this.skew.left(this.arrival(sentAt), leaseMs);
  }

  /** Judges the node's silence up to a time. The socket must have been polled since, or our own stall would count against the node. */
  judge(polledAfter: number): void {
    const quiet = polledAfter - this.quietSince;
    this.silent ||= quiet > this.patienceMs;
    const suspect = this.overtaken || polledAfter < this.probation.until;
    if (suspect && quiet > LAPSE * this.patienceMs) this.probation.impose(polledAfter);
    if (quiet > HANG_UP_MS) this.close(new Error("it has stopped answering"));
  }

  close(error: Error): void {
    if (!this.open) return;
    this.open = false;
    clearTimeout(this.dialing);
    this.socket.destroy();
    this.events.closed(this, error);
  }

  private expectReply(): void {
    this.flushSoon();
    this.owed++;
  }

  /** An idle link writes once the running callback and its promises are done, which spares a turn of the event loop. */
  private flushSoon(): void {
    if (!this.outbox.empty) return;
    if (this.owed > 0) setImmediate(this.flush);
    else process.nextTick(this.flush);
  }

  private readonly flush = () => {
    if (!this.open) return;
    this.socket.write(this.outbox.take());
    this.hasLoneCaller = this.attempts.size === 1;
    if (this.quietSince === Infinity && this.owed > 0) this.quietSince = performance.now();
  };

  private receive(data: Buffer): boolean {
    const now = performance.now();
    if (this.quietSince < now && now >= this.probation.until) {
      // A stall must not make the next hedge late, so it counts only up to a limit, and not at all on probation.
      this.usualMs += (Math.min(now - this.quietSince, 2 * this.patienceMs, MAX_USUAL_MS) - this.usualMs) / 16;
    }
    this.silent = this.overtaken = false;
    try {
      this.inbox.push(this.reply === undefined ? data : this.afterReply(data));
    } catch (error) {
      this.close(error as Error);
    }
    this.quietSince = this.owed > 0 && this.outbox.empty ? now : Infinity; // With frames unsent, the flush starts the count.
    return true;
  }

  /** Takes the reply to the greeting from the start of the stream, and returns what follows. */
  private afterReply(data: Buffer): Buffer {
    const end = data.indexOf("\n") + 1 || data.length;
    const reply = (this.reply ?? "") + data.toString("latin1", 0, Math.min(end, MAX_REPLY_BYTES));
    if (!reply.endsWith("\n") && reply.length < MAX_REPLY_BYTES) this.reply = reply;
    else if (reply.startsWith("+OK")) this.reply = undefined;
    else if (reply.startsWith("-NOPROTO")) throw new Rejection("it is older than release 0.6; upgrade the nodes first");
    else if (/^-(WRONGPASS|NOAUTH)/.test(reply)) throw new Rejection(`it says ${reply.slice(1).trim()}`);
    else throw new Error(`it replied ${JSON.stringify(reply.trim())} to the greeting`);
    return data.subarray(end);
  }

  private handle(kind: Kind, data: Buffer, start: number, end: number): void {
    if (!this.open) return;
    switch (kind) {
      case Kind.Answer: {
        const answer = parseAnswer(data, start, end);
        const attempt = this.attempt(answer.id);
        this.attempts.delete(answer.id);
        const arrived = attempt.heldSince ?? this.replied(attempt.sentAt);
        return this.events.answered(this, attempt, answer, this.skew.doubts(arrived, answer.freshMs));
      }
      case Kind.Pending: {
        const attempt = this.attempt(data.readUInt32LE(start));
        attempt.heldSince = this.replied(attempt.sentAt);
        return;
      }
      case Kind.Pong:
        if (this.pingedAt !== undefined) this.replied(this.pingedAt);
        this.pingedAt = undefined;
        return;
      case Kind.Clock:
        this.arrived = milliseconds(data, start);
        if (end - start >= 16) this.wallMs = milliseconds(data, start + 8);
        return;
      case Kind.Types:
        for (const [table, type] of Object.entries((JSON.parse(data.toString("utf8", start, end)) as ColumnType).members ?? {})) {
          const columns = byteaColumns(type);
          if (columns) this.bytea.set(table, columns);
          else this.bytea.delete(table);
        }
        return;
      case Kind.Holding:
        clearTimeout(this.dialing);
        return this.events.held(this, parseHolding(data.toString("utf8", start, end)));
      case Kind.Changes:
        return this.changed?.(data.subarray(start, end));
      case Kind.Drain:
        this.draining = true;
        return;
      default: // A newer node may send kinds that this client can do without.
    }
  }

  private attempt(id: number): Attempt<Call> {
    const attempt = this.attempts.get(id);
    if (!attempt) throw new Error("it answered a get that was not sent");
    return attempt;
  }

  /** Notes a request's first reply, and returns when the request arrived, by the node's clock. */
  private replied(sentAt: number): number {
    this.owed--;
    return this.arrival(sentAt);
  }

  /** Compares the node's clock with ours, by the request whose reply is at hand. */
  private arrival(sentAt: number): number {
    if (this.wallMs === undefined) this.skew.sample(sentAt, this.arrived);
    else this.skew.meet(sentAt, this.arrived, Date.now() - (performance.now() - sentAt) - this.wallMs);
    this.wallMs = undefined;
    return this.arrived;
  }
}

function milliseconds(data: Buffer, at: number): number {
  return (data.readInt32LE(at + 4) * 2 ** 32 + data.readUInt32LE(at)) / 1e6;
}
