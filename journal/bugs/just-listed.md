# just-listed: A member that is promoted just after it was listed was not admitted

## Found by
A test of discovery, which failed in one run of three on a busy machine.

## How it shows
1. A replica is added to the list, and the first keeper is then cut off.
2. Within about a second, the replica is promoted.
3. Its writes fail until `freshet promoted` is run, as the status says.

## Cause
By the logs and the code: the second keeper takes a new list 3 s after the first. The promotion is then over 2 s old, so it passes for [an old promotion](old-promotion.md).

Meanwhile that keeper, which does not yet probe the member, strikes it off the record's successors.

## Fix
The wait does not count against a promotion that came after the node had the list, if the new keeper sees it within 2 s of its turn. The outgoing keeper hands on when it last saw the primary commit.
Without that, a primary that went on for the whole wait would be deposed.
The first fix worked out when the list had come from the keeper's rank at its turn. A keeper that had become the first meanwhile still refused, so the time is now kept.

To stop the outgoing keeper from striking off members that it lacks was not built. It would not help if the first keeper is cut off before it has recorded the member.

## Test
`TestAMemberThatIsPromotedJustAfterItWasListedIsAdmitted`, on real processes. It used to wait until both keepers had the list, and so passed 20 of 20 runs without the fix.
Without that wait, one of its two variants failed in each of three runs, and with the fix none in five. On a machine with three times more work than cores, both passed in eight runs without the fix, probably since the promotion must fall in the first second of the wait. Only the next test always fails without it. Writes still wait about 8 s, until the node that was cut off has been removed.
`TestAPromotionIsNotOldForTheTimeThatTheKeeperWaitedForItsList` also has three histories that must not be admitted.
