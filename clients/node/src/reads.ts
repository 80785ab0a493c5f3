import { performance } from "node:perf_hooks";
import type { Dispatcher, Request } from "./dispatch.js";
import { FreshetError, messageOf } from "./errors.js";
import { columnsOf, type ColumnType, parseRow } from "./rows.js";
import { ruleOutLosses } from "./stray-losses.js";
import type { Sent, Tokens } from "./tokens.js";
import { type Answer, Mode, SEPARATOR, Status } from "./wire.js";

const MAX_KEY_BYTES = 1024;
const noToken: Sent = { text: "", read: 0 };

/** What the keys of one call have in common. */
export interface Terms {
  readonly mode: Mode;
  readonly lot: number;
  readonly tokens: Tokens | undefined;
  readonly isAdrift: boolean;
  readonly began: number;
  readonly deadline: number;
}

export function checkKey(key: string): void {
  if (typeof key !== "string") throw new FreshetError("invalid", 'a key is a string, such as "trips:42"');
  if (key.length > MAX_KEY_BYTES) throw new FreshetError("invalid", `a key may have at most ${MAX_KEY_BYTES} bytes`, key);
}

export function checkIsArray(keys: unknown): void {
  if (!Array.isArray(keys)) throw new FreshetError("invalid", 'give an array of keys, such as ["trips:42"]');
}

export function read(dispatcher: Dispatcher, key: string, terms: Terms): Promise<unknown> {
  return new Promise((resolve, reject) => {
    checkKey(key);
    submit(dispatcher, key, terms, resolve, reject);
  });
}

export function submit(dispatcher: Dispatcher, key: string, terms: Terms, resolve: (row: unknown) => void, reject: (error: FreshetError) => void): void {
  dispatcher.submit(new Read(dispatcher, key, terms, resolve, reject), terms.began);
}

function parseSnapshot(joinedKeys: string, text: string, bytea: ReadonlyMap<string, ColumnType>): unknown[] {
  const [keys, rows] = [joinedKeys.split(SEPARATOR), text.split(SEPARATOR)];
  if (rows.length !== keys.length) throw new RangeError(`a node gave ${rows.length} rows for ${keys.length} keys`);
  return keys.map((key, i) => (rows[i] ? parseRow(rows[i], columnsOf(key, bytea)) : null));
}

/** One key's read, with the session's token as it is now. */
class Read implements Request {
  readonly mode: Mode;
  readonly lot: number;
  readonly deadline: number;
  readonly token: string;
  private readonly sent: Sent;

  constructor(
    private readonly dispatcher: Dispatcher,
    readonly key: string,
    private readonly terms: Terms,
    private readonly resolve: (row: unknown) => void,
    readonly failed: (error: FreshetError) => void,
  ) {
    ({ mode: this.mode, lot: this.lot, deadline: this.deadline } = terms);
    this.sent = terms.tokens?.begin() ?? noToken;
    this.token = this.sent.text;
  }

  answered({ status, token, text }: Answer, bytea: ReadonlyMap<string, ColumnType>): void {
    const { tokens } = this.terms;
    if (status === Status.Lost) {
      tokens?.forget(this.sent, token);
      return this.failed(new FreshetError("write_lost", text, this.key));
    }
    if (status === Status.Invalid) return void this.invalid(text);
    if (tokens && !tokens.advance(this.sent, token)) return this.repeat();

    let row: unknown = null;
    try {
      if (this.mode === Mode.Snapshot) row = parseSnapshot(this.key, text, bytea);
      else if (status === Status.Found) row = parseRow(text, columnsOf(this.key, bytea));
    } catch (error) {
      const { code, reason } = error instanceof FreshetError ? error : { code: "invalid" as const, reason: messageOf(error) };
      return this.failed(new FreshetError(code, reason, this.key));
    }
    if (this.terms.isAdrift) ruleOutLosses(this.dispatcher, this.key, this.mode, this.deadline).then(() => this.deliver(row), this.failed);
    else this.deliver(row);
  }

  private deliver(row: unknown): void {
    const { tokens } = this.terms;
    // The caller may put the session's token in a header as soon as it has the row.
    if (tokens?.isLong) void shorten(this.dispatcher, tokens, this.deadline).then(() => this.resolve(row));
    else this.resolve(row);
  }

  /** A token that the nodes cannot read would fail the session's reads for good, so the strict part takes its place. */
  private async invalid(reason: string): Promise<void> {
    const { tokens } = this.terms;
    if (tokens && this.token && (await join(this.dispatcher, this.token, this.deadline))?.status === Status.Invalid) {
      tokens.advance(this.sent, "");
      tokens.addStrictPart();
      return this.repeat();
    }
    this.failed(new FreshetError("invalid", reason, this.key));
  }

  private repeat(): void {
    const now = performance.now();
    if (now >= this.deadline) return this.failed(new FreshetError("refused", "no fresh answer in time", this.key));
    this.dispatcher.submit(new Read(this.dispatcher, this.key, this.terms, this.resolve, this.failed), now);
  }
}

/** Asks any node for a short form of a token. It gives undefined if none answers. */
function join(dispatcher: Dispatcher, token: string, deadline: number): Promise<Answer | undefined> {
  return new Promise((resolve) => {
    dispatcher.submit({ mode: Mode.Join, key: "", token, lot: 0, deadline, answered: resolve, failed: () => resolve(undefined) }, performance.now());
  });
}

/** Has the nodes shorten a long session. It never fails, since a long token is still right. */
export function shorten(dispatcher: Dispatcher, tokens: Tokens, deadline: number): Promise<void> {
  const untilShort = async () => {
    do {
      const sent = tokens.begin();
      const answer = await join(dispatcher, sent.text, deadline);
      if (answer?.status !== Status.Absent) tokens.acceptLength();
      else if (!tokens.predatesLoss(sent)) tokens.advance(sent, answer.token); // Otherwise it could bring a lost part back, in another spelling.
    } while (tokens.isLong && performance.now() < deadline);
    tokens.shortening = undefined;
  };
  return (tokens.shortening ??= untilShort());
}
