# H701: A write after a dump's restore hid an earlier one's loss

## Found by
An independent tester (a model), on real processes.

## How it showed
A session wrote a row, and an earlier dump was restored in place. The session wrote another row, with a token for the whole shard, and then read the first one's old version with no `LOST`.

## Cause
Such a restore keeps the run and the log, so only a position from before it shows the loss. Clients kept the higher of two positions.

## Fix
Every restore changes `freshet.restore_mark()`, which is part of the database's name in a writer's token. Parts with two names are of two logs to every client, old or new, so none merges them.
Nodes read the mark with the shard's buckets, and remember the last eight. `freshet.note_restore` now changes the fingerprint, so nodes also notice a call that no DDL follows.

| Option | Verdict |
| --- | --- |
| Keep a writer's oldest position beside the newest | The first fix. It missed cookies, the browser's script, tokens over 512 bytes, and two writes to one key. It stays in `token.Compact` for shards with set-up format 5, and can go with that format. |
| Keep both positions in cookies | Tried. Piles of cookies would lock a browser out at half as many positions. |
| Raise the shard's epoch | A whole database's restore brings back the old epoch, and runs none of Freshet's code. Tokens with three epochs also merge the older two. |
| Put the mark in the epoch's spare digits, where nodes could strip it | Release 0.5's clients would take it for an epoch, and `rollout` would pass over seizures. |
| Take the mark from the comment that `freshet.table_restored` reads | A plan that is made under an older snapshot would keep the old mark for the life of its connection. A function's text is always read as it is now. |
| **Mix the mark into the database's name** | Chosen. A database that was never restored keeps its name. |

## Reads
Two reads of one session can overlap, so that the later one is sent without the earlier one's part. If the first is answered before a restore and the second after it, only the client has both parts, and cookies merged them.
So during the run in which a dump was restored, a reader's part has the mark mixed into the run's name. Nodes and `rollout` take the present mark out again. A name with an earlier mark is of no known run, and so is lost.

| Option | Verdict |
| --- | --- |
| The node sets an earlier part apart when a later read brings it | The first fix. It missed reads that overlap, which an independent tester (a model) staged. It stays for the unmarked parts that release 0.5's `rollout` makes. |
| Name the database in a reader's part | Release 0.5's `rollout` takes such a part for its own, and would send the session's next query to a replica. |
| Give readers a writer's part | That says the run had flushed the position, which a node does not know of a new row. A restart would then give `LOST`. |
| **Mix the mark into the run's name** | Chosen. To every client it is another run, as after a restart. |

Release 0.5's `rollout` does not know such a name, so it needs a node's verdict for a query that follows a read from Freshet.

## Cost
A token from before a restore stays beside later ones until its loss is reported. One more index look-up in each fingerprint.

## Test
`TestAWriteAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss` and `TestAReadAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss` got the older row without the fix, and `TestANoteOfARestoreIsEnoughToEndEarlierTokens` no `LOST`.
The two tests named `...ThatOverlapAcrossADumpsRestoreHideNoLoss` got the older row before readers' parts had the mark.
`TestATokenFromAfterARestoreOutlastsAnUpgrade` has what must give no alarm.
