# Eight tests failed on a crowded machine, and two old failures did not repeat

## Found by
A model, in one run under the race detector with 32 tests at once in each of three packages, on 32 cores with a load average of 200 to 300.

## How it showed
| Package | Tests | Limit of the product that passed |
| --- | --- | --- |
| `cluster` | 4 | 2 s for a request to etcd, or the test's 30 s for a join |
| `scout` | 3 | A sender that hears nothing for 2 s asks for a reply, and a scout takes that for a shutdown. |
| `doctor` | 1 | 10 s for a member |

## Cause
Inferred: the tests' processes were stalled. We guessed that the scouts' large records stall their own process, but at a load average of 190 its longest pause was 0.24 s.

## Fix
No limit was changed. `make test` now runs fewer tests at once, so that it makes no such crowd itself.

## Cost
Those packages take longer.

## Test
With six tests at once in two packages, two runs passed at a load average of about 110.

## Not traced
`TestASlowReaderOfSmallRowsGetsThemAll` once failed, and its log was not kept. It passed 932 runs, and 78 under the race detector, some of them five at once on one processor.

`TestAPartitionedTableIsRestoredInParallel` once failed too. It passed 19 runs, and its restore 40 more on one server. [V602](V602.md) says when one can still deadlock.
