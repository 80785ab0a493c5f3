# UT1: a node crashed on a lost write of a shard that was seized and removed

## Found by
An independent tester (a model), who was asked to break the fix of [UN2](UN2.md).

## How it showed
A node was cut off from its peers while a shard restarted, lost a write and died. After the shard's removal, a read with that write's whole-shard token killed the node: 4 of 5.

## Cause
The fix of [TY6](TY6.md) judged the token by the read's key, and then again by any key. The two answers differed, and the second led to the view of a shard that was no longer there.

## Fix
Both ask about the read's key.

## Cost
None.

## Test
`TestALossThatOnlyAnothersAccountKnowsIsReportedOnAKeyThatWasNotSeized` panics without the fix.
