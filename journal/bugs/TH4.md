# TH4: A healthy replica stayed astray until it restarted

## Found by
An independent tester (a model).

## How it showed
The primary ran briefly from an old disk, or a replica ran briefly as a second primary. After that was mended, current replicas were still ignored. Reads were refused without end,
or a clean switchover gave `LOST` for writes that had survived.

## Cause
Only a restart of the replica let a new verification count. But the primary can also get its log back.

## Fix
A new verification also counts under the very run from which the replica strayed, and under a later run if the replica took no record in between.
It still does not count otherwise: a record of the other log can fit by chance, which leaves the replica with parts of both.

## Cost
None known.

## Test
`TestAReplicaIsAstrayOnlyUntilItsLogIsThePrimarysAgain`. Both of the tester's cases hold now.
