import { performance } from "node:perf_hooks";
import { FreshetError, messageOf } from "./errors.js";
import { Link, type LinkEvents, type LinkOptions, Rejection } from "./link.js";
import { Skew } from "./skew.js";
import { type Get, type Holding, holds } from "./wire.js";

/** How long connecting waits for the other nodes, once one has answered. */
const COMPANY_MS = 200;
const UPKEEP_MS = 100;
const PING_EVERY_UPKEEPS = 3;
const FIRST_REDIAL_MS = 50;
const LAST_REDIAL_MS = 1000;
/** A node that was removed while it was frozen may yet wake, so its clock is remembered. */
const REMEMBER_MS = 3_600_000;

export interface ClusterOptions extends LinkOptions {
  /** Some nodes' `listen` addresses, as `host:port`. The rest are learned from them. */
  addrs: readonly string[];
  /** This process's zone, whose nodes are preferred. */
  zone?: string | undefined;
}

/** Orders nodes by how likely they are to answer at once. */
export const enum Health { Healthy, Shunned, Silent }

interface Address<Call extends Get> {
  link?: Link<Call> | undefined;
  failures: number;
  redialAt: number;
  error?: Error | undefined;
  /** The node that last answered here, which another address may lead to as well. */
  name?: string;
}

class Stranger extends Rejection {}

/** Keeps a link to each node of one cluster. Each node says which keys it holds, so nodes that disagree need no vote. */
export class Cluster<Call extends Get> {
  /** The nodes that have answered, in the order that this process prefers. */
  nodes: { link: Link<Call>; holding: Holding }[] = [];

  private readonly addresses = new Map<string, Address<Call>>();
  /** This process's random liking for each group. It keeps to one, so that its reads share packets. */
  private readonly tastes = new Map<number, number>();
  /** The latest holding, which names the cluster, and says where to look when every node is gone. */
  private latest: Holding | undefined;
  private dialEnded: (() => void) | undefined;
  private upkeep: NodeJS.Timeout | undefined;
  private open = true;

  constructor(
    private readonly options: ClusterOptions,
    private readonly events: Omit<LinkEvents<Call>, "held">,
    /** All of a cache's connections share this, since a new one could not tell that its node has lost time. */
    private readonly skews = new Map<string, Skew>(),
  ) {}

  /** Resolves once a node has answered and the others have had a moment to. */
  async start(): Promise<void> {
    let impatience: NodeJS.Timeout | undefined;
    await new Promise<void>((resolve) => {
      this.dialEnded = () => {
        if (this.nodes.length > 0) impatience ??= setTimeout(resolve, COMPANY_MS);
        if (!this.dialing) resolve();
      };
      this.dial(performance.now());
    });
    clearTimeout(impatience);
    this.dialEnded = undefined;
    const errors = this.options.addrs.map((addr) => this.addresses.get(addr)?.error);
    if (this.nodes.length === 0 || errors.some((error) => error instanceof Stranger)) {
      throw new FreshetError(errors.some((error) => error instanceof Rejection) ? "invalid" : "unavailable", this.trouble());
    }
  }

  /** Redials, and pings each node, which keeps its health and its clock known while nobody reads. */
  keepUp(): void {
    let upkeeps = 0;
    const keepUp = (now: number) => {
      this.dial(now);
      const pinging = ++upkeeps % PING_EVERY_UPKEEPS === 0;
      for (const { link } of this.nodes) {
        link.judge(now);
        if (pinging) link.ping(now);
      }
    };
    this.upkeep = setInterval(() => setImmediate(keepUp, performance.now()), UPKEEP_MS).unref();
  }

  /** Opens other connections to the same cluster. */
  another<Other extends Get>(events: Omit<LinkEvents<Other>, "held">): Cluster<Other> {
    const other = new Cluster(this.options, events, this.skews);
    other.latest = this.latest;
    other.dial(performance.now());
    other.keepUp();
    return other;
  }

  get dialing(): boolean {
    return [...this.addresses.values()].filter(({ link }) => link).length > this.nodes.length;
  }

  /** Says what is wrong with the addresses that have no node. */
  trouble(): string {
    return [...this.addresses].flatMap(([addr, { error }]) => (error ? [`node at ${addr}: ${messageOf(error)}`] : [])).slice(0, 3).join("; ");
  }

