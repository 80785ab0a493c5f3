# UC4: Strict reads of all keys were refused while one replica lacked a dead primary's last commit

## Found by
An independent tester (a model).

## How it showed
Under `ANY 1`, the primary died with a commit on an uncached table that the streamed replica lacked. Every strict miss was refused until the promotion, and strict hits turned into such misses.

## Cause
Since [TD9](TD9.md), a strict read sees a fill from past `Certain` only if the keeper's log shows that its key has not changed. That log ends with the replica that is behind, and no slot can be made on the other without a primary.

## Fix
A keeper now also goes by its scout, which reads the other replica in just this case. A key counts as changed if the scout has named it at any later position, since a scout may sum up several commits as one.

## Cost
Without a scout those strict reads are still refused until the promotion.

## Test
`TestStrictMissesGoOnWhileTheStreamedReplicaLacksAnotherKeysCommit` failed before. It also checks that the changed key is refused. The tester's script holds now, also for 30 s after the crash.

At first the test failed in about one run of fifteen. It cut the replica off within a second of the nodes' start, before the census had tied the connection to its member. That counts as an unlisted standby that has left, so there was no proof at all. It now waits for the census.
