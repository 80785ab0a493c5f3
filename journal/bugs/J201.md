# J201: A primary that returned at a new address was refused for good

## Found by
An independent tester (a model), on real processes.

## How it showed
Under Patroni the primary restarted with its name and disk at another address, as a pod does. Writes went on, and every read was refused. `freshet promoted` named the dead address.

## Cause
A name got a new address only once the old one could be dropped, which takes an answer from the primary on record. That was the old address itself.

## Fix
Patroni's leader is added without waiting for that. Its old address stays listed and watched, under the address as its name, until the usual rules remove it.

## Cost
The old address counts towards the most members that a shard may have, until it is removed.

## Test
`TestWhichChangesAreMade`, whose new case failed without the fix. The tester's script holds under real Patroni.
