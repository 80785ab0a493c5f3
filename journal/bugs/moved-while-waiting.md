# A client that is not in cluster mode got `MOVED` under `copies: auto`

## Found by
An independent tester (a model), with plain `GET`s on real nodes during a cold start. No release had it.

## How it showed
Two reads failed with `MOVED` as the copies fell from six to two. An `MGET` would have got `TRYAGAIN`. Another 22 failed as the cluster went from `auto` to `all`.

## Cause
A node forwarded a read only if it lacked the slot when the read arrived. A miss that was already waiting when the slot went was redirected.
Forwarding also ended with the setting, a moment before the node had taken on the other slots.

## Fix
Such a read is forwarded too, and keeps its place among the replies. It costs a copy of the key and the token for each miss of such a client.
Forwarding goes on until `all` is in force.

## Test
`TestAReadWhoseSlotIsGivenUpWhileItWaitsIsForwarded`, and a check in `TestAutoFallsOnAnyNodesWordAndRisesOnAllOfTheirs`.
