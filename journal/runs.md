# Runs: when a session is told that its write is lost

## The problem

Seven known bugs and one new one gave an older row with no `LOST`, or a refusal that never ended: [K4](bugs/K4.md), [UI1](bugs/UI1.md), [TY1](bugs/TY1.md), [TY6](bugs/TY6.md), [UN2](bugs/UN2.md), [UD2](bugs/UD2.md),
[TJ6](bugs/TJ6.md) and [reset-log](bugs/reset-log.md). Most were left open for fear of a false alarm, and much of the code existed only to avoid one: it worked out which of two discarded logs had come back.

So the rule changed. A restart, a clean upgrade and a quorum's failover never give `LOST`. Where there is a sign of a restore or a seizure, a doubt does. Silence there is a wrong answer, and one needless alarm is not.

## Signs that the store now gives

**A seizure** looked like a move whose release a node had missed. `freshet.seize` now marks its claims, and the record of owners keeps the last seizure of each bucket.

- A new column or table was the first plan. Either stops a subscriber to all tables, and a column needs a lock that a dump holds up. `freshet.released.digest` is unused while a bucket is owned, so it holds the claim's epoch.
- The shard cannot say from whom it seized: `seize` is not told, and an optional argument would be no safe default. The other shards' claims and accounts say who may have had the bucket.
- To spare a shard that released at the epoch just below the seizure would avoid the alarm when a lost take is redone by `seize`. But a shard that releases and dies before its last rows are copied gives the same epochs.
- A part for a whole shard is not dropped after its `LOST`. It becomes an open part, since the session's writes to other buckets are still owed.

**`pg_resetwal`** leaves a log that is longer than the old one. [reset-log](bugs/reset-log.md) has the signs that were weighed.

## One account of each shard

etcd had two records. `past/SHARD` held only while the primary's run lasted, because a later run might have brought a write back. `past/remains/` existed only for emptied and removed shards.
Now every shard has the second kind. A node takes it in as if it had been paused since it was written, which needs no new rule for restarts, upgrades or failovers. An old `past/SHARD` is read as an account.

| History | Rule |
| --- | --- |
| The account ends with run C. A keeper that is cut off still speaks of B, whose start would cut C short. | The account waits until the node's run has answered since it was read. Its runs' tokens wait too. |
| The first keeper was paused through a run, and replaces a fuller account. | Running nodes read the account again when it has a run that they lack. |
| The account is old, and a backup is upgraded. The run is known, and all of it passes for upgraded. | An upgrade cuts at one segment before the new log. |
| A shard is removed before any node is sure that it was emptied. A new one takes its number, and passes for its restore. Random histories on real servers found that. | The account names the change of the settings that added its shard, so etcd itself shows the removal. |
| A node is paused from before a removal until another shard has the number. It takes that for a restore, and tells the others. | A removed shard's tokens are judged by its account alone. To reset the shard when the node catches up with etcd was tried first, and is too late. |
| The shard is silent during a failover, and all nodes restart. | Only a removal records buckets as abandoned. |

The account is written when a run, an epoch or the quorum changes, and not as the log grows. To refresh it for each segment would show more restores to readers' tokens, but every node watches every write. That was not built.

## No log comes back

What a restore has cut stays cut. That deleted the forsaken runs, their mending, the correction of one node's list by another's, and the stored suspicions.

One doubt had to stay. A second restore from a later copy of the *first* log begins past all that the second wrote, and so looks like a restart ([TD10](bugs/TD10.md)). To report every run that begins there would
make each restart an alarm for as long as the new log is the shorter. It is now worked out from the list alone, so another node's better knowledge lifts it with no state of its own.

The simulator seldom restores twice, so a throwaway generator fed the old and the new rules the same 60,000 histories of writes, crashes, copies, second primaries and failovers. In a third, each of two nodes missed 30% of what happened.

