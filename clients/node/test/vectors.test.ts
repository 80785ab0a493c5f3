import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { cover, isNote, withoutKey } from "../src/cover.js";
import { digest, mayBeShared } from "../src/http.js";
import { key } from "../src/index.js";
import { byteaColumns, parseRow } from "../src/rows.js";
import { mayWrite } from "../src/statements.js";
import { isWellFormed, type Sent, strictPart, Tokens } from "../src/tokens.js";
import { type Answer, type Get, Inbox, Outbox, parseAnswer, slotOf } from "../src/wire.js";
import { path } from "./sandbox.js";

type Step = Partial<Record<"add" | "begin" | "answer" | "lost" | "token", string> & { repeat: boolean; holds: string[] }>;
const vectors = JSON.parse(readFileSync(path("../../testdata/vectors.json"), "utf8")) as {
  slots: { key: string; slot: number }[];
  digests: { token: string; digest: string }[];
  gets: (Get & { id: number; wait_ms: number; hex: string })[];
  answers: (Answer & { fresh_ms: number; hex: string })[];
  strict_parts: { held: string; unix_ms: number; part: string }[];
  sessions: { name: string; steps: Step[] }[];
  responses: { method: string; headers: Record<string, string>; shared: boolean }[];
  statements: { sql: string; may_write: boolean }[];
};

test("slots, digests, strict parts, responses and statements are as in the other languages", () => {
  for (const v of vectors.slots) assert.equal(slotOf(v.key), v.slot, v.key);
  for (const v of vectors.digests) assert.equal(digest(v.token), v.digest);
  for (const v of vectors.strict_parts) assert.equal(strictPart(v.held.split(","), BigInt(v.unix_ms) * 125_000n), v.part);
  for (const v of vectors.responses) assert.equal(mayBeShared(v.method, Object.fromEntries(new Headers(v.headers))), v.shared, JSON.stringify(v));
  for (const v of vectors.statements) assert.equal(mayWrite(v.sql), v.may_write, v.sql);
});

test("every kind of part passes for one, and loses only its key", () => {
  const file = path("../../../internal/model/token/testdata/vectors.json");
  const { valid } = JSON.parse(readFileSync(file, "utf8")) as { valid: { text: string; key: string }[] };
  for (const { text, key } of valid) {
    assert.ok(isWellFormed(text), text);
    assert.equal(withoutKey(text), key && !isNote(text) ? text.slice(0, text.lastIndexOf(".")) : text);
  }
});

test("gets are written as nodes read them, however many share a write", () => {
  const outbox = new Outbox();
  const writes = [1, 1000, 1].map((times) => {
    for (let i = 0; i < times; i++) for (const get of vectors.gets) outbox.get(get.id, get, get.wait_ms);
    return { times, bytes: outbox.take() };
  });
  for (const { times, bytes } of writes) assert.equal(bytes.toString("hex"), vectors.gets.map(({ hex }) => hex).join("").repeat(times));
});

const answers = Buffer.from(vectors.answers.map(({ hex }) => hex).join(""), "hex");

test("answers are read wherever packets cut them", () => {
  for (let size = 1; size <= answers.length; size++) {
    const got: Answer[] = [];
    const inbox = new Inbox((_, data, start, end) => got.push(parseAnswer(data, start, end)));
    const reused = Buffer.alloc(size);
    for (let at = 0; at < answers.length; at += size) inbox.push(reused.subarray(0, answers.copy(reused, 0, at)));
    assert.deepEqual(got, vectors.answers.map(({ id, status, fresh_ms, token, text }) => ({ id, status, freshMs: fresh_ms, token, text })));
  }
});

test("no changed byte makes an answer reach outside its frame", () => {
  let refused = 0;
  for (let i = 0; i < answers.length * 256; i++) {
    const inbox = new Inbox((_, data, start, end) => {
      const { token, text } = parseAnswer(data, start, end);
      assert.ok(9 + token.length + text.length <= end - start);
    });
    try {
      inbox.push(Buffer.from(answers).fill(i & 255, i >> 8, (i >> 8) + 1));
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
      refused++;
    }
  }
  assert.ok(refused > 0);
});

for (const { name, steps } of vectors.sessions) {
  test(name, () => {
    const tokens = new Tokens();
    const sent: Record<string, Sent> = {};
    for (const { add = "", begin, answer, lost, token = "", repeat = false, holds } of steps) {
      if (begin) sent[begin] = tokens.begin();
      else if (lost) tokens.forget(sent[lost]!, token);
      else if (answer) assert.equal(tokens.advance(sent[answer]!, token), !repeat);
      else tokens.add(add);
      if (holds) assert.equal(tokens.text.split(",").sort().join(","), holds.join(","));
    }
  });
}

