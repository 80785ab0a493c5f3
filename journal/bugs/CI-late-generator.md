# CI-late-generator: CI failed a test of answers because its generator was late

## Found by
CI at d043d1c0, on an idle machine with 32 cores. It had shown under load before ([K13](K13.md)), and we had blamed the load.

## How it showed
`TestHostsAndGeneratorsThatNeverTalkMakeOneRun` found no violation, but 8.2% of its calls were sent over 100 ms late. Its two generators used 11 s of CPU for 6,000 reads.

## Cause
1. The test asserted the bench's `Pass`, which includes the bench's own speed. So did four others.
2. The generators were near their limit even on an idle machine. The test has four sessions, and delays the stream for 3 s. Their tickets then stay pending, and each answer merges the session's token up to four times.
   It does so under the session's lock, which the generator's one pacer needs to send a call. Under the race detector, a merge of 32 tickets takes over ten times as long.

`token.Join` was the largest part of the profile outside the detector. Our other guesses were wrong or not needed: the package's tests run in turn, and page faults did not stand out.

Each row is one run, or two, at a load average of 65 to 115:

| Generators | CPU | 99% of calls sent within |
| --- | --- | --- |
| With the race detector, in CI and here | 11.0 s, 12.0 s | 136 ms, 676 ms |
| After the cheaper merge | 7.6 s | 61 ms |
| The same, with no delay of the stream | 5.4 s | 22 ms |
| With the delay, and no race detector | 3.0 s | 4 ms |

## Fix
- A run's `Verdict` is `passed`, `failed`, or `late` if its only failures are that the bench sent calls or began a fault too late. `freshet bench` fails a late run as before. Tests fail on `failed`.
  Unacknowledged writes still count as `failed`, since Freshet's interlock could cause them.
- The merge no longer compares the logs of tickets that it has already grouped by log. `BenchmarkAnswerWithManyTickets` took 1.59 to 1.71 s of CPU for 300 rounds, and 1.06 to 1.22 s with that.
  Sorting by the mark before any other field is compared made it 0.91 to 1.07 s.

We did not build the generators without the race detector, which would hide the client's races. We did not give the test more sessions, since few sessions meet more often.

## Cost
No test fails on a client that has become slow to send. `freshet bench` does.
With a sleep of 10 ms in `Session.Begin`, two tests passed though over 99% of their reads had no time left. A test now fails if its run is late and over half of the reads went unanswered.

## Test
`TestARunIsLateOnceOverOneCallInAHundredIs` and `TestLatenessHidesNoOtherFailure` use no clock. `TestARunWhoseGeneratorIsPausedIsLateAndNoWorse` pauses a real generator for a second.

## Others of the kind
`scripts/with-stalls` freezes a test and all its servers at random. We ran these with it, for up to 0.5 to 0.8 s at a time, at a load average of 65 to 200:

| Tests | Result |
| --- | --- |
| The bench's, before, with the race detector | 6 of 10 failed: five by lateness alone, and one by [a deadlock](move-deadlock.md). |
| The bench's, after | All 12 passed in each of three runs. In the third only the test's own process was frozen. |
| `test/e2e`, with 72 stalls | One failed, on a refused read. |
| 72 other packages: nearly all that use a real clock | Only `TestCommitsRecoverFromAStall` failed, with a stall about every 1.5 s. It shows a known bug, and the stalls spoiled all five of its tries. It is unchanged. |
| `TestWritesAndReadsGoOnWhileAZoneIsLost`, 8 times, and the two tests of parallel restores, 12 times each, with the race detector | All passed, so their earlier causes remain likely and unproved. |

After a stall of half a second a shard can be without a guard, and then refuses misses. The tests that allow no refusal now ask again if their own process was held up for 0.3 s in the last 12 s.
With no such stall the first refusal fails them, and a wrong row always does.

Asking again could hide a bug. With [P203](P203.md)'s 10 s of refusals put back, and only the test's own process stalled, the test passed.
So such a try no longer counts: the scenario starts anew, and only a try with no refusal passes. After three spoiled tries the test fails, and says why.

The only test that compared two times, that of [P10](P10.md), now counts fills.

## Still open
- A session with up to 32 pending tickets and several reads under way still spends about 0.2 ms on each answer, since each merges all of its layers anew.
- In a pair that has just lost its replica, one such stall can [leave misses refused for seconds](guard-without-scout.md).
- A stall in one node's process alone is not seen by the tests, and can still fail one that allows no refusal.
