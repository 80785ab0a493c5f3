# J201: A primary that returned at a new address was refused for good

## Found by
An independent tester (a model), on real processes.

## How it showed
Under Patroni the primary restarted with its name and disk at another address, as a pod does. Writes went on, and every read was refused. `freshet promoted` named the dead address.

## Cause
A name got a new address only once the old one could be dropped, which takes an answer from the primary on record. That was the old address itself.

## Fix
Patroni's leader is added without waiting for that. Its old address stays listed and watched, under the address as its name, until the usual rules remove it.

That needed no command at first. Since [D203](D203.md), a server that never followed the last primary is not named unasked, and to the record the new address is such a server.
So when the record names an address that has been left, the node gives the order that the callback meant (`patroni/moved.go`). The old address must be silent, and one member in service must answer as a primary, on the record's timeline or a later one.
Every Patroni that answers must call it the leader, as for the callback's `on_start`. A record that is doubted or has another rival is left alone.
At first any rival stopped the order. A second tester (a model) showed, as Z403, that a primary which only restarts and goes on writing becomes one itself.
If such a primary took a replica's former address, the two names were swapped, so no address counted as left. Its old one now does, if it is silent and on record. The replica is listed again once it has an address.
`TestAPrimaryThatRestartsAtAReplicasFormerAddressIsServedWithNoCommand` was expected to fail before.

## Cost
The old address counts towards the most members that a shard may have, until it is removed.

## Test
`TestWhichChangesAreMade`, whose new case failed without the fix. `TestAPrimaryThatReturnsAtANewAddressIsServedWithNoCommand` failed without the order, in its case of a promotion with the callback. `TestWhoTakesThePlaceOfAVacatedAddress` has the limits.
