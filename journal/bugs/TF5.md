# TF5: a paused node that was its own majority served a server that the cluster had left

## Found by
An independent tester (a model), attacking the fix of [K2](K2.md).

## How it showed
A cluster's only node was paused and lost etcd. A replacement moved the `url`. When the old node woke, it gave the old server's rows to plain and strict reads.

## Cause
The notice on the old server had come and gone during the pause. Hearing most nodes ended the doubt, though none of them had been watching.

## Fix
After a pause without etcd, a node's probes fail until etcd answers or another keeper reports proofs. A keeper that was paused too has none.
Keeping the notice for good was rejected: it would hold a connection to a server that the operator wants to retire, and end with the next restart.

## Cost
If all keepers are paused for over 1.5 s while etcd is down, reads are refused until etcd is back.

## Test
`TestNodesThatWerePausedTogetherDoNotVouchForEachOther`. Before the change they served again.
