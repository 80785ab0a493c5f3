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

What is left has no fix short of a round trip for each read. A stock client's `GET` carries no time, and a node after a hidden pause is in exactly the state that it would be in without one.
The same holds at a Go client's first contact, if the node's wall clock is not behind. The keeper's 50 ms for strict reads were not worked on.

## Cost
A new client of a node whose wall clock is well behind waits for that node's next proof.

## Test
`TestANodeThatIsReplacedByOneWithALaterClockIsStillWatched` and `TestANewClientDoubtsANodeWhoseWallClockIsBehind` fail without their fixes.
`TestAPauseIsHiddenFromAClientThatHasNoClockToCompare` is expected to fail. All three shift a node's clock in a proxy; no hypervisor was used.
