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
What new nodes' files may lack by accident is only what edits in place have added. The record of the settings now lists those safeguards (`Edited`), and a rollout is passed over
only if it drops one of them. A member that is marked out is no safeguard. Records from before lack the list, so there every safeguard counts until the next rollout.

## Cost
A rollout that swaps out the very member that an edit added, with no mark, still ends in the refusal that names `freshet reload --publish`. That is meant: its file is what
a stale copy with one more member looks like, and taking that would unlist a server that can be promoted.

## Test
`TestARolloutAfterAnEditReplacesAMember` and `TestARolloutReplacesAMemberThatAnEditAddedOnceThatIsMarkedOut` fail without the change. `TestARolloutUndoesNoSafeguardOfAnEarlierEdit` keeps the refusal.
