// PostgreSQL does not tell a client whether a statement wrote: a SELECT may call a function that does.
// So every statement counts as a write, unless its text plainly is none. A mistake the other way only costs a token.

const readingStart = /^[\s(]*(?:select|with|values|table|show|begin|start|commit|end|rollback|abort|savepoint|release|set|reset)\b/i;
/** Words that write or can follow a function's name, a second statement, and a call into some schema. */
const writingSign = /\b(?:insert|update|delete|merge|into|prepared|uescape)\b|;\s*\S|\.\s*\w+\s*\(/i;
/** PostgreSQL takes every character beyond ASCII for a letter, Unicode's spaces too. */
const [letter, space] = [/[\w$"\u0080-\uffff]/, /[ \t-\r]/];

/** Keywords and built-in functions that may stand before a bracket in a read. */
const harmless = new Set(
  `select from where and or not in any all some exists on using join lateral as by having values when then else case between like ilike
  union intersect except distinct over filter limit offset array row cast extract coalesce nullif greatest least materialized
  count sum avg min max now lower upper length abs round concat substring date_trunc unnest array_agg string_agg row_number rank
  to_json to_jsonb row_to_json json_agg jsonb_agg json_build_object jsonb_build_object json_build_array jsonb_build_array`.split(/\s+/),
);

export function mayWrite(sql: string | undefined): boolean {
  if (sql === undefined || !readingStart.test(sql) || writingSign.test(sql)) return true;
  const comment = sql.search(/--|\/\*/);
  if (comment >= 0 && sql.includes("(", comment)) return true; // It could stand between a function's name and its bracket.
  for (let bracket = sql.indexOf("("); bracket >= 0; bracket = sql.indexOf("(", bracket + 1)) {
    const name = nameBefore(sql, bracket);
    if (name && !harmless.has(name.toLowerCase())) return true;
  }
  return false;
}

/** It goes backwards and never passes a bracket, so no text is read twice. */
function nameBefore(sql: string, bracket: number): string {
  let end = bracket;
  while (space.test(sql.charAt(end - 1))) end--;
  let start = end;
  while (letter.test(sql.charAt(start - 1))) start--;
  return sql.slice(start, end);
}

export const mayCommit = (sql: string | undefined): boolean => sql === undefined || /\b(?:commit|end)\b/i.test(sql);
export const mayBegin = (sql: string | undefined): boolean => sql === undefined || /\b(?:begin|start)\b/i.test(sql);
/** Whether a text commits a transaction block, and does nothing else. */
export const isPlainCommit = (sql: string | undefined): boolean => /^\s*(?:commit|end)(?:\s+(?:work|transaction))?[\s;]*$/i.test(sql ?? "");
