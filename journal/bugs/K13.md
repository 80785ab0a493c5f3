# K13: five tests failed beside 48 busy loops

## Found by
CI at c2c423e, with the loops running.

## How it showed
`doctor` blamed a member for its own idle session. Two commands gave up on etcd, a sandbox member did not catch up, and shared misses cost too many origin reads.

## Cause
- `doctor` sampled each member as a keeper does, in a session that the member ends after one silent second. A stall of 1.5 s gives an idle-session timeout.
- `TestConcurrentMissesShareOneOriginRead` was wrong, besides the fault of [N55](N55.md). It allowed 50 keys a second origin read, but the monitors make two a second for as long as it runs.
- A command gives etcd 2 s, and the tests' etcd was starved too. The command then says that the change may still take effect. We left that as it is.
- The member that did not catch up was not traced. The same test showed [CI6](CI6.md).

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
