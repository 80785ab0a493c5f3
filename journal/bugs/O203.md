# O203: A release beside a rewrite gave a receipt for no rows

## Found by
An independent tester (a model), on real processes.

## How it showed
`freshet.release` queued behind an `ALTER TABLE` that rewrote the table. The take then refused a whole copy and accepted an empty one. A take that queued behind a rewrite likewise overlooked rows that the old shard had deleted.

## Cause
`freshet.digests` was `STABLE`, so it read under its caller's snapshot, from before it had the table's lock. A table that is rewritten after a snapshot looks empty to it.

## Fix
`digests` locks every table first, and is `VOLATILE`, so each scan has a later snapshot. It refuses to run above read committed, which replaces the same check in `release` and in `take`.
The take locks the tables before Freshet's own records, as a migration does, so that the two do not deadlock.

## Cost
A migration of any cached table waits from the start of a move's scan, where it waited from that table's turn. The call fails after 10 s behind a migration.

## Test
`TestAReleaseThatWaitsForARewriteCountsEveryRow` and `TestATakeThatWaitsForARewriteSeesARowThatShouldBeGone`. Without the fix, each take accepted the wrong copy.
