# M203: a lone server's copy took writes with no admission

## Found by
An independent tester (a model).

## How it showed
A lone `url` was set up by a role that is no superuser. Its base backup, started on another port, acknowledged a write that the cache never saw.

## Cause
With no replica and no right to read files, `admits_itself` let any server on the admitted timeline pass for the original after a crash.

## Fix
It must also have the same port. A lone server now gets the slot that names its directory, if the role may make one, and a logged sequence says that it did. A base backup has the sequence and lacks the slot.

That left a snapshot with the same port, and the slot or no right to make one, which a test then showed. It differs only in its IP address. So each run's first writer compares the address at which it reached the server with the last run's.
On a difference it takes the place out of the admission. To hold only that writer would have left a node that comes by another address with a different view.

A failover that moves the disk looks the same, and now waits for a node, as a promotion does.

**Left (open):** a first writer on a Unix socket shows no address. And a snapshot of a server that had stopped cleanly is the same as that server restarted at a new address. Holding both was tried, and [held a plain restart](W404.md).
`TestAfterACleanStopAServerTakesWritesAtANewAddressAndItsSnapshotDoesNot` is expected to fail.

## Cost
One more slot on such a server. It waits for a node after a change of its port or address, or after a crash if the slot has been dropped.

## Test
`TestACopyOfALoneServerTakesNoWriteUnderARoleThatMayReadNoFile` and `TestASnapshotWithThePortAndTheSlotTakesNoWriteAtAnotherAddress` failed before.
