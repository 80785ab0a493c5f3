# TF1: a restart with a stale file brought back an old relation, or a removed table

## Found by
An independent tester (a model).

## How it showed
A node whose file lacked a change of `relation` was restarted with another limit in that file. Every node then served the old relation's rows.

## Cause
An edit of an out-of-date file was held back only if it loosened members or columns. Nothing looked at tables.

## Fix
The settings' record lists the tables, by name and relation, that the cluster has left behind. A file's record lists those that the file has and the cluster lacks, which covers
settings from the last release. A file that has one of them is published only by `--publish`, or as an edit of the settings in force.

Holding back every new table or relation would be simpler, but breaks the usual way to add one: bring any node's file up to date, and edit it.
A node that had the present settings and restarts with earlier ones still publishes them. That is how the manual has always said to go back.

## Cost
To bring a table back by a rollout, or through a node whose file was out of date, takes `freshet reload --publish`.

## Test
`TestARestartWithAStaleFileBringsBackNoRelation` (real processes), `TestAStaleFileBringsBackNoTableAndNoRelation` and `TestAnEditOfAFileFromBeforeTheUpgradeBringsBackNoTable`.
All failed before the change.
