# P9: idle clients used up the descriptors

## Found by
An independent tester (a model).

## How it showed
`/metrics` hung, and the node could not redial the store.

## Cause
The limit on connections ignored that on descriptors.

## Fix
In 8e69c2d. The node keeps what it needs, and tells the excess so.

## Cost
Fewer clients fit under a low limit.

## Test
`TestClientsCannotTakeTheDescriptorsThatANodeNeeds`. The fix and the test came together in 8e69c2d, and the test was not seen to fail apart from it.
