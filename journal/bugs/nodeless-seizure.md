# nodeless-seizure: With no node, `rollout` missed a seizure or a restore

## Found by
A model, by reading.

## How it showed
At a share of 0 with no node, a session wrote a row, and another shard seized its bucket from an older copy. The next query gave the older row with no error. So did a new process after a restore.

## Cause
Each process judged by what it remembered of the primaries, and asked the nodes for the rest. The fixes of [Y403](Y403.md) and [Y408](Y408.md) added cases to that, and bred X402 to X404.

## Fix
The rule changed. With each position a primary gives its notes of runs and restores, by `freshet.history()`, and its claims to buckets. It vouches for a part only if those show it to be kept.
Anything else is a doubt, for the nodes. With no verdict that is a refusal, or at 0 a loss.

A first version also vouched across a crash, and across a promotion by the history file. A restored copy can pass for either ([K4](K4.md)), so that was taken out.

One SQL function as the only judge was considered. Nodes also know what they saw, as of a deposed primary, and no shard knows of another's seizure. So they still get a short say on writes.

**A wrong guess:** a position that was taken after a restored dump could be vouched for. Until the first write the database has no note of where the restore ended, so every second query got `ErrWriteLost`. Such a query shows only the dump's rows, and now takes no position.

## Cost
The question after each query reads up to 15 notes. In one run of each on a busy machine, a session's read took 0.93 ms, and 0.32 ms before. Each process asks every primary once in 2 s while it has queries. At 0 with no node, a reader from before a crash gets `ErrWriteLost` once.

## Test
`TestWithNoNodeASeizureIsToldFromAMove`, `TestWithNoNodeARestartIsToldFromARestore`, `TestWithNoNodeARestoredDumpIsReported` and `TestAtZeroAnOldSetUpIsNamedAndAMissingOneStopsNoQuery`.
`TestAQueryDoesNotHideARestoreThatNoEventTriggerSaw` covers [birthmarks](V406.md).
