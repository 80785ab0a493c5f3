# UD4: a strict read saw a commit that the synchronous replica had half received

## Found by
An independent tester (a model), who was asked to break the fix of [half-received](half-received.md).

## How it showed
On real servers, after an unseen change of the synchronous list: 8 to 10 of 20 strict reads saw the commit, and went back after the promotion, in 4 runs of 4.

## Cause
The keeper rounded the fill's bound and said that it was not certain. But the node also compares an entry's bound with the position that the keeper reports as certain, and that could lie within the record.

## Fix
The keeper reports as certain only a position at which a record is known to end.

## Cost
A strict read of a row that was just filled from a primary may wait for one more probe. Not timed.

## Test
`TestNodesAreNotToldThatHalfARecordIsCertain` fails without the fix.
