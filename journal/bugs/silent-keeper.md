# silent-keeper: Reads waited 2.5 s at a failover during an upgrade

## Found by
An independent tester (a model), on real servers. No release had it.

## How it showed
One node had been upgraded, and a keeper still ran 0.5. At a quorum's failover without scouts, that node held reads with a token for 2.5 s, which is longer than the Go client waits.

## Cause
The node waited for the answer to [a look-back](../look-back.md), and 0.5's keepers ignore the question.

## Fix
A keeper says in each report that it looks back, and no other is waited for. The slowest read then took 16 ms with two nodes, and 37 ms with five.

## Test
`TestNoReadWaitsForAKeeperThatDoesNotLookBack`.
