# K13: five tests failed beside 48 busy loops

## Found by
CI at c2c423e, with the loops running.

## How it showed
`doctor` blamed a member for its own idle session. Two commands gave up on etcd, a sandbox member did not catch up, and shared misses cost too many origin reads.

## Cause
- `doctor` sampled each member as a keeper does, in a session that the member ends after one silent second. A stall of 1.5 s gives an idle-session timeout.
- `TestConcurrentMissesShareOneOriginRead` was wrong, besides the fault of [N55](N55.md). It allowed 50 keys a second origin read, but the monitors make two a second for as long as it runs.
- A command gives etcd 2 s, and the tests' etcd was starved too. The command then says that the change may still take effect. We left that as it is.
- The member that did not catch up was traced only when it came back, as [CI19](CI19.md). The same test showed [CI6](CI6.md).

## Fix
`doctor` takes no lock, so its session has the 5 s of any other. The test subtracts the samples that the nodes report, and allows 33 more reads. The old limit came to about 39 at the usual speed.

We ran the tests again under the race detector, pinned to a few of 32 processors, on a machine with a load average of 80 to 135. That was after [CI9](CI9.md), and before these two fixes.

| Test | About one cluster a processor | Three a processor |
| --- | --- | --- |
| `TestLostAsyncReplicaStopsProofsUntilItIsMarkedOut` | 4 of 4 pass | `member out` fails |
| `TestBypassSendsEveryReadToTheOrigin` | 4 of 4 | No probe succeeds in a minute |
| `TestConcurrentMissesShareOneOriginRead` | 3 of 4 | The same |
| `TestStoreFaultsLoseNoAcknowledgedWrite/overlapping`, three on two processors | 18 of 18 | Not run |

`TestFirstSetUpFormatIsServedAndUpgraded` went in 8e69c2d. `TestSetUpFormat2IsServedAndUpgradedInTheMiddleOfAMove` passed 3 of 3 on two processors, with the fix.

## Cost
A frozen `doctor` keeps a WAL sender on each member for 5 s, and not for 1.

## Test
`TestACallerThatTakesNoLockMayStallForLongerThanOneLasts`, which failed with a session of 1 s. The new test of shared misses failed, with 407 reads, when each lease was made overdue at once.

## Seen since
With a load average of 72 on 32 cores, `TestSessionsTravelBetweenApplications` failed once, with no violation: its generator sent 6.9% of calls over 100 ms late, and the bench fails a run at 1%.
That is the bench's verdict on a machine that cannot carry the load, so the limit stays.

These failed with a load over 100:

| Test | Cause | Now |
| --- | --- | --- |
| `TestALockOnOneTableCostsTheMissesOfAnotherNothing` | [A bug of the gate](K13-gate.md) | Fixed. A machine on which a fill takes over a second still fails it. |
| `TestAStoreTooLargeForEtcdIsRefusedByName` | Its 10 s began before it parsed its file, which takes five times the CPU of the join. | Of 24 copies on one processor all failed, and now none does. |
| `TestANodeCannotJoinAnotherCluster` | It took the running node's write of the vigil, 3.5 s after its start, for one of the refused node. | It watches each node's own requests. |
| `TestHostsAndGeneratorsThatNeverTalkMakeOneRun` | Three hosts' relays and two generators ran in one process, which needed a whole processor and shared its session with the shell's other jobs. | Each has a process and a session, as in a real run. |

The last is only better. On four processors of a crowded machine, beside eight busy loops, 47% to 66% of the calls were late in four runs. Now two of four runs pass, and the others had 1.1% and 2.2%. The limit stays at 1%.

The simulator's `TestReadsGoOnWhileTheSynchronousReplicaIsOutOfReach` failed on 6 of 1,500 seeds. Of the 25 to 29 reads that it counted as refused, 17 to 24 were redirects, which its clients provoke in one read of 20.
They are now counted apart. The old limit left real refusals 4.5% of the served reads on average. The new one is 4%, and the 1,500 seeds pass.

