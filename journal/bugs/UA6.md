# UA6: a diverged member with a slot and the default name was taken for an unlisted standby

## Found by
An independent tester (a model), who was asked to break the rule of [TL1](TL1.md).

## How it showed
An old primary came back as a standby, past the fork. Rebuilding it stopped all reads until `freshet promoted`.

## Cause
A sender lets go of its slot at the end of an old timeline, and a member with a slot could claim a connection without one only by name.

## Fix
While a member is on an old timeline, any connection without a slot is a candidate. Where there may be a relay ([UA4](UA4.md)), it still needs its member's name, which is left of [TD7](TD7.md).

## Cost
None.

## Test
`TestNoHistoryOfRoamingMembersAloneIsRefused` has such connections, and failed before.
