# TJ13: A new node at a dead node's address rejected itself, and exited

## Found by
An independent tester (a model).

## How it showed
All nodes were killed, and replaced at once by nodes with new names at the same addresses. All exited, and blamed `auth.peer`.

## Cause
The dead nodes' leases had not run out, so each new node greeted their addresses. It reached itself or another new node, and took the rejection for final.

## Fix
A rejection is final only if the lease of the node that was greeted is then seen to be renewed. Otherwise the new node tries again. A check for its own address would not do, since the new nodes reject each other too.

## Cost
A node with the wrong secret exits about a second later.

## Test
`TestANodeOutwaitsTheLeaseOfADeadOneWhoseAddressRejectsIt`. `TestANodeCannotJoinAnotherCluster` has the other side.
