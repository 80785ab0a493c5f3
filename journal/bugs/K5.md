# K5: wrong `routing` reported rows as absent

## Found by
A review (a model) of the manual's exceptions.

## How it showed
Rows on another shard than `routing` names read as absent.

## Cause
A miss asks only the shard that the routing names.

## Fix
The set-up reads every key, tokens check theirs, and nodes refuse a table's absences once they see such a row written: see [moves.md](../moves.md).

**Still open:** a row whose write no running node saw. Only asking every shard before each absence would find them all. That multiplies origin reads, and lets one dead shard stop the others' absences.
Sampling at a node's start was considered and not built: it reads outside the origin limit, and still misses single rows.

## Cost
A scan at the set-up, and at most one read a second for each table and shard.

## Test
`TestNoRowIsCalledAbsentWhileOneIsOnTheWrongShard`. `TestARowThatWasMisplacedWhileNoNodeRanIsNotCalledAbsent` shows what is open.
