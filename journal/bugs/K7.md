# K7: a pause that a hypervisor hides from a node's clock (open in part)

## Found by
A review (a model).

## How it showed
By reasoning: a node that wakes believes that its proofs are recent, until it has the next.

## Cause
The 2 s bound is kept by the node's monotonic clock.

## Fix
The Go client compares that clock with its own. Two holes in this are closed:

- A node that was replaced under its name, by one whose clock was far ahead, could lose all of that lead unseen. Each connection now starts the comparison afresh.
- A client that had never spoken to the node had nothing to compare. It now uses the wall clocks, as a hint that can only make it wait for a newer proof.

What is left has no fix short of a round trip for each read. A stock client's `GET` carries no time. A second reader (a model) checked these two histories:

1. A node gets a proof, and a moment later a `GET` of a cached row. It must answer from memory.
2. It gets the same proof, and is paused for a minute, in which the row changes. It wakes in the same state, and gets the same `GET`. That answer is stale.

The same holds at a Go client's first contact, if the node's wall clock is not behind. Other signals were looked for. The keepers' queued packets may be read after the `GET`, or be lost.
A hypervisor that hides a pause can hide it from every clock of the guest. A client's TCP timestamps start at a random value on a new connection.

A strict read could also miss the writes of 50 ms. A keeper dated a proof by a node's later message, less the proof's age on its own clock, and noticed only longer pauses. Now a proof has the date of the node's
last message that had arrived when its probes left (`keeper/arrivals.go`). No interval is measured. The old estimate stays only for when the primary was last seen, which may be long ago.

That alone made `TestLateReplayDoesNotDelayStrictReads/async_60ms` fail in 6 seeds of 150, against 1 before: the other keeper's proof counts only once that keeper has been asked.
A node now checks whether to ask it at every waiting read, and not only at its tick. None of the 150 fails.

## Cost
A new client of a node whose wall clock is well behind waits for that node's next proof.
A horizon is older by up to one poll, 100 ms (200 ms above 128 shards), so hits end that much sooner when proofs stop. A node that has just registered with a keeper can use only later proofs.

## Test
`TestAStrictReadAfterAHiddenPauseWaitsForANewProbe` failed before, for pauses of 1 and 40 ms. It gives a keeper a node whose clock has gone on.
`TestANodeThatIsReplacedByOneWithALaterClockIsStillWatched` and `TestANewClientDoubtsANodeWhoseWallClockIsBehind` fail without their fixes.
`TestAPauseIsHiddenFromAClientThatHasNoClockToCompare` is expected to fail. All three shift a node's clock in a proxy; no hypervisor was used.
