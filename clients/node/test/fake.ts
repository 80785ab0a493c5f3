import { once } from "node:events";
import net from "node:net";
import type { TestContext } from "node:test";
import { connect } from "../src/index.js";
import { Inbox, Kind, Mode, Status } from "../src/wire.js";
import { eventually, PATIENCE_MS } from "./sandbox.js";

export interface Asked {
  mode: Mode;
  key: string;
  token: string;
}
/** "hold" replies that the read is pending, and never answers. */
export type Reply = { status: Status; text?: string; token?: string; freshMs?: number } | "hold";

type WatchReply = Exclude<Reply, "hold">;

function event(id: Buffer, { status, text = "", token = "" }: WatchReply): Buffer {
  const head = Buffer.of(status, 0, 0, 0, 0, 0, 0);
  head.writeUInt16LE(token.length, 1);
  head.writeUInt32LE(text.length, 3);
  return Buffer.concat([id, head, Buffer.alloc(16, 1), Buffer.from(token + text)]);
}

function frame(kind: Kind, ...pieces: (Buffer | string)[]): Buffer {
  const bytes = Buffer.concat([Buffer.of(0, 0, 0, 0, kind), ...pieces.map((piece) => Buffer.from(piece))]);
  bytes.writeUInt32LE(bytes.length - 4);
  return bytes;
}

/** A node that holds every key and answers by a script, for what a real one cannot be made to do on cue. */
export class FakeNode {
  readonly asked: Asked[] = [];
  reply: (asked: Asked) => Reply = () => ({ status: Status.Found, text: JSON.stringify({ from: this.zone }) });
  /** The events that each new watch gets, in one reply. */
  events = [Status.Found];
  /** If set, it gives the one event for a new watch that has a token. */
  watched: ((token: string) => WatchReply) | undefined;
  /** Events that the latest watch gets, in the next reply. */
  readonly news: WatchReply[] = [];
  private latestWatch: Buffer = Buffer.alloc(4);
  leaseMs = 1400;
  lastWasBackground = false;
  frozen = false;
  /** How late it replies, and how often it has been late. */
  delayMs = 0;
  delays = 0;
  lostMs = 0;
  cluster = "1";
  addr = "";
  readonly sockets = new Set<net.Socket>();

  constructor(readonly zone: string) {}

  async start(t: TestContext): Promise<this> {
    const server = net.createServer({ noDelay: true }, (socket) => this.serve(socket)).listen(0, "127.0.0.1");
    await once(server, "listening");
    this.addr = `127.0.0.1:${(server.address() as net.AddressInfo).port}`;
    t.after(() => {
      server.close();
      this.hangUp();
    });
    return this;
  }

  hangUp(): void {
    for (const socket of this.sockets) socket.destroy();
  }

  private serve(socket: net.Socket): void {
    this.sockets.add(socket.on("error", () => undefined));
    let first = true;
    const inbox = new Inbox((kind, data, start, end) => {
      if (this.frozen) return;
      const clock = Buffer.alloc(first ? 16 : 8);
      clock.writeBigInt64LE(BigInt(Math.round((performance.now() + 1e6 - this.lostMs) * 1e6)));
      if (first) clock.writeBigInt64LE(BigInt(Date.now()) * 1_000_000n, 8);
      first = false;
      if (kind === Kind.Watch) return void setTimeout((reply) => socket.write(reply), 20, Buffer.concat([frame(Kind.Clock, clock), this.changes(data.subarray(start, end))]));
      const reply = Buffer.concat([frame(Kind.Clock, clock), kind === Kind.Ping ? frame(Kind.Pong) : this.answer(data.subarray(start, end))]);
      if (this.delayMs === 0) return void socket.write(reply);
      this.delays++;
      setTimeout(() => socket.write(reply), this.delayMs);
    });
    socket.once("data", () => {
      const ranges = Buffer.alloc(128, 255).toString("base64");
      const holding = { name: this.zone, zone: this.zone, group: 0, ranges, addrs: [], cluster: this.cluster, databases: [this.cluster] };
      socket.write(Buffer.concat([Buffer.from("+OK read\r\n"), frame(Kind.Holding, JSON.stringify(holding))]));
      socket.on("data", (data) => inbox.push(data));
    });
  }

  private changes(call: Buffer): Buffer {
    const text = JSON.stringify({ from: this.zone });
    const events = this.news.splice(0).map((reply) => event(this.latestWatch, reply));
    for (let at = 0; at < call.length; at += call[at] ? 5 : 25 + call.readUInt16LE(at + 5) + call.readUInt16LE(at + 7)) {
      if (call[at]) continue;
      this.latestWatch = Buffer.from(call.subarray(at + 1, at + 5));
      const tokenAt = at + 25 + call.readUInt16LE(at + 5);
      const token = call.toString("latin1", tokenAt, tokenAt + call.readUInt16LE(at + 7));
      for (const reply of this.watched ? [this.watched(token)] : this.events.map((status) => ({ status, text }))) events.push(event(this.latestWatch, reply));
    }
    return frame(Kind.Changes, Buffer.of(this.leaseMs & 255, this.leaseMs >> 8), ...events);
  }

  private answer(get: Buffer): Buffer {
    const [code, keyEnd] = [get.readUInt8(4), 9 + get.readUInt16LE(7)];
    this.lastWasBackground = (code & 0x20) !== 0 && get.subarray(-6).toString("hex") === "01000000ffff";
    const tokenEnd = get.length - (code & 0x40 ? 2 : 0) - (this.lastWasBackground ? 6 : 0);
    const asked = { mode: code & 7, key: get.toString("utf8", 9, keyEnd), token: get.toString("latin1", keyEnd, tokenEnd) };
    this.asked.push(asked);
    const reply = this.reply(asked);
    if (reply === "hold") return frame(Kind.Pending, get.subarray(0, 4));
    const { status, text = "", token = "", freshMs = 1900 } = reply;
    const head = Buffer.from(get.subarray(0, 9));
    head[4] = status;
    head.writeUInt16LE(freshMs, 5);
    head.writeUInt16LE(token.length, 7);
    return frame(Kind.Answer, head, token, text);
  }
}

export async function lone(t: TestContext) {
  const node = await new FakeNode("lone").start(t);
  const cache = await connect({ addrs: [node.addr], timeoutMs: PATIENCE_MS });
  t.after(() => cache.close());
  return { node, cache };
}

/** Two nodes, of which the cache prefers the first. */
export async function pair(t: TestContext) {
  const [near, far] = [await new FakeNode("near").start(t), await new FakeNode("far").start(t)];
  const cache = await connect({ addrs: [far.addr, near.addr], zone: "near", timeoutMs: PATIENCE_MS });
  t.after(() => cache.close());
  await eventually("the near node answers", async () => (await cache.get("t:1"))?.from === "near");
  return { near, far, cache };
}
