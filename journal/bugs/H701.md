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

## What it does not cover
A read's part names no database, since `rollout` of release 0.5 takes one that does for its own. Two of those still merge across a restore. That takes a second read of a row that changed after the restore,
which either overlaps the first or brings the token past 512 bytes. The session then misses the `LOST` for a row that it had only seen.

## Cost
A token from before a restore stays beside later ones until its loss is reported. One more index look-up in each fingerprint.

## Test
`TestAWriteAfterADumpsRestoreDoesNotHideAnEarlierOnesLoss` got the older row without the fix, and `TestANoteOfARestoreIsEnoughToEndEarlierTokens` no `LOST`.
`TestATokenFromAfterARestoreOutlastsAnUpgrade` has what must give no alarm.
