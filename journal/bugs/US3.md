# US3: a node that woke from a pause brought back a standby that had become a member

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model).

## How it showed
An unlisted standby stalled, and a node was paused. The standby went on, was listed and tied to its member, and restarted.
Once the node woke, reads were refused for a standby that had left, in 2 of 2 runs. f17c7ed does the same.

## Cause
The node polls with its old census. `adoptMissing` enrols each missing stranger that is neither shown nor tied now, and a tie is forgotten when its connection ends.

## Fix
None. It is open.

## Cost
None.

## Test
`TestANodeThatWakesDoesNotBringBackAStandbyThatHasBecomeAMember` is expected to fail.
