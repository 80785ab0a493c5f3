# stand-in-drop: A node dropped its entries when it turned to a stand-in (open)

## Found by
A run of CI at 42dd563. The test had passed in the runs before it.

## How it showed
Both keepers were cut off from every member. Reads were answered again after 1.5 s, but a node had dropped an entry that had not changed.

## Cause
Not traced. A guess: a new keeper begins a lapse, and the node had no [landmark](K3.md) yet that it could check.

## Test
`TestAnotherNodeStandsInForKeepersThatLoseTheStore` is expected to fail when that entry is dropped. Any other failure of it counts.
