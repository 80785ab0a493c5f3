# L809: a lone node gave up its only stream beside an open transaction (open)

## Found by
An independent tester (a model).

## How it showed
A transaction was open on a table that is not cached, and the replica's replay paused for 3 s. Until the transaction ended, only a third of reads were hits, and a tenth were refused.

## Cause
After 500 ms of lag, `Reader.grace` leaves a replica for the primary, where a new slot waits for every open writer. `Reader.fitness` knows that, but counts a member as `blocked` only while a partner is well.
It also takes the first member to have the partner's slot when there is no partner, since an empty `Source` names member 0.

## Fix
None yet. A member with no slot should count as blocked also while this keeper's own stream is open, and an unheard partner should have no slot. In a trial the test passed only with both changes. Better still, close a stream only once the next has started.

## Test
`TestALoneNodeKeepsItsStreamWhileANewSlotWouldWait` is expected to fail.
