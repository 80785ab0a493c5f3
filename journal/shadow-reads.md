# Shadow reads, a gradual move, and the plan

A model that tried Freshet as a new user compared each read with the primary. On a row written 4 times a second, 73 of 1,856 differed, and nothing showed that they were harmless.
It also had no way to move part of its reads, or to learn what could be served before it ran the set-up.

## When is a difference wrong?

The application's query is a black box. It gives a Go value with no position in the log, and may run on a replica. So a rule has only values and times.

Each rule below ran in virtual time on eight histories of one field at 500 writes a second (`rollout/judge_test.go`), 1,600 comparisons a cell.
The table counts verdicts of "wrong". The first three columns have a correct cache, so they should be 0. The last has a decoding mistake in the busy field itself.

| Rule | No delay | Cache 1.9 s late | Replica 10 s late | Mistake |
| --- | --- | --- | --- | --- |
| Compare once | 472 | 1,024 | 989 | 1,600 |
| Two equal strict reads around a query that differs | 59 | 69 | 258 | 721 |
| 32 rounds, and no value in common | 0 | 594 | 577 | 1,600 |
| **32 rounds, and no value of the query's within the range of the cache's** (16,000 a cell) | 0 | 0 | 0 | all |

Bracketing was the first idea. Values that come back fool it, as does any replica, and it cannot decide when the two strict reads differ, which on a busy row is usual.
On a lone primary it also spends the origin limit, and tests another path than the one that users will read by.
Matching values fails because two samplers of a busy counter seldom see the same one. A range needs no match, so the rate of writes does not matter.

The rule works field by field, so a wrong id shows beside a busy counter. It watches for three times the declared lag: one for the replica to reach the watched stretch, and two to show moments of it.
No rule can do without such a bound, since a replica that has stopped looks just like a cache that is wrong.

**A wrong guess:** one read of the cache for each query seemed enough. But a replica that stalls, and then jumps, can rest on values beyond the few that the cache was seen with.
With stalls of 3 and 10 s, 12 of 32,000 comparisons were falsely wrong, all on a sawtooth that was nearly in step with the stalls. With eight reads of the cache a round, none was.

What is left:

- For a field that jumps about, the rule is statistical. For one that rests or only grows, it is exact.
- A mistake that stays within a busy field's range, such as rounding, is not found on that row. Nor is a cache that is stuck on a value which keeps coming back: that counts as "ahead".
- A cache that catches up, but after more than 2 s, is "undecided". So is most of a very busy row's sample: 295 of 315 on real processes, and all but one behind a replica that lagged by 0.7 s.
  To call those "late" would claim what was not seen.

## A session on both paths

After a query has shown version 5, Freshet may still answer with version 4.

| Option | Why not |
| --- | --- |
| Keep each user on one path | Shares change, processes disagree for a while, and fallbacks cross over. It is still how reads are split, to make crossing rare. |
| All reads strict during the move | On a lone primary, each is then a query. |
| A strict read after each query, to advance the token | It is on the request's path, and fails just when the query is a fallback. |
| **A note in the token** | Chosen. |

The note needed nothing new in nodes, middleware or cookies. A part of an unknown shard already makes reads wait for a new proof, and is dropped 2 s after a node first sees it.
It slows all of the session's reads, so none is written at a share of 0. Hence `rollout.Ready`.

**A wrong guess:** the other direction seemed safe as long as the query reads the primary. The test passed six times, and then a session went from version 42 to 41.
A commit reaches the replicas, and so Freshet, before the primary shows it. No wait can prove that it does, so a session whose token has a part from a read now stays on Freshet.
Those parts go once they are 2 s old. The price is that a user with a busy row leaves only at a share of 0.

**The gap at 0 was not small.** A second model ran a service of its own through the manual's steps, with two rollouts and 5,000 reads a second. In the one second in which one was at 0 and the other at `Ready`, sessions went backwards 305 times.
The first took no note of its queries, and the second kept busy sessions on Freshet. The test had missed it, since none of its sessions ever left. With these rules the same steps, 3 s apart, gave none:

- A session that stays against the share reads strictly.
- A process times what it finds in a token. A fallback is refused until that is 2 s old, and for 12 s after a step to 0 the query waits that long and is noted.
  To stay on Freshet at 0 was rejected, since a wrong decoding could then not be turned off for busy rows. A time in the token would compare two machines' clocks.
- A writer's part hid the reads that it covered, so it is copied as a reader's.

That still failed with a primary over 2 s late, so [evidence has replaced the timing](#leaving-on-evidence). The trial also found that an unexported field, which only the query fills, counted as equal, and that a panic in `OnWrong` ended the process.

Beyond that, only the application picks its server. `NeedsPrimary` tells it what this process knows.
To ask for the primary whenever a token is not empty was rejected: only reads from Freshet empty a token, so every user who had once written would stay on the primary.
That left sessions going backwards, so [the token now has notes](bugs/C201.md), and [a writer's part counts](bugs/C205.md).

## Leaving on evidence

With a writer's backend frozen in its commit, the part left the token after 2 s, and the query then gave the row from before. "No wait can prove it" was a wrong guess: no wait *for a clock* can.

| Option | Verdict |
| --- | --- |
| Ask the primary before every session's query | A statement that only computes [looks like a stalled commit](stalled-commits.md). An empty token would say nothing, so one batch job would hold up all sessions. |
| Nodes keep the part until the primary shows it | Exact, since keepers have each commit's id and the primary's snapshot. But with Freshet down, or at a share of 0, nobody takes the part out. |
| **Both:** only a session that still has such a part asks the primary, and only if it cannot stay on Freshet | Chosen. |

`Options.Primaries` also tells a ramp from mere shadowing, which a process that starts at 0 could not. A share above 0 is refused without it.
The usual wait fell from 2 s to a look or two, 50 ms apart. The price: those sessions are refused while a statement on a cached table only computes, or while the primary of a shard in their token is down.
With no stream, an open write transaction keeps parts in all tokens until it ends.

`TestASessionLeavesFreshetOnlyOnceThePrimaryShowsWhatItSaw` fails without either half.

## The plan

`doctor --plan` proposes reads from the indexes. It then loads the catalog's usual facts, edits them as the set-up would, and lets the usual checks judge.
A partial index's `where` comes from trying values against its stored tree, since `pg_get_expr` would wait for the table's lock.

It guesses no routing, not even with a warning. The set-up checks only the rows that exist, so it would accept a wrong guess for an empty table, whose triggers would then reject the application's writes.

On a crowded machine, a table of 5,000 partitions took 2 s. With 5,000 more tables, each with three reads, it took 16 s, of which 5 s went to parsing relations' names to find a look-up's siblings. By oid, it takes 9 to 12 s.
Turning off bitmap scans and analysing the catalogs gained nothing.
