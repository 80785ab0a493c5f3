# X401: A restarted node takes back a loss that it reported

## Found by
An independent tester (a model), on real processes.

## How it showed
A node with etcd watched [U407](U407.md)'s restore, gave `LOST`, and was stopped. The new log passed the token, and the server restarted. Once started again, the node gave the older row with no `LOST`, in 2 runs of 2. It is a regression: def741c gave `LOST` in its one run.

## Cause
By reading: `anotherWrote` needs the middle run to have been seen past the token's position. That run began below it and its successor resumed above it, which says as much.

## Fix
That of [U401](U401.md): the database itself now shows that the record came by a dump, so no node has to remember it.

## Test
`TestALossThatANodeReportedOutlastsTheRestartsOfNodeAndServer` showed the bug in 4 runs of 4, and passes.
