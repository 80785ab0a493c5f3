# W404: a restart of a server with two addresses held its writes

## Found by
An independent tester (a model).

## How it showed
The set-up came by one address and the application by the other. After a restart with no node, writes failed.

## Cause
As in [W403](W403.md).

## Fix
The same. Also, no address is compared after a clean stop. After a crash, a first writer that comes by an address which no writer has used still waits for a node.

## Cost
A snapshot of a server that had stopped cleanly took writes again, so the exception for a clean stop [was taken back](M203.md). Since then, a loopback address never ends the wait.

## Test
`TestAServerWithTwoAddressesNeedsNoNodeAfterARestart` failed before.
