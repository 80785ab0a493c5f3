# D207: A strict read went backwards after a link had flapped

## Found by
An independent tester (a model), on real processes.

## How it showed
As [D201](D201.md), with no restart of a node: the only synchronous replica lost a connection that was under a second old.

## Cause
Only a steady connection is known to be dead when its receiver ends. Any other passes for a borrower's, and that lifted the limits.

## Fix
That of [D201](D201.md).

## Cost
Reads still need the primary until it ends that sender.

## Test
`TestADoubtAboutTheQuorumLiftsNoLimit`, "a short connection lingers", failed before.
