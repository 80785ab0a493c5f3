# UQ7: status put a removed member's problem on the next member (open in part)

## Found by
An independent tester (a model).

## How it showed
For 3 s after a promoted member was removed, `freshet status` said that a healthy replica had been promoted and should be stopped.

## Cause
The second keeper has the old list for that long, and its members were matched to the new list by position.

## Fix
They are matched by name.

**Still open.** While the removed member's promotion has reads refused, `status` offers `freshet member in` for it, and points to `doctor`, which finds nothing. Its other advice, `freshet promoted`, is right. There was no time to change this.

## Cost
None.

## Test
`TestARemovedMembersProblemIsNotPutOnTheNext` fails if they are matched by position. The fake node in `admin_test.go` now names its members, as a real one does. `TestTheRemedyForARemovedMembersPromotionCanBeRun` is expected to fail.
