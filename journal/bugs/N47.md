# N47: An announced member that never answered stopped the shard for good

## Found by
An independent tester (a model).

## How it showed
After `freshet promoted` for a lost member and `member out`, every read was refused with "timeline 1 has 0 primaries".

## Cause
Only an answer of that member ended the announcement.

## Fix
A mark ends it too. Until then the refusal names `freshet member out`, and the status says why the primary does not count.

## Cost
None.

## Test
`TestAMarkEndsTheWaitForAnAnnouncedMember`. It fails when a mark leaves the announcement.
