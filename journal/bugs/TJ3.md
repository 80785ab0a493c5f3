# TJ3: After a mistaken promotion, `doctor` said to rewind the real primary

## Found by
An independent tester (a model).

## How it showed
A replica was promoted by mistake while the application went on with the primary. `doctor` said to rewind the primary and its synchronous replica. That lost 20 acknowledged writes.

## Cause
`doctor` and the keepers' status took the highest timeline for the right one.

## Fix
No remedy for a fork names a server to rewind. The log does not say which commits were acknowledged, so `doctor` says that either side may have some, to keep the side that the application writes to,
and to back up the other and copy its writes over first. Every member's problem in `status` that suggests a rebuild says to save its writes first. With no primary, `doctor` says to promote the replica with the most WAL.

## Cost
The operator must choose the side, even after a plain failover.

## Test
`TestNoServerIsNamedForARewindOnItsTimelineAlone`. The wording in `status` has no test of its own.
