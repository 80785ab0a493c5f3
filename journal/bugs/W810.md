# W810: A client that is not in cluster mode cannot watch a key that its node lacks (open)

## Found by
An independent tester (a model), on real processes.

## How it showed
Under `copies: auto`, four nodes fell to two copies. Such a client's `GET` still worked for every key, but `FCALL_RO watch` gave `elsewhere` with `MOVED` for those that its node had given up.

## Cause
A watch reads only its own node's cache. Neither `watchCommand` nor the hub asks `forwardsUnheld`.

## Fix
None yet. The node should watch such a key through its forwarder's client, pass the events on, and give the set the shorter of the two leases. A lease says that a row is current, so this is no small change.

## Test
`TestAClientThatCannotFollowWatchesAKeyThatItsNodeLacks` is expected to fail.
