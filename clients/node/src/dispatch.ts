// Carries each call to a node that holds its key. Every call ends exactly once, by its deadline.
// Each node proves its own answers fresh, so the choices here decide only how soon a call ends, never whether it is right.

import { performance } from "node:perf_hooks";
import { Cluster, type ClusterOptions, Health } from "./cluster.js";
import { FreshetError } from "./errors.js";
import type { Attempt, Link } from "./link.js";
import type { ColumnType } from "./rows.js";
import { type Answer, type Get, Mode, slotFor, Status } from "./wire.js";

const SWEEP_MS = 2;
/**
 * A node is given over 3 ms to reply, so a get that is at most FRESH_MS old needs no sweep for this long.
 * Sweeps every 2 ms would make a lone caller's reads about 5% dearer.
 */
const CALM_SWEEP_MS = 4;
const FRESH_MS = 1;
const MAX_WAITING = 1 << 17;
/** A read that a node has held for this long beyond its patience is worth asking of another. */
const HELD_MS = 2;
/** Second opinions are limited to one in ten reads, so that they add little to an overload. */
const OPINION_COST = 10;
const MAX_BUDGET = 1000 * OPINION_COST;
/** A node that is cut off from its peers holds or refuses reads which others answer at once. It is then shunned. */
const SHUN_AFTER_STALLS = 16;

export interface Request extends Get {
  /** By performance.now(). */
  readonly deadline: number;
  /** Takes any answer but a refusal or a redirection. It must not throw. */
  answered(answer: Answer, bytea: ReadonlyMap<string, ColumnType>): void;
  failed(error: FreshetError): void;
}

/** A request in the dispatcher's care. */
class Call implements Get {
  readonly mode: Mode;
  readonly key: string;
  readonly token: string;
  readonly lot: number;
  readonly slot: number | undefined;
  ended = false;
  /** How many attempts are counted on. */
  awaited = 0;
  /** The nodes that it has moved on from. */
  tried: Link<Call>[] | undefined = undefined;
  /** The node whose delay or refusal led to a second opinion. */
  doubted: Link<Call> | undefined = undefined;
  refusal: string | undefined = undefined;

  constructor(readonly request: Request) {
    ({ mode: this.mode, key: this.key, token: this.token, lot: this.lot } = request);
    this.slot = slotFor(request);
  }

  leave(link: Link<Call>): void {
    if (!this.tried?.includes(link)) (this.tried ??= []).push(link);
  }
}

export class Dispatcher {
  readonly cluster: Cluster<Call>;
  /** Calls that no node has. Each sweep tries them again. */
  private parked: Call[] = [];
  private waiting = 0;
  private budget = MAX_BUDGET;
  private sweeping: NodeJS.Timeout | undefined;
  private closed = false;

  constructor(options: ClusterOptions) {
    this.cluster = new Cluster(options, {
      answered: (link, attempt, answer, clockStood) => this.answered(link, attempt, answer, clockStood),
      closed: (link) => {
        for (const attempt of link.attempts.values()) this.moveOn(link, attempt);
      },
    });
  }

  async start(): Promise<void> {
    try {
      await this.cluster.start();
    } catch (error) {
      this.close();
      throw error;
    }
    this.cluster.keepUp();
  }

  close(): void {
    this.closed = true;
    this.cluster.close();
    for (const call of this.parked.splice(0)) this.place(call, 0);
  }

  submit(request: Request, now: number): void {
    if (this.waiting >= MAX_WAITING) return request.failed(new FreshetError("overloaded", `${MAX_WAITING} reads are waiting`, request.key));
    this.waiting++;
    if (this.budget < MAX_BUDGET) this.budget++;
    this.sweeping ??= this.sweepIn(CALM_SWEEP_MS);
    this.place(new Call(request), now);
  }

  private place(call: Call, now: number): void {
    if (this.closed) this.fail(call, new FreshetError("closed", "the cache has been closed", call.key));
    else if (!this.send(call, Health.Silent, now)) this.parked.push(call);
  }

  private send(call: Call, worst: Health, now: number): boolean {
    const link = this.cluster.choose(call.slot, call.tried, worst, now);
    if (!link) return false;
    call.awaited++;
    link.send(call, now, call.request.deadline);
    return true;
  }