| Restores in the history | Writes kept | Needless `LOST`, before and after | Writes lost | No `LOST`, before and after |
| --- | --- | --- | --- | --- |
| None | 102,599 | 0, 0 | 0 | |
| One | 71,435 | 11, 7 | 26,456 | 21, 13 |
| More | 235,641 | 12,394, 42,038 | 223,522 | 3,907, 845 |

Silence fell, but not for every write: 15, in 14 histories, were reported before and are not now. In each the nodes had missed something, and there were several restores.
The first version had far more such, 1,051 in 200,000 histories, and passed every test but those of false alarms. Each mend's own effect on the 60,000:

| Change | Newly silent | Still silent |
| --- | --- | --- |
| A server's restart is compared with the last run of its own history, not the last of all | 48 | 1,328 |
| Every two neighbours in the list are judged, not only the last two | 38 | 1,191 |
| A return to a history that had been left is no failover | 19 | 886 |
| A promoted run that answers again is a return | 15 | 830 |

Twelve of those 15 were writes of a run that no node saw, at a position where a restore had already left two logs. Such a token is now lost.
On the 60,000 that reports 20 more lost writes, for 11 more needless alarms, all in histories of several restores. Three stay newly silent, in two histories where a copy of a discarded log looks like a failover or a restart.

In the simulator, over the same seeds (200 of each history, 750 of each random mix), no promise about an answer was broken before or after. Each time, one seed of the random promotions did not recover, for want of current members. The counts of `LOST`:

| History | Before | After |
| --- | --- | --- |
| Restarts alone | 0 | 0 |
| Ten histories of restores, recoveries, reused timelines and moves | 34,014 | 33,926 |
| An undone failover, alone and amid other faults | 5,848 | 6,438 |
| Random faults; random promotions | 1,004; 2,310 | 1,078; 2,481 |

For the undone failover alone, the checker's count of sessions that did know a lost version was 808 both times. So the rise there is all needless alarms, presumably since restarted nodes now know the undone run, as running ones did.

Outside tests and the simulator, the change removed 481 lines and added 375. The guess had been 1,200 fewer.

## The losses that had become silent

The generator had not been kept, so a new one fed 200,000 histories to the last release and to this one. Of 560,450 lost writes, 45 were newly silent. Each rule is on top of those above it:

| Change | Newly silent | All silent | Needless `LOST` |
| --- | --- | --- | --- |
| The last release | | 10,314 | 58,224 |
| None | 45 | 5,313 | 146,597 |
| When nodes merge their lists, a run cuts an earlier one that wrote at the same positions | 16 | 4,058 | 148,331 |
| After two restores, only a run that begins where the last ended is a restart or a failover | 8 | 3,201 | 148,707 |
| Nor is one that follows a discarded run, or discards log just where an old one ended | 0 | 3,088 | 148,863 |
| Nor is one on a timeline that had been left; and a return revives no doubt of an earlier timeline | 0 | 2,970 | 144,470 |

None of the 377,793 writes in histories with no restore got an alarm. The shortest silent histories in which the nodes missed nothing are of a second copy that ends within a segment of the log before it, as a crash under load does.

## Twins

Two servers that are promoted at one position have the same history. Keepers refused reads while they saw both, but told no node. Once the winner had restarted, the loser's run could pass for an earlier one of the winner's.
A run now records how far its twin was seen to get. A writer's token of an unknown run on that timeline is lost. So is all of the timeline, if another server carries it on from where the twin's log may have ended.

- The first version doubted at every later failover too, since all of them leave the twins' timeline at the same place.
- Those needless alarms showed an older fault. After `LOST` a token asked only for the log before the doubt, so a node that lagged served a row older than a write that had survived. It now asks for as much as the log has.

## What was not done

- **The gossip stays.** It carries the count of rollbacks, works while etcd is down, and merges what several nodes saw, where the account has one writer.
- **Entries and keepers are not judged by the account.** They must decide before etcd can have heard, and for them a doubt costs only a refill.
- **Stamps in the store** would be exact for writers, but make the client write and double a commit's wait.

[K4](bugs/K4.md) has the losses that are not reported, and a trial of notes that the triggers write.
