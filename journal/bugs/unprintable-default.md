# unprintable-default: one table's default stopped every probe of its shard

## Found by
A developer (a model), who looked for what can fail in the catalog's query.

## How it showed
A table had gained a column of a user's type, with a default. If the type's output function failed, or an open `ALTER TYPE` had it locked, no probe that had to load the catalog succeeded.

## Cause
The one query for all tables prints the value that old rows lack. Nothing else in it runs a user's code or takes such a lock.

## Fix
It waits 20 ms for a lock. After any error it is run again without the values of users' types, which then count as unknown. A compressed value is never printed.

## Cost
While that lasts, adding a column of a user's type with a default drops that table's entries.

## Test
`TestATableWhoseDefaultCannotBePrintedStopsNoProbe` fails without the fix.