test("a session that outgrows a node's limit keeps its newest write", () => {
  const tokens = new Tokens();
  for (let lsn = 0; lsn < 5000; lsn++) tokens.add(`f1.0.1.1.${lsn}`);
  assert.ok(tokens.text.length <= 32768);
  assert.ok(tokens.text.split(",").includes("f1.0.1.1.4999"));
});

test("a session that is too long even when joined keeps what fits, and reads strictly", () => {
  const tokens = new Tokens();
  const parts = Array.from({ length: 5000 }, (_, shard) => `f1.${shard}.1.1.1000`);
  tokens.add(parts.join(","));
  const held = tokens.text.split(",");
  assert.ok(tokens.text.length > 31_000 && tokens.text.length <= 32768);
  assert.match(held.pop() ?? "", /^f1\.65535\./);
  assert.deepEqual(held, parts.slice(0, held.length));
});

test("a joined token covers each part, and keeps notes, stores and runs apart", () => {
  const kept = ["f1.65534.0.2147483648.1.LQ", "f1.65534.0.2147483648.2.LQ", "f1.0.1.1.1000000000001", "f1.0.1.3.5", "f2.p.0.0.0.1.1.b.5.6", "f3.what"];
  const joined = ["f1.0.1.1.ff.YQ", "f1.0.1.1.100.Yg", "f1.0.1.1.9", "f2.p.0.0.0.1.1.a.90.20.YQ", "f2.c.0.0.0.1.1.a.80.30.99", "f2.m.0.0.0.1.1.a.70.18.10"];
  assert.deepEqual(cover([...kept, ...joined], 0).sort(), [...kept, "f1.0.1.1.100", "f2.m.0.0.0.1.1.a.90.30.10"].sort());
});

test("an answer brings back no part of an earlier loss", () => {
  const tokens = new Tokens();
  tokens.add("f1.0.1.1.1,f1.1.1.1.1");
  const slow = tokens.begin();
  tokens.forget(tokens.begin(), "f1.1.1.1.1");
  tokens.forget(tokens.begin(), "");
  assert.deepEqual([tokens.advance(slow, "f1.0.1.1.1"), tokens.text], [false, ""]);
});

test("no text makes the search for writes go back over it", () => {
  // Each of these would take minutes if it did.
  for (const piece of ["\u00a0", " ", "a", ". ", "(", " (", "a ", '"']) mayWrite(`SELECT '${piece.repeat(500_000)}' WHERE (true)`);
  assert.equal(mayWrite("SELECT count\u00a0(1)"), true);
});

test("a row may be nested more deeply than the stack allows", () => {
  let value = parseRow(`${"[".repeat(100_000)}9007199254740993${"]".repeat(100_000)}`, undefined);
  while (Array.isArray(value)) value = value[0];
  assert.equal(value, 9007199254740993n);
});

test("integers are exact, and texts that look like them stay texts", () => {
  const note = '"9007199254740993\\'.repeat(200_000);
  const json = `{"__proto__":9007199254740993,"a":[-9007199254740992,9007199254740991,1e+20,0.12345678901234567],"note":${JSON.stringify(note)}}`;
  const want = [["__proto__", 9007199254740993n], ["a", [-9007199254740992n, 9007199254740991, 1e20, 0.12345678901234566]], ["note", note]];
  assert.deepEqual(Object.entries(parseRow(json, undefined) as object), want);
});

test("a string is refused while its column is bytea on only some shards", () => {
  assert.throws(() => parseRow('{"a":"done"}', byteaColumns({ members: { a: { kinds: 3 } } })), { code: "refused" });
});

test("keys are spelled as nodes spell them", () => {
  assert.equal(key("users", "a:b%"), "users:a:b%");
  assert.equal(key("t", "a:b%", 2n ** 60n, Uint8Array.of(1, 171)), "t:a%3Ab%25:1152921504606846976:01ab");
  assert.equal(key("t", new Date("2024-02-29T10:00:00.250Z")), "t:2024-02-29T10:00:00.25Z");
  assert.equal(key("t", new Date("2024-02-29T10:00:00Z")), "t:2024-02-29T10:00:00Z");
  assert.throws(() => key("t", 2 ** 60), { code: "invalid" });
});
