# TE2: A removed shard's part stayed in tokens for ever

## Found by
An independent tester (a model), in the fix for [TB1](TB1.md).

## How it showed
The token never emptied, and 100 hits of its session took 1,500 ms instead of 10.

## Cause
The part passed for another store's, so it was kept, and every read waited for a proof.

## Fix
A node sheds the parts of a shard that it has known. No other part with a strange badge holds up reads for more than 2 s after the node first saw it.

## Cost
A node that started after the removal cannot tell the part from another store's, and passes it on. That costs the token its bytes, and nothing else.

## Test
`TestAPartOfAShardThatIsNotThereHoldsUpNoReadForLong`. It fails in both ways with the two rules taken out.
