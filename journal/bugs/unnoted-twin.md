# A twin's write with no note was kept after the next failover

## Found by
The simulator: full copies, seed 20002352 at fd37a949, and promotions, seed 223 on a branch.

## How it showed
A crashed primary was promoted again, as its successor's twin, and took a write. The shard left that timeline by the successor's log, past the write. Its token, which had no record, got the older row.

## Cause
The run had no note, and two rules spared it. With no interlock it needed none, and of two runs at the same positions only the one that a node had heard of first was cut.
With the interlock, a fork near the run's last known position was taken to leave no room for a write.

## Fix
A run with a known twin always needs a note. Only a restart shows that a run ended, and no fork does.

## Cost
A writer's token with no record, from a run that wrote no cached row, gets `LOST` at a failover.

## Test
`TestAFailoverFromATimelineWithTwinsKeepsNoWriteThatLacksANote` has both, and fails without the fix.
