# X405: pg_upgrade makes an unchecked partition count as checked

## Found by
An independent tester (a model), on real processes.

## How it showed
With no event triggers, a partition was detached, given another shard's row and attached. `freshet.publish()` failed, and the key was refused. After `pg_upgrade`, a strict read gave no row. A restart kept the refusal. def741c reads it as absent throughout.

## Cause
By reading: the fix of [U402](U402.md) trusts a partition that got its trigger after it was attached, which a dump makes true of all.

## Fix
That of [U404](U404.md): `pg_upgrade` voids every stamp.

## Test
`TestAnUncheckedPartitionIsStillDoubtedAfterPgUpgrade` showed the bug in 4 runs of 4, and passes.