## Still open
We starved both tests again under the race detector, on two processors of a crowded machine, beside three busy loops. No limit was changed, and nothing that we found can be mended but by making the code cheaper.

| Test | Failed | Why |
| --- | --- | --- |
| `TestALockOnOneTableCostsTheMissesOfAnotherNothing` | 0 of 10 clusters as one copy, 6 of 18 as three, and 6 of 12 beside a fourth that had no readers of the locked table. That one failed 0 of 4. | The 300 readers use up the processors. |
| `TestHostsAndGeneratorsThatNeverTalkMakeOneRun` | 3 of 3, with no violation | 42% to 67% of the calls were sent late. The bench is right to fail such a run. |

A trace of the fills showed that the locked table was held to its few tries. The other table's fills took up to 0.6 s, and some outlived their permits. In each of three failed reads that we followed, a fill had succeeded at least 0.1 s before the client gave up.
We guessed that the keeper's repeated look at the parked misses took the time. Without the race detector that is about 13% of a node's, which is 6% to 8% of a processor, and no other part stood out. So it was left.

The second test later failed on an idle machine too. [Its cause was in part the client, and no test of answers now fails on lateness](CI-late-generator.md).

## A scout's test that timed out
`TestAScoutReadsPastABacklogOfMoreKeysThanItLists` once timed out under load. Twelve copies on one processor, under the race detector, all did so: reading 210,000 keys took longer than the 30 s that a test waits.
Half of those rows only filled the last 8 MB of log, which a scout does not sum up. Padding does that now, and all twelve pass with the same wait and the same check.

## Fills that went to every holder
On two cores, `TestARowThatSomeNodeHoldsIsNotReadAgain` found 992 entries for 300 rows, where it allows 930 and 800 is usual. Under `scripts/with-stalls`, 2 of 18 runs did likewise, and a trace showed why.
After a stall a want waits for a permit, and the guard then sends fills to every holder for 0.2 s or more, as it should in a cold start. That is about 50 of the test's rows, and its slack was for nine.
The test was wrong. It keeps its limit, and tries up to three more sets of unread rows. A guard that never narrows a fill still fails it.

## Not traced
`TestGoInstallFromAGitURLDoesTheMainJob` failed once with a load average of 219: its sandbox exited as it started. The log was not kept. Twelve more sandboxes, four at a time at a load average of over 100, all started.

`TestTheNextProbeOfEachMemberShowsAChangeOfTriggers` once found one of its servers gone, at a load average of about 100. 27 more runs passed, and 40 on a later busy day. One guess is unproved: the machine has 32,768 process ids and reuses them quickly, and a paused server's children are signalled by id. A test that fails now prints the log of each server that is down.

The one failure of `TestANodeJoinsWithNoOriginRead` led to [a bug](late-holder.md).

## A wait that a scout never ends
`TestTierNeverAcknowledgesACommit` timed out while it waited for no sender to have priority 0. The test was wrong. PostgreSQL shows 0 for any sender with no flush position. A scout never gives one, and a stream takes each back at once.
So the wait lasted until the stream was closed, after about 20 s. By then a scout had opened, rightly, for log that no replica had.
At 7d3f2f29's parent, autovacuum's `ANALYZE` ended that scout in both of two runs, which was the bug [Z402](Z402.md). The test had passed only by it.

The wait now leaves scouts out, so the check also covers them. In both versions the commit comes when the stream has gone. A new case therefore holds one while that is open.

## An upgrade's count of reads
`TestSetUpFormat4IsUpgradedAndBroughtBackWithNoRefusal` once counted 491 origin reads in a step that allowed 400, on a crowded machine. Our first guess was spot checks, but those are one a second for each node.
The test also counted the load's six keys, which are read for as long as a step lasts. It now counts only the 800 keys that nobody uses, and allows 40 beyond the spot checks. In one run each step had at most one.
Not traced: the load's keys were read more often with each upgraded node, until the new set-up was run (83, 156 and 215 reads in all, and then about 50).

## The tests' own crowd
`make test` ran three packages at once, each with as many tests as there are cores, and most of those start servers. It now runs about one test for each core in all. No test or limit changed.
