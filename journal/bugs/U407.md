# U407: A restart hid a restore that a node had watched

## Found by
An independent tester (a model), on real processes.

## How it showed
After [U401](U401.md)'s restore, the new log passed the token and the server restarted. The session then got the older row, where def741c gave `LOST`.

## Cause
The dumped record was held only against the present run's start, and overruled what the node had seen.

## Fix
A record vouches for no position that another run was seen to write, unless that run's log has been discarded in turn.

## Cost
A write that a second restore brings back can get `LOST`, if the first restore's log had passed it and the second's is longer still.

That was [H506](H506.md), so the rule and its test are gone. [U401](U401.md)'s random number has taken its place.

## Test
`TestALossThatANodeReportedOutlastsTheRestartsOfNodeAndServer`.
