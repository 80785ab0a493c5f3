# K11: fault tests that failed, and were left or eased

## Found by
The simulator, and the bench.

## How it showed
`TestMissesGoOnWhileAKeeperIsLost` failed 6 of 3,000 seeds. Its sibling's limit was raised from 150 ms to 500. Five tests of availability failed on new seeds.
`bulk.yaml` missed its p99 until the store was kept off the nodes' processors, and a soak missed its last p99.

## Cause
The tail of the first two was gone by 2895406. Which change removed it was not traced.

One failure is left. In seed 10232 of `TestReadsThatWaitForAFeedTurnToTheOtherKeeper`, a probe of the remaining keeper's source took about 60 ms, and a strict read 101.5 ms against a limit of 100.
A stream is trusted only as far as a probe of its own member, since it does not say that its server was deposed. With one keeper lost there is no other stream to ask.

## Fix
8e69c2d put the sibling's limit back, and has `bulk.yaml` share its processors again. The slow probe stays open. It delays a read, and gives no wrong answer.

One attempt let a newer answer of another member validate the stream. Between replicas only, it left the test failing. For any two members the test passed, and so did the five
tests of random faults and failovers that there was time for. It was not kept: that answer cannot show that the source has been promoted, or that a primary source shows a commit
to its queries, and `validate` needs both. No wrong answer was produced, so this is an argument and no proof.

A second attempt was narrower. A primary's proof was no longer capped by its own probe, if a verified replica had replayed as far and showed the same catalog. The slow test then passed, and so did
seeds 10,001 to 10,600 of its sibling, of which one failed without it. But with one write added, the read took 108 ms again, since only the source's probe validates new log.
It also failed `TestAPrimarysStreamIsNoFresherThanItsLastProbe`. It was not kept: it loosens a rule against wrong answers, and helps only an idle shard.

| At 2895406 | Seeds | Failures |
| --- | --- | --- |
| `TestMissesGoOnWhileAKeeperIsLost`, at 150 ms | 1 to 3,000, for each of three faults | 0 |
| `TestMissesGoOnWhenAKeeperFreezesSoonAfterTheOtherReturns`, at 150 ms | 1 to 3,000 | 0 |
| `TestReadsThatWaitForAFeedTurnToTheOtherKeeper` | 10,001 to 10,300 | 1 |
| The other five tests of `availability_test.go` | The same, for each variant | 0 |

`bulk.yaml` and the soak were not run again, for want of a quiet machine.

## Cost
None measured.

## Test
Those above. `TestReadsThatWaitForTheLastFeedDoNotWaitForItsSlowMember` makes the probes slow on purpose, and is an expected failure.
