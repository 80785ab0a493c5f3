# waiting-fills: misses beside a stalled primary took a node past its memory (open)

## Found by
An independent tester (a model).

## How it showed
Rows of 60 kB were missed on 16 shards while a primary was stalled. The node reached 460 MB, where the manual allows 364.

## Cause
This is read from the code, and the run was not repeated. Filled rows wait for a probe to confirm them. Each shard's guard may hold 16 MiB of them (`mostUnconfirmedBytes`), which is 256 MiB for 16. The node's own bound, `room.MayFill`, counts only rows over 64 KiB.

## Fix
None yet. Count every waiting row against one allowance for the node, and give no lease while that is used up.

## Test
`TestWaitingRowsOfAnySizeStayWithinTheBacklog` is expected to fail.
