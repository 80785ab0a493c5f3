# N32: `take` did not wait for rows that were copied with asynchronous commits

## Found by
An independent tester (a model).

## How it showed
A default subscription copied the last change, `take` returned, and the new shard failed over. After step 6 an acknowledged write was on neither shard.
With receipts the repeated take failed instead, but the first had still returned, and step 6 could already have run.

## Cause
`await_replicas` waited for the flushed log. An asynchronous commit shows before it is flushed.

## Fix
It waits for the insert position. On a quiet server nothing flushes that, and PostgreSQL 16 has no function that does. Restarting an unlogged sequence does, as a side effect, so
`freshet.flush_log` uses one on every release of PostgreSQL. Should that ever stop working, the wait fails; it cannot pass wrongly.

A `take` that returns NULL until a second call was rejected: a script that calls once would have gone on, unprotected and with no error.

## Cost
One more flush of the log in each call, and a sequence in schema `freshet`.

## Test
`TestATakeWaitsForACopyThatWasCommittedAsynchronously`, on PostgreSQL 16 and 18. Without the fix the take succeeded while the replica was frozen.
