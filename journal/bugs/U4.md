# U4: under a wildcard, a slot on the primary kept its WAL

## Found by
The simulator (seed 60020798, at 8e69c2d).

## How it showed
Ten seconds after the last fault, a slot on the primary still retained log. No answer was wrong.

## Cause
With `*` in `synchronous_standby_names`, PostgreSQL would count a confirmation of ours as a replica's. So such a stream confirmed nothing. It moves to a replica only once one is current.

## Fix
A commit stays open while it waits for a replica. So once every transaction that had begun by some position has ended, no commit waits for that position, and confirming it releases none.
Such a stream now confirms one every 7 s. Probes read the next unused transaction id for this, since a snapshot leaves out the newest waiting commits.

A sender counts as a standby for the instant between a confirmation and its taking back. So every stream now names a position once, not twice a second.

## Cost
In that instant the primary may pass over a real standby's reply, and a commit then waits for the next one. This follows from the source, and was not seen.

## Test
`TestASlotOnAPrimaryWithAWildcardLetsGoOfItsLog` fails without the fix. `TestLettingGoOfTheLogAcknowledgesNoCommit` fails if the keeper does not wait for the open transactions.
Its first form passed all the same, because it began with a wait on the stream's `sync_priority`, which the view hides. `TestAMutedStreamConfirmsOnlyWhatNoCommitCanWaitFor` has the rule step by step.
