// Keeps each watch on a node that holds its key. A watch is current only while that node's lease runs, by this process's clock, so silence expires.

import { performance } from "node:perf_hooks";
import { type Cluster, Health } from "./cluster.js";
import { FreshetError, messageOf } from "./errors.js";
import { leaseNow } from "./lease-clock.js";
import type { Link } from "./link.js";
import { columnsOf, parseRow } from "./rows.js";
import type { Tokens } from "./tokens.js";
import { addEntry, MAX_CALL_BYTES, parseChanges, removeEntry, type WatchEvent } from "./watch-wire.js";
import { type Update, Watch } from "./watch.js";
import { type Get, slotOf, Status } from "./wire.js";

/** A node takes 150 ms off each lease for the lateness of this timer. */
const TICK_MS = 50;
/** All watches may have to be told at once, so leases end sooner by this for each. With far more of them, leases end before the next come. */
const TELL_MS = 0.005;
const MOST_WATCHES = 100_000;
/** A watch that nodes turn away waits for twice as long each time. */
const RETRY_MS = 100;
const LONGEST_RETRY_MS = 1600;
/** A node replies to a call within about 0.5 s. */
const HANG_UP_MS = 1500;
/** How long the first watches wait for all nodes to answer, so that they go to the nearest. */
const COMPANY_MS = 200;

/** Where a watch is. */
interface Seat {
  readonly watch: Watch;
  set: WatchSet | undefined;
  id: number;
  /** The nodes that have turned it away. */
  tried: Link<Get>[];
  retryAt: number;
  /** How long it will wait if it is turned away. */
  retryMs: number;
}

/** The watches on one connection. */
class WatchSet {
  readonly seats = new Map<number, Seat>();
  deadline = -Infinity;
  /** When each unanswered call was sent, by performance.now() and by leaseNow(). */
  readonly calls: { sentAt: number; leaseFrom: number }[] = [];
  private entries: Buffer[] = [];
  private lastId = 0;

  constructor(readonly link: Link<Get>) {}

  add(seat: Seat): void {
    [seat.set, seat.id] = [this, (this.lastId = (this.lastId + 1) >>> 0)];
    this.seats.set(seat.id, seat);
    this.entries.push(addEntry(seat.id, seat.watch));
    this.call();
  }

  remove(seat: Seat): void {
    seat.set = undefined;
    this.seats.delete(seat.id);
    this.entries.push(removeEntry(seat.id));
  }

  /** Keeps one call waiting at the node. A second only brings entries, and a node allows no third. */
  call(): void {
    while (this.calls.length < (this.entries.length > 0 ? 2 : 1)) {
      let bytes = 0;
      const overflow = this.entries.findIndex((entry) => (bytes += entry.length) > MAX_CALL_BYTES);
      this.calls.push({ sentAt: performance.now(), leaseFrom: leaseNow() });
      this.link.watch(Buffer.concat(this.entries.splice(0, overflow < 0 ? Infinity : overflow)));
    }
  }
}

const leaversBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/** A signal's watches share one listener, since Node warns of more than ten. */
function leaversOf(signal: AbortSignal): Set<() => void> {
  const known = leaversBySignal.get(signal);
  if (known) return known;
  const leavers = new Set<() => void>();
  leaversBySignal.set(signal, leavers);
  signal.addEventListener("abort", () => leavers.forEach((leave) => leave()));
  return leavers;
}

/** It has connections of its own, so that no read waits behind a watch's rows. */
export class Watcher {
  private readonly cluster: Cluster<Get>;
  private readonly sets = new Map<Link<Get>, WatchSet>();
  private readonly unseated = new Set<Seat>();
  /** The watches that have a seat, but that their set's lease does not cover. */
  private readonly uncovered = new Set<Seat>();
  private readonly began = performance.now();
  private readonly ticking = setInterval(() => setImmediate(this.tick, performance.now()), TICK_MS);
  private closed = false;
  private readonly seats = new Set<Seat>();

  constructor(readers: Pick<Cluster<Get>, "another">) {
    this.cluster = readers.another({ answered: () => undefined, closed: (link) => this.lost(link) });
  }

  /** Yields a watch's updates until the user leaves the loop, or the signal aborts. */
  async *follow(key: string, tokens: Tokens | undefined, signal: AbortSignal | undefined, grown: (tokens: Tokens) => void): AsyncGenerator<Update<unknown>, void, undefined> {
    if (this.closed) throw closedError(key);
    if (signal?.aborted) return;
    if (this.seats.size >= MOST_WATCHES) throw new FreshetError("overloaded", `the process has ${MOST_WATCHES} watches, and could not tell more in time`, key);
    const watch = new Watch(key, tokens, () => {
      this.vacate(seat);
      this.place(seat, performance.now());
    });
    const seat: Seat = { watch, set: undefined, id: 0, tried: [], retryAt: 0, retryMs: RETRY_MS };
    this.seats.add(seat);
    // The user may never come back to the loop, so an abort frees the seat itself.
    const leave = () => {
      this.seats.delete(seat);
      this.vacate(seat);
      watch.wake?.();
    };
    const leavers = signal && leaversOf(signal).add(leave);
    this.place(seat, performance.now());
    try {
      while (!signal?.aborted) {
        const update = watch.take(leaseNow());
        if (update) {
          if (tokens) grown(tokens);
          yield update;
        } else {
          await new Promise<void>((resolve) => (watch.wake = resolve));
          watch.wake = undefined;
        }
      }
    } finally {
      leavers?.delete(leave);
      leave();
    }
  }

