# N63: `doctor` missed an unlisted standby that follows a replica

## Found by
An independent tester (a model).

## How it showed
Three listed members, a fourth server that followed a replica, and no warning.

## Cause
It warned only if one member had more standbys than the shard has replicas.

## Fix
It counts the standbys of all members together, against the listed replicas that answer. So a replica that is down hides none either.

## Cost
A replica that is marked out, still streams, and does not use its member's name now gets the warning too.

## Test
`TestAnUnlistedStandbyIsFoundWhicheverMemberItFollows`. Without the fix there was no finding.