  /** Finds another node for a call that one will not answer, unless another has it already. */
  private moveOn(link: Link<Call>, { call, abandoned }: Attempt<Call>): void {
    if (call.ended || abandoned) return;
    call.leave(link);
    if (--call.awaited > 0) return;
    if (call.refusal === undefined) this.place(call, performance.now());
    else this.fail(call, new FreshetError("refused", call.refusal, call.key)); // To ask again at once would add to the load.
  }

  private askAnother(link: Link<Call>, call: Call, now: number): void {
    if (call.doubted || this.budget < OPINION_COST) return;
    call.leave(link);
    if (!this.send(call, Health.Shunned, now)) return;
    call.doubted = link;
    this.budget -= OPINION_COST;
  }

  private answered(link: Link<Call>, attempt: Attempt<Call>, answer: Answer, clockStood: boolean): void {
    const { call } = attempt;
    if (call.ended) return;
    const hasRow = answer.status <= Status.Absent && call.mode !== Mode.Join;
    if (answer.status === Status.Refused) {
      call.refusal = answer.text;
      this.askAnother(link, call, performance.now());
      return this.moveOn(link, attempt);
    }
    if (answer.status === Status.Elsewhere || (hasRow && clockStood)) return this.moveOn(link, attempt);
    if (attempt.heldSince !== undefined) link.stalls = Math.max(link.stalls - 1, 0);
    else if (call.doubted && call.doubted !== link) this.blame(call.doubted);
    if (call.tried) for (const left of call.tried) left.overtaken ||= left.silent;
    this.end(call);
    call.request.answered(answer, link.bytea);
  }

  private blame(link: Link<Call>): void {
    this.budget += OPINION_COST; // The second opinion helped.
    if (++link.stalls < SHUN_AFTER_STALLS) return;
    link.stalls = 0;
    link.probation.impose(performance.now());
  }

  private end(call: Call): void {
    call.ended = true;
    this.waiting--;
  }

  private fail(call: Call, error: FreshetError): void {
    if (call.ended) return;
    this.end(call);
    call.request.failed(error);
  }

  private expire(call: Call, held: boolean): void {
    const refusal = call.refusal ?? (held ? "no fresh answer in time" : undefined);
    if (refusal !== undefined) return this.fail(call, new FreshetError("refused", refusal, call.key));
    this.fail(call, new FreshetError("unavailable", ["no node answered in time", this.cluster.trouble()].filter(Boolean).join("; "), call.key));
  }

  /** One timer serves all calls. Node polls the sockets between a timer and an immediate, so the sweep has seen all that came before the timer. */
  private sweepIn(delay: number): NodeJS.Timeout {
    return setTimeout(() => {
      if (this.waiting > 0) setImmediate(this.sweep, performance.now());
      else this.sweeping = undefined;
    }, delay);
  }

  private readonly sweep = (polledAfter: number) => {
    const now = performance.now();
    for (const { link } of this.cluster.nodes) link.judge(polledAfter);
    for (const call of this.parked.splice(0)) {
      call.tried = undefined;
      if (polledAfter >= call.request.deadline) this.expire(call, false);
      else if (!call.ended) this.place(call, now);
    }
    let calm = this.parked.length === 0;
    for (const { link } of this.cluster.nodes) {
      for (const attempt of link.attempts.values()) {
        if (attempt.call.ended || attempt.abandoned) continue;
        calm &&= now - attempt.sentAt <= FRESH_MS;
        this.review(link, attempt, polledAfter, now);
      }
    }
    // If sweeps took much of the time, a backlog would sustain itself.
    const delay = Math.max(calm ? CALM_SWEEP_MS : SWEEP_MS, Math.round(5 * (performance.now() - now)));
    this.sweeping = this.waiting > 0 ? this.sweepIn(delay) : undefined;
  };

  private review(link: Link<Call>, attempt: Attempt<Call>, polledAfter: number, now: number): void {
    const { call } = attempt;
    const held = attempt.heldSince !== undefined;
    if (polledAfter >= call.request.deadline) {
      this.expire(call, held && !link.silent);
    } else if (link.silent) {
      call.leave(link);
      attempt.abandoned = call.awaited > 1 || this.send(call, Health.Shunned, now);
      if (attempt.abandoned) call.awaited--;
    } else if (held) {
      link.ping(now);
      if (polledAfter - attempt.sentAt > link.patienceMs + HELD_MS) this.askAnother(link, call, now);
    }
  }
}
