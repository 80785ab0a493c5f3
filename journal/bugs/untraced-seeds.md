# untraced-seeds: A spot check accused a right entry after a rollback

## Found by
The simulator: seed 18127928 of `TestRandomRollbacksLeaveNoStaleRow` at 49bf700. Seeds 18001757 and 18008399, which were listed beside it, are under [D204](D204.md).

## How it showed
A node reported that an entry differed from the store, and removed it. That was taken for a wrong entry.

## Cause
The entry was right. The check's own fill had read a commit that the stream never brought, and that a rollback of the primary's machine then discarded. Once the feed had passed that position on the new log, the two were compared. No read was wrong.

## Fix
A check is dropped if the node has allowed for a rollback, or started over, since it asked for the fill.

## Cost
No entry is checked while no keeper hears the primary.

## Test
`TestASpotCheckFromBeforeARollbackAccusesNoEntry` failed in 22 of its 100 seeds without the fix.
