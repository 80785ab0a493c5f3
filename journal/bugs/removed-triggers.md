# removed-triggers: a row that a shard takes without its triggers reads as absent (an assumption)

## How it shows
1. The nodes cannot reach shard 0.
2. Someone disables its triggers, and inserts a row of shard 1's bucket there.
3. A read asks shard 1, which has no such row, and calls it absent.

Once a node hears shard 0 again, absences of that table are refused on all shards. Before the interlock, this needed no step but the insert: see [K5](K5.md).

## Why no fix can exist
These two histories give every node, etcd and shard 1 the same messages:

1. Shard 0 is cut off, and nothing happens there.
2. Shard 0 is cut off, loses its triggers, and takes the row.

In the first the absence must be served, or one shard's failure stops reads of all the others. So it is served in the second.

| Remedy | Why it fails |
| --- | --- |
| Announce the removal in the stream | No stream arrives. While one does, the probes already see the triggers' catalog rows. |
| Refuse the removal in an event trigger | `DISABLE TRIGGER` is already undone that way. But no event trigger fires for a command on an event trigger, and a set-up that is no superuser's has none. |
| Have writes need a node's lease | A trigger would have to enforce that too. |

The shard's owner can undo whatever the set-up has put there. The answer is also the one that a query of the bucket's owner gives.
A second reader (a model) checked the two histories and the remedies, and they stand.

## Test
`TestAShardThatIsDownDoesNotStopTheOthersAbsences` is the first history. `TestARowThatAnUnheardShardTakesWithoutItsTriggersIsNotCalledAbsent` is the second, and is expected to fail.
