# ticket-alarms: Beside tickets, other tokens get more needless `LOST` (open)

## Found by
The simulator, once each directed history also ran with tickets, under the budget of needless alarms that it has without them.

## How it showed
Nine histories of failovers and restores that lose writes went over that budget, by up to twelve times their rate. No row was wrong, and no alarm was about a kept ticket alone. `TestRandomFaults` is level: 512 and 572 alarms in 1,000 seeds.

## Cause
Not established. Each alarm that we traced accuses a position in discarded log, or a prepared commit's unrecorded token.
Tickets put records between commits, so more fills may be dated past the last commit that survives. In some of these histories the needed alarms rise as much, so the seeds with tickets may also just lose more.

## Test
Those seeds are held against the unchanged budget as an expected failure, and fail outright above a ceiling in `ticketAlarms`. That is a waiver, not a fix.
