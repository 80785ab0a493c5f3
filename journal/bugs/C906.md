# C906: a session went back from `Get` to `GetOn`

## Found by
An independent tester (a model).

## How it showed
A commit waited for a stalled synchronous replica. A session saw it by `rollout.Get` on another replica, and then got the older row by `GetOn` on the primary.

## Cause
`Get` leaves only a note of a replica's answer, and `GetOn` read no notes.

## Fix
A lent primary must show all that was logged before that note, as `Get`'s primary must.

## Cost
A session that has used both takes one more question on its first lent query in each process.

## Test
`TestALentPrimaryWaitsUntilItShowsWhatAReplicaDid` has a new part.
