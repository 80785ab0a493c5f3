# UG3: a stall in a replica's handshake makes a stranger of it

Closed by the [interlock](../interlock.md), with which the code that refused was deleted. What follows is of the code before that.

## Found by
An independent tester (a model).

## How it showed
The primary's replies to a replica were held for 2.5 s while it reconnected, with its member's name and slot. Its connection stayed a stranger's, and its next restart stopped reads until `freshet promoted` (3 runs of 3).

## Cause
The primary shows a connection once it has sent the end of the handshake. The replica shows its receiver only once that has arrived. After a second between the two, `enrol` notes for good that this run of the member did not make the connection.

## Fix
None. One was weighed, and not built: a sender takes its slot only after the handshake, so the note could be dropped when a connection takes up a slot.

That tie is not proved. A clone with the member's name and slot can stall in its own handshake, while the member connects to that clone or to a server that no keeper sees. The keepers get the same answers in both histories.
Today the clone's leaving stops reads. With the tie, its promotion would give stale reads, which widens [TL1](TL1.md).

The two histories may part later: if the member keeps its receiver after the connection has ended, that was not its own. But a restart of the member hides this.

## Cost
The refusal, until `freshet promoted`.

## Test
`TestAReplicaWhoseHandshakeStallsMayRestart`, whose last step is expected to fail. The step before it holds the clone's history.
