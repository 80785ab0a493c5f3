# R704: With no event triggers, a table that was unfit for a while passed for restored

## Found by
An independent tester (a model), on real processes. It was never released.

## How it showed
One migration dropped a primary key, and the next added it. Each ended with `freshet.publish()`. All earlier tokens of the shard got `LOST`.

## Cause
A table that has Freshet's triggers and is not published [counts as restored](U305.md), and the first call had left it so.

## Fix
That call now puts the table's oid in a trigger's comment. A dump carries it to another oid, and so still counts.
The birthmark would not do, since it goes with the key.

## Cost
None.

## Test
`TestATableThatWasUnfitForAWhileIsNotRestoredButItsDumpIs` fails without the fix.
