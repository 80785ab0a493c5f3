# H505: Writes after a restored dump got `LOST`

## Found by
An independent tester (a model), on real processes. def741c gave the row.

## How it showed
With no node running, a dump was restored, and the server restarted and took writes. Their recorded tokens got `LOST`.

## Cause
A node dated the restore by its own first sight of the new tables. The notes lowered that only if the present run had made the restore. A paused node did the same.

## Fix
If the notes show a dump since the node last knew them, they say which runs it replaced. A run with no note counts as replaced.

## Cost
None.

## Test
`TestWritesAfterARestoredDumpAndARestartAreKept` fails without the fix.
