# C209: Another store's part kept a user on Freshet

## Found by
An independent tester (a model).

## How it showed
At `Ready`, Freshet answered all reads of a session that had once seen a change in another store.

## Cause
Parts were matched to primaries by their shard's number alone.

## Fix
Each primary is asked for its badge, and parts with another are left alone.

## Cost
A small query every 2 s, while such parts come.

## Test
`TestAnotherStoresPartsAskNothingOfARollout`.
