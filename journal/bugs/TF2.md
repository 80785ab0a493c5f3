# TF2: rolling back a change of `routing` gave circular advice

## Found by
An independent tester (a model).

## How it showed
A node that started with the earlier file said to run `freshet reload --publish`. That said to stop all nodes, after which the start said the same again.

## Cause
An old file needed the operator's word, which only a running node could take. A new routing needed all nodes to be stopped.

## Fix
`--publish` records the operator's word for such a file in etcd, and says so. The first node to start alone with that file publishes it. Any other publication voids the word.

A `--publish` flag for `freshet node` was rejected: left in a unit file, it would publish a stale file at every restart.

## Cost
Such a rollback takes a start, the command and a second full stop.

## Test
`TestARoutingCanBeRolledBackAsTheRefusalsAdvise` failed before the change.
