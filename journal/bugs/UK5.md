# UK5: a new keeper did not watch a server that a dark address had left

## Found by
An independent tester (a model), who was asked to break the fix of [UG4](UG4.md).

## How it showed
As UG4, but a reload or a rolling restart replaced the keepers while the address led nowhere. Reads were stale once the old server was promoted.

## Cause
The server at an address is known to be another if it had started before the last one answered. Only the keeper that had that answer knew when it was.

## Fix
The seat of a member that has stopped answering keeps its last clock reading, so later keepers apply the same rule. If all keepers are replaced within about half a second of the last answer, the seat has none, which is part of [TL1](TL1.md).

## Cost
A seat has the optional field `LastHeard`, in messages and in etcd. UG4's cost now also holds after a change of keepers.

## Test
`TestALaterKeeperWatchesAServerThatADarkAddressHasLeft` failed before.
