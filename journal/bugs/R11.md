# R11: an etcd that restarted empty emptied every shard

## Found by
An independent tester (a model).

## How it showed
Every shard refilled.

## Cause
Nodes took the empty list of members for true.

## Fix
In 8e69c2d. They keep their view, and write it back.

## Cost
None known.

## Test
`TestAnEtcdThatRestartsEmptyCostsNoEntryAndNoMark`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
