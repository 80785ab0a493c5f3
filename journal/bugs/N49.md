# N49: dropping schema `freshet` and setting it up again went unnoticed

## Found by
An independent tester (a model).

## How it showed
After the manual's remedy for a wrongly set up shard, its buckets stayed refused under a green status.

## Cause
The new records had the same epoch and the same fingerprint, so they were not read.

## Fix
The fingerprint has the oid of `freshet.shard`. Before that was added, other changes to the fingerprint already made it differ in both tests. `status` names buckets with no owner or two.

## Cost
None.

## Test
`TestASetUpThatIsDroppedAndMadeAgainAtOnceIsNoticed` and `TestASetUpThatIsMadeAgainHasAnotherFingerprint`. Neither was run against c2c423e, where the tester's script showed the bug.
