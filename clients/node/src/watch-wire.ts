// The bodies of the frames that watches use, as docs/protocol.md describes them.

import { Status } from "./wire.js";

export const DIGEST_BYTES = 16;
/** A frame may have 64 KiB, with its header. */
export const MAX_CALL_BYTES = (64 << 10) - 5;
const ADD_BYTES = 9;
const EVENT_BYTES = 11 + DIGEST_BYTES;

export interface WatchEvent {
  id: number;
  status: Status;
  digest: Buffer;
  token: string;
  /** The row, or the reason why there is none. */
  text: string;
}

export function addEntry(id: number, { key, token, digest }: { key: string; token: string; digest: Buffer }): Buffer {
  const head = Buffer.alloc(ADD_BYTES);
  head.writeUInt32LE(id, 1);
  head.writeUInt16LE(Buffer.byteLength(key), 5);
  head.writeUInt16LE(token.length, 7);
  return Buffer.concat([head, digest, Buffer.from(key + token)]);
}

export function removeEntry(id: number): Buffer {
  const entry = Buffer.of(1, 0, 0, 0, 0);
  entry.writeUInt32LE(id, 1);
  return entry;
}

export function parseChanges(body: Buffer): { leaseMs: number; events: WatchEvent[] } {
  const events: WatchEvent[] = [];
  for (let at = 2; at < body.length; ) {
    const status: Status = body.readUInt8(at + 4);
    const tokenStart = at + EVENT_BYTES;
    const tokenEnd = tokenStart + body.readUInt16LE(at + 5);
    const end = tokenEnd + body.readUInt32LE(at + 7);
    if (end > body.length || status > Status.Unchanged) throw new RangeError("an event is malformed");
    events.push({
      id: body.readUInt32LE(at),
      status,
      digest: Buffer.from(body.subarray(tokenStart - DIGEST_BYTES, tokenStart)),
      token: body.toString("latin1", tokenStart, tokenEnd),
      text: body.toString("utf8", tokenEnd, end),
    });
    at = end;
  }
  return { leaseMs: body.readUInt16LE(0), events };
}
