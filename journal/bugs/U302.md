# U302: `LOST` after plain restarts (open for tokens with no record)

## Found by
An independent tester (a model), on real processes. [D208](D208.md)'s fix had caused it.

## How it showed
Under `interlock: off` or def741c's set-up, a write got `LOST` once both PostgreSQL and a lone node had restarted. With the defaults, so did one before a crash and a restart that no node saw.

## Cause
A token of an unknown run is kept only on evidence. Only triggers made notes, and a note said nothing of how far its run had got.

## Fix
[Recorded tokens](../recorded-tokens.md), which need no trigger. A record also vouches for every earlier position of its run.

## Still open
[K4](K4.md)'s fix has widened this to any crash or failover that no node watched. [Its two histories](../lost-limits.md#the-alarms-that-the-judge-allows) look the same.
The judge allows it only after a crash or a promotion, and only if a node was lost about then or later. See [clean stops](../clean-stops.md).

A token with no record, past its run's last one. Under def741c's set-up that is every token. Take a restart, and a restore of a stopped copy that writes as much again and restarts.
That set-up stores nothing of a run, so both leave the same token and the same database. `LOST` is the answer that is never a wrong row.

To keep a token that lies just before the next run's start was weighed. It would spare only a quiet server's last write, and miss a restore that is followed by a write of the same size.

A failover was weighed again. A replica that lagged can follow a restored copy past the token and then be promoted, and it shows the same fork, notes and start time as after a plain failover.

## Test
`TestACrashAndARestartThatNoNodeSawLoseNothingWithNoWriteBetween` and `TestARestartThatNoNodeSawLosesNothingWithoutTheInterlock` were expected to fail, and pass.
`TestARestartThatNoNodeSawLosesNothingForATokenWithNoRecord` is expected to fail.

`TestARunThatNoNodeReachedLosesNothing` is expected to fail too. With no interlock, a primary is promoted out of reach, takes writes, and is replaced before any probe has reached it. That gives a needless alarm in 56 of 60 seeds,
both at 6cb7b01c and with tickets and the cheaper probes. Seed 137 of `TestRandomFaultsWithShortMemory` drew that history. The judge files it under `Unwatched`, since that run had no interlock and no probe reached it, and counts it against that budget.

The alarm is the only safe answer:

| Nothing is lost | The write is lost |
| --- | --- |
| B is promoted out of reach. A session writes at 150, and gets no record. The log goes on to 300, where C is promoted. | The same, but B and the replica that had 150 are put back to copies from 120. Writes that leave no note take the log to 300. |

The token, the forks and the notes are the same, and no node heard from B.

## The open cases, as users meet them
If a primary crashes or fails over with no node running, as in a power cut of both, or all nodes restart afterwards with no etcd, tokens past its last recorded one get `LOST`. So do they after `pg_upgrade`, if the node restarts with no etcd. If its run left no note, as under `interlock: off`, such a restart can be enough. Keep a node running.
Even then it can happen if nodes cannot read the primary's WAL and it crashed just as a burst of writes began, after a recovery in single-user mode that no promotion follows, if a run's only write was to commit what an earlier one had prepared, or if a run began and ended within a second of the last, or under `interlock: off` before any node had reached it.
