# L308: A table that was added while a shard was down had that shard's rows read as absent

## Found by
An independent tester (a model), on real processes.

## How it showed
A table lay on shard 1 against its routing, and was added while that shard was down. A row that existed read as absent, also strictly.

## Cause
Nodes kept each shard's list of unchecked tables. A table that the shard had never been asked about was on no list, and so counted as checked.

## Fix
A shard's word counts only for the tables that it was asked about, and under the routing that they then had. A first fix went by their names alone. Those are also kept in etcd's record of owners, in an optional field that older nodes ignore.
A shard that no node of the cluster has ever heard still stops no absence, as `TestSilenceNeitherBeginsNorEndsARefusalOfAbsences` demands.

## Cost
A new table's absent keys are refused until every shard has answered once.

## Test
`TestATableThatIsAddedWhileAShardIsDownHasNoKnownAbsences`, and `TestAShardThatIsDownHasNotCheckedATableUnderItsNewRouting`. Both failed without the fix.
