# C201: A busy session went back to a late replica at a share of 0

## Found by
An independent tester (a model).

## How it showed
A session stayed on Freshet through 25 s at `Ready`. At 0 its query read a replica, and gave version 655 after 660.

## Cause
`NeedsPrimary` went by when the process's share had last covered the user, and not by when the session had last read Freshet.

## Fix
The token now has notes of when Freshet, a primary and a replica last answered, for each store. A session keeps them from the nodes, so hits are as fast as before.

A time limit alone would only move the step back to its end, since each answer of the primary puts the session ahead again. To renew the note at each would keep every active user on the primary.
So the query then runs for both servers, and only a difference renews the note.

At first a note ended by its time of day, which assumed that processes' clocks agree. Now a process must itself have known the note for `MaxLag`, and then says so in the token for the others.

## Cost
More queries on primaries, some run twice, and up to five notes of about 50 bytes, which stay in the token. A client in another language passes notes on to nodes, which takes its hits off their quickest path.

## Test
`TestSessionsKeepTheirPromisesThroughARandomRamp`, `TestNoClockSendsASessionToAReplicaEarly` and `TestASessionStaysOnThePrimaryOnlyWhileThatShowsMoreThanTheReplica`.

With the notes ignored, and shares remembered across restarts so as to leave out C206, the first of those passed: no process had time to forget a share. It now rests at `Ready` for 30 s, and 34 sessions then went backwards.
