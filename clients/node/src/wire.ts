// The binary protocol's bytes, as docs/protocol.md describes them.

export const enum Kind { Get = 1, Answer = 2, Pending = 3, Ping = 6, Pong = 7, Drain = 9, Clock = 10, Types = 11, Holding = 13, Watch = 20, Changes = 21 }
export const enum Mode { Bounded, Session, Strict, ShardOf, Join, Causal, Snapshot }
export const enum Status { Found, Absent, Refused, Elsewhere, Invalid, Lost, Unchanged }

/** It stands between the keys of a snapshot, and between its rows. */
export const SEPARATOR = "\0";

const LENGTH_BYTES = 4;
/** Gets and answers start with an id, a code, milliseconds and a length. */
const FIXED_BYTES = 9;
const MAX_FRAME_BYTES = (4 << 20) + (128 << 10);
const HAS_LOT = 0x40;
const HAS_CLIENT = 0x20;
/** Client 1, with the count of waiting reads that marks a background read. */
const IN_BACKGROUND = Buffer.of(1, 0, 0, 0, 0xff, 0xff);

export interface Get {
  readonly mode: Mode;
  readonly key: string;
  readonly token: string;
  /** The same random number for all gets of a multi-get, or 0. */
  readonly lot: number;
}

export interface Answer {
  id: number;
  status: Status;
  freshMs: number;
  token: string;
  /** The row, or the reason why there is none. */
  text: string;
}

/** What a node says of itself. */
export interface Holding {
  name: string;
  zone: string;
  group: number;
  /** A bit for each 16 slots. */
  ranges: Buffer;
  addrs: string[];
  cluster: string;
  databases: string[];
}

export function greeting(password: string | undefined): string {
  const words = password ? ["FRESHET", "2", password] : ["FRESHET", "2"];
  return `*${words.length}\r\n${words.map((word) => `$${Buffer.byteLength(word)}\r\n${word}\r\n`).join("")}`;
}

/** Gathers frames for one write. */
export class Outbox {
  private buffer = Buffer.alloc(0);
  /** The socket may still be using the bytes before start. */
  private start = 0;
  private end = 0;

  constructor(private readonly background = false) {}

  get empty(): boolean {
    return this.start === this.end;
  }

  get(id: number, { mode, key, token, lot }: Get, waitMs: number): void {
    const buffer = this.reserve(LENGTH_BYTES + 1 + FIXED_BYTES + 3 * key.length + token.length + 2 + IN_BACKGROUND.length);
    const body = this.end + LENGTH_BYTES + 1;
    const keyBytes = buffer.write(key, body + FIXED_BYTES);
    let end = body + FIXED_BYTES + keyBytes;
    if (token) end += buffer.write(token, end, "latin1");
    if (lot) end = buffer.writeUInt16LE(lot, end);
    if (this.background) end += IN_BACKGROUND.copy(buffer, end);
    buffer.writeUInt32LE(id, body);
    buffer[body + 4] = mode | (lot ? HAS_LOT : 0) | (this.background ? HAS_CLIENT : 0);
    buffer.writeUInt16LE(waitMs, body + 5);
    buffer.writeUInt16LE(keyBytes, body + 7);
    this.finish(Kind.Get, end);
  }

  ping(): void {
    this.reserve(LENGTH_BYTES + 1);
    this.finish(Kind.Ping, this.end + LENGTH_BYTES + 1);
  }

  watch(entries: Buffer): void {
    const buffer = this.reserve(LENGTH_BYTES + 1 + entries.length);
    const body = this.end + LENGTH_BYTES + 1;
    this.finish(Kind.Watch, body + entries.copy(buffer, body));
  }

  take(): Buffer {
    const frames = this.buffer.subarray(this.start, this.end);
    this.start = this.end;
    return frames;
  }

  private finish(kind: Kind, end: number): void {
    this.buffer.writeUInt32LE(end - this.end - LENGTH_BYTES, this.end);
    this.buffer[this.end + LENGTH_BYTES] = kind;
    this.end = end;
  }

