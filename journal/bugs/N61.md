# N61: the monitor checked the same few entries

## Found by
An independent tester (a model).

## How it showed
Sixty checks of a node with 1,000 entries covered 16 of them.

## Cause
The monitor took the first entry of each piece of a scan of memory, and then went on to the next piece.

## Fix
It takes each piece's entries in the order of their keys, and moves on when none is left.

## Cost
None measured. It looks at up to 64 empty pieces a second.

## Test
`TestTheMonitorComesToEveryEntry`. Without the fix it sampled 8 of 1,000.
