# R601: Any login could give every session LOST

## Found by
An independent tester (a model), on real processes.

## How it showed
A role with no grant gave a temporary table a trigger with one of Freshet's names, and made another under a dump's settings. That was noted as a restore.

## Cause
Any `CREATE TRIGGER` under those settings counted if the command seemed to concern a table, and a session can write the note that says so.

## Fix
The trigger must be on a cached table or partition that is new under a dump's settings. Only the event triggers can [record that](V504.md).

## Cost
None.

## Test
`TestAStrangersTriggerIsNoRestore` fails without the fix.
