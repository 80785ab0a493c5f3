# refused-format: 0.5's nodes served stale rows beside new keepers, under an older set-up

## Found by
An independent tester (a model), whose recording checker rolled nodes back to 0.5 on shards that it had marked with format 4.

## How it showed
New nodes refused the shard, as they should. Those of 0.5 served rows that were over two minutes stale, also to strict reads and past tokens.
An operator would meet this by upgrading a 0.5 cluster whose shards never had 0.5's set-up.

## Cause
0.5 serves formats 2 to 5, and this release 5 and 6. A keeper names no key of a table that it refuses, but its proofs go on.
Both releases gave the shard one fingerprint, so a node kept the catalog from an old keeper, and took a new keeper's empty feed under it.

## Fix
A format that is too old changes the fingerprint. Every node that follows a new keeper then gets its catalog, and refuses with the remedy.

The rule is that two keepers with one fingerprint must follow the same tables. Format 6, which 0.5 refuses, already has another fingerprint in each release.
The two releases' lists of reasons to refuse a table were compared, and this one has no new reason.

## Cost
None on a shard that is served.

## Test
`TestTheLastReleaseServesNothingStaleBesideKeepersThatRefuseItsSetUp`.
