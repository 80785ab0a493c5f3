# R604: A superuser's first set-up failed if another role owned the database

## Found by
An independent tester (a model), on real processes.

## How it showed
With two shards, and tables that belonged to the set-up's role, the script stopped. Its advice included `GRANT postgres TO app`.

## Cause
That role read its own table by name, as a node does. The schema's owner could put another table under the name, and no event trigger was there yet to vet that. So [the check](owners-code.md) refused.

## Fix
It reads such a table through a view, which it sees to be of the right table, and then rolls back. To make the event triggers sooner would not do: no other session has them before the commit.
Where it still must refuse, in a read-only transaction, the error advises no grant.

## Cost
A view for each such read.

## Test
`TestTheSetUpReadsItsOwnTableInAnothersSchema` failed before. `TestASchemasOwnerPutsNoTableInThePlaceOfOneThatTheSetUpReads` stages the rename.
