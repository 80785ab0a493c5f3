# UO2: bursts of misses on two tables shut out modest clients

## Found by
An independent tester (a model), who was asked to break the fix of [UF2](UF2.md).

## How it showed
Six connections each sent 4,000 cold reads of one table, and a seventh as many of another. A quarter of the reads of ten clients that waited for one key at a time were refused at once.

## Cause
The fix of UF2 let a table with few waiting reads pass the limit of 16,384, whatever its client had waiting. That took the room which the other table's greedy clients had to leave.
At a gate, the reads of a table that passed it took the modest clients' room in the same way.

## Fix
A modest client may use the room up to 24,576 too, unless its table alone has 16,384 waiting reads. There as well, a client may take only as much as it leaves.
At a gate, the reads of tables that pass it do not count against a client with fewer than 16 waiting.

The tester's load had 196 and 231 of about 900 modest reads refused at once. The first change alone left 4 to 73, and leaving out only the tables without a gate did no better. With both changes, four runs had 0, 0, 0 and 2.

Two locked tables could still take all that room, and every miss of a third was then refused. So 4,096 more places are kept for modest clients' reads of tables that have fewer than 256 waiting.

## Cost
Up to 28,672 reads wait on a shard. It now takes eighteen locked tables to fill that.

## Test
`TestBurstsOfTwoTablesLeaveRoomForAModestClient` and `TestABurstThatPassesAnotherTablesGateLeavesRoomForItsModestClients` failed before.
So did `TestTwoLockedTablesLeaveRoomForTheReadsOfAThird`.
