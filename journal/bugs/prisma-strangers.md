# Under Prisma, a session got another user's token

## Found by
The package's author noted it as harmless. An independent tester (a model) disagreed.

## How it showed
A session that only read held the token of another's `$transaction([...])`, if it was Prisma's first caller in that tick. So did one that waited for a writer, as behind a mutex.
Such a token names no key, but a failover that undoes the write would tell the stranger that its own writes may be gone.

## Cause
Prisma runs a tick's batches in its first caller's context. The wrapper could not tell which of the sessions that the result woke had written, so it gave the token to all.

## Fix
When the result first wakes another session, the wrapper looks at which function has resumed. Only in the writer is that Prisma's `request`. The writer gets the token, and the others get the strict part, which no failover can make lost.

| Option | Verdict |
|---|---|
| The strict part for all, when several wake | Not built. The writer would not hear of its own loss, which is worse than a false alarm. |
| A second wrapper, around Prisma's `$transaction` | Not built. It is a second line of set-up, and the watch would still be needed for those who forget it. |
| **Look at the resumed function's name** | It relies on a private name. If that changes, the writer has the strict part and still sees its write, and the tests fail. |

## Cost
One short stack trace for each other session that a commit's result wakes. A stranger reads strictly for 2 s.
A waiter whose own function is called `request` is taken for the writer: it gets the token, and the writer the strict part.

## Test
In clients/node/test/writes.test.ts: "a reader that begins a tick gets no token ..." and "a session that waits for its turn ...". All seven failed before.
