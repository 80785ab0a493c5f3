# N43: each waiting read copied a large row

## Found by
An independent tester (a model).

## How it showed
8,000 pipelined strict reads of a row of 3.5 MB took a node with 64 MiB to 1,235 MB. Most were refused, and another client's hit took 7 s.

## Cause
When the proof came, the cache copied the row for each read, and the connection then threw most copies away.

## Fix
The cache asks the connection for room before it copies. Sharing one copy among a key's reads would not have covered many different rows. The pipeline also pauses, as in N42.

## Cost
Such reads are slowed and not refused: about two at a time, which took twice as long as plain hits of the row.

## Test
`TestARowIsCopiedOnlyForAClientWithRoomForIt` and `TestAPipelineOfWaitsForLargeRowsIsSlowedAndNotRefused`. Each fails without its part of the fix. The tester's case peaked at 229 MB,
with 47,049 of 48,000 rows and the other client's slowest hit at 0.04 s.

That case copies 168 GB through a Python client. At a load average of 150 to 200 it outlasts its runner's 400 s. Left to finish, it took 531 s with release 0.5 and 536 s at d043d1c0. Both gave all 48,000 rows, and peaked at 202 and 177 MB.
