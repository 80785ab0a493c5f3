# TH7: the copy of a normal move made nodes refuse absent keys of every bucket

## Found by
An independent tester (a model).

## How it showed
A subscription copied a bucket of short-lived rows, and was half a second late now and then. About half of 600 reads of absent keys in other buckets were refused.

## Cause
One "absent" from the owner was proof of wrong routing, although the owner may have deleted the row after it was copied.

## Fix
A row on another shard now refuses only its own key: see [K5](K5.md).

The first fix remembered each shard's deletions for 30 s, to tell late copies from mistakes. It failed for later copies, and for more than 16 rows.

## Cost
The key of a deleted row is refused for as long as the copy has it.

## Test
`TestALateCopyOfDeletedRowsHoldsUpOnlyTheirOwnKeys`. Its case of many rows was an expected failure before.
