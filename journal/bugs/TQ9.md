# TQ9: killed nodes that start together with every database moved take each other for running

## Found by
An independent tester (a model), who was asked to break the fix of [K2](K2.md).

## How it showed
Three nodes were killed, and started at once with a new `url`. Two or three exited, and one that was left waited for `freshet stopped`.

## Cause
A starting node answers greetings before its liveness key says that it is starting.

## Fix
A node answers other nodes only once it has joined. Before it exits for being in the wrong cluster, it checks that the settings which it judged by are still etcd's, since another may just have brought the same file.

Writing the key first was rejected: it would be in another cluster's records before the node has checked whose they are.

## Cost
Nodes that were killed and start together wait up to 1.5 s for each other's greetings.

## Test
`TestKilledNodesMayStartTogetherWithEveryDatabaseMoved` (real processes) failed before the change. It replaces a test whose stand-in for the network answered for a starting node, which no node now does.
