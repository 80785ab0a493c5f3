# take-before-mover: a mover's open delete committed after the take, and the new owner lost the row

## Found by
A model, while it studied how the store could enforce ownership.

## How it showed
1. A session that refreshes the copy deletes a row on the new shard, and does not yet commit.
2. `freshet.take` still sees the row, so the checksum agrees and it succeeds.
3. The session commits. The bucket's owner lacks the row, and the old shard's is deleted later.

## Cause
The take compared a snapshot, and nothing tied the copy's writers to it.

## Fix
A mover's write locks `freshet.ownership` in `ROW SHARE` mode, and `take` and `seize` first lock it exclusively. A mover that comes later gets FR004.

## Cost
Movers of other buckets wait during a take's scan. A take fails if a mover's transaction stays open for 10 s.

## Test
`TestATakeAndASeizureWaitForMovers`.
