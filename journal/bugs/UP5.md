# UP5: `freshet status` advised to mark a shard's last member out

## Found by
A review (a model).

## How it showed
For a dead lone member it printed `freshet member out`, which is always refused for the last member in service. So did a read's error, if no keeper had heard that member.

## Cause
The advice did not look at the other members.

## Fix
It is given only if another member is in service. After a seizure, `status` also lists the buckets under both shards. That is each shard's own last word, as the manual now says.

## Cost
None.

## Test
`TestStatusDoesNotAdviseToMarkTheLastMemberOut` and `TestARefusalAdvisesToMarkAMemberOutOnlyIfAnotherIsInService` fail without the fix. The shard in `TestADeadMemberIsNamedOnceWithTheCommandThatEndsTheWait` has gained a second member.
