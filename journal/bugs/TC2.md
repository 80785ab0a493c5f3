# TC2: restarting the one up-to-date node was taken for a rollback

## Found by
An independent tester (a model).

## How it showed
A replica was added through one node, and the other was replaced by a machine with the old file. While the first restarted, the second published the old file. After a promotion 40 of 40 reads were stale.

## Cause
An old file on every node counted as a rollback if there were as many nodes as had run when the node joined.

## Fix
An old file is published only by `freshet reload --publish`, or by an edit of a file that was up to date. `status` and the log name the command.

No better count exists: with one node, a rollback and a stale machine beside a restart are the same events. Letting the returning node restore its file would let any straggler undo a rollout.

## Cost
A rollback under new names took one command. That caused [TF4](TF4.md), whose fix lets a harmless one through again.

## Test
`TestARestartOfTheOnlyUpToDateNodeIsNoRollback` failed on the commit before the fix.
