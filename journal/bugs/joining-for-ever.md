# One of a cluster's first nodes could never join again

## Found by
An independent tester (a model), in a record under random faults, before any release.

## How it showed
All nodes were restarted, and one was then frozen until its lease expired. A minute after it woke it was still joining: "it is still trying its login to PostgreSQL".

## Cause
A node tries its logins until it first turns active, and may not take slots from others before a try has ended. Since 757e1242, nodes that start together make no try. When such a node joined again, it waited for one that would never come.

## Fix
Turning active ends the check, and clears its result.

## Test
`TestOneOfTheFirstNodesJoinsAgainAfterItWasRemoved`, in `test/e2e`.
