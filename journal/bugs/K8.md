# K8: A server borrows a member's name, or the keepers miss a change of the synchronous settings

## Found by
The manual listed it as an exception, and a review (a model) added `ALTER DATABASE`.

## How it showed
By reading. Under `quorum`, a write is then acknowledged that no second member has, and two replicas prove freshness without it.

## Cause
Keepers checked only the names in the primary's list, and `synchronous_commit` as their own session had it since it connected.

## Fix
The quorum is void while a listed name is on two of the primary's connections, or on one while that member follows nobody. Probes read the database's own `synchronous_commit`, and reconnect when it changes.

A name could also be borrowed from a member that did not answer. When that came back and the primary was gone, it witnessed without the borrower's writes. Now a member whose name is on a new connection
counts again only once it has shown a receiver of its own, and has caught up.

**Still open, and no fix is possible.** A second reader (a model) checked these two histories, which are the same until the primary is cut off from the keepers and the replicas:

1. The primary is dead. A quorum promises hits.
2. It lives, its list is cleared or a borrower connects, and it acknowledges a write. The same hit is stale.

Nothing leaves the primary in either, so every signal that a node could get, old or new, is the same. Nor can [the interlock's](../../docs/interlock.md) triggers stop that write:
a commit that has passed them all, and waits for a standby, is acknowledged when the list is cleared.
If the replicas are still connected, the second history looks like a primary that only the keepers have lost, through which a quorum also promises to serve. A setting leaves no trace in the log. Reads then miss only what both replicas have yet to receive.

The argument was checked again, also for strict reads alone. The two histories are still the same to every node and replica, and the manual promises that reads go on in the first.
Asking the primary for each strict read would close that part, and would refuse all strict reads from a primary's failure until the promotion. No code was written for it.

## A list that is emptied and set again between two probes

A probe sees only that `pg_conf_load_time()` has moved: a session takes all reloads since its last statement as one. If the checkpointer took the first and not yet the second, commits do not wait.
So every reload now [doubts the list anew](pending-list.md), in at least one sample, after which the replicas must catch up before they witness.

That alone was tried earlier, and not kept. With `checkpoint_timeout` at 30 s, one reload that changed nothing cost the quorum for this long, in one run each:

| Commits a second | Without a quorum |
| --- | --- |
| 100 | 0.6 s |
| 1 | 30 s, until the next checkpoint |
| None | 61 s, until the second was due |

By default those are 5 and 10 minutes, and Patroni reloads whenever it changes the list. So quicker evidence was needed:

| Evidence | Taken | Why |
| --- | --- | --- |
| The checkpointer's wait event | Not alone | A stopped one looks the same. |
| That, and a statistic that it flushes in its main loop | No | A reload moves none. |
| The keeper makes empty commits until one is seen to wait | No | Freshet takes no transaction id, and [new ids are how a second primary is seen to take writes](../../internal/keeper/proof/naming.go). |
| The wait event, between two readings of `/proc/PID/status` that show one unbroken sleep with no signal pending | Yes | See below. It takes Linux and a superuser's set-up. |

In the sources of 16, 17 and 18, SIGHUP sets the checkpointer's latch, and it looks for a reload between each reset of that latch and its sleep in `CheckpointerMain` or `CheckpointWriteDelay`.
So once it has been signalled, it sleeps there only with the reload done. Two more conditions came from that reading:

- The postmaster can signal a session before the checkpointer, so it must be asleep too.
- The checkpointer may read the files later than the session did, after an `ALTER SYSTEM` that no reload has followed. So at first they had to have a list still, and be no newer than the session's reading.

On an idle shard, 30 reloads on each version were doubted for a median of 27 to 30 ms and at most 54 ms, by a prober that asked without pause. A keeper asks every 100 ms. A call took 0.7 to 1.1 ms on a crowded machine, and is made only during a doubt.

## Two changes in the reload's own second

`pg_stat_file` dates a file to the second. So all of this can pass for step 1 alone:

1. `ALTER SYSTEM` sets a list, and a reload follows. Sessions read the list, and the checkpointer is slow to.
2. `ALTER SYSTEM` empties it, with no reload. The checkpointer reads that, and commits stop waiting.
3. `ALTER SYSTEM` puts it back, with no reload.

The prober believed the list in 5 of 5 runs, with the checkpointer stopped by a signal for step 1. The next reload ends it. The files, their dates and every session's settings are as after step 1.
Only the flag in shared memory differs.

The obvious fix, to require files from an earlier second than the reload, was thought safe but costly. It was tried, and is not safe, because the other two kinds of evidence had the same hole:

- **A later checkpoint** shows that the checkpointer has read the files, but not what it found. The prober believed the list after one.
- **A commit that waits** shows the flag, but not that the checkpointer has reloaded. It may yet read step 2.

So the rule changed. Each reload needs both halves, in this order:

| Half | Evidence |
| --- | --- |
| The checkpointer has finished the reload | It sleeps, by `/proc`; or a checkpoint has begun since |
| It found a list | The flag itself; or files from an earlier second; or a commit that began after that checkpoint, and waits |

The flag is read through `/proc/self/mem`, at the offset that `pg_shmem_allocations` gives. That had been turned down, as it takes the layout of a private struct. But without it, an idle shard under Patroni
would have no quorum until its next write. It is used only for majors 16 to 18, if the postmaster's and the senders' pids are at their offsets, and if the byte is 1 or 3. A new major falls back until its offsets are added.
The doubt lasts as before: over 30 reloads of an idle shard on each version, a median of 26 to 29 ms and at most 53 ms. A call takes 1.4 to 1.6 ms on a crowded machine.

| Not taken | Why |
| --- | --- |
| Reload again a second later | That applies whatever else is waiting in the files, and in `pg_hba.conf`. |
| See the files' contents unchanged | Both changes can fall between two looks. |
| Get finer dates by `COPY ... PROGRAM 'stat'` | The database would start a shell at any role's call. |

## Cost
A replica's old connection can linger until `wal_sender_timeout`. The shard then acts as under `acks: primary`, unless the keeper [saw that connection end](lingering-name.md).
Without a superuser's set-up, each reload costs the quorum until the next checkpoint and a later commit, so also a busy shard for up to `checkpoint_timeout`. A keeper that starts needs to see such a commit too.
Under a set-up of an earlier format, a server that has been reloaded has no quorum until the set-up is run. Reads meanwhile need the primary.

## Test
`TestABorrowedNameVoidsTheQuorum`, `TestAMemberWhoseNameWasUsedInItsSilenceIsNoWitness` and `TestAProbeSeesTheDatabasesSynchronousCommitChange`, which fail without their checks. `TestAQuorumEndsWhenItsSettingsChangeOutOfSight` is expected to fail.
`TestAListThatIsEmptiedAndSetAgainBetweenTwoProbesIsDoubted` fails without the doubt or without `/proc`'s evidence, and `TestAListThatWasEmptiedBeforeTheCheckpointerReadItIsDoubted` without the second half.
`TestAListThatWasEmptiedAndPutBackWithNoReloadIsDoubted`, in all three variants, and `TestACommitThatWaitsIsNoEvidenceWhileTheCheckpointerHasYetToReload` fail with the obvious fix alone.
