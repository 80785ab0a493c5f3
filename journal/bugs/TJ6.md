# TJ6: The recipe for a lost shard's buckets does not end the refusals (open)

## Found by
An independent tester (a model).

## How it showed
A lost shard's buckets were seized on another, and the nodes restarted one at a time. Some still refused them as owned by two shards.
After a stop of all nodes plain reads worked, but a session that had written on the lost shard was refused in place of `LOST`. No answer was wrong.

## Cause
`reroute` counts a shard's last claim however long it has been silent. A restarted node probably gets that claim from the others; this was not traced. `fateFor` waits for news of the shard on which the session wrote.

## Fix
None was tried. A confirmed claim with a higher epoch could outrank that of a shard which has been silent since, and make that shard's parts `LOST`. That needs the age of facts in the routes,
and a mistake there would turn a refusal into a wrong answer. The README says to stop all nodes.

## Cost
None.

## Test
`TestALostShardsBucketsAreServedOnceTheyAreSeized` is expected to fail. It also checks that plain reads are served after all nodes have stopped.
