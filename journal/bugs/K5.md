# K5: wrong `routing` reported rows as absent (partly open)

## Found by
A review (a model) of the manual's exceptions.

## How it showed
Rows on another shard than `routing` names read as absent.

## Cause
A miss asked only the shard that the routing names.

## Fix
The set-up reads every key, and tokens check theirs. A node reports a key absent only if no other shard has it either. Each keeper lists the buckets in which its stream has shown such a row.
After a start, or a gap in the stream, any bucket of the table may have one. For those buckets, the node asks that shard for the key, and the feed keeps the answer current.
A slow scan of the table's keys ends the asking. A row whose `xmin` precedes its bucket's release was left by a move, and does not count.

This replaced a guard that sampled 16 streamed rows, kept one in etcd, and refused all of a table's absences. It missed rows in gaps, in large transactions and among copies, and caused TC12, TH1, TH7, TR1 to TR3 and TR8.

**Still open,** each after an attempt that was run on the bench at scale 0.02:

| The row reads as absent | Attempt | Result |
| --- | --- | --- |
| Until the scan reaches it, if it came in a gap and the asking took over half of the origin limit for 5 s, so that the keeper gave it up | Never give up | The main job on 32 shards absorbed 92.3% and refused 0.32%, where 96% and 0.01% are allowed. With the rule it is 98.4% and none. |
| The same | Scan at once, 5,000 keys a statement, outside the limit | 4,736 keys in a second on a shard whose limit was 80. |
| While its shard's stream is late or lost, if that shard had been scanned or asked for the key | Ask a shard whose stream is late, every 1.3 s | In `faults/lag.yaml` the other shards refused 0.22% of their reads, where 0.1% is allowed. A shard that is down would stop all absences. |

After a gap, only a read of the key on every shard, or of all their keys, tells the two histories apart. On 64 shards the main job has 256,000 absent keys, and 234,000 rows a shard,
so either takes a minute of each shard's whole limit. A trigger could record such writes. It was not built: creating one blocks writes, which the set-up promises not to do.

A transaction that began before a release, and committed after it, is told from a leftover only by nodes that saw the commit.

## Cost
Until a table is scanned, the first read of an absent key costs one origin read on every shard, and is refused if one of them cannot answer. A node that restarts asks again.
The scan takes a 32nd of the limit, so a large table stays in that state. The main job on 4 shards absorbed 98.1% in place of 98.9%.
Rows that a move left behind look misplaced once they are rewritten, as by an `UPDATE` or a restore from a dump. That refuses the keys that their owner has since deleted.

## Test
`TestARowThatWasMisplacedWhileNoNodeRanIsNotCalledAbsent`, `TestAMisplacedRowIsNoticedAmongOtherWrites`, `TestAMisplacedRowDoesNotHideBehindOneThatIsPutRight` and
`TestWhatAMoveLeftBehindIsToldFromWhatWasWrittenSince` failed before. `TestAMisplacedRowIsNotCalledAbsentInAFloodOfAbsentKeys` and
`TestARowThatIsMisplacedWhileItsShardHasNoStreamIsNotCalledAbsent` are expected to fail.
