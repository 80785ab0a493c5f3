// Shortens a token with no node's help. Each step gives parts that ask for at least as much, and that are lost if any which they replace is.

/** Notes are the Go client's records of one user's reads. */
export const isNote = (part: string): boolean => part.startsWith("f1.65534.");

/** Returns a part that asks for at least as much, and names no key of the user's. */
export const withoutKey = (part: string): string => (isNote(part) ? part : part.replace(/^(f1(?:\.[^.]+){4}|f2\.p(?:\.[^.]+){8}|f2\.[cm](?:\.[^.]+){9})\..*/, "$1"));

const fits = (parts: string[], bytes: number) => parts.join(",").length <= bytes;

/** Returns parts that cover the given ones, in so many bytes if that can be done. */
export function cover(parts: string[], bytes: number): string[] {
  if (fits(parts, bytes)) return parts;
  const keyless = highestPositions([...new Set(parts.map(withoutKey))]);
  return fits(keyless, bytes) ? keyless : ticketRanges(keyless);
}

function highestPositions(parts: string[]): string[] {
  const highest = new Map<string, { part: string; lsn: bigint }>();
  for (const part of parts) {
    const [, log, hex = "0"] = /^(f1(?:\.\d+){3})\.([\da-f]{1,16})$/.exec(part) ?? [];
    const lsn = BigInt(`0x${hex}`);
    // The top 16 bits tell apart the stores of one server.
    const name = log && !isNote(part) ? `${log} ${lsn >> 48n}` : part;
    if (lsn > (highest.get(name)?.lsn ?? -1n)) highest.set(name, { part, lsn });
  }
  return [...highest.values()].map(({ part }) => part);
}

/** Transactions from `first` to `last`, and the highest of their marks. */
interface Range {
  mark: bigint;
  first: bigint;
  last: bigint;
}

const higher = (a: bigint, b: bigint) => (a > b ? a : b);
const hex = (...numbers: bigint[]) => numbers.map((number) => number.toString(16)).join(".");

/** No ticket covers another, since transactions commit in any order. So those of one era, which is one run of a primary, become a range. */
function ticketRanges(parts: string[]): string[] {
  const others: string[] = [];
  const ranges = new Map<string, Range>();
  for (const part of parts) {
    const [, kind, era, markHex, lastHex, firstHex] = /^f2\.([pcm])((?:\.[\da-f]+){6})\.([\da-f]{1,16})\.([\da-f]{1,16})(?:\.([\da-f]{1,16}))?$/.exec(part) ?? [];
    if (!era || (kind === "p") !== (firstHex === undefined)) {
      others.push(part);
      continue;
    }
    const [mark, last, first] = [BigInt(`0x${markHex}`), BigInt(`0x${lastHex}`), BigInt(`0x${kind === "m" ? firstHex : lastHex}`)];
    const range = ranges.get(era) ?? { mark, first, last };
    ranges.set(era, { mark: higher(range.mark, mark), first: first < range.first ? first : range.first, last: higher(range.last, last) });
  }
  return [...others, ...[...ranges].map(([era, { mark, first, last }]) => (first < last ? `f2.m${era}.${hex(mark, last, first)}` : `f2.p${era}.${hex(mark, last)}`))];
}
