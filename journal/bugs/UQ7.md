# UQ7: status put a removed member's problem on the next member

## Found by
An independent tester (a model).

## How it showed
For 3 s after a promoted member was removed, `freshet status` said that a healthy replica had been promoted and should be stopped.

## Cause
The second keeper has the old list for that long, and its members were matched to the new list by position.

## Fix
They are matched by name.

While the removed member's promotion had reads refused, `status` also offered `freshet member in` for it, and pointed to `doctor`, which found nothing. It now says to list the server again or run `freshet promoted` ([UQ5](UQ5.md)).

## Cost
None.

## Test
`TestARemovedMembersProblemIsNotPutOnTheNext` fails if they are matched by position. The fake node in `admin_test.go` now names its members, as a real one does. `TestTheRemedyForARemovedMembersPromotionCanBeRun` checks the advice.