  close(): void {
    this.closed = true;
    clearInterval(this.ticking);
    this.cluster.close();
    for (const { watch } of this.unseated) watch.fail(closedError(watch.key));
  }

  private place(seat: Seat, now: number): void {
    const gathering = now < this.began + COMPANY_MS && this.cluster.dialing;
    const link = gathering ? undefined : this.cluster.choose(slotOf(seat.watch.key), seat.tried, Health.Silent, now);
    if (!link) {
      seat.tried = [];
      return void this.unseated.add(seat);
    }
    this.unseated.delete(seat);
    this.uncovered.add(seat);
    this.setOn(link).add(seat);
  }

  private setOn(link: Link<Get>): WatchSet {
    const known = this.sets.get(link);
    if (known) return known;
    const set = new WatchSet(link);
    this.sets.set(link, set);
    link.changed = (body) => this.changed(set, body);
    return set;
  }

  private vacate(seat: Seat): void {
    seat.set?.remove(seat);
    this.unseated.delete(seat);
    this.uncovered.delete(seat);
  }

  private unseat(seat: Seat, reason: string, retryAt: number): void {
    if (seat.set) seat.tried.push(seat.set.link);
    this.vacate(seat);
    seat.retryAt = retryAt;
    seat.watch.uncover(reason);
    this.unseated.add(seat);
  }

  private lost(link: Link<Get>): void {
    for (const seat of this.sets.get(link)?.seats.values() ?? []) this.unseat(seat, "no node that holds the key has answered", 0);
    this.sets.delete(link);
  }

  private changed(set: WatchSet, body: Buffer): void {
    const { leaseMs, events } = parseChanges(body);
    const call = set.calls.shift();
    if (!call) throw new Error("it replied to a call that was not sent");
    const now = performance.now();
    // The events come first, since a watch that they uncover keeps the old deadline.
    for (const event of events) {
      const seat = set.seats.get(event.id);
      if (seat) this.apply(set, seat, event, now);
    }
    const leaseTime = leaseNow();
    const hadLapsed = leaseTime >= set.deadline;
    set.deadline = call.leaseFrom + set.link.leaseLength(call.sentAt, leaseMs) - this.seats.size * TELL_MS;
    if (hadLapsed) for (const { watch } of set.seats.values()) watch.review(leaseTime);
    set.call();
  }

  private apply(set: WatchSet, seat: Seat, { status, digest, token, text }: WatchEvent, now: number): void {
    const { watch } = seat;
    switch (status) {
      case Status.Elsewhere:
        this.unseat(seat, text, now + seat.retryMs);
        seat.retryMs = Math.min(2 * seat.retryMs, LONGEST_RETRY_MS);
        return;
      case Status.Invalid:
        this.vacate(seat);
        return watch.fail(new FreshetError("invalid", text, watch.key));
      case Status.Refused:
        this.uncovered.add(seat);
        return watch.uncover(text);
      case Status.Lost:
        this.uncovered.add(seat);
        return watch.lose(text, token);
      case Status.Unchanged:
        watch.cover(set, token);
        break;
      default: {
        const columns = columnsOf(watch.key, set.link.bytea);
        const parse = () => (status === Status.Found ? parseRow(text, columns) : null);
        try {
          if (columns) parse();
        } catch (error) {
          if (error instanceof FreshetError) return this.unseat(seat, error.reason, now + RETRY_MS); // A column is changing its type.
          this.vacate(seat);
          return watch.fail(new FreshetError("invalid", messageOf(error), watch.key));
        }
        watch.digest = digest;
        watch.cover(set, token, parse);
      }
    }
    [seat.tried, seat.retryMs] = [[], RETRY_MS];
    this.uncovered.delete(seat);
  }

  /** Node polls the sockets between a timer and an immediate, so this has seen all that came before the timer. */
  private readonly tick = (polledAfter: number) => {
    if (this.closed) return;
    const [now, leaseTime] = [performance.now(), leaseNow()];
    for (const set of this.sets.values()) {
      if (set.link.draining) set.link.close(new Error("it is stopping"));
      else if (polledAfter - (set.calls[0]?.sentAt ?? now) > HANG_UP_MS) set.link.close(new Error("it has stopped answering"));
      else if (leaseTime >= set.deadline) for (const { watch } of set.seats.values()) watch.review(leaseTime);
    }
    for (const seat of this.unseated) if (now >= seat.retryAt) this.place(seat, now);
    for (const seats of [this.unseated, this.uncovered]) for (const { watch } of seats) watch.review(leaseTime);
  };
}

export const closedError = (key: string) => new FreshetError("closed", "the cache has been closed", key);
