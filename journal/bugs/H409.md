# H409: After a restore to before a failover, a strict read went back

## Found by
An independent tester (a model), on real processes.

## How it showed
A strict read showed a commit that the synchronous replica lacked, and the next failover discarded it. def741c did so too.

## Cause
That of [H408](H408.md): the restored log counted as secure up to the old fork.

## Fix
The same. Lowering only the position that H408 tripped on would have opened this for every quorum.

## Cost
None.

## Test
`TestNothingOfARestoredLogIsSecureForLyingBeforeAnOldFork`, which failed before.
