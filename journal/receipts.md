# Receipts: which writes a move has carried

A write can be in its shard's log and still be missing from its bucket's owner. A shard is restored to before a move, takes a write, and releases the bucket again ([L302](bugs/L302.md)).
Release 0.5 looked for signs of that: two owners at once, two digests that differ, a take with no release. Each fix left a history that gave no sign, because the digests were
optional, were overwritten by the next move, and were dropped by a split. Four tests were expected to fail, and the manual had come to list the case as giving no `LOST`.

## The rule

Each shard keeps the receipts that it has given and taken. Package `trail` starts at a bucket's owner and walks back: from a take to the release with the same receipt, and from that release to the same shard's take before it.
The releases on that trail are *carried*. A token from before any other release is lost for the bucket's keys. No sign of trouble is needed, only the absence of proof.

- A shard that seizes back a bucket which it released compares its rows with that release's. The trail goes on through it only [if they are equal](bugs/O901.md).
- An unchecked take of buckets that the shard has already keeps no receipt. Otherwise it would vouch for the second release. A checked one [compares the rows](bugs/O903.md).
- The verdict is worked out from the shards' facts each time, and is not stored. A stored one would make a stale fact's mistake permanent.
- If the trail ends at a take whose release nobody shows, the token's read waits until every shard has answered. Other reads of the bucket go on.
- Package `rollout` follows the same trail from the primaries' answers, so a query with no node is told too.
- An emptied shard's account in etcd has its receipts, so the trail passes through a removed shard, and that shard's own tokens are judged alike.

## What a receipt is

The shards cannot talk to each other, and scripts pass one `bigint` from `freshet.release` to `freshet.take`.

| Option | Verdict |
| --- | --- |
| A receipt that holds its run, its position and the earlier runs, and travels with the bucket | The first plan. It does not fit in 64 bits, so every script would change. It is also needless: the releasing shard's own log already says whether a write came before its release. |
| A random number in the receipt | Its bits would come from the rows' checksum, and a take under format 5 would refuse it. |
| **The number as it is, kept by both shards** | Chosen. It already has a checksum of the rows, so two releases have one receipt only if they hand over the same rows. A release that reads no row now draws a random digest in place of a fixed one. |

One release can have several receipts: with or without the uncached columns, or for some of its buckets. A new one is recorded before it is given, and raises the shard's epoch so that nodes read it.
On a shard with replicas that call returns NULL, as the release itself does, since a failover could lose the record.

## Where they are kept

| Option | Verdict |
| --- | --- |
| A table of their own | It would stop subscribers of all tables, and movers that are granted the manual's rights could not write it. |
| A function's text | A dump of only data, or a subscription, would leave it behind. |
| **Rows of `freshet.released`** | Chosen. A function with the owner's rights makes the empty rows, and takes no argument. Movers fill them with the right that they have. |

A bucket has 16 places on each shard, and a new receipt replaces the oldest. A shard whose places are full may have forgotten a release, so its tokens from before its oldest receipt are lost for that bucket.
That takes eight visits of one bucket to one shard, or six if some columns are not cached, and a session that was idle through all of them.

Keeping a receipt took 16 to 30 ms for 200 buckets, and 0.7 to 0.8 s for 32,768, in three moves each on PostgreSQL 18 and 32 shared cores at a load of over 50. A release and a take each do that once, and a release twice if some columns are not cached.

## Moves under format 5 and older

Those kept no receipts. These two histories leave the same records, so no rule can report the first and spare the second:

1. A bucket moves with no comparison of rows. Its old shard is restored, takes a write, and releases it again.
2. The old shard takes that write, and then the bucket moves with no comparison of rows.

So do the two in which the bucket has since come back, or been split.

| While | A token from before such a move |
| --- | --- |
| A shard that has had the bucket still has format 5 | Is judged as release 0.5 judged it, by `cache/fresh/digests.go`. The strict rule would give `LOST` to every active session in a healthy move that compares no rows. |
| All have format 6 | Is kept if equal digests make a trail, as they do after one or two ordinary moves. Otherwise it is lost. |

A session that reads drops such a token within seconds. So the needless `LOST` goes only to one that was idle from before the move until after the upgrade, and only once.
The set-up stores those digests as receipts, so no move or split after the upgrade ends such a token. At first it did not, and `TestAMoveUnderTheLastSetUpEndsNoTokenWhateverFollowsTheUpgrade` got `LOST`.
Each claim that has no receipt gets a blank one, which matches none. That keeps the old release on record when a later take overwrites its digest.

A take that compared no rows left no record, and overwrote its shard's release. So if another shard's records show that it had the bucket before a blank release, the releasing shard's tokens from before then are lost.

One old history stays unreported: the bucket left, came back and left again for the shard that had it before, all before the upgrade, and neither of the first two takes compared rows.
Its records are those of a single ordinary move after other buckets' moves. To report it, every session that was idle across such a move would get `LOST` at the upgrade.

## What it does not change

- A shard that was removed before any node saw it emptied has left no receipts.
- A token that is asked for only after its bucket's release has the release's epoch, and so passes for a later one if it has no key: see [late-token](bugs/late-token.md).
- Nodes still note two owners at once. That is all that shows a shard which takes writes after a restore, and then dies.
- A node with no etcd forgets a removed shard's receipts when it restarts. A token from before the bucket went there then gets `LOST`.

## Checks

`TestReceiptsReportEveryWriteThatTheOwnerLacksAndNoneInAHealthyStore` plays 3,000 random histories of writes, moves, abandoned moves, restores and takes of old receipts, and compares each verdict with the rows that the owner has.
The simulator's moves keep receipts, and its checker reported a needless `LOST` when each take was given a wrong one. Its restores never undo a move, so real servers show the loss itself: `test/e2e/receipts_test.go`.
