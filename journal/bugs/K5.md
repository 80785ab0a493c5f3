# K5: wrong `routing` reported rows as absent

## Found by
A review (a model) of the manual's exceptions.

## How it showed
Rows on another shard than `routing` names read as absent.

## Cause
A miss asks only the shard that the routing names.

## Fix
The set-up reads every key, tokens check theirs, and nodes refuse a table's absences once they see such a row written: see [moves.md](../moves.md).

Later, three gaps were closed. A change that the feed only names, as in a transaction with DDL, counts as a written row unless it is marked as a deletion. A transaction that is too large to list
keeps one written key for each table and bucket. And one misplaced row for each shard and table is kept in etcd's record of owners: every node then refuses, and those that hold its key watch for it to go.

**Still open:** a row whose write no running node saw, or that is not the one that was looked at. A lone node also forgets at a restart.
No attempt at that was built. A trigger that records such writes would put Freshet in the path of every write, and cannot tell a move's copy. Only asking every shard before each absence would find them all. That multiplies origin reads, and lets one dead shard stop the others' absences.
Sampling at a node's start was considered and not built: it reads outside the origin limit, and still misses single rows.

## Cost
A scan at the set-up, and at most one read a second for each table and shard. A misplaced row's key is stored in etcd.

## Test
`TestEveryNodeAndEveryLaterOneKnowsOfAMisplacedRow`, `TestAMisplacedRowIsNoticedThoughTheFeedDoesNotCarryIt` and
`TestNoRowIsCalledAbsentWhileOneIsOnTheWrongShard`. `TestARowThatWasMisplacedWhileNoNodeRanIsNotCalledAbsent` shows what is open.
