// A token is parts joined by commas. Only nodes know what a part means.

import { cover } from "./cover.js";

/** A node takes 32,768 bytes. This leaves room for a strict part. */
export const MAX_BYTES = 32_000;
/** How far a session may grow beyond what a node last gave it, before one is asked to shorten it. */
const GROWTH_BYTES = 1024;
const STRICT_PREFIX = "f1.65535.0.2147483648.";

/** A session's token as a read took it. Reads are numbered from 1. */
export interface Sent {
  readonly text: string;
  readonly read: number;
}

export const partsOf = (token: string): string[] => token.match(/[^, ]+/g) ?? [];

/** Returns the parts of a token that another lacks. */
export function except(token: string, other: string): string[] {
  const others = new Set(partsOf(other));
  return partsOf(token).filter((part) => !others.has(part));
}

/** Whether a token looks like one. A node has the last word. */
export const isWellFormed = (token: string): boolean => partsOf(token).every((part) => /^f\d+\.[\w.-]+$/.test(part));

export const isStrictPart = (part: string): boolean => part.startsWith(STRICT_PREFIX);

const strictNumber = (part: string) => (isStrictPart(part) ? /\.([\da-f]{1,15})$/.exec(part)?.[1] : undefined);

/**
 * Returns a part that can stand for any token. A node answers a read that brings it as a strict one, and drops it 2 s after first seeing it.
 * It knows the part by its number, and merges two by keeping the higher. So the number is new, and above all that are held.
 * The time is in units of 8 ns. Its lowest digits are random, or a process whose clock is behind could repeat another's number.
 */
export function strictPart(held: Iterable<string>, time = BigInt(Date.now()) * 125_000n + BigInt(Math.floor(Math.random() * 125_000))): string {
  for (const part of held) {
    const next = BigInt(`0x${strictNumber(part) ?? 0}`) + 1n;
    if (next > time) time = next;
  }
  return STRICT_PREFIX + time.toString(16);
}

/**
 * The parts that one user has been given. A read sends them all, and its answer replaces exactly those.
 * It does not replace a part that came again meanwhile, even with the same text: the node may have lowered
 * a position that was not yet durable, and another read may have seen that position since.
 */
export class Tokens {
  /** Some read has been told of a lost write. */
  toldOfLoss = false;
  /** A node is being asked for a shorter token. */
  shortening: Promise<void> | undefined = undefined;

  /** For each part, the first read that carries it. */
  private readonly parts = new Map<string, number>();
  private reads = 0;
  private bytes = 0;
  private shortBytes = 0;
  private joined: string | undefined = "";
  /** For each part that was reported lost, the first read that began after the report. */
  private lost: Map<string, number> | undefined;
  private lostFrom = 0;

  get text(): string {
    return (this.joined ??= [...this.parts.keys()].join(","));
  }

  get isLong(): boolean {
    return this.bytes > this.shortBytes + GROWTH_BYTES;
  }

  /** Puts off shortening until the session has grown again. */
  acceptLength(): void {
    this.shortBytes = this.bytes;
  }

  add(token: string): void {
    for (const part of partsOf(token)) this.hold(part);
    if (this.bytes > MAX_BYTES) this.fit();
  }

  /** Runs a change that adds parts, and returns a function that puts the strict part in their place. */
  onTrial(change: () => void): () => void {
    const held = new Set(this.parts.keys());
    change();
    const added = [...this.parts.keys()].filter((part) => !held.has(part) && !isStrictPart(part));
    return () => {
      for (const part of added) this.drop(part);
      this.addStrictPart();
    };
  }

  /** Makes the next reads reflect all that has been committed so far. It returns the part. */
  addStrictPart(): string {
    const earlier = [...this.parts.keys()].filter(isStrictPart);
    for (const part of earlier) this.drop(part);
    const part = strictPart(earlier);
    this.hold(part);
    return part;
  }

  begin(): Sent {
    return { text: this.text, read: ++this.reads };
  }

  /**
   * Takes the token that a read was answered with. It returns false if that has a part which another read has since reported lost.
   * The row may then be a discarded one, whose loss the session would never hear of, so it must be read again.
   */
  advance(sent: Sent, next: string): boolean {
    if (sent.text === "" && next === "") return true;
    const parts = partsOf(next);
    const kept = this.predatesLoss(sent) ? parts.filter((part) => sent.read >= (this.lost?.get(part) ?? 0)) : parts;
    for (const [part, from] of this.parts) if (from <= sent.read) this.drop(part);
    this.add(kept.length === parts.length ? next : kept.join(","));
    this.shortBytes = next.length;
    return kept.length === parts.length;
  }

  /** Is `advance` for a read that was told of a lost write. The parts that the node took out stay out, though other answers still have them. */
  forget(sent: Sent, next: string): void {
    this.lost ??= new Map();
    this.lostFrom = this.reads + 1;
    this.toldOfLoss = true;
    for (const part of except(sent.text, next)) {
      this.lost.set(part, this.lostFrom);
      this.drop(part);
    }
    this.advance(sent, next);
  }

  predatesLoss(sent: Sent): boolean {
    return sent.read < this.lostFrom;
  }

  /** Joins the parts, as no node has done in time. What is then still too long for any read is no token of a real store's. */
  private fit(): void {
    const parts = cover([...this.parts.keys()], MAX_BYTES / 2);
    for (const part of this.parts.keys()) this.drop(part);
    let overflows = false;
    for (const part of parts) {
      if (this.bytes + part.length < MAX_BYTES) this.hold(part);
      else overflows = true;
    }
    if (overflows) this.addStrictPart();
  }

  private hold(part: string): void {
    if (!this.parts.has(part)) [this.bytes, this.joined] = [this.bytes + part.length + 1, undefined];
    this.parts.set(part, this.reads + 1);
  }

  private drop(part: string): void {
    if (this.parts.delete(part)) [this.bytes, this.joined] = [this.bytes - part.length - 1, undefined];
  }
}