  private reserve(bytes: number): Buffer {
    if (this.end + bytes > this.buffer.length) {
      const unsent = this.take();
      this.buffer = Buffer.allocUnsafeSlow(Math.max(16 << 10, 2 * (unsent.length + bytes)));
      this.start = 0;
      this.end = unsent.copy(this.buffer);
    }
    return this.buffer;
  }
}

/** Cuts a stream into frames. A frame's bytes are valid only during the call that handles it. */
export class Inbox {
  private pieces: Buffer[] = [];
  private missing = 0;

  constructor(private readonly handle: (kind: Kind, data: Buffer, start: number, end: number) => void) {}

  push(data: Buffer): void {
    if (this.pieces.length > 0) {
      this.missing -= data.length;
      if (this.missing > 0) return void this.pieces.push(Buffer.from(data));
      data = Buffer.concat([...this.pieces, data]);
      this.pieces = [];
    }
    for (let at = 0; at < data.length; ) {
      let end = at + LENGTH_BYTES;
      if (end <= data.length) {
        const length = data.readUInt32LE(at);
        if (length === 0 || length > MAX_FRAME_BYTES) throw new RangeError(`a frame cannot have ${length} bytes`);
        end += length;
      }
      if (end > data.length) {
        this.missing = end - data.length;
        return void this.pieces.push(Buffer.from(data.subarray(at)));
      }
      this.handle(data.readUInt8(at + LENGTH_BYTES), data, at + LENGTH_BYTES + 1, end);
      at = end;
    }
  }
}

export function parseAnswer(data: Buffer, start: number, end: number): Answer {
  const tokenStart = start + FIXED_BYTES;
  const tokenEnd = tokenStart + data.readUInt16LE(start + 7);
  const status: Status = data.readUInt8(start + 4);
  if (tokenEnd > end || status > Status.Lost) throw new RangeError("an answer is malformed");
  return {
    id: data.readUInt32LE(start),
    status,
    freshMs: data.readUInt16LE(start + 5),
    token: tokenEnd > tokenStart ? data.toString("latin1", tokenStart, tokenEnd) : "",
    text: data.toString("utf8", tokenEnd, end),
  };
}

export function parseHolding(json: string): Holding {
  const holding = JSON.parse(json) as Omit<Holding, "ranges"> & { ranges: string };
  return { ...holding, ranges: Buffer.from(holding.ranges, "base64"), addrs: [...holding.addrs], databases: [...holding.databases] };
}

export function holds({ ranges }: Holding, slot: number): boolean {
  return (((ranges[slot >> 7] ?? 0) >> ((slot >> 4) & 7)) & 1) === 1;
}

const crcTable = Uint16Array.from({ length: 256 }, (_, byte) => {
  let crc = byte << 8;
  for (let bit = 0; bit < 8; bit++) crc = (crc << 1) ^ (crc & 0x8000 ? 0x1021 : 0);
  return crc;
});

/** The slot whose holders should get a read, or undefined if any node will do. */
export function slotFor({ mode, key }: Get): number | undefined {
  if (mode === Mode.ShardOf || mode === Mode.Join) return undefined;
  return slotOf(mode === Mode.Snapshot ? (key.split(SEPARATOR, 1)[0] ?? "") : key);
}

/** A key's slot in Redis Cluster: the CRC-16 of its UTF-8, or of the part in braces. */
export function slotOf(key: string): number {
  const open = key.indexOf("{");
  const close = open < 0 ? -1 : key.indexOf("}", open);
  const hashed = close > open + 1 ? key.slice(open + 1, close) : key;
  const bytes = /[\u0080-\uffff]/.test(hashed) ? Buffer.from(hashed).toString("latin1") : hashed;
  let crc = 0;
  for (let i = 0; i < bytes.length; i++) crc = ((crc << 8) & 0xffff) ^ (crcTable[(crc >> 8) ^ bytes.charCodeAt(i)] ?? 0);
  return crc % 16384;
}
