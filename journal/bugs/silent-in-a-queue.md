# silent-in-a-queue: a node on a narrow link took its keeper for silent, and had its feed sent twice

## Found by
The simulator: `TestANodeStaysFreshOnALinkThatCannotCarryItsRows -seed 9 -tickets only`, at 768f7b56. It was never released.

## How it showed
The node's feed fell behind the bound before its keeper had turned to sending keys alone. No answer was wrong.

## Cause
A keeper was silent after 15 ms and three usual round trips, however long the link's queue was.

1. One read asked the other keeper too, and the source's next answer waited 140 ms behind that keeper's piece.
2. The node took the source for silent and turned to the other, which sent again all that the source had on the way.
3. That held up the next answers for longer. At 1 s the node began a lapse, and discarded 0.7 s of the source's feed.

## Fix
A keeper also gets the time that all keepers' answers spend in queues, since that is this node's own link.

These are seeds with tickets, on a link that carries four sevenths of the rows where the test's carries three quarters:

| Rule | Seeds that fail, of the first 60 | Of 100 |
| --- | --- | --- |
| Before | 9 | 21 |
| No hedge while any keeper's answers queue, which was the first guess | 8 | 17 |
| A keeper gets its own answers' queueing | 1 | 1 |
| **It gets the least queueing of all keepers** | 2 | Not run |

The third would make a node slow to leave a keeper that stalls again and again.

## Cost
On a congested link, or just after its own pause, a node notices a dead keeper later by that queueing.

## Test
`TestAKeeperIsNotSilentWhileItsAnswerWaitsOnThisNodesLink`. The simulator's test passes 100 seeds with tickets, of which it had failed 2.
