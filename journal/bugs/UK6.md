# UK6: an upgrade after a rolled-back one published an out-of-date file

## Found by
An independent tester (a model).

## How it showed
Nodes were upgraded and rolled back, and the settings were changed under the last release. The second upgrade undid that change: 2 of 2.

## Cause
The record of a node's file from the first upgrade hid the one that the last release had written since. So the file looked edited.

## Fix
The last release's record wins wherever both exist, since this release removes it whenever it writes its own.

## Cost
None.

## Test
`TestAnUpgradeThatWasRolledBackLeavesNoRecordThatUndoesAnEdit` fails without the fix.
