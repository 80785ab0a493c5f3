# TO5: An older copy from a template passed for an upgrade

## Found by
An independent tester (a model).

## How it showed
The database was made again from an older template, and PostgreSQL restarted before the nodes saw that. A session whose write was gone read the older row with no `LOST`.

## Cause
It met every test of an upgrade: another database, another start, 16 MB more log, and the same heritage, which a template keeps.

## Fix
An upgrade must also change the servers' system identifier. Two `SystemID`s show whether it did, so no format changes.

## Cost
One real upgrade in 2^31 is taken for a replaced database.

## Test
The case "before a copy from a template" of `TestTheFateOfAWritersToken` fails without the fix. The tester's script now gets `LOST`.
