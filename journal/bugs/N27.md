# N27: A replica that a restore had left ahead filled discarded rows after a mark or a restart

## Found by
An independent tester (a model).

## How it showed
After `member out` and `member in`, or when it started under new keepers, 10 to 25 reads gave discarded rows, which stayed cached.

## Cause
A replica was believed until it was seen to be ahead. That took two answers of the primary, was forgotten with a mark or a keeper, and could not be seen once the primary had passed it.

## Fix
A replica is believed only once verified: it has replayed a record that it received while this run of the primary was up, or it is first seen at the very byte where an idle primary stays. That outlasts the primary, a promotion
of a verified replica, and a restart of the primary that lost nothing. Being astray outlasts marks and promotions, and nodes tell new keepers of it. Promoting a replica that is astray, or has failed to be verified, starts the shard over.
Log that a replica may have from another which is not verified does not count. Equal positions at any moment were tried first. The simulator, whose records have two sizes, found a restored primary passing through an astray replica's position.

## Cost
A replica fills about three rounds of probes later after it or a keeper starts, or once it has replayed its backlog. On an idle shard that can take one nudge. A replica that only restores from an archive is never verified.

## Test
`TestANewKeeperVerifiesOnlyAReplicaThatReplaysSomethingNew`, `TestAReplicaStaysAstrayThroughMarksAndRestarts`, `TestPromotingAnAstrayReplicaStartsOver`, and a history in `TestBeliefs`, which fails with the flaw `verify`.
