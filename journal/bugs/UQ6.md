# UQ6: a replica whose URL had changed was taken for a removed one

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model), who was asked to break the fix of [UK1](UK1.md).

## How it showed
A replica with neither its member's name nor a slot was stopped 0.3 s after a reload that changed its URL. In 7 of 12 rounds, reads were refused until `freshet promoted`.

## Cause
A member is known by a hash of its name and URL, so this one seemed removed. Only its `application_name` could spare it.

## Fix
A server that answers as a member, with the start time that the old seat records, has not been removed.

**Still open.** If it stops before it has answered at the new URL, it looks like a server that was replaced and then promoted, and reads are refused.

## Cost
None.

## Test
`TestAnUnnamedReplicaThatAnswersAtItsNewURLIsNotTakenForRemoved` failed before. `TestAnUnnamedReplicaMayStopBeforeItAnswersAtItsNewURL` is expected to fail.
