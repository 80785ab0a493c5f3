# unseen-standby: A lone `url`'s failover took a session back with no `LOST`

## Found by
An independent tester (a model), whose record of random faults had a watch go back twice.

## How it showed
The standby behind a lone `url` lacked more than 2 s of writes when it was promoted. Sessions and watches that had those writes got older rows, and no error.

## Cause
A write left the token once every member had had it for 2 s, and a lone `url`'s only member is its primary.

## Fix
The primary tells how far its standbys have got, so a write now stays until they all have had it for 2 s (`keeper/stream/standbys.go`). These count:

- Each physical connection that is no backup, by its slot or by `freshet.confirmations()`. If neither tells, it holds nothing.
- Each physical slot that no connection uses.
- A connection that has gone, until one of its name returns, the primary restarts, or an hour has passed.

Never dropping a write would need no such evidence. But no token would ever empty, `rollout` waits for that, and each would get a false `LOST` 15 restarts later.

The simulator had missed it, since its lone addresses stand for a service that replicates the disk.

What is left: the primary knows neither such a copy, nor a standby's own standbys. And one with no slot is unknown to a keeper that starts while it is cut off. That keeper sees just what it would if the standby had never existed.

## Cost
One statement, up to twice a second while the WAL moves or a standby is behind, in the probe's own round trip. Tokens are longer while a standby is behind.

## Test
`TestHistoriesOfALonePrimary` with the flaw `unseen-standby`, `TestAStandbyCountsUntilItReturnsOrIsLongGone` and `TestAProbeFollowsAnAsynchronousStandbyAndThenItsSlot`.
`TestAWriteStaysInTheTokenUntilALonePrimarysStandbysHaveIt` has real servers. `TestAFailoverToAStandbyThatThePrimaryNeverShowedIsReported` is expected to fail.
