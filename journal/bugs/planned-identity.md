# planned-identity: The plan's advice let a harmless migration stop a table's reads

## Found by
A model, as a new user.

## How it showed
1. `doctor --plan` advised one replica identity with the columns of every look-up that it could imagine. To drop one that nothing read dropped the identity, and reads got `ERR`.
2. The warning and the error then said to run `REPLICA IDENTITY DEFAULT`, after which the look-up was still refused.
3. The plan's entries had no `columns`, so a private column that a migration added was served to every reader.
4. With `key: [rider_id, id]`, a short key's error said that "the primary key" had two columns.

## Cause
The catalog took the plan's proposals for look-ups that were all wanted. The remedy for a lost identity knew of no look-up.

## Fix
A proposal's identity has the primary key, its own key, and the columns that serve another already. Every remedy is worked out from all of the table's configured keys. The plan lists each entry's columns, and the error says "a key".

A migration that sets `freshet.keep_reads` fails where it would have been warned. That is not the default, since a change of a key or an identity takes several steps, and a cache must not block them.

## Cost
With `columns` listed, to drop one of them stops the entry's reads. The migration is now warned of that too.

## Test
`TestAPlanAdvisesAnIdentityWithNoColumnOfAnotherProposal`, `TestEachRemedyForALostIdentityServesAllOfATablesReads`, `TestAMigrationCanAskToFailIfItWouldStopReads` and `TestAPlanOfOneDatabaseIsServedAsItIs`.
