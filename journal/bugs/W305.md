# W305: A mark can still end when its member restarts (open)

## Found by
An independent tester (a model), who tried to break the fix of [J203](J203.md).

## How it showed
A marked member came back unmarked and was admitted, after a set-up for a new table, or at a new address.

## Cause
A marked member is not probed, so a new seal leaves it unsealed, and an unsealed marked member may be removed. Marks are kept by address.

## What was tried
J203 keeps the member listed. The next step is to keep the mark instead, by the member's name, for as long as Patroni may bring that name back.

## Test
`TestAMarkOutlivesItsMembersRestartAfterANewSetUp`, which is expected to fail.
