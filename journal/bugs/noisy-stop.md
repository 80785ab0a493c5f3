# noisy-stop: Each orderly stop logged an error

## Found by
An independent tester (a model), in the logs of a rolling upgrade.

## How it showed
About 3 s after its handover, a stopping node logged that it had "missed a change to the cluster's settings or nodes, or hears too few nodes to tell". Release 0.5 does so too. No read was affected.

## Cause
A node that has left goes on [redirecting stock clients](J210.md) for 8 s. It hears no other node meanwhile, and so counts as outdated.

## Fix
The node still counts as outdated, but does not log that once it has asked to be removed.

## Test
`TestANodeThatHasLeftDoesNotReportBeingCutOff`.
