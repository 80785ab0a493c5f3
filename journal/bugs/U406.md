# U406: Keepers of two releases emptied every table again and again

## Found by
An independent tester (a model), on real processes.

## How it showed
In an upgrade from def741c, while a shard had one old keeper and one new, its tables were dropped 13 times a second, and reads were refused under load.

## Cause
A table's mark hashes a struct as it prints. The fix of [brief-filter](brief-filter.md) gave that another field.

## Fix
The new fact is kept apart, and counts only where the new set-up has run, which is after the last old node has gone.

## Cost
None.

## Test
`TestThePublicationsMarkIsTheLastReleases` fails without the fix. Its number was computed at def741c.
