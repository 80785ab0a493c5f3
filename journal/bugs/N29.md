# N29: A quorum that was not in force excused a lost write

## Found by
An independent tester (a model).

## How it showed
A server that is no member acknowledged a write, a failover lost it, and its token got the old row.

## Cause
Nodes excused every position past a fork if `acks` said `quorum` at the time of the read.

## Fix
Keepers report how far each run acknowledged with no quorum in force, as of the primary's own answers, so a mark after its death changes nothing. A fork below that excuses nothing.
The verdict stays with the run, so a later change of `acks` neither hides a loss nor invents one.

## Cost
A failover while a synchronous standby that is not in service is connected can give a false alarm, as under `acks: primary`. The simulator's checker now allows that.

## Test
`TestAQuorumThatIsNotInForceExcusesNothing`, and `TestTheFateOfAWritersToken`. The first got the old row before the fix.
