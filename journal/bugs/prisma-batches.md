# Prisma's batches got no token if a tick's first caller had no session

## Found by
The package's author (a model), who listed it as a limit.

## How it showed
A session's `$transaction([...])` got only the strict part, so its loss would not have been reported.

## Cause
Prisma runs a tick's batches in its first caller's context, and the wrapper took no token for code with no session.

## Fix
Prisma's writes take a token whenever any session is open. It goes to the session in which Prisma's request resumes.

## Cost
One more round trip for a job's write through Prisma, while any session is open.

## Test
"a session sees a Prisma batch that ran in no session's context", in clients/node/test/writes.test.ts, now demands a real token.
