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

That left a stopped server's snapshot, and a first writer on a Unix socket. Holding both had [held a plain restart](W404.md). Now:

- The addresses are compared however the last run ended, and a socket is an address like another.
- A new address only suspends the admission. A writer that comes by a known one restores it, so an administrator who gets in first after a restart holds up no application.
  A socket or loopback does that only if nothing better is known, or a copy's own cron job would admit it.
- The set-up's address is kept apart. Before any write, it holds only a writer whose address says no more of the host.

Writers shared one deadline for each admission, so a second restart at a new address would have failed them at once. There is now one for each run, as `TestEachRunsFirstHeldWriterWaitsForANode` requires.

**Left (open):** a server whose writers come by a socket or loopback. Its restart and its snapshot's start on another host show a role without file rights the same files, settings and addresses.
`listen_addresses` is mostly `*`, and the network card's address takes an extension. To hold both would make each restart behind a local pooler wait for a node, which was not chosen.
`TestASnapshotTakesNoWriteByTheSocketThatItsSourcesWritersUsed` is expected to fail.

## Cost
One more slot on such a server. It waits for a node after a change of its port or address, or after a crash if the slot has been dropped.

## Test
`TestACopyOfALoneServerTakesNoWriteUnderARoleThatMayReadNoFile` and `TestASnapshotWithThePortAndTheSlotTakesNoWriteAtAnotherAddress` failed before.
So did `TestASnapshotOfAStoppedServerTakesNoWriteAtAnotherAddress` and `TestAUnixSocketVouchesOnlyForAServerWhoseWritersCameByOne`.
