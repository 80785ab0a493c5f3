# V603: A recycled partition made a later dump of the schema pass for a restore

## Found by
An independent tester (a model), who tried to break the fix of [R602](R602.md).

## How it showed
A partition was dropped and made again. A dump of only the schema was later run over the live tables, and every earlier token got `LOST`.

## Cause
The dropped name stayed on record, and a dump's trigger was looked up by name.

## Fix
It is looked up by oid, which is recorded only for what is attached or replaced under a dump's settings.

## Cost
None.

## Test
`TestADumpThatMakesNoTableIsNoRestore` fails without the fix.
