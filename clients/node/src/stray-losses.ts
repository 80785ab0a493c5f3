// A read that is adrift may be any open request's, so it must not show a row from before a write that one of them has lost.
// But it may as well be a job's, which has lost nothing. It is therefore refused, and the session is told when its request fails.
// A job's loss is not heeded: no response would clear it, so the refusals would have no end.

import { performance } from "node:perf_hooks";
import { cover, isNote } from "./cover.js";
import type { Dispatcher } from "./dispatch.js";
import { FreshetError } from "./errors.js";
import { Scope } from "./session.js";
import { isStrictPart, MAX_BYTES, partsOf } from "./tokens.js";
import { type Answer, Mode, Status } from "./wire.js";

const REASON = "the read has no open session, and may belong to one that has lost a write; run it in its own";

const heeded = () => [...Scope.holders].filter((scope) => scope.isInRequest);
const losableParts = (scope: Scope) => partsOf(scope.text).filter((part) => !isStrictPart(part) && !isNote(part));

/** Fails if a session of an open request has lost a write on the key's shard. Call it once the row has come, or a failover could fall between the two. */
export async function ruleOutLosses(dispatcher: Dispatcher, key: string, mode: Mode, deadline: number): Promise<void> {
  const ask = (token: string) =>
    new Promise<Answer>((answered, failed) => {
      dispatcher.submit({ mode: mode === Mode.Snapshot ? mode : Mode.Session, key, token, lot: 0, deadline, answered, failed }, performance.now());
    });
  const all = cover([...new Set(heeded().flatMap(losableParts))], MAX_BYTES).join(",");
  if (all === "") return;
  if (all.length <= MAX_BYTES) {
    const { status } = await ask(all);
    if (status === Status.Found || status === Status.Absent) return;
  }
  const hasLost = async (scope: Scope) => {
    const sent = scope.begin();
    const { status, token } = await ask(sent.text);
    if (status !== Status.Lost || !scope.isOpen) return false;
    scope.untoldLoss = { sent, next: token };
    return true;
  };
  const losses = await Promise.all(heeded().filter((scope) => losableParts(scope).length > 0).map(hasLost));
  if (losses.includes(true)) throw new FreshetError("refused", REASON, key);
}
