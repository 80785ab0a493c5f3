# K5: wrong `routing` reported rows as absent

## Found by
A review (a model) of the manual's exceptions.

## How it showed
Rows on another shard than `routing` names read as absent.

## Cause
A miss asks only the shard that the routing names.

## Fix
A shard now refuses a row of another's bucket, whether or not a node runs. See [confined-rows.md](../confined-rows.md). What follows is the earlier fix, which is deleted.

The set-up reads every key, tokens check theirs, and nodes refuse a table's absences once they see such a row written: see [moves.md](../moves.md).

Later, three gaps were closed. A change that the feed only names, as in a transaction with DDL, counts as a written row unless it is marked as a deletion. A transaction that is too large to list
keeps one written key for each table and bucket. And one misplaced row for each shard and table is kept in etcd's record of owners: every node then refuses, and those that hold its key watch for it to go.

**What that left:** a row whose write no running node saw, or that is not the one that was looked at. A lone node also forgets at a restart.

**An attempt at that was built, and undone** (74f55f7). A key read as absent only after every shard that might hold it had been asked. After a start or a gap in the stream that was every shard,
until a scan of the table's keys, at a 32nd of the origin limit, had ended. That takes days for a large table.

| Variant | Result on the bench, at scale 0.02 |
| --- | --- |
| Always ask | The main job on 32 shards absorbed 92.3% and refused 0.32%, where 96% and 0.01% are allowed. |
| Stop asking once that takes half of the limit for 5 s | 98.4% and none, but the row then reads as absent again. This one landed. |
| Scan at once, outside the limit | 4,736 keys in a second on a shard whose limit was 80. |
| Also ask a shard whose stream is late | In `faults/lag.yaml` the other shards refused 0.22% of their reads, where 0.1% is allowed. |

In a quarter of an hour, an independent tester (a model) then found eleven bugs in it: [UB1](UB1.md) and UB3 to UB12. Three were wrong answers that the old guard does not give. Most others needed no mistake in routing at all:
one miss cost a read on every shard, and one dead shard stopped reads of the others. That is worse than the bug, which needs an application that routes otherwise than its cache, unwatched.

After a gap, only a read of the key on every shard, or of all their keys, tells the two histories apart. On 64 shards either takes the main job a minute of each shard's whole limit.
A trigger could record such writes. It was not built: it would put Freshet in the path of every write, and cannot tell a move's copy.

## Cost
That of the triggers: see [confined-rows.md](../confined-rows.md).

## Test
`TestAShardTakesNoRowOfAnothersBucketThoughNoNodeRuns` and `TestAbsencesAreRefusedUntilAShardConfinesItsTableAgain`.
