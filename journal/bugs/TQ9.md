# TQ9: killed nodes that start together with every database moved take each other for running (open)

## Found by
An independent tester (a model), who was asked to break the fix of [K2](K2.md).

## How it showed
Three nodes were killed, and started at once with a new `url`. Two or three exited, and one that was left waited for `freshet stopped`.

## Cause
A starting node answers greetings before its liveness key says that it is starting.

## Fix
None was built. Writing the key first would put it in another cluster's records before the node has checked whose they are. The greeting's answer could say that the node is starting.

## Cost
None.

## Test
`TestKilledNodesMayStartTogetherWithEveryDatabaseMoved` is expected to fail.
