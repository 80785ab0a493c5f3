# brief-connection: A row of a restarted primary was given in the old run's name

## Found by
The simulator: one of 1,500 new seeds of the watches' test, and then seed 369 of `TestRandomFaultsWhileScouting`.

## How it showed
1. The primary crashes, and is up again within 10 ms.
2. A replica connects to it, takes a commit, and is cut off, all between two probes.
3. The keeper finds more log and no receiver, as after any crash, and takes that for the old run's last.

A reader's token named the old run at a position past its end. The session got a needless `LOST` once the new run had answered.

The same label could hide a loss only if the new run were a restore, and the old log then came back before a keeper had met it. A replica's gain is trusted for just 1 s after its connection was last accounted for, which is taken to be too short for a restore.

## Fix
Such log counts as the old run's once the primary has been asked since, and has answered as that run or failed again. One failure shows only that the old session has ended. The probe leaves at once, and the wait ends after 0.3 s in any case.

## Cost
After a crash, the last commits and the fills that show them wait for one or two refused connections. If those hang, and the replicas have lost their connections all the same, they wait 0.3 s.
In 200 simulated failovers, refusals went from 3,608 to 3,614. [The short failover's](TKT5.md) `lost_s` was 0.017, 0.004 and 0.022, and had been 0.012, 0.003 and 0.016. Those runs were not in turn.

## What remains
A new run that keepers cannot reach still gives the needless alarm. They cannot tell it from a dead primary, whose last commits must be served.

## Test
`TestARestartWhoseReplicasConnectOnlyBrieflyLosesNothing` failed in 26 of 100 seeds.

## What it may cost
In turn on an idle machine, a quorum's failover lost 0.006, 0.002 and 0.010 s at 811cf404, and 0.018, 0.027 and 0.014 at 06c96068. We suspected this rule and [TKT5's](TKT5.md), but the cause was [another](forked-shares.md).
