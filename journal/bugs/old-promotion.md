# old-promotion: A server that was split off long ago was taken for a failover

## Found by
Reading the interlock's rules. The tests came afterwards.

## How it showed
1. B is split off and promoted, out of the keepers' reach or while it is not listed. A goes on taking writes.
2. A restarts. The keepers see B for the first time meanwhile, and name it.
3. Reads lack all that A took since step 1.

## Options
| Option | Verdict |
| --- | --- |
| Refuse a fork that lies far behind what was seen | A failover to a replica that lags has the same fork. |
| Compare the promotion's time with that of the last commit which another replica replayed | Those are two servers' wall clocks. A skew would hold up the writes of an ordinary failover. |
| The keeper remembers when A last committed | Kept, since it needs no etcd. But a restart of the keeper forgets it. |
| Keep that time in the record | A write for each shard every few seconds, and reads of the record wait for each. |
| **The record lists the members that A has not outlived** | Chosen. It changes when a replica goes or comes. |

Only the last and the third were built. A list of the members that were *missed* would not cover a server that leaves the list and returns.

## Fix
A primary shows the age of its promotion, by its own clock alone. It is not named if the keeper has seen A commit more than 2 s after that.
Nor is it if the promotion was over 2 s old when first seen, or was not its first since it left A, unless the record has it among the *successors*. A member joins those when it answers as a standby on A's history. It leaves when it has not for 2 s
in which A answered, if A may have committed since. A successor that follows the server, or A itself doing so, shows a real failover, and so does `freshet promoted`.
It is also the operator's word to take A off the list, or to leave only that server in service.

## Cost
A failover needs the callback or the operator if its target was unlisted or out of reach before A stopped, is first seen over 2 s after its promotion, and has no follower that the keepers know.
A keeper that had seen the promotion at once, and then A's commits, would have asked for the operator too. A replica that only one keeper reaches costs two writes of the record every 2 s, while the primary commits.

## What is left
**No keeper notes that A went on.** A and B are the shard. All nodes stop, with B among the successors. B loses its connection at position X. Then:

- (a) A takes writes for an hour, and dies. B is promoted. An hour later the nodes start.
- (b) A takes writes for an hour. B is promoted, as a side copy. A takes writes for another hour, and restarts just as the nodes start.

The record and every byte of B are the same, and A is silent. In (a) B must be admitted with no operator, so it is in (b). The same holds if etcd cannot be changed from the promotion on, and the keepers that saw A restart.
In (b), reads are refused once A answers again. A second replica that has A's later commits could tell the two apart only by comparing two servers' wall clocks: with B's an hour behind, (a) looks like (b). That is not built.

**The age can be too low.** A server whose clock was set back to its promotion's time passes for newly promoted, if A is not seen to commit afterwards.

Without a superuser's set-up, so did one that had just restarted, since it shows only the age of that restart or of its last checkpoint. It now says that its date is vague, unless the WAL writer's start shows and the last recovery ended at the fork.
A vague date counts as old. That costs a successor nothing, so an ordinary failover is as before. `TestAMemberThatWasOutOfSightIsNamedOnlyForAFailover` and `TestAPromotionIsDatedWithOrWithoutASuperuser` have the cases.
The simulator's servers always have an exact date. With every date made vague, its 3,600 random runs from seed 14,000,000 broke no promise, and had 0.2% fewer writes, as many hits, and 0.1% fewer refusals.

## A second reading
A second reader (a model) found that histories (a) and (b) stand. "The age can be too low" is a limit of the rule, with no such proof. It then looked for failovers that the fix had left to the operator:

| History | Outcome |
| --- | --- |
| The history file is dated by a slow clock, as a file server's may be. A's last commit then seems to follow the promotion. | Fixed: the age is at most the time since the keeper last saw that standby. |
| B is out of reach, C follows it at once, and A commits for 6 s more. C left the successors, since it was not on A's history. | Fixed: a successor stays while it is in service and answers on a later history. |
| B is unlisted, A dies, and B is promoted and then listed beside A, with no follower. | Needs `freshet promoted`. The manual had said that listing is enough. |
| etcd is down, A commits for 10 s after the promotion and dies, and there is no other replica. | Needs `freshet promoted`, as `freshet status` says. The keepers have seen just what they would of a side copy and a restart. |

The last came of twelve asynchronous histories under Patroni with no callback, each run once: crashes, switchovers, zombies, and two in a row, with the nodes or their etcd down.
In the other eleven, a write succeeded within 1.1 s of the first try that had both up.

It also found a wrong naming. A standby's answer counted as of its arrival, so one that came late, as to a paused keeper, made an old promotion pass for a failover. It now counts as of the question.

## Test
`TestAnOldPromotionDoesNotReplaceARestartingPrimary` in the simulator, and `TestAReplicaThatWasSplitOffUnseenDoesNotReplaceARestartingPrimary` on real servers.
`TestAFailoverToALaggingReplicaIsAdmittedHoweverLateItIsSeen` has the other side, with `TestAFailoverIsAdmittedThoughItsDiskHasAnotherClock` and `TestAFailoverOutOfSightIsAdmittedThoughTheOldPrimaryWentOnIfAReplicaFollowedAtOnce`.
`TestAPromotionIsTakenForAFailoverIfNoKeeperSawThePrimaryAfterIt` is history (b), and is expected to fail.
`TestALateAnswerFromBeforeAnOldPromotionDoesNotMakeItNew` has the late answer.
