# CI16: two sandboxes that started together could both choose port 7400

## Found by
CI.

## How it showed
`TestNothingOutlivesTheSandbox` failed once: one of its two sandboxes exited, because the port was in use.

## Cause
`sandbox up` looked whether the usual port was free, and claimed it only later. If another had claimed it meanwhile, it failed as though the user had asked for that port.

## Fix
It does not look first. Without `--port-base`, a node whose usual port cannot be claimed takes a free one.

## Cost
If only some of the usual ports are taken, the nodes' ports are no longer consecutive.

## Test
`TestSandboxesThatStartTogetherAllFindPorts`. Its trigger is a race: it failed 1 run of 6 without the fix. 96 sandboxes that merely started together did not show it.

## Other programs
A claim keeps only sandboxes away, and it came seconds before the node listened. The usual port is now chosen once the store is up. Another program can still take it while the node's process starts.
`TestAnotherProgramMayTakeTheUsualPortWhileTheStoreStarts` failed before.
