# E302: One multi-get of large rows made keepers hang up on healthy nodes

## Found by
An independent tester (a model), on real processes.

## How it showed
On 20 idle nodes with `copies: all`, an `MGET` of four rows of 3.5 MB made keepers drop thousands of messages, and over half of such reads failed.

## Cause
A fill's row is queued for every holder. Each message counted all of it against the 48 MiB for unsent messages, though they share its memory.

## Fix
A row of 32 KiB or more is counted once for as long as any queue has it.
To count each message's share of it was rejected: one slow node would then hold twenty times what it was charged.

## Cost
A lock and a map entry for each such message. The queues may pass their limit by one row.

## Test
`TestAPayloadThatIsQueuedForManyNodesCountsOnce`, which failed with the payloads counted apart.