  /** Picks the healthiest holder of a slot, and of those the first. With no slot, any node will do. */
  choose(slot: number | undefined, tried: readonly Link<Call>[] | undefined, worst: Health, now: number): Link<Call> | undefined {
    let best: Link<Call> | undefined;
    for (const { link, holding } of this.nodes) {
      if ((slot !== undefined && !holds(holding, slot)) || tried?.includes(link)) continue;
      const shunned = link.draining || now < link.probation.until;
      if (!link.silent && !shunned) return link;
      const health = link.silent ? Health.Silent : Health.Shunned;
      if (health <= worst && (!best || (best.silent && !link.silent))) best = link;
    }
    return best;
  }

  /** Dials each address that is due, and forgets those that no node lists any more. */
  dial(now: number): void {
    if (!this.open) return;
    const wanted = new Set([...this.options.addrs, ...(this.latest?.addrs ?? []), ...this.nodes.flatMap(({ holding }) => holding.addrs)]);
    for (const [addr, { link }] of this.addresses) if (!link && !wanted.has(addr)) this.addresses.delete(addr);
    for (const [name, skew] of this.skews) if (now - skew.sampledAt > REMEMBER_MS && !this.named(name)) this.skews.delete(name);
    for (const addr of wanted) {
      const address = this.addresses.get(addr) ?? { failures: 0, redialAt: 0 };
      this.addresses.set(addr, address);
      if (address.link || now < address.redialAt || this.named(address.name)?.silent === false) continue;
      address.link = new Link(addr, this.options, {
        held: (link, holding) => this.adopt(address, link, holding),
        answered: this.events.answered,
        closed: (link, error) => this.drop(address, link, error),
      });
    }
  }

  close(): void {
    this.open = false;
    clearInterval(this.upkeep);
    for (const { link } of this.addresses.values()) link?.close(new Error("the cache is closed"));
  }

  private named(name: string | undefined): Link<Call> | undefined {
    return this.nodes.find(({ holding }) => holding.name === name)?.link;
  }

  private adopt(address: Address<Call>, link: Link<Call>, holding: Holding): void {
    if (!this.recognizes(link, holding)) return link.close(new Stranger("it belongs to another cluster than the first node to answer"));
    address.name = holding.name;
    const twin = this.named(holding.name);
    if (twin && twin !== link) {
      const spare = twin.silent ? twin : link;
      spare.close(new Error("another address leads to the same node"));
      if (spare === link) return;
    }
    [address.failures, address.error, this.latest] = [0, undefined, holding];
    link.skew = this.skews.get(holding.name) ?? link.skew;
    this.skews.set(holding.name, link.skew);
    if (!this.tastes.has(holding.group)) this.tastes.set(holding.group, Math.random());
    const distance = ({ zone, group }: Holding) => Number(zone !== this.options.zone) + (this.tastes.get(group) ?? 0);
    this.nodes = [...this.nodes.filter((node) => node.link !== link), { link, holding }].sort((a, b) => distance(a.holding) - distance(b.holding));
    const now = performance.now();
    link.ping(now);
    this.dial(now);
    this.dialEnded?.();
  }

  /**
   * An address may have passed to another cluster's node, whose rows are another store's. A cluster gets a new number only if etcd
   * loses it while all nodes are stopped. So that is believed once no old node is left, of a given address that caches one of the same databases.
   */
  private recognizes(link: Link<Call>, { cluster, databases }: Holding): boolean {
    const known = this.latest;
    if (!known || known.cluster === cluster) return true;
    return this.nodes.length === 0 && this.options.addrs.includes(link.addr) && databases.some((name) => known.databases.includes(name));
  }

  private drop(address: Address<Call>, link: Link<Call>, error: Error): void {
    this.nodes = this.nodes.filter((node) => node.link !== link);
    [address.link, address.error] = [undefined, error];
    address.redialAt = performance.now() + Math.min(FIRST_REDIAL_MS * 2 ** address.failures++, LAST_REDIAL_MS) * (0.5 + Math.random() / 2);
    this.events.closed(link, error);
    this.dialEnded?.();
  }
}
