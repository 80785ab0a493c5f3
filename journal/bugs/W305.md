# W305: A mark still ended when its member restarted

## Found by
An independent tester (a model), who tried to break the fix of [J203](J203.md).

## How it showed
A marked member came back unmarked and was admitted, after a set-up for a new table, or at a new address.

## Cause
A marked member is not probed, so a new seal leaves it unsealed, and an unsealed marked member may be removed. Marks are kept by address.

## Fix
A change of members from Patroni carries the marks with it, in the same transaction. A name that gets a new address takes its mark along. One that leaves the list keeps a mark with no address, which falls on it when it returns.
The first fix missed a name that took another member's address, and left the mark on that member. A second tester (a model) found that, as Z401.
To match marks by name when they are read was rejected, since nodes of def741c would then disagree about who is in service.

## Cost
A new server that takes a removed member's name starts marked out, until `freshet member in`. That command also works on a name that is not listed. A node of def741c deletes such a name's mark.

## Test
`TestAMarkStaysWithItsMembersNameUnderPatroni` and `TestAMarkFollowsItsNameToAnotherMembersAddress` failed before. The first replaces a test that expected the member to stay listed.
