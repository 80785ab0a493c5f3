# J204: A stopping node failed multi-gets

## Found by
An independent tester (a model).

## How it showed
In its last 0.25 s, an `MGET` got `TRYAGAIN` with a refused connection to the node's own address.

## Cause
It held no slot by then, and so forwarded the keys. The forwarder connects on first use, by the node's own address, which no longer listened.

## Fix
If that fails, it connects by the other nodes' addresses.

## Cost
None.

## Test
`TestANodeThatNoLongerListensForwardsThroughTheOthers`.
