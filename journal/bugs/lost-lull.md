# lost-lull: A reader in a lull got no `LOST` when the log before the fork was lost too

## Found by
An independent tester (a model), by reading the rule for [lulls](ticket-alarms.md). That rule was never released.

## How it showed
1. A commits a write, and B is promoted with it. B changes no cached row, so all of its log is a lull.
2. A session reads the row on B.
3. A is restored to before the write, and takes the shard back. Its log grows past the old fork.

The session got the older row with no `LOST`.

## Cause
The rule asked whether a restore had cut short the reader's own run. A restore on the earlier timeline cuts only that timeline's runs.
Nor did it heed the database's notes, which alone show a copy that ran unseen. The released rule for an idle promoted primary had that second gap too. We showed it only to the judge of tokens, and a look-back often closes it.

## Fix
A lull counts only if the run itself wrote the log at the fork. Neither rule spares a reader once the notes cut that log short.

## Test
`TestALullSparesNoReaderWhoseRowARestoreTookBack` gave the older row, and three new cases of `TestTheFateOfAWritersToken` failed.
