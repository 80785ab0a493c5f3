# U304: A marked-out member kept nodes from joining

## Found by
An independent tester (a model). No release had it.

## How it showed
A replica was marked out and reinstalled, so that an empty PostgreSQL listened there. Every node that then started stayed `joining`.

## Cause
A fix for rolls made any member's refusal of the login count. The node tries its own file's members, and those lacked the marks, which are in etcd.

## Fix
It copies the cluster's marks to them first. A mark goes by URL, so a member whose URL the file changes is still tried: it would be in service after the roll.

## Cost
None. A member that refuses the login and is not marked out still keeps nodes from joining, which is what stops a bad roll.

## Test
`TestAMemberThatIsMarkedOutKeepsNoNodeFromJoining`.
