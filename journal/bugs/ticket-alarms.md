# ticket-alarms: Beside tickets, other tokens got more needless `LOST`

## Found by
The simulator, once each directed history also ran with tickets, under the budget of needless alarms that it has without them. Nine histories went over it, and had a waiver.

## Causes
We had guessed that tickets put records between commits, so that more fills are dated in discarded log. Sorting each needless alarm by its session's earlier ones showed that to be the lesser cause.

1. **One loss was reported for each key.** A writer's position for a whole shard takes the place of the session's reader's parts, and a ticket does not. Each such part then failed its own key's next read.
2. **One loss was reported twice.** A ticket's verdict comes with the primary's notes. A position's can wait a second longer, for a look-back or for other nodes' word.
3. **The discarded log had no commit.** A ticket's records are logged even if its transaction never commits, and a row that was filled among them has their position.

## Fix
For 1 and 2, a report takes back all of that shard's lost parts, and its positions in doubt, and then speaks of the whole shard (`fresh/loss.go`). The manual already said that `LOST` is about the session.

For 3, a node remembers the last stretch in which its feed showed no change. A reader's position in it is kept if the stretch reaches back to the fork (`lineage/lull.go`).

These are needless alarms in the seeds from 5000 on, for each 100 seeds. Columns with a star had 100 seeds, and the others 200.

| History | No tickets, before | Tickets, before | With 1* | And 2* | And 3 | No tickets, after |
| --- | --- | --- | --- | --- | --- | --- |
| A failover to a lagging replica, out of reach | 17 | 88 | 30 | 0 | 0 | 0 |
| The same while no node runs | 12 | 152 | 39 | 0 | 0 | 0 |
| A stopped copy passes the tokens | 4 | 225 | 167 | 0 | 0 | 0 |
| A failover is undone | 2 | 27 | 3 | 0 | 0 | 0 |
| A replica follows a deposed primary | 2 | 16 | 10 | 1 | 1 | 0 |
| A replica is lost before the set-up reaches it | 13 | 66 | 45 | 7 | 4 | 6 |
| A copy's data has left the next timeline admitted | 0 | 129 | 96 | 96 | 0 | 0 |
| A keeper cannot write the record | 7 | 52 | 56 | 54 | 38 | 0 |
| A prepared commit, and a promotion that forks later | 32 | 244 | 207 | 127 | 117 | 28 |

**Tried and dropped:** to date each fill by the key's last change in the node's fence. By itself it took the seventh row from 129 to 26, the eighth to 42, and no other by much. It was a few lines in a scratch copy, and was not committed.

## What remains
The last two rows still have more with tickets, within their budgets, since a quarter as many seeds run. Both also lose more: in the eighth, transactions that are open at the promotion commit on the old primary, and there are 38 alarms of any kind without tickets and 514 with them.
Those that we traced are a reader's position past a lost commit to another key, and a prepared commit's token with no record, from a twin that the nodes had not followed. The manual allows both.

## More seeds hid no rise
`TestALossyFailoverAlarmsFewOtherSessions` had been given 320 seeds after it exceeded its budget on fewer. On 3,000 other seeds (`-first 910000 -seeds 3000 -tickets none`) it has 100 needless alarms at 6cb7b01c, before tickets, 108 at 811cf404, and 24 with these fixes.

## Test
`TestOneLossIsReportedOnceWhicheverKeysTheTokenNames` and `TestAReaderOfLogThatChangedNoRowLosesNothingWithIt` failed before. The flaw `any-lull` gives an unreported loss.
