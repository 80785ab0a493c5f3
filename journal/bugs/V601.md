# V601: A dump that followed a rename in one transaction gave no LOST

## Found by
An independent tester (a model), who tried to break the fix of [R602](R602.md).

## How it showed
One transaction moved a table to another schema, and restored its dump. Its key had a user's comment, and so no birthmark. A session read the row from before its write.

## Cause
That fix spared a table whose predecessor the same transaction had set aside, and let a dump's trigger count only on a partition.

## Fix
Such a table's name is noted if it is made under a dump's settings, so the dump's trigger counts. A predecessor that has been dropped spares nothing.

## Cost
None. Under `interlock: off` there is no trigger, so there it is still [V406](V406.md).

## Test
`TestADumpThatFollowsARenameInOneTransactionIsARestore` fails without the fix.
