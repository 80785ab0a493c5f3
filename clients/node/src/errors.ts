const codes = {
  /** A node could not be sure of a fresh row in time, or the shard is at its origin limit. */
  refused: { retryable: true, status: 503 },
  /** No node that holds the key answered. */
  unavailable: { retryable: true, status: 503 },
  /** This process has too many reads waiting. */
  overloaded: { retryable: true, status: 503 },
  /** A watch cannot be sure that its last row is within the 2 s bound. It goes on, and gives the row again once it is. */
  not_current: { retryable: true, status: 503 },
  /** The key, table, row or an option cannot be served. The message says what to change. */
  invalid: { retryable: false, status: 500 },
  /** A failover or a restore may have undone any of the session's recent writes. Its later reads give the rows that survived. */
  write_lost: { retryable: false, status: 409 },
  /** The cache has been closed. */
  closed: { retryable: false, status: 500 },
};

export type ErrorCode = keyof typeof codes;

/** Why a call failed. An absent row is never an error. */
export class FreshetError extends Error {
  override readonly name = "FreshetError";
  /** Whether the same call may succeed after a pause. Do not read the database instead: the origin limit protects it. */
  readonly retryable: boolean;
  /** The HTTP status with which Express answers. That of a lost write is one which no proxy replaces, so the new token reaches the caller. */
  readonly status: number;

  constructor(
    readonly code: ErrorCode,
    readonly reason: string,
    readonly key?: string,
  ) {
    // These come in floods, from timers and sockets. A stack would say nothing, and would be most of the cost of shedding a read.
    const { stackTraceLimit } = Error;
    if (codes[code].retryable) Reflect.set(Error, "stackTraceLimit", 0);
    super(key ? `freshet: ${JSON.stringify(key.slice(0, 100))}: ${code}: ${reason}` : `freshet: ${code}: ${reason}`);
    Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
    ({ retryable: this.retryable, status: this.status } = codes[code]);
  }
}

export function messageOf(error: unknown): string {
  if (error instanceof AggregateError) return error.errors.map(messageOf).join("; ");
  return error instanceof Error ? error.message : String(error);
}
