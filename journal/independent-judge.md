# An independent judge

## Problem

The simulator's judge was strict about stale rows, and fitted to the product about `LOST`.

- It asked the cache under test which runs it remembered, and excused an alarm if the cache had forgotten. A node that forgot too much excused itself.
- Once a shard had lost any log, it allowed `LOST` for every token with no record. A review of 0.5 found that two thirds of planted false alarms passed.
- It let a loss go unreported if the token no longer had the part, even if the session had had no answer that could rightly have removed it.

## Choice

**Safety is judged from the model.** A lost write may go unreported only if the store had made it look settled, and the session has had an answer since the write was 2 s old.

**An alarm is needed** exactly if its read began with a lost version that the session had written or seen, and had not been told of. A token may name keys apart, so the version's own key may be told once more.
Every other alarm is needless. It is counted under the gravest doubt that the store's history gives:

| Doubt | The shard | A needless alarm |
| --- | --- | --- |
| `NoDoubt` | Has lost nothing, in plain sight. Or it still has the token's record. | Fails the run |
| `Unwatched` | Has lost nothing, but a run ended and nodes were away at some time, or a run lasted under a second | Fails the run, unless the test has a budget |
| `Twins`, `Failover`, `Restore` | Has two identical histories, or has lost log | Counts against the test's budget, which is at least 5 |

| Option | Verdict |
| --- | --- |
| Read no token at all | It would have been weaker than before: only the token shows that a part was still there, or that an alarm blames a write whose record survives. |
| **Tokens as evidence against the tier only** | Chosen. `check` imports no token. `sim/evidence.go` can withdraw an excuse or lower a doubt, and never the reverse. With it switched off, every flaw that was planted at the time was still caught. |
| One budget for the suite | A flaw in a small history would vanish in the large ones. |
| Budgets of exactly the measured counts | Any change gives each seed another run, and alarms come in bursts. |
| The count plus three standard deviations, from the test's own seeds | Each test logs that figure. But a burst is too rare for a few hundred seeds to show its size: after a change that redrew all runs, 7 tests were over. |
| **That, and for random faults at least the test's share of `TestRandomFaults`' budget** | Chosen. After the same change one test was over, by 15 against 13, and going back none was. A budget is twice the count or more, so it finds gross flaws only. |

**One thing is looser.** In the 44 tests with a budget for `Unwatched`, all but four of them among random faults, the old judge forbade such an alarm if the cache said that it had watched the run end. The model cannot know that, so those now count against the budget.
In all other tests it is stricter, since the old judge excused them without counting.

## Counts

The suite's 17,572 fixed seeds had 65,273 alarms when the budgets were set, and 10,810 were needless.

| `NoDoubt` | `Unwatched` | `Twins` | `Failover` | `Restore` |
| --- | --- | --- | --- | --- |
| 0 | 1,098 | 687 | 4,332 | 4,693 |

Two histories of rolled-back machines have 4,270 of the last. Two of `TestAnOldPromotionDoesNotReplaceARestartingPrimary` have 453 of the `Unwatched`, though nothing is lost in them.

The old judge passed all of these. `Unwatched` alarms break the manual's "never" for a restart or a quorum's failover, and are the known issues [false-lost](bugs/false-lost.md) and [U302](bugs/U302.md) or their kin. We did not trace them.

The flaw `alarmist` tells every waiting reader from before a failover of a loss. It gives no wrong row, and no single alarm of it is forbidden. In 40 seeds of a failover that loses log it gives about 500 needless alarms,
against none without it and a budget of 5.

## New seeds

With `-first` or `-seeds`, a test fails only for a wrong answer. It logs its needless alarms for each 1,000 seeds, and the first seeds with one about a shard that had lost nothing.
To get a new test's budget, run it with `-seeds` set to its usual number.

## Wrong guesses

Both judges failed a true alarm: a read began while its write was lost, and was answered a millisecond after the old primary was reinstated. A record now counts against an alarm only if the shard had it throughout the read.

Two directed tests had no needless alarm when we measured, and 1 and 9 after the next change to the tier redrew their runs. They got budgets then. So a budget of none or 5 can still fail by chance.

We first took `Unwatched` to need a node that was killed, paused or cut off from its peers. The suite had alarms outside that. In one, a primary restarted and was replaced 0.7 s later with no node away.
In another, nodes were cut off only from members. The old judge had passed both.

## A second reading

An independent reviewer (a model) ran both judges on one tier. The old judge passed all 44 tests with a budget for `Unwatched`, so those budgets hide nothing that it forbade.
The reviewer then planted false alarms, and ran `TestRestartsLoseNothing` and `TestKeepersThatDifferOnAPromotionMakeNoRestoreOfARestart`:

| Planted | Old judge | New judge |
| --- | --- | --- |
| One look in 400 calls a recorded part of an earlier run lost | Both fail | Both fail, at single alarms |
| The same for a part with no record | Both fail | Both fail, the second only by its budget: 13 against 6 |
| No `rehearTime` (only the second test was run) | One seed fails | 12 against 6 |
| `goBack` never takes the old primary for intact (likewise) | Passes | Passes, with the same 5 alarms in 500 seeds as without the flaw |

So a rare false alarm for a token with no record can now fit in a budget, and that history no longer tests the rule in `goBack`.
The larger counts are not new. Release 0.5 has 453 alarms in the two histories of an old promotion, 5 in the first test, and 3 in 500 seeds of the second.
