# L308: A table that was added while a shard was down had that shard's rows read as absent

## Found by
An independent tester (a model), on real processes.

## How it showed
A table lay on shard 1 against its routing, and was added while that shard was down. A row that existed read as absent, also strictly.

## Cause
Nodes kept each shard's list of unchecked tables. A table that the shard had never been asked about was on no list, and so counted as checked.

## Fix
A shard's word counts only for the tables that it was asked about, and under the routing that they then had. A first fix went by their names alone. Those are also kept in etcd's record of owners, in an optional field that older nodes ignore.
A shard with no word on record, as after a lone node's start or under def741c's record, at first still counted as checked, and a test showed its row read as absent. It now vouches for no table, unless it is known to have no bucket, as when it has just been added.

## Cost
A new table's absent keys are refused until every shard has answered once. So are all tables' if a node without etcd starts while a shard is down. Two tests had demanded an answer there, and now demand the refusal.

## Test
`TestATableThatIsAddedWhileAShardIsDownHasNoKnownAbsences`, and `TestAShardThatIsDownHasNotCheckedATableUnderItsNewRouting`. Both failed without the fix, as does `TestNoRowIsAbsentWhileAShardHasNeverBeenHeard`.
