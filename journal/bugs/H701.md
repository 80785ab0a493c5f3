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

A read's part cannot name a database, since `rollout` of release 0.5 takes one that does for its own. So a node that answers a later read turns a part from before the restore into a writer's part that names none, which merges with no new one.

## What it does not cover
Two reads of one session can overlap, so that the later one is sent without the earlier one's part. If the first is answered before a restore, and the second with a row that was written after it, cookies still merge their parts.
The session then misses the `LOST` for a row that it had only seen.

## Cost
A token from before a restore stays beside later ones until its loss is reported. One more index look-up in each fingerprint.

## Test
`TestAWriteAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss` and `TestAReadAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss` got the older row without the fix, and `TestANoteOfARestoreIsEnoughToEndEarlierTokens` no `LOST`.
`TestATokenFromAfterARestoreOutlastsAnUpgrade` has what must give no alarm.
