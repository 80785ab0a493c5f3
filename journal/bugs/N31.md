# N31: A restart under another member name gave a false LOST

## Found by
An independent tester (a model).

## How it showed
After the old primary was taken out of `members`, the next restart gave `LOST` for 10 of 10 stored writes.

## Cause
A run under another name than the last was taken for a second promotion to the same timeline. Default names shift when a member is removed.

## Fix
Names decide nothing. A primary that was promoted in its present run ended its replay at the fork, which `pg_last_wal_replay_lsn()` still says, and that shows a second promotion.
A keeper also sees one if a member goes straight from an earlier timeline to being this one's second primary. Replicas that are astray are matched by address.

## Cost
None known.

## Test
`TestARestartUnderAnotherNameLosesNothing`. It got `LOST` before the fix.
