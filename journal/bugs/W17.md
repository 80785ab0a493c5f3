# W17: a wrong entry could not be cleared

## Found by
An independent tester (a model).

## How it showed
Wrong entries outlasted even a rolling restart.

## Cause
No command dropped entries, and a starting node copies those of the others.

## Fix
`freshet drop`, `bypass off` and the monitor drop a table's entries on every node. A copy carries the count of drops that its sender knew, and is refused if that is behind. See also [TC13](TC13.md).

## Cost
A refill for each drop.

## Test
`TestWrongEntriesAreClearedFromEveryNode` failed when nodes ignored recorded drops. The tester's script holds.
