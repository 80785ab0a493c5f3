# TK2: a rollout that replaces a replica ends with every read refused

## Found by
An independent tester (a model).

## How it showed
A table was added by an edit and reload. Later every node was replaced, under new names, with a file that swapped one replica for another.
When the last old node stopped, every node refused every read, until `freshet reload --publish`. Without the earlier reload, the file was published.

## Cause
The file leaves out a member, so it loosens settings that were last changed by an edit in place, and no rollout publishes it. It also has a member that the settings lack,
so it contradicts them. The nodes cannot tell it from a stale machine's file, and either choice could leave out a server that can be promoted. The refusal came with 0f35181.

## Fix
None: the bug is open, and no fix was tried. The manual now names the case. While old nodes still run, `freshet status` says that the file will not be published, but not that reads will stop.

## Cost
No reads from the end of such a rollout until the command, which the refusal names.

## Test
`TestARolloutAfterAnEditReplacesAMember`, which is expected to fail.
