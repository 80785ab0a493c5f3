# C206: A new process sent sessions back to a late replica

## Found by
An independent tester (a model).

## How it showed
A session saw a trip cancelled in Freshet. The share fell, and a process that had just started showed it the trip as live.

## Cause
Only a process's own memory of higher shares made `NeedsPrimary` true.

## Fix
The session's note of its last read from Freshet does too: see [C201](C201.md).

## Cost
As for C201. A process's session reads from Freshet are also strict for its first 2 s above `Ready`, since it cannot know that no other was just at 0.

## Test
`TestSessionsKeepTheirPromisesThroughARandomRamp`. At first it missed this bug. Shorter visits did not help. It finds it since the late replica is no member, whose lag the nodes know nothing of.
With the notes ignored, it failed for 64 sessions that only read.
