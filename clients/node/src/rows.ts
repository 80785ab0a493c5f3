import { FreshetError } from "./errors.js";

/** A row. Integers past 2^53 are bigints, and a bytea is a Buffer. Numerics and times are strings, which lose no digit. */
export type Row = Record<string, unknown>;

/** A node's description of a table, a composite or a column. An array is described as its elements are. */
export interface ColumnType {
  kinds?: number;
  members?: Record<string, ColumnType>;
}

const BYTEA = 2;

/** Returns only the parts of a type that lead to a bytea, or undefined if it has none. */
export function byteaColumns({ kinds = 0, members = {} }: ColumnType): ColumnType | undefined {
  const leading = Object.entries(members).flatMap(([name, member]) => {
    const kept = byteaColumns(member);
    return kept ? [[name, kept] as const] : [];
  });
  return kinds & BYTEA || leading.length > 0 ? { kinds, members: Object.fromEntries(leading) } : undefined;
}

/** Returns the bytea columns of a key's table. */
export function columnsOf(key: string, bytea: ReadonlyMap<string, ColumnType>): ColumnType | undefined {
  return bytea.size > 0 ? bytea.get(key.slice(0, key.indexOf(":"))) : undefined;
}

export function parseRow(json: string, bytea: ColumnType | undefined): unknown {
  const row: unknown = JSON.parse(json);
  if (hasRounded(row)) restoreBigints(row as Row, JSON.parse(json.replace(stringOrNumber, quoteIfRounded)) as Row);
  return bytea ? withBuffers(row, bytea) : row;
}

const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
const quoteIfRounded = (text: string) => (/^-?\d+$/.test(text) && !Number.isSafeInteger(Number(text)) ? `"${text}"` : text);
const isContainer = (value: unknown): value is Row => typeof value === "object" && value !== null;

// A row's JSON may be nested more deeply than the stack allows, so these two keep lists of their own.

function hasRounded(row: unknown): boolean {
  for (const pending = [row]; pending.length > 0; ) {
    const container = pending.pop();
    if (!isContainer(container)) continue;
    for (const name in container) {
      const value = container[name];
      if (isContainer(value)) pending.push(value);
      else if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER) return true;
    }
  }
  return false;
}

/** Mends a parsed row from a second parse, in which the integers that JSON.parse rounds were strings. */
function restoreBigints(row: Row, quotedRow: Row): void {
  const pending: [Row, Row][] = [[row, quotedRow]];
  for (const [container, quotedContainer] of pending) {
    for (const name in container) {
      const [value, quoted] = [container[name], quotedContainer[name]];
      if (typeof value === "number" && typeof quoted === "string") container[name] = BigInt(quoted);
      else if (isContainer(value) && isContainer(quoted)) pending.push([value, quoted]);
    }
  }
}

function withBuffers(value: unknown, { kinds = 0, members = {} }: ColumnType): unknown {
  if (typeof value === "string" && kinds & BYTEA) {
    if (kinds !== BYTEA) throw new FreshetError("refused", "a column is changing to or from bytea, or is that on only some shards");
    return Buffer.from(value, "base64");
  }
  if (Array.isArray(value)) return value.map((element) => withBuffers(element, { kinds, members }));
  if (isContainer(value)) {
    for (const [name, member] of Object.entries(members)) if (Object.hasOwn(value, name)) value[name] = withBuffers(value[name], member);
  }
  return value;
}

/** Spells a key: `key("stops", 7, 42n)` is `"stops:7:42"`. A Date stands for a timestamptz. */
export function key(table: string, ...values: (string | number | bigint | Date | Uint8Array)[]): string {
  const texts = values.map((value) => {
    if (value instanceof Date) return value.toISOString().replace(/\.?0*Z$/, "Z");
    if (value instanceof Uint8Array) return Buffer.from(value).toString("hex");
    const exact = typeof value === "string" || typeof value === "bigint" || Number.isSafeInteger(value);
    if (!exact) throw new FreshetError("invalid", `${String(value)} cannot be part of a key; an integer past 2^53 must be a bigint or a string`);
    return String(value);
  });
  return [table, ...(texts.length > 1 ? texts.map((text) => text.replaceAll("%", "%25").replaceAll(":", "%3A")) : texts)].join(":");
}
