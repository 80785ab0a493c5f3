# U4: under a wildcard, a slot on the primary keeps its WAL

## Found by
The simulator (seed 60020798, at 8e69c2d).

## How it showed
Ten seconds after the last fault, a slot on the primary still retained log. No answer was wrong.

## Cause
With `*` in `synchronous_standby_names`, PostgreSQL would count a confirmation of ours as a replica's. So such a stream confirms nothing. It moves to a replica only once one is current.

## Fix
Open, and not attempted. The seed passes on later code, but only because the run differs. Copying the slot does not help, as the copy keeps its position.
Opening a new slot now and then, and bridging to it, should.

## Test
`TestASlotOnAPrimaryWithAWildcardLetsGoOfItsLog` is expected to fail.
