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

That left a server whose writers come by a socket or loopback. Its restart and its snapshot's start on another host show a role without file rights the same files, settings and addresses.
`listen_addresses` is mostly `*`, the network card's address takes an extension, and a short time since the stop is no proof. So both are now held, and the rule is simpler:

- A run takes writes once a writer has come by a known address, or it has been admitted. The set-up's address is one like any other, and there are no weights.
- An address that any host may have is never known: a socket, loopback, or a link-local one.
- The run is that of the postmaster, so a backend's crash and `VACUUM FULL` hold nothing.

## Cost
One more slot on such a server. It waits for a node after a change of its port or address, or after a crash if the slot has been dropped.
If all its writers are local it does after each restart, and so does one that has had no write by its address yet. That takes back [W404](W404.md) for loopback addresses.

## Test
`TestACopyOfALoneServerTakesNoWriteUnderARoleThatMayReadNoFile` and `TestASnapshotWithThePortAndTheSlotTakesNoWriteAtAnotherAddress` failed before.
So did `TestASnapshotOfAStoppedServerTakesNoWriteAtAnotherAddress` and `TestAWriterAtAKnownAddressEndsTheWaitOfOneOnAUnixSocket`,
and for the last step, the two `TestASnapshotTakesNoWriteBy...` tests.
Tests of a restart at a known address now have the server see its loopback addresses as a network card's. `TestUnderASetUpThatMayReadNoFileANodeAdmitsARestart` shows that the wait ends by itself.
