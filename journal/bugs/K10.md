# K10: slots kept more WAL than the 30 s that was promised

## Found by
An independent tester (a model).

## How it showed
With no fault, a slot held 41 s of WAL. 8e69c2d changed the manual to say a minute.

## Cause
A slot moves on only at a list of running transactions, and keeps up to three of the intervals between them. A primary logs one every 15 s.

## Fix
While the log grows by over 64 KiB in 7 s, the first keeper has the primary log such a list. The manual says 30 s again. In one run of 100 s of steady writes to a
quorum shard, the oldest WAL that any slot held was 7.4 s old. A slot under a wildcard is [U4](U4.md).

## Cost
A short connection and a temporary slot on a busy primary every 7 s. An idle one stays idle.

## Test
`TestSlotsLetGoOfABusyLogWithoutThePrimarysHelp`, which stops the primary's background writer. Without the fix the slots had not moved after a minute.
