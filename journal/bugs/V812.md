# V812: A migration that stalled on a lone primary took a session back

## Found by
An independent tester (a model).

## How it showed
A migration's backend was stopped for 3 s between the flush of its commit and showing it. A session then read the new row with an empty token, and the old row on another node.

## Cause
A position left tokens once it had been durable for 2 s, and the primary showed it. A validated stream counted as showing it, though a lone primary's passes DDL.

Mending only that would not have been enough. The position would have left tokens at the moment when it showed, while another node could still go by an earlier proof.

## Fix
The 2 s count from a look at the primary's locks that found no DDL (`keeper/stream/settling.go`). See [the rule](../hidden-ddl.md).
The ends of transactions would tell more cheaply, but a commit leaves the snapshot before it changes the sign that probes go by.

## Cost
Each keeper of a lone primary reads `pg_locks` up to twice a second while the WAL moves, in the probe's own round trip. A write stays in tokens about 0.5 s longer, and while DDL is open on a cached table.

## Test
`TestHistoriesOfALonePrimary`, and the flaw `settle-hidden`.
