# V804: one Redis connection took all of a node's room for watches (open)

## Found by
An independent tester (a model).

## How it showed
A connection opened sets of 1,000 watches until it had about 39,000. Another client was then refused even a set. The manual lets one client take half of the free room.

## Cause
`set.add` applies that half to each set. The edge does not tell the hub which connection made a named set, since any connection may call it later.

## Fix
None yet. Charge a set to the connection that made it, and apply the half to that connection's sum. A client with many connections could still take more.

## Test
`TestOneConnectionsSetsTakeAtMostHalfOfTheRoom` is expected to fail. It gives the hub the connection with each call, which the edge must also come to do.
